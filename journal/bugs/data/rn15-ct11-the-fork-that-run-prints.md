# RN15, CT11. The fork that `run` printed could not be used

**Found by** independent testers of forks and of clients, which were models.

**How it showed.** The command had `numerics.head_samples=VALUE`, or none was printed because of a key that binding had set.

**Cause.** A key that became unset had no value to print.

**Fix.** `settings_for_a_fork` names the value that means the same, and leaves out what binding gives a fork.

**Test.** `the_suggested_fork_has_the_arithmetic_of_the_edited_job_file`.

**Cost.** None was measured.
