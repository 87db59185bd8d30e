# N966: a cached property's value was never judged

**How it showed.** An independent tester wrote to a cached tensor in step 5, and cached a value of the step that step 6 read. Both jobs ended as done, with other steps than plain PyTorch.

**Cause.** The guard passed over an attribute that was the very object which the property had computed.

**Fix.** It marks the value when it is computed, and notes whether that asked for the step. If it did, or if the value has another mark at the end of the pass, it is [tried](../upgrades/n720-n721-the-guard-in-earlier-jobs.md), and fails the job only if a later step differs.

**Tests.** `test_a_cached_tensor_that_one_step_writes_to_is_stopped` and the two after it, in `python/tests/test_guard.py`.

**Cost.** Each pass takes two checksums of a sample of each cached tensor. A property that is computed within a compiled graph is not watched.
