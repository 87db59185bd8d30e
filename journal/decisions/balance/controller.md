# The controller

## The problem

A first study in PyTorch showed that every rule that acts once a step chases a router that has already moved, and
that routing a step in slices cures most of it. Its best controller dropped 0.17% with 512 experts, and 1.0% with
counts two steps late. It had not tried bins, bytes, top-1 or equal scores. Rebuilt with bins and tried on those,
it dropped up to 4.5%.

## Method

The hidden states and router weights of small PyTorch runs were recorded, and replayed through this crate with one
thing changed at a time. A replay is cheap and has no seed noise, but the router does not react to it. So replays
chose the design, and every figure in [docs/guide/balance.md](../../../docs/guide/balance.md) comes from the real program. None
of the traces is the reference job.

Percent dropped at capacity factor 1.25. Columns give experts and tokens a step.

| | 32, 32k | 32, 4k | 64, 16k, top-1, bytes, lr 0.01 | 128, 8k, top-8 | 512, 4k | 512, 64k, bytes |
|---|---|---|---|---|---|---|
| A. The first study's rule, binned (`81f1f03`) | 0.068 | 1.46 | 4.49 | 0.51 | 14.8 | 3.79 |
| A, steering a full expert to 0.05 shares, not 0.3 | 0.030 | 0.96 | 3.23 | 0.34 | 13.5 | 2.81 |
| A, closing a full expert outright | 0.055 | 1.22 | 19.0 | 0.42 | 17.6 | 43.0 |
| A, moving 0.7 of the way | 0.106 | 0.98 | 5.35 | 0.40 | 12.6 | 4.30 |
| A, averaging the slices' biases | 0.075 | 1.13 | 4.42 | 0.42 | 13.4 | 4.45 |
| A, with dither that follows the bias's error | 0.061 | 1.37 | 3.73 | 0.48 | 12.9 | 2.52 |
| B. A with that dither, and 0.02 shares | 0.025 | 0.85 | 2.32 | 0.29 | 11.6 | |
| B, twice the bins | 0.019 | 0.80 | 2.23 | 0.23 | 12.1 | |
| B, 16 slices | 0.006 | 0.80 | 1.83 | 0.28 | 15.1 | |
| B, 32 slices | 0.007 | 1.34 | 2.43 | 0.77 | 22.3 | |
| B, pooling slices' counts at a fixed decay of 0.7 | 0.024 | 0.36 | 2.05 | 0.12 | 7.1 | |
| C. B, pooling, and forgetting on surprise | 0.014 | 0.38 | 1.72 | 0.12 | 6.8 | |
| C, 16 slices | 0.002 | 0.19 | 0.93 | 0.042 | 6.4 | 0.56 |
| C, 32 slices | 0.000 | 0.13 | 0.75 | 0.011 | 5.7 | |

## What was kept, and why

- **Pool the counts, not the biases.** More slices first made things *worse*, because each bias came from a smaller
  sample. Averaging the biases barely helped. Adding up the load curves of all slices so far halved the drops, and
  only then did more slices pay.
- **Forget on surprise.** A fixed decay was best on noisy traces and worst after shocks. Trusting the past by how well it
  predicted the newest slice is near the best on both, and the result is flat from 8 to 20 in its one constant.
- **Steer a full expert to almost nothing, but not to nothing.** Closing it looked obviously right and was the worst
  idea tried: the tokens that it sheds land together on the next expert, which closes in its turn.
- **Dither.** No bias splits equal scores, and sharing them over time reaches only slices × top-k experts. Noise of
  0.3 times the bias's last error is large only while the bias is wrong anyway. On the real program, with 32 experts
  and a text of one repeated letter, drops fell from 1.85% to none. Its cost in held-out loss is below seed noise: over
  three seeds of 300 steps, 2.855 without, 2.858 with, and 2.852 with three times as much. With 256 experts and 16,384 tokens a step, that text
  still dropped 1.6%. Runs of one letter that are longer than a sequence dropped 0.3% with 32 experts and 16% with 256. No records of these runs were kept.
- **Save the mean of the slices' level biases.** The last slice's bias fits that slice's luck. Routing a whole batch with
  the saved bias, as evaluation does, missed the mean load by 12.8% with the last slice's bias and by 2.9% now.
- **8 slices for large shares, else 16.** A slice costs a round of messages in every layer. The reference job drops
  nothing with 8, and under a lag the rounds stay within a group. 32 would be a little better still for small jobs.
- **32 bins, a power of two apart.** Twice as many gained a tenth, for twice the message.
- **Margins, not counts, by default.** The `counts` nudge remains, because its message is one number an expert.
  [The results](../../../bench/records/balance/results.md) show what it costs.

## Groups and the loss

On 128 machines `count_lag = 2` twice ended with a held-out loss 3–4% below the default's, with one seed. With 512 experts and a
million tokens a step (`bench/records/groups-loss.jsonl`):

| Seed | Held-out loss at step 160: default | `count_lag = 2` | Groups with no lag | Training loss at step 110, lag over default |
|---|---|---|---|---|
| 1 | 2.619 | 2.537 | 2.529 | +0.9% |
| 2 | 2.595 | 2.559 | 2.567 | +0.9% |
| 3 | 2.598 | 2.567 | not run | +0.8% |

