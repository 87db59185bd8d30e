# A test. The dashboard's tests demanded 500 steps in a fixed time

**Found by** the project's own tests, on a machine that lost a third of its time to its host.

**How it showed.** Their fixture timed out, while the server's log showed one generation and no fault.

**Cause.** One limit of time covered all 500 steps.

**Fix.** Each wait is for one more saved step. The scene and the assertions are the same.

**Test.** `python/tests/test_dashboard.py`.

**Cost.** None.
