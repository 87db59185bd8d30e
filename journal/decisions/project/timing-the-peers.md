# Timing the peers fairly

**The problem.** Our comparisons had two holes. No peer had been run on ocean's shape, where tokens must travel. And the peers computed in `f32`, while our products take 16-bit integers.
On one core of a Zen 5, PyTorch multiplied `f32` matrices of ocean's sizes at 79 to 85 GFLOP/s, and bfloat16 ones at 330 to 370. So `f32` is not a peer's best setting on that processor.
[The results](../step/performance-of-the-streaming-step.md#one-machine) are on the page about performance.

## Precision

These are tokens a second of compiled expert-parallel PyTorch on 8 cores, in three rounds (records (`one-machine-zen5-92679a7.jsonl`)).

| Option | tide-8 on Zen 5 | reef on Zen 5 | On Zen 3 |
|---|---|---|---|
| `f32`, through oneDNN on Zen 5 | 142,000 to 159,000 | 1,909 to 1,955 | Six steps of tide took 55 s with the start |
| Autocast to bfloat16, which the exchange then carries too | 181,000 to 196,000 | 3,060 to 3,121 | None of 18 runs of tide and reef ended within its 110 or 130 s |

So `bench/against_peers.sh` takes bfloat16 where the processor has instructions for it, and we report both processors. Autocast leaves transformers' experts in `f32`, so there DDP gets bfloat16 weights, which flatters it.

## The layout on ocean

ocean's shape has two layers here. `e16754d` with its saves in memory, and DDP with all experts in each rank, each took over half of the machine's 128 GB.
We estimated that three layers would leave no margin, and did not try them. Each line is one timed step on 32 cores of a Zen 3 (records (`peers-settings-zen3.jsonl`)).

| Peer | Ranks and threads | Microbatch | Goodput | Verdict |
|---|---|---|---|---|
| Compiled PyTorch | 16 of 2 | 4,096 | 3,875 | Chosen, and for eager PyTorch too |
| | 32 of 1 | 2,048 | 3,614 | It left 30 GB free, so we tried no larger microbatch |
| | 8 of 4 | 4,096 | 3,237 | |
| DeepSpeed-MoE | 16 of 2 | 4,096 | 540, with 87% dropped | Chosen |
| | 16 of 2 | 2,048 | 332, with 90% dropped | |
| DDP | 4 of 8 | 8,192 | 2,700 | Chosen, since eight ranks of 22 GB do not fit |

## Drops and saving

DeepSpeed's router drops most assignments in a job's first steps, which are all that we can afford to time. Its goodput there says little about a long job, so we give its speed as if it had dropped nothing.
The PyTorch peers are given a perfect balance for free, and no peer saves anything.

## Wrong guesses

- We expected every machine to have the processor of the one on which we chose the settings. A whole sweep in bfloat16 ran on a Zen 3, and timed out.
- We had taken our lead over the peers to be about twofold on any processor. Against bfloat16 on a Zen 5, the worst rounds gave 1.2x to 1.4x.

## The figures before

These three rounds are of `dc63de9`, on a busy Zen 3. "Before" is `ea8e7e9`. The peers computed in `f32`, and DeepSpeed's drops counted against it (records (`one-machine-zen3-dc63de9.jsonl`)).

| Tokens/s | Round 1 | Round 2 | Round 3 | Worst round | Target |
|---|---|---|---|---|---|
| tide-8, the mean of three runs | 184,000 | 163,000 | 183,000 | 1.01x | No slower: met narrowly |
| The same, before | 178,000 | 162,000 | 177,000 | | |
| reef on 4 hosts of 4 threads | 4,560 | 4,616 | 3,959 | 1.60x | 1.3x: met |
| The same, before | 2,453 | 2,645 | 2,467 | | |
| reef on 8 cores, as one host | 1,921 | 2,261 | 2,409 | 1.76x | 2x the best peer: **missed** in one round of three |
| Compiled PyTorch with forced balance | 1,093 | 1,029 | 961 | | |
| Eager PyTorch with forced balance | 894 | 910 | 933 | | |
| DeepSpeed-MoE, which dropped 47% in these first steps | 760 | 483 | 553 | | |
| tide-16 as one host of 16 threads | 372,000 | 464,000 | 450,000 | 1.21x | 0.9x: met |
| The same as 16 hosts | 307,000 | 319,000 | 336,000 | | |

Merging the crates did not slow tide-8: `f4e595f` took 4 to 14% less time than `a3b4286` in each of six pairs, though it always ran second (records (`tide-8-zen3-f4e595f.jsonl`)).

`bench/records/one-machine-zen3-dc63de9.jsonl`, `bench/records/one-machine-zen5-92679a7.jsonl`, `bench/records/peers-settings-zen3.jsonl` and `bench/records/tide-8-zen3-f4e595f.jsonl` have since been deleted. Commit `4a595146` still has them.
