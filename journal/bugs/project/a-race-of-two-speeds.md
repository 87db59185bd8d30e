# The test of one user's reads raced two speeds

**Found by** a full run of `./test.sh`.

**How it showed.** "ada had to wait for all of eve's reads", although she had waited for none.

**Cause.** The test demanded that ada's 11 steps end before eve's 300 reads, which take 10 to 18 s. With 0.3 s added to each sync, the steps are slower.
Short pauses and busy loops, the first guesses, did not break it (0 of 13).

**Fix.** Two tests replace it, and no speed matters to either. One counts eve's answers that overtake ada's request. The other holds eve's answers for ever, and demands 11 commits meanwhile.

| Failures at `79db17ff` | Old | New: requests | New: steps |
|---|---|---|---|
| Slow syncs | 4 of 4 | 0 of 4 | 0 of 4 |
| Planted: no pacing | 1 of 1 | 1 of 1 | 0 of 1 |
| Planted: handlers run on the threads that commit too | 1 of 1 | 0 of 1 | 1 of 1 |

**Tests.** `one_users_reads_of_the_queue_hold_up_none_of_anothers_requests` and `…_steps`.

**Cost.** One more pool.
