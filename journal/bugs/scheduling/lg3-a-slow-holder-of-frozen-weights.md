# LG3. An idle host that only had frozen weights set a job's pace (open)

**Found by** an independent tester of the core under faults, a model.

**How it showed.** A job with adapters had shrunk, and the link of a host that it had given up was delayed by 0.3 s. The job fell to under a third of its pace, and nobody was blamed.

**Cause.** Each save lists the holders of frozen weights. Only writes were timed, and only to the hosts of the copysets.

**Fix.** Listings are timed too, for every holder that does not train the job. Such a host is then judged like any other that only keeps copies.

**Test.** `an_idle_host_that_only_has_frozen_weights_does_not_set_the_pace` in `crates/chaos/tests/liveness.rs`.

**Cost.** A host's vitals have one more entry for each such holder.

**What is left.** The tester's case still fails on real processes with this change: 8 steps in 10 s in place of 97, and nobody is blamed. That has not been traced, and the test above was not run without the change.

**A second fix that failed.** [This patch](lg3-fewer-listings.patch) believes a slow listing for twenty times as long as it took. With a delay of 150 ms, which had left 121 of 163 steps a minute, the job then kept three quarters or more.
But with 1 s the test above fell from 144 steps to 49. Nobody was blamed any more, and something else still waited a second in each step. We suspect the commit, since that host is probably a witness too, and did not trace it.
