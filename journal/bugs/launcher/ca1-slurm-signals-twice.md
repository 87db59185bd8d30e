# CA1. Under Slurm, a time limit or a preemption ended a host at once

**Found by** an independent tester of clients and launchers, a model.

**How it showed.** Three preemptions of three threw away all unsaved steps.

**Cause.** Slurm sends SIGTERM twice for those two, some milliseconds apart, and the second ended the host. Our test used `scancel`, which sends one.

**Fix.** Signals within a second of the first are one notice, which also covers `timeout`. Under Slurm no later signal counts either, since it repeats one at the end of a grace time.

**Test.** `a_host_uses_its_notice_although_slurm_signals_it_twice`. `a_second_signal_ends_a_host_that_nobody_lets_go` now waits that second.

**Cost.** A host under Slurm is ended at once only by SIGKILL.
