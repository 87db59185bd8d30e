# One host on probation made every loss cost the step

**Found by** a reviewer of the design, a model, from reading. We then reproduced it in the simulator.

**How it showed.** One flipped bit put a host on probation. From then on no host kept a share, so each loss cost the whole step. Under steady churn a large job would hardly ever have saved.

**Cause.** Any rank whose every unit is checked turned off lots and shares on all hosts, because a loss may leave samples unchecked.

**Fix.** On whole layers the pass goes on, and [counts if all samples of that host were checked](../arithmetic/findings-that-vanish-with-a-generation.md). So only its own death or its checker's loss costs the step. With a notice it waits for its samples before it hands in.
Replica groups keep their lots unless that host has a part in them, if only by its counts of demand.

The reviewer proposed to leave such a host out if the job can spare it. That would have changed what probation means, and left the jobs that cannot.

**Tests.** `a_pass_with_a_host_on_probation_outlives_all_but_that_host_and_its_checker` in `crates/train/tests/step/replay.rs`, and `a_host_on_probation_keeps_no_pass_from_outliving_a_loss` in `crates/chaos/tests/progress.rs`.

**Cost.** None beyond the shares' memory. Half as many microbatches are still in flight.

**What remains.** A step that checks all hosts' units keeps nothing, as after a dispute or with a `checks.one_in` below 32. Nor do replica groups that share a capacity with a host on probation.