So it is the groups, not the lag, and that seed flattered them: the gain is 1.2 to 3.1%. Before the data shifts their *training* loss is
about 1% worse, and they drop 0.03–0.06% against 0.002% or less. In the step of the shift the default's loss leaps to 3.86–3.93, and theirs to 3.44–3.51.

To tell weights from routing, a smaller job (128 experts, 131,072 tokens, groups of 8,192) was exported at steps 110 and 160, and run
again with `optimizer.lr = 0` on the second mixture. Means of two seeds, which agree within 0.02 (`bench/records/groups-rerouting.jsonl`):

| Loss of frozen weights, routed by | the saved bias | steering | steering in groups |
|---|---|---|---|
| Step 160, trained by default | 2.862 | 2.864 | 2.929 |
| Step 160, trained in groups | 2.854 | 2.856 | 2.893 |
| Step 110, before the shift, trained by default | 3.482 | **3.794** | 3.835 |
| Step 110, trained in groups | 3.480 | **3.664** | 3.688 |

- **Evaluation is not at fault,** which was the first guess. The saved bias and steering differ by 0.002 on the same batches.
- **Groups only seem to train worse.** A bias read off a few sequences wanders, which adds 0.04 to the loss that they report.
- **Experts trained under a wandering bias mind less when it moves.** On the new mixture the old bias gives some experts 8 to 12 times their
  share, under either. Levelling that costs the default's weights 0.31, and the groups' 0.18.
- **More dither does not buy the same,** which was the second guess. At 4 and 12 times as much the leap stayed (3.88 and 3.85, against 3.84
  by default and 3.70 in groups), and the held-out loss rose by 0.2% and 0.4%. One seed.

In this smaller job groups end only 0.1–0.3% ahead, so that the same mechanism gives the 1–3% at 512 experts is inferred, from the like leap. The
default stays, for its fewer drops and bytes. A job with hundreds of experts and an abrupt change of mixture may do better with
`balance.group_tokens = 32768`. Not tried: seeded noise on each slice's bias, which might give the tolerance without the groups.

Groups have a cost of their own when each spans many hosts. All of a group's hosts send each other their counts, unpacked, after each slice, which by
my reading is why 512 small hosts sent 36 GB a step against 8.

## Few, long sequences

With one routing round for each whole sequence, six sequences of 4,096 dropped 1.6% (64 experts, top-8, softmax gates): the last sequence can overfill
an expert before any count of it exists. Rounds are now runs of positions when sequences are few. One seed of 60 steps, with microbatches of one sequence
unless a row says otherwise (`bench/records/gates-and-bands.jsonl`):

| Rounds in a step | Dropped, % | Hottest expert in shares, mean | Held-out loss |
|---|---|---|---|
| 18 | 0.0098 | 1.12 | 5.037 |
| **48** | 0 | 1.02 | 4.985 |
| 96 | 0 | 1.01 | 4.976 |
| 192 | 0 | 1.01 | 4.989 |
| 16, with all six sequences in one microbatch | 0 | 1.03 | 5.004 |
| 64, likewise | 0 | 1.01 | 5.013 |

We expected that every round would have to sample all the sequences, which needs one large microbatch and its memory. More rounds did as well. The default is
288 divided by a partition's sequences, at most 48 and never fewer than before, so a partition of 36 sequences or more is unaffected.

## What a lag hid

A balance group was about 32,768 tokens, so a job of under 49,152 tokens a step had one group. Under `count_lag` it still steered by its whole current batch, and
our results for lags on such jobs meant little. A group is now at most an eighth of the batch. `balance.slices = 1` gives the other extreme, with no counts from the
current step. [docs/guide/balance.md](measurements.md#late-counts) has both.

## Speed

Nanoseconds a token and layer for top-2 with dither and margins, on a shared Zen 5 core
(`cargo run --release -p trimtab-balance --example routing_speed`; the first row is from a replay under more load).

| | 32 experts | 512 | 4,000 |
|---|---|---|---|
| Experts in the lanes, an increment for each score (`81f1f03`) | 200 | 1,500 | 11,000 |
| Tokens in the lanes, bins counted by comparing bytes | 145 | 1,080 | 4,980 |
| The same, comparing with zero and with `popcnt` enabled | 33 | 370 | 2,950 |

The middle row should have been the last. The compiler had widened the bytes to 64 bits to compare them with a loop
counter, and counted bits in software. Only the disassembly showed it.

## Being fair to the rivals

Their published gains are far too low for a learning rate of 0.003: `sign` drops 45% at 0.001 and 7.6% at 0.01. Each
was tuned on a third job, once for drops, which set its defaults, and once for loss, which is what `steer` is compared with.
Quantile balancing first shared `steer`'s midway cutoff; it now has the published one, and midway is an option.

`bench/records/gates-and-bands.jsonl`, `bench/records/groups-loss.jsonl` and `bench/records/groups-rerouting.jsonl` have since been deleted. Commit `4a595146` still has them.
