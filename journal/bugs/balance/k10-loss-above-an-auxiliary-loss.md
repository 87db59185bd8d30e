# K10: held-out loss is up to 3% above that of an auxiliary loss

**This is open.** [The balance page](../../decisions/balance/measurements.md#loss-against-an-auxiliary-loss) has the measurements, also against no balancing and against an auxiliary loss at the same capacity.

**The attempt.** Spill levels the hosts, so `steer` might let an expert keep any load below its capacity. In a trial build, each round moved an expert's bias to zero, or only as far from zero as kept its load within a band.
Biases were not centred, and the routing bias made up for earlier rounds only where the step would otherwise end outside the band. The job was `top-1-fast` of `bench/accuracy_study.py`, which has the widest gap, over six paired seeds.

| Target, in shares | Held-out loss | `steer` as it is, above it | Rerouted |
|---|---|---|---|
| 1, as it is | 1.779 | | 0.09% |
| 0.5 to 1.15 | 1.818 | −2.0% ± 1.3 | 0.7% |
| 0 to 1.2 | 1.901 | −6.3% ± 1.2 | 1.4% |
| No balancing and no capacity | 1.930 | −7.8% ± 1.0 | |
| The auxiliary loss | 1.743 | +2.1% ± 0.8 | |

The looser the target, the nearer the loss is to that of no balancing. So the even load is not what costs loss on this job, and the build was not kept. No other job was tried.
The runs are in `bench/records/accuracy-other-rivals.jsonl`.

**A second attempt closed about half of the gap on that job.** The auxiliary loss also gives the router a gradient, which `steer` does not. In a trial build, `aux_coefficients` in
`crates/train/src/routing/leader.rs` returned `-weight * experts * bias[e]` under `steer`, so that the router learns what the bias does for it. The job was again `top-1-fast`, on a newer release of the corpus's `code` alone.

| Weight | Seeds | Held-out loss against `steer` as it is |
|---|---|---|
| 0.003 | 1 to 6 | −1.8% ± 0.9 |
| 0.003, after it had been chosen | 7 to 12 | −1.1% ± 0.5 |
| 0.01 | 1 to 6 | −1.5% ± 0.8 |
| 0.03 | 1 to 6 | −1.0% ± 0.7 |
| 0.3 | 1 to 3 | +0.3% ± 0.9 |
| The auxiliary loss, with no capacity | 1 to 6 | −2.1% ± 0.8 |

The build was not kept: no other job was run, it would change the bits of every job with default keys, and the gradient would no longer be that of the job's loss alone.

**On three other jobs that gradient failed.** A trial build of `c538387c` had the same change, with a weight of 0.003 and the bias at the start of the step. It and `steer` as it is each ran
`bench/accuracy_study.py --jobs reference sharp top-1 --rules LABEL --seeds SEEDS --program PROGRAM`, on fresh seeds and a newer release of the corpus.

| Job | Seeds | Change of held-out loss, in percent | Seeds that were worse |
|---|---|---|---|
| `reference` | 101 to 104 | +0.31 ± 0.07 | 4 of 4 |
| `sharp` | 101 to 105 | +0.09 ± 0.05 | 5 of 5 |
| `top-1` | 101 to 105 | +0.11 ± 0.25 | 2 of 5 |

It helps none of them, and costs the reference job some loss, so it cannot be the default. `wide` and `long` were not run, since no result there would change that.

**With a large batch** and top-2 of 32 experts, [one long run](../../decisions/arithmetic/loss-of-cheaper-arithmetic.md) had a gap of 0.34%.

**What is left to try.** We know of nothing that would close the gap for every job. As a key that is off by default, the gradient would close half of it on `top-1-fast`, where `balance.controller = "aux"` already closes all of it.

**Test.** We looked for a job that shows the gap in seconds, with three seeds and two weights of the rival each. Seven shapes of 100 to 300 steps on this journal's text, six of them top-1, were within 0.3% of the better rival.
A top-1 job of 400 steps at rate 0.01 on Python's library was 0.4% above it, which is less than its seeds differ. So the case `K10` in `audit/known_issues/` trains nothing.
It judges the newest runs in `bench/records/accuracy.jsonl`, and fails while a job there is over 1% above its best rival.

## A large batch does not close the gap (E50)

`top-1-large-batch` is `top-1-fast`, the job with the worst gap, with 131,072 tokens a step in place of 16,384. These are its held-out losses under `79db17ff`.

| Rule | Seed 1 | Seed 2 | Seed 3 | Hottest expert, in shares |
|---|---|---|---|---|
| `steer` | 1.4614 | 1.4937 | 1.3966 | 3.7 |
| `aux=0.3`, with a plain router | 1.3719 | 1.3937 | 1.4215 | 80 |
| `aux=0.1`, with a plain router | 1.4620 | | | 84 |
| `steer`, with a plain router | 1.6518 | 1.6625 | 1.5914 | 7.1 |

A plain router has `model.router_projection=false` and `model.gate_scale=1`. `steer` is **4.0% ± 2.9 above the rival,** where it was 3.1% ± 0.7 with the small batch.
The defaults of the router do not cause that, since `steer` is 13% worse without them.

Three seeds that differ in sign cannot tell this gap from none. The rival's weight was tuned at the small batch, its second weight has one seed, and the rate was not tuned for either.
The model has two layers of width 64, and saw 52 million bytes of code. No fix follows from this, so the issue stays open.
`bench/accuracy_study.py --records bench/records/accuracy-large-batch.jsonl` prints the table, and with `--jobs top-1-large-batch` adds runs of about 15 core-minutes each.
