# Exact capacity, or an allowance for each partition

**Problem.** An expert's capacity is for the whole batch. To know whether an assignment fits, a microbatch needs the counts of all
earlier microbatches, in all groups. That puts a dependency on every other group into each layer of each microbatch, which is what
the new step set out to remove.

In a step that drops, three wishes conflict: exact capacity, no waiting for other groups, and bounded memory. A microbatch that does not wait must either
decide from its own counts, which is not exact, or be kept until the verdict comes, which takes memory.

## Options

Both were built, and `balance.capacity_scope` selects one.

- **`batch`.** One host for each layer keeps the running totals. A routing leader sends it a microbatch's demand, and learns how much room
  is left. An expert drops exactly its demand beyond capacity, as before. The cost is one round trip for each layer of a microbatch,
  and waiting for any earlier microbatch that is late in that layer.
- **`partition`.** Each batch partition has a fixed part of every expert's capacity, as each rank has in GShard. Nothing global lies on
  a microbatch's path. An expert can then drop while it has room elsewhere, and those drops have their own reason, `allowance`.

We did not build allowances that follow late counts from the other partitions. Steering already brings every partition close to an even
split, so there is little for such counts to correct.

## Measurements

tide-128, as the mean time between saved steps. Each figure is one run.

| | `batch` | `partition` |
|---|---|---|
| 16 machines of 8 cores, first build | 1.14 s | 1.13 s |
| The same machines later, when their network was slower (the old step took 2.86 s in place of 1.70) | 1.27 and 1.33 s | 1.07 and 1.04 s |
| 128 machines of one core | 1.27 and 1.36 s | 1.30 and 1.32 s |
| Dropped in the first 24 steps, with sigmoid gates | 0.066% | 0.116% |
| The same, with softmax gates | 0.0003% | 0.0014% |

## A third design: leave the capacity out, and redo the step if that was wrong

With the default controller, the busiest expert passed its capacity in only 4 of tide-128's 160 steps. In all other steps the waiting bought nothing.
Up to the first layer that passes the capacity, a pass is the same with and without it, and the step's final all-reduce already has every expert's demand.
So the hosts can run a step with no capacity, check it at the end, and do it again with the capacity if they have to. **The result has the same bits.**

They try it after three steps in which no expert used more than 70% of the room between the mean and the capacity, and never on the first step of a new
mixture. Each wrong guess doubles the number of such steps that must come first (`crates/train/src/routing/speculation.rs`, `82a801b`). A job that drops in most
steps never guesses, and pays what it paid before. We chose the constants after seeing that one run's demands, and did not vary them.

| `batch` on 16 machines of 8 cores | Always waiting (`7a909a0`) | Guessing (`82a801b`) |
|---|---|---|
| Speed-up over the old step, in three alternating rounds | 2.00, 1.93 and 1.64 | 2.05, 1.98 and 2.26 |
| A step, over 160 steps with equal final digests | 1.07 s | 0.85 s |
| The old step's time in the rounds just before | 1.83 to 1.90 s | 1.61 to 1.94 s |

The two builds were not timed alternately against each other, and the network drifts, so a part of that gain may be drift. On 128 machines of one core the
speed-up went from 1.19 to 1.30 before, to 1.24 to 1.26 after, which is no gain. On 1,000 hosts, `batch` with guessing took 0.98 to 1.09 s, and one shorter run of
`partition` took 0.93 s. We did not run 1,000 hosts without guessing.

## Decision

`batch` is the default, with guessing. It keeps the promise that an expert drops only its demand beyond capacity. `partition` remains for jobs that drop in most
steps on a slow network. The scope changes the result, so it is in the job file, and the planner cannot choose it.

We had expected `partition` to win clearly everywhere, and it was the default at first.
