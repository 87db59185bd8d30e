# WD6. A Slurm step of spot hosts keeps a stable host's room

**Found by** an independent tester of the fixes of the pool, a model.

**How it showed.** With `--hosts-per-step 2`, the stable host still waited after 100 s.

**Cause.** The spot host leaves the machine, but its task keeps its cores until the whole step ends.

**Fix.** Once a host that is bound to a machine has waited 20 s for Slurm, every step that has given a host back gets a notice. Its hosts hand over, and are queued again.
The notice is a line on the input of `srun`, which reaches every task. `srun` turns SIGTERM into SIGKILL, and `scancel` needs the step's number.

**Not chosen.** A task could end its step whenever its host yields. But a stable host that keeps failing by itself would then keep 63 sound hosts from running.

**Test.** `a_step_of_spot_hosts_gives_up_the_room_that_a_stable_host_waits_for`, on Slurm.

**Cost.** The stable host waits about 35 s. The supervisor did not know where the idle cores are, so a step could be ended for a host that waited elsewhere, until [G48](g48-a-step-ended-for-another-node.md).
