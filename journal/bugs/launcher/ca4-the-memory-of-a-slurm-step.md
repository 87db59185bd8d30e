# CA4. A host on Slurm offered the whole machine's memory

**Found by** an independent tester of clients and launchers, a model.

**How it showed.** With `--srun-arg=--mem=700` a host offered 103,169 MiB.

**Cause.** The host trusted `SLURM_MEM_PER_*`, which `srun` of Slurm 22.05 does not set, and which a step inherits from its allocation. Our test set them by hand.

**Fix.** The host also asks `scontrol` for its step's grant.

**Test.** `a_host_offers_no_more_memory_than_its_slurm_step_has`, on a real Slurm, and `a_slurm_step_has_its_own_grant`.

**Cost.** One call of `scontrol` at a host's start. A pool that relied on more memory than its unenforced grant must now ask for it.
