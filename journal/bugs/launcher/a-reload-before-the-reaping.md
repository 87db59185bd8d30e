# `cluster up` left a process dead that had only just been killed

**Found by** `a_job_outlasts_all_its_spot_hosts…`, which hung in 1 of 2 runs on crowded cores.

**How it showed.** Under `--no-restart`, three hosts were killed, `cluster up` succeeded, and they stayed dead.

**Cause.** `cluster up` sends the supervisor one SIGHUP, which revived only the processes that it had seen end. It reloaded 24 ms before it reaped them.

**Options.** These two were rejected by reading, and not built.

- Reap before the reload. A process with many threads takes a while from SIGKILL until it can be reaped, so the race would stay.
- Let `cluster up` repeat the signal while a process is missing. It no longer holds the folder's lock then, and each reload writes the layout, so it could undo another command's change.

**Fix.** A reload also marks every process that is bound to end, and that one starts again once its end is reported. On this machine that is one with SIGKILL pending, or without memory. Elsewhere it is one whose presence file is not locked.

**Test.** `a_reload_revives_a_process_whose_end_is_yet_to_be_reported_and_none_that_ends_later`.

**Cost.** Under `--no-restart`, a host that Slurm or Ray is starting for the second time during a `cluster up` may be restarted once more.
