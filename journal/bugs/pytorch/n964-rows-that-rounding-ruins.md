# N964: the exchange ruined rows that carry an id or a position

**How it showed.** An independent tester gave the experts each token's position in one column. At the default precision the loss was 0.14 from plain PyTorch's, and the weights 110% of their move. An id that was read with `long()` arrived a little too low.

**Cause.** 32 values share a scale, so a large one rounds its neighbours away. The trial rounded nothing.

**Fix.** From its third step on, the trial also runs the experts on rows that are rounded as the job's will be. It refuses the job, and names `exchange.precision`, if the layer's output is off by over 5%,
and by twice as much as under a coarser rounding that treats each column by itself and keeps whole numbers. The second condition admits experts with jumps. An expert that rejects random rows is tried on real ones.

**Tests.** `test_rows_that_the_exchange_would_ruin_are_refused_until_it_rounds_nothing` and the one after it, in `python/tests/test_what_a_job_gives.py`.

**Cost.** The trial runs the experts forward once more in up to four steps. A job that was admitted earlier goes on as it was, and can be submitted again only under its id ([N985](../upgrades/n985-a-job-of-b61307be-is-submitted-again.md)). Rows that get such a column only by training are not seen.
