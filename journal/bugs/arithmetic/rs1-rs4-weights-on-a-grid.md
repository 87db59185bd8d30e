# RS1, RS4. A job that tuned published weights computed with other weights than it exported

**Found by** an independent tester of a researcher's work, a model.

**How it showed.** After ten steps from SmolLM2, a job reported a held-out loss of 2.989, and its export had 2.531. With adapters and `numerics.factors = "bf16"`, a job reported 3.340 for an export with 3.244.

**Cause.** Weights were rounded to the nearest value, in the working copy's 12 bits and again for bfloat16 factors. Published weights lie on those very grids. Most ignore their updates until these add up to half a step,
and the 7% that are ties turn the least update into half a step. Random initial weights have neither property, and all our comparisons began from those or rounded nothing.

**The same mistake elsewhere.** `export --dtype bf16` rounded to the nearest value too, and so lost most of a short job's training. That was the largest error of all, and the tester had put it at 0.26%.

## The options

| Option | Verdict |
|---|---|
| Each weight rounds up at a threshold of its own, drawn from its index | Built. A weight that needs no rounding stays exact, and one that does not change costs no traffic. No format changes. |
| New thresholds in each step | Not built. Half of the integers would change in every step, and travel. |
| Send the base once, and round only the difference | Not built. Every replica would hold both, and a restored job would need its base. It does nothing for factors or exports. |
| 16 bits for every block | Not built. It only makes the error smaller, and costs up to four bits a weight in every step. |

The working copy and bfloat16 have unrelated thresholds. With the same ones, the few weights that the first rounding moves would be the very ones that the second moves again.

**Outliers.** One weight of 300 gave its 63 neighbours a step of 0.25. A block whose largest exponent is more than three above its mean one now gets up to four more bits, which its words had room for.
That is tested on made-up blocks only, since no model with such outliers was at hand.

Products of 16-bit integers keep the nearest value. Their scale is a span's length and no power of two, so it has no relation to any grid.

## The fix

It is rule 32768, for new jobs with `init.path`. These are held-out losses from SmolLM2-135M-Instruct with two experts, whose own is 3.376. Exports were scored by transformers.

| Job | Reported | Its export | In bfloat16 | In the nearest bfloat16 |
|---|---|---|---|---|
| 1 step | 3.1362 | 3.1325 | 3.1331 | 3.1510 |
| 10 steps | 2.4539 | 2.4491 | 2.4489 | **3.0490** |
| 10 steps of adapters, with bfloat16 factors | 3.0394 | 3.0395 | 3.0396 | 3.1230 |

**Cost.** A weight that is far from its grid gets twice the variance of rounding. Making a working copy takes a hash for each weight, which was not timed. Such a job needs hosts of protocol 17.
Loading an `f32` export as bfloat16 still takes the nearest values, which is PyTorch's doing.

**Tests.** `python/tests/test_weights_on_a_grid.py` shows each fault without the rule. `a_small_update_of_weights_on_any_grid_is_seen_in_full_and_only_once` has the grids of bfloat16, fp8 and fp4,
and `an_outlier_leaves_its_neighbours_more_bits` the outliers.
