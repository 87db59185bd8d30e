# CT1, CT2. A fifth phase changed the steps before it

**Found by** an independent tester of clients, a model.

**How it showed.** A ramp of six sizes differed from a fork for each size, and an extended job from the longer one.

**Cause.** The first fix of RN8, which was never released, carried remainders from the first phase on if there were more than four.

**Fix.** The first four phases always round by themselves, and each later one carries. A fork's position counts the phases that are past.

**Test.** `a_fork_for_each_phase_reads_what_one_job_with_all_of_them_does`.

**Cost.** `data.position.phases` is a key of protocol 15, so such a fork waits for the end of a rolling upgrade. A source can be short by a sequence for each of the first three phases.
