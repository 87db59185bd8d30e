# E34: a fork that lacked a host named only a file

**How it showed.** An independent tester of suspected bugs, a model, forked a job of three copies while one host of three was down. The command ended after a minute, with the name of a file.

**Cause.** The fork discarded the refusal that names the host, since that host might yet answer.

**Fix.** It keeps that refusal, and gives it if the copies then fail. It is still a 503, which the command repeats for a minute like any other. A 409 at once would fail the forks that now succeed while a host restarts.

**Test.** `a_fork_that_lacks_a_host_for_its_copies_names_it` in `crates/chaos/tests/needs.rs`, which fails without the fix.

**Cost.** None.
