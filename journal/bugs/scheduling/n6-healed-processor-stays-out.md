# N6: a healed host stayed out if all machines had become slower meanwhile

**How it showed.** In a round of `audit/nemesis.py`, a host was set aside for its slow processor, and healed a second later. It was not taken back within five minutes.
Other work had meanwhile raised the machine's load from about 100 to over 200 on 32 cores.

**Likely cause.** The processor's test was compared with what the job's hosts had measured when the host was left out, and not with the same test on healthy hosts.
That run logged no test's result, so this is by reading.

**Fix.** If the host fails that comparison, a healthy host runs the same test, and the limit rises with its result, less what the job's own threads explain.

**Test.** `a_processor_is_compared_with_the_healthy_ones_as_they_are_now` checks the limit. The round was not repeated at that load.

**Cost.** While a host is out for its processor, a healthy one spins for 0.2 s in every 12 s.

**Attacked.** It was only read, and no flaw was found; its test covers the limit, and not the running of the healthy host's test.

Its test fails with the fix switched off, in a copy of that function alone.
