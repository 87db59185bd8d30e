# N817: a `fork` command of the last release no longer found its fork

**How it showed.** The author followed up [N640](../arithmetic/n500-small-weights-that-no-key-announces.md). `27ee6b4` made a fork that lowers `optimizer.eps`. After an upgrade the same command was told that the id "belongs to another job".

**Cause.** Such a fork now gets `numerics.tiny_gradients`, and so another fingerprint. A repeated submission looked at the job that has the id, but a repeated fork only at its parent.

**Fix.** A fork whose id exists is bound like the job that has it.

**Test.** `a_fork_that_was_made_without_finer_integers_is_found_by_its_command`.

**Cost.** None.
