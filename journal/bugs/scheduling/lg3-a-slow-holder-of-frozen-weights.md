# LG3. An idle host that only had frozen weights set a job's pace

**Found by** an independent tester of the core under faults, a model.

**How it showed.** A job with adapters had shrunk, and the link of a host that it had given up was delayed by 0.3 s. The job fell to under a third of its pace, and nobody was blamed.

**Cause.** Each save lists the holders of frozen weights. Only writes were timed, and only to the hosts of the copysets.

**Fix.** Listings are timed too, for every holder that does not train the job. Such a host is then judged like any other that only keeps copies.

**Test.** `an_idle_host_that_only_has_frozen_weights_does_not_set_the_pace` in `crates/chaos/tests/liveness.rs`.

**Cost.** A host's vitals have one more entry for each such holder.

**What was left.** The tester's case still failed on real processes with this change: 8 steps in 10 s in place of 97, and nobody is blamed. That has not been traced, and the test above was not run without the change.

**Second fix.** No blame is needed if no save waits for that host. A listing that takes 100 ms or more, of a holder that has only frozen chunks, is believed for twenty times as long, and a minute at most. A step that is to last always gets a fresh one.
The repairer counts those copies as before. In the simulator a delay of 150 ms left 121 of 163 steps a minute, and `nor_does_it_if_it_is_too_fast_to_be_blamed` demands three quarters.
