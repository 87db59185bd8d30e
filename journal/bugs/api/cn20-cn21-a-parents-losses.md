# CN20, CN21. A parent's held-out losses counted as its fork's

**Found by** an independent tester of the clients, a model.

**How it showed.** A fork to new data without a step of its own was done at once, with its parent's loss on the old data. A sweep cancelled a sound fork as behind another fork's inherited losses.

**Cause.** A fork's history begins with its parent's records, and `status` and the sweep's rule read them all.

**Fix.** Both take only the evaluations after the fork's step. The rule's default grace and the 20 steps of a divergence count from there too, since a fork that began late or within a spike was cancelled at once.
A fork without a step is refused if it changes `data.path`, `eval.sets` or `eval.tokens`, which could have no effect. One that changes RoPE stays allowed, since its export differs.

**Test.** `a_fork_is_judged_only_by_its_own_steps_and_those_of_its_rivals`, `a_fork_never_shows_its_parents_held_out_loss` and `a_fork_without_a_step_of_its_own_takes_nothing_new_to_evaluate`.

**Cost.** `status` shows no held-out loss for a fork until its first evaluation. `steps` still has the parent's.
