# CI2. The tests failed after the quickstart

**Found by** an independent tester of the test suite, a model.

**How it showed.** One test of slow hosts failed in a checkout with a `data` folder.

**Cause.** Its relative path was looked for in the working directory first.

**Fix.** It runs in its own folder.

**Test.** `test_a_job_does_not_wait_for_a_slow_host_to_load_its_model`.

**Cost.** None.
