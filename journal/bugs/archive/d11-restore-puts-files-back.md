# D11: `trimtab restore` of a job with lost files reported success and restored nothing

**How it showed.** A finished, archived job lost both copies of a shard. `trimtab restore`, which the message prescribes, exited with 0, and the shard still had no copy.

**Cause.** `Archive::restore` took any job that was in the pool at the archived step for an earlier attempt that had succeeded.

**Fix.** For such a job it now lists the files that the manifests name and no present host has, finds them in the archive by their hashes, and stores them again. It repeats that, since a manifest may be among them.
If any file is still missing it fails, and names `--id`. The archive has no gradient logs and no later steps, so those losses still need `--id`.

**Test.** `restoring_a_job_that_is_in_the_pool_puts_back_its_lost_files_or_fails`.

**Cost.** Repeating a restore takes an inventory, and reads the job's manifests.

**Damage that no host has noticed.** The first fix believed the hosts' listings. With every copy of a shard overwritten, and not read since, `restore` again exited with 0 and put nothing back.
Hosts now reread each file until one copy is good. So restoring a job that is in the pool reads one copy of it, and once more after each round that puts files back.
The test is `restoring_a_job_replaces_files_whose_damage_no_host_has_noticed`.
