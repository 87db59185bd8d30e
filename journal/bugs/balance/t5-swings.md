# T5: Experts' demand swings between 3 and 0.2 shares

**This is open, but nearly all of it is cured where counts are late.**

**How it showed.** In 5 of the 200 jobs of the routing sweep, some expert's demand was both at least 3 and at most 0.2 times its share. Jobs 191 and 12 have late counts, and had 386 such experts and 1.
Jobs 2, 40 and 141 have prompt counts, and had 1, 2 and 2.

**Cause.** Tokens with nearly equal scores move as one, and only dither splits them. Its gain moved only between steps, and later still under a lag.

**Fix.** With late counts, the dither also has a gain within the step, from the group's own counts (`bursts.rs`). It rises while over 1% of a round's assignments are in bursts.
It stays at 1 unless an expert has passed 3 shares in this group and step, or the layer has heard of one at either end of a swing in the last 30 steps.

| Job, with a lag of 2 | Swinging experts before | Now |
|---|---|---|
| 191 | 386, in the sweep's record | 0 |
| 12 | 1, in the sweep's record | 0 |
| 191 made smaller | 41, for one seed | 0 for three seeds, also with a lag of 1 |
| The same with 2,048 experts, so 8 assignments for each | not run | 0, 1 and 0 |

**Cost.** A fix was to be taken only if jobs that do not swing lose nothing by it. Jobs with prompt counts keep their bits. These have a lag of 2, did not swing, and get other bits, under version 6 of the arithmetic,
which had not been released. The change of held-out loss is in percent, with its standard error over three paired seeds.

| Job | Steps | Change |
|---|---|---|
| 149 of the sweep | 20 to 30 | −0.03 ± 0.23 |
| 174 | 20 to 30 | −0.06 ± 0.26 |
| 198 | 20 to 30 | +0.07 ± 0.11 |
| 512 experts, top-2, 16,384 tokens a step | 100 | −0.07 ± 0.03 |
| `top-1-fast` of the accuracy study | 400 | −0.13 ± 0.28 |

`bench/routing_sweep.py 149 174 198 --set balance.count_lag=2 --set seed=N` runs the first three, where N is the job's number plus 0, 1,000 or 2,000. A layer's saved state has a few more bytes while it watches for bursts.

**What else was tried.**

- **The same gain with prompt counts.** It ended the swings of jobs 2 and 40, and a variant whose gain fell faster those of job 141 for three seeds. But we could not show that other jobs lose nothing.
  Over six seeds, job 149 was 0.4% ± 0.3 worse and job 31 was 1.9% ± 1.7 worse, with all three of its changed runs worse. Job 198 was 0.9% better, jobs 90 and 174 and `top-1-fast` moved by 0.3% or less,
  and job 97 by +9% to −22% from seed to seed. That would change jobs with default keys, to cure five experts in 200 jobs, so it was not taken.
- **A gain that is always ready.** It cures as well, but an earlier trial of it cost the job with 512 experts 0.4 to 1.4%.
- **More dither only for an expert that has been at either end.** It left 34 of the 41, most of whose swings come before any late count has arrived.

**What remains.** A round's bias is fixed before its tokens are seen, so a round of equal tokens can still give one expert many shares: job 191 peaks at 16, where it had 61. With a share of 8, some experts also get one assignment or none.
The three jobs with prompt counts are as they were. `balance.slices = 1` forbids all counts of the current step, so this rule cannot act, and 476 experts of the smaller job swing. What an expert processes never passes its capacity.

**Tests.** `python/tests/test_swings.py` has the smaller job. `bursts_do_not_make_experts_swing_and_a_restored_layer_still_watches_for_them` in `crates/balance/tests/controllers.rs` also restores the state after each step.
The case `T5` in `audit/known_issues/` is the job with 2,048 experts, and is expected to fail.

**Attack.** Somebody else found the same digests with lags of 2 and `[2, 0, 1]` on one host, on four of which two were killed, in a fork and in `verify`; the same bits as before with prompt counts and with `pid`; the same export of a job of `4fcd48e`, whose forks agree on one host and two; and that the Python package's state fits its buffer with four lags and resumes exactly. The Rust test passed with the fix disabled, so it now also routes a single token, which swings 6 and 8 experts without the fix. With shares of 16, the same made-up scores still swing up to 4 experts, where it was up to 22. The figures for loss were not measured again.

**A second attempt for prompt counts was inconclusive, and was not taken.** In a trial build of `c538387c`, `watches_for_bursts` in `crates/balance/src/config.rs` no longer asked for a lag.
Both variants ran `bench/routing_sweep.py 31 97 149 --set seed=N --program PROGRAM` on fresh seeds, job 149 on a newer release of the corpus. The last two columns are without the gain and with it.

| Job | Seeds | Runs with other bits | Of those, worse | Change of held-out loss, in percent | Swinging experts | Rerouted |
|---|---|---|---|---|---|---|
| 31 | 5,001 to 5,013 | 7 | 5 | +0.17 ± 0.64 | 0, 0 | 0.11%, 0.10% |
| 97 | 5,001 to 5,013 | 13 | 7 | +0.93 ± 2.08 | 1, 0 | 0.56%, 0.06% |
| 149 | 5,001 to 5,013 | 10 | 3 | −0.16 ± 0.24 | 0, 0 | 0.94%, 0.69% |

The earlier losses of jobs 31 and 149 did not show again, and the gain reroutes less. But no job's loss is clearly better, and a loss of 1% on job 31 or of 5% on job 97 is not ruled out.

**What is left to try.** More seeds are all that is left for prompt counts: a standard error of 0.25% needs about 80 of job 31, and about 1,000 of job 97. Taking the gain would need a new key or a new version of the arithmetic.
We know of nothing for `balance.slices = 1`. The golden jobs of `late_counts_and_tiny_gradients` now hold the bits of late counts.

**More dither within the step for only the experts that burst did not cure it either (E51).** In a trial build, an expert whose load in a round passed 1.25 shares by more than chance had three times the noise for the rest of its group's step.
The noise was shifted so that it drew about as many tokens as before. The job was that of the case `T5`, with its own seed and then seeds 1 to 5.

| | Swinging experts | Experts that reached 3 shares | Mean held-out loss |
|---|---|---|---|
| Without | 1, 1, 0, 1, 1, 1 | 80 to 106 | 3.935 |
| With | 0, 0, 1, 0, 2, 0 | 72 to 85 | 3.934 |

The case would have passed, but by luck: a swing needs only that one of those experts also draws one assignment or none in another step. On the first seed, ten times the noise left 74 such experts, and watching for bursts from the start left 65.
None was taken, since each would need a new key and give new jobs other bits.
