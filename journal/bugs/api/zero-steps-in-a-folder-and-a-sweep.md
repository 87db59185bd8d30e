# A job of zero steps in a folder and in a sweep (TB4, TB5)

**Found by** an independent tester of the clients, a model.

**TB4.** The guide said to measure a model with `--set steps=0`. That job took the default folder of its name, and the tuning was then refused as a different job. The refusal is right, so the guide now gives the measurement a name of its own.

**TB5.** `--vary steps=0,1,10` queued one job, and said that the job file had changed. Zero steps are rewritten to one before the swept values are read, so two members look alike. `epochs` has the same fault (CN7).
[It was fixed later](cn7-tb5-values-that-a-sweep-lost.md).

**Test.** `a_sweep_tells_zero_steps_from_one`.
