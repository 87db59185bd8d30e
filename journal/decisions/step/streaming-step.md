# Rebuilding the step as a pipeline of microbatches

**Problem.** On separate machines arithmetic was under a third of a step. The old step ([the-step.md](the-step.md),
[waves.md](waves.md)) ran the whole batch through a fixed sequence of collectives, two or three parts at a time, and
every host took part in 16 steering rounds. Its memory grew with the batch. On reef, a model of realistic shape, each host
sent 6 GB in a step, because every assignment travelled in 16 bits to an expert on another machine, and dense gradients
were all-reduced in 64 bits. We knew this from the step's own breakdown: on 16 machines of 8 cores, a step of reef took
32 s, of which 9 s were arithmetic.

## Options

| Option | Verdict |
|---|---|
| Keep the collectives, and remove only the steering rounds | It had been tried, and gained under 10%. |
| More parts in flight, in the old structure | Each part needed a thread and its own set of connections, and all parts' activations were held at once. Not built. |
| Updates that are one step late, to hide the gradient reduction | Published results say that AdamW suffers. Not built. |
| **Microbatches as futures, over named messages** | Built (`dab401e`). The last commit with the old step is `05e93cc`. |

## What was built

- A microbatch is one `async` function that reads from top to bottom. One thread polls all of them and only passes
  messages. Arithmetic goes to a pool of threads, in order of priority, so a message never waits behind a matrix product.
- A message has a name (pass, kind, indices), and a host can wait for any name at any time. No collective imposes an order
  on the hosts, apart from one short all-reduce at the end of the step.
- Each expert-parallel group takes its microbatches in ascending order, with at most four in flight. The first unfinished
  microbatch depends only on earlier ones, which is why the step cannot deadlock.
- Each batch partition is steered by its own counts, through a routing leader in its own group.
- The size of the groups is [chosen by cost](placement.md), [capacity stayed exact](../balance/capacity-scope.md), and
  [weights and gradients became short](short-weights-and-gradients.md).

We meant to introduce the `Engine` trait first, with unchanged digests, and the new step afterwards. That would have meant
porting the old step to the trait only to delete it, so both landed together. The golden digests therefore do not show
that the port left the arithmetic alone. The tests against transformers and by finite differences do.

## What the traces showed

`bench/critical_path.py` walks a merged trace backwards from the last update. All figures in this section are single runs
of tide-128, as the mean time between saved steps.

**On 16 machines of 8 cores** the first build took 1.13 s, against 1.70 s for the old step. We expected routing rounds on
the critical path. In fact its first 42% was the weights on their way from their owners. The previous step's checkpoint
was being copied over the same links at that moment, and the first layer's weights queued behind the later layers'.

| Change | Step |
|---|---|
| First build | 1.13 s |
| TCP settings: BBR or CUBIC, with a least retransmission timeout of 200 or 10 ms | 1.07 to 1.13 s, so no gain; not kept |
| Send the first layer's weights first, start saving only once the weights have arrived, and round gradients more coarsely | **0.89 s** |

The last three changes were measured together, so we do not know the part of each. After them, most of the critical path is
arithmetic on the slowest machine, and about 11% is the capacity messages.

**On 128 machines of one core** the gain is far smaller: 1.27 to 1.36 s, against 1.56 to 1.72 s. A host spends 0.55 s on its
own work, 0.39 s in the kernel and the tunnel that carries its packets, and 0.37 s idle. Hosts share no machine here, so all
44 MB that a host sends cross the network. Three quarters of the critical path is arithmetic on whichever host is slowest at
that moment. The machines' speeds range from 0.57 to 1.39 of the mean.

| Tried on 128 machines | Step |
|---|---|
| The planner's choice | 1.27 s before the checks for corruption, and 1.32 to 1.36 s with them |
| Groups of 4, 8 and 16 hosts | 1.35 and 1.43; 1.31; 1.52 s |
| Capacity for each partition | 1.30 and 1.32 s |
| Microbatches of 131,072 tokens, for fewer messages | 1.32 s |
| A slow host sheds tokens first, and expert work only if that is not enough (`815ea8e`) | No faster. It was kept, because spill fell from 3.8% to 0.4% and the busiest host from 1.14 to 1.003 times the mean. |

Later, [leaving the capacity out of most steps](../balance/capacity-scope.md) brought the step on 16 machines to 0.78 to 0.86 s. On reef, three microbatches in flight
took 5.8 s, against 6.2 to 6.7 s with two and 6.3 s with four. Those are single runs and not a trend, so the default stayed at two.

## Wrong guesses

- We blamed TCP's retransmission timeout for the slow messages. Changing it did nothing.
- We expected that removing every global round would matter most. On 128 hosts, bytes and stragglers mattered more.
- We expected shares that follow measured speed to remove the idle time. They are set once a step, from earlier steps, and
  did not reduce it.

[The idle time that remains](idle-time.md) has an entry of its own, with what to try next.
