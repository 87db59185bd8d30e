# CI3, CI4. Two tests demanded a fixed amount of work in a fixed time

**Found by** an independent tester of the test suite, a model.

**How it showed.** On crowded cores, the short audit had no whole window of steps in 3 of 11 runs, and the test of unread logs gave up in 1 of 5.

**Cause.** Both measured speed. That CI4 hid no hang is not proven; it now names the step after which none came.

**Fix.** The audit keeps its load until a job has a whole window, for as long as steps are saved. The other test demands the same 1,000 steps, each within the limit.

**Test.** `audit/run.sh short` and `a_log_that_nobody_reads_stops_neither_a_server_nor_a_host`.

**Cost.** They take longer on a slow machine.

**The same report's other races.** Tests wait until a stop has taken effect, keep the ports that they have chosen bound, and seed the property tests, the fuzzing and PyTorch.

**The review.** A model that had not written them found both replacements looser in one respect: neither has a deadline for the whole. That deadline was the measure of speed, so it stays out, and each step has one. It also found that the two waits for a stop had no limit, and they now have 240 s.
