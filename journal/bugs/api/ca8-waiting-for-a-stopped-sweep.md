# CA8. `Sweep.wait()` returned while its jobs were queued

**Found by** an independent tester of clients and launchers, a model.

**How it showed.** It returned at once on a stopped pool.

**Cause.** The command does not follow a stopped pool, and only `Job.wait` checked the state afterwards.

**Fix.** `Sweep.wait` checks the states too.

**Test.** `test_waiting_for_a_sweep_of_a_stopped_pool_is_an_error`.

**Cost.** None was measured.
