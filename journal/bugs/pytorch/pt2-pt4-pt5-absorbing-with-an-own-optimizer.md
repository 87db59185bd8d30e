# PT2, PT4, PT5. Absorbing the bias took no notice of the user's optimizer

**Found by** an independent tester of users' own models, a model.

**How it showed.** Master weights erased what was absorbed, and the held-out loss was 3.537 in place of 3.375. Routers with a rate of zero moved by 13%. An unused `optimizer.lr` of zero stopped the absorbing.

**Cause.** The trial asked only whether an optimizer holds the routers, and the hosts only whether the job's rate is zero.

**Fix.** The trial updates a router up to 127 times, with and without a change in between. Routers absorb only if they move and the change lasts. The same try at a rate of zero tells whether that key counts. Saved jobs keep their bits.

**Test.** `test_routers_absorb_nothing_that_their_optimizer_would_erase_or_forbid` and `test_routers_with_a_rate_of_their_own_absorb_whatever_the_jobs_rate`.

**Cost.** Steering such routers now needs [consent](e16-a-bias-that-transformers-skips.md).
