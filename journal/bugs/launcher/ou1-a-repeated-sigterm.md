# OU1: a repeated SIGTERM ended a host at once

**How it showed.** At a time limit and at a preemption, slurmd signals a step twice. With a stand-in for `srun`, `save.every = 1000` and signals 1, 5 or 20 ms apart, the saved step stayed 0 in five runs of five.

**Cause.** The second SIGTERM was the order to quit at once, which suits a person at a terminal and no machine.

**The first fix** ignored signals within a second of the first, and all of them under Slurm. That fitted the case and not its kind: a machine's shutdown may follow an agent's signal after any gap, and a retry loop has its own.

**Fix.** Every further SIGTERM is ignored. After a notice SIGINT ends the host with status 0. It gets a handler only then, because a shell starts background processes with SIGINT ignored, and Ctrl-C in a script should not begin to end those.

**Test.** `a_host_that_nobody_lets_go_ignores_further_sigterms_and_ends_at_sigint`.

**Cost.** A script that sent SIGTERM twice now waits for the hand-over.
