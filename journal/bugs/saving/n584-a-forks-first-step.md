# N584: a fork lost the kept step that it had started from

**How it showed.** Two independent testers found it, those of the core and of the operator's tools. A fork from kept step 20 had `save.keep_every = 50`. Once its parent was deleted, nobody had step 20, though docs/guide/forks.md says that the fork has.

**Cause.** The fork kept only the steps that its own `save.keep_every` divides.

**Fix.** If the parent keeps that step, the fork's submission names it as kept, as a submission does whose `save.keep_every` has changed.

**Test.** `a_fork_keeps_the_kept_step_that_it_starts_from_whatever_else_it_keeps`.

**Cost.** Such a fork holds one more step on the disks.
