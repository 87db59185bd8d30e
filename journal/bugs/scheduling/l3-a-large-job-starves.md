# L3: a large job starved among smaller jobs with slow steps

**How it showed.** In the scheduler's model of 128 hosts, a job of 64 had not started after a day, although it was its user's turn.

**Cause.** While it waited, only the idle hosts were reserved for it. Jobs further back took the hosts of each job that settled, and had to settle in turn.

**Fix.** The hosts that settled jobs would give it are reserved too. Those jobs run on meanwhile.

**Test.** `a_large_job_starts_among_many_with_slow_steps` in `scheduler/tests`.

**Cost.** Jobs further back wait until the large one has started.
