# N991, N992: `trimtab run` in a pool's folder dropped its data roots, and did not archive its last step

**How it showed.** Two independent testers found these beside [N864](n864-a-run-dropped-the-archive.md).

- **N991.** While the run lasted, the pool's users could bind a job to data outside `--data-root`, and that job kept its access.
- **N992.** The run ended with status 0, and the archive had an earlier step of its job, or none.

**Cause.** `run` kept only the archive of the folder's settings (N991). It stopped the cluster before the server's next pass over the archive (N992).

**Fix.** `run` keeps the roots too, but for any that is gone. A third tester found that the first version of this fix refused to run in that case. Once its job has ended, it archives that job, as does a `fork` that trains in such a folder. If that fails, so does the command.

**Tests.** `a_run_in_a_pools_folder_keeps_its_data_roots`, `a_run_in_a_pools_folder_does_without_a_data_root_that_is_gone` and `a_run_in_a_pools_folder_archives_its_last_step`.

**Cost.** In such a folder, the run's own data must be under the roots, also when it is resumed; `cluster up` can name others. The command lasts until the archive has its job.
