# CL13. `eval.sets` could be bound outside the data roots

**Found by** an independent tester of clients, a model.

**How it showed.** A user exchanged a name under a root during a submission, and the job was scored on a folder outside.

**Cause.** Binding opens each set again and stores its real path, and only `init.path` was checked afterwards. Forks checked nothing afterwards.

**Fix.** Every path of a bound job or fork must lie under a root, unless the job that it goes on from had it already.

**Test.** `a_set_that_was_bound_outside_is_refused_unless_a_fork_inherits_it` tests the check. The race itself is only in the tester's case.

**Cost.** None.
