# OP9. After a rolling upgrade, `cluster up --storage-only` did nothing

**Found by** an independent tester of the operator's tools, a model.

**How it showed.** The command exited with 0, started no host, and the pool did not remember the flag.

**Cause.** A rolling upgrade leaves the earlier release's supervisor, which read the new layout and saved it without the setting that it did not know.

**Fix.** A supervisor of another program gets a new layout only if each changed setting is named in the layout that it has saved. Otherwise the pool restarts. That needs no list of releases, and more `--hosts` or `--spot` still restart nothing.

**Test.** `a_supervisor_of_another_release_is_replaced_only_for_a_setting_that_it_does_not_know`.

**Cost.** One restart of the pool.
