# N70: the disk estimate after the loss of a host took all shares to be equal

**How it showed.** `the_disk_estimate_covers_the_loss_of_any_host` passed with its own random stream, and failed with most others. Most failures were 1% to 2% over the estimate.

**Causes.** The files on the fullest disk showed two.
1. Chunks are dealt to their owners by number, so a copyset can own all the large dense chunks. The estimate gave it an even share of them. This is the system's fault,
   and one host that is lost is enough to show it.
2. To make steps slow, the test had each phase stop a whole simulated process for up to 3 s, which is as long as a probe may take. Healthy links were then found dead, and the job
   lost up to three hosts at once. The repairer's passes took as long as several steps. Those are further faults, for which no estimate is promised. A real host answers while it computes.

**Fix.** `disk_after_loss_bytes` counts the largest chunks that the fullest host's copysets can own. For the second cause, a simulated host can now answer while only its trainer
is held up, and the test's slow cases use that. Its sizes, seed, phases and limits are as they were.
With the new estimate alone, the old form of the test passed on its own stream, and still failed on 5 of 20 streams. In the new form the repairer is prompt, so the slow cases
reach only about 0.8 of the estimate. The unit test below covers the fullest case instead.

**Tests.** `the_disk_estimate_covers_a_copyset_that_owns_the_largest_chunks` in `job/tests/at_scale.rs`, and the test above, which passed on all 12 streams that were tried.

**Cost.** The figure after a loss is some percent larger for a small model, and hosts allow a job's state that much more. Admission's figure is unchanged.
