# UP3, NT1. Growing a pool that was once shrunk restarted every process

**Found by** an independent tester of upgrades, a model.

**How it showed.** After `--hosts 4` and `--hosts 3`, `cluster up --hosts 6` killed the server and all hosts.

**Cause.** The supervisor could start processes, but not give a running one other flags.

**Fix.** It gives a notice to just the hosts that lose `--storage-only`, and starts them again. That replaces two special cases, for stable and for spot hosts.

**Test.** `a_pool_that_was_shrunk_grows_without_a_restart` and `a_shrunk_pool_that_grows_keeps_finished_steps`. The tester's case holds.

**Cost.** Under Slurm and Ray, and under a supervisor of an earlier release, the whole pool still restarts.

**On the way.** The first fix killed those hosts. An independent tester of the fixes, a model, found that a job whose copies they kept then lost its unsaved steps (NT1).
