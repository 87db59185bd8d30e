# EX17, SU12. SIGTERM to every process of a run saved nothing

**Found by** independent testers of other people's systems and of suspected bugs, which were models.

**How it showed.** With `save.every = 1000`, the signal that Slurm sends at a time limit left the saved step at 0. A job's process that got the signal while it started died of it.

**Cause.** A server had no handler, so no leader was left to order or commit a save, and the supervisor killed the servers first. A job's process began to ignore the signal only after `exec`.

**Fix.** A leader that gets SIGTERM has its jobs save their finished steps, and waits for hosts with a notice, for 20 s at most. The supervisor signals the servers and waits for them before it ends anything. A job's process ignores the signal from before `exec`.

**Test.** `sigterm_has_a_run_save_its_finished_steps_even_if_it_reaches_every_process` and `a_child_ignores_sigterm_before_it_has_done_anything_about_it`.

**Cost.** `cluster down`, an interrupted `run` and a server's SIGTERM may take 20 s longer.

**Changed test.** `the_interval_may_change_between_pauses_kills_and_the_loss_of_the_store` expects a step that the interval selects after `cluster down`. It now freezes the server first, so that the pool stops as abruptly as before.
