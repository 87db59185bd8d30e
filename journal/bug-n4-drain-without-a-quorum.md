# N4: a drain that is given without a quorum is in the store alone

**How it showed.** A leader that has heard too few hosts confirms a drain. If the store is lost before it has heard enough, the host trains again.

**Cause.** No revision can be written without a quorum.

**What was tried.** Refusing such a drain closes it, but `a_host_is_not_drained_while_nobody_knows_which_of_its_files_matter` demands that it works,
so that was undone. A mark on the drained host's own disk has not been tried. **This is open.**

**Tests.** `a_drain_that_was_given_without_a_quorum_outlives_the_store`, which is expected to fail.
