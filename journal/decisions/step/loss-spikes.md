# Loss spikes

**The problem.** In a sweep of rates, one job's loss rose from 6 to 135. It ended as `done`, with nothing in its log or status. No earlier step was kept, so
`fork --step` was refused, and a fork would have met the same batches anyway.

The figures below are from 600 steps of 2,048 bytes of Python and prose, with two layers of width 64 and eight experts, at seven rates. Each is one run.

## Finding a spike

The detector's state lies in the manifest, and rank 0 updates it. In the checkpoint it would have changed the digest of every existing job. In the leader it would have been lost
with the leader, and finding it again would have meant reading the history. Every record repeats the latest spike, so `status` needs only the newest record.

| Rate | 0.001 to 0.1 | 0.3 | 1 |
|---|---|---|---|
| Spikes | none | three, from 3.2 to about 4, of 2 to 6 steps | two short ones, and then 3.6 to 84 in steps 176 to 586 |

The loss is compared with the lowest running mean. A mean over a window follows a slow rise and never sees it.
Batches of 128 tokens gave no false spike. Reading the files in order gave seven, since some are much harder than others.

## Keeping a step

| Option | Cost | Fault |
|---|---|---|
| A default for `save.keep_every` | A whole checkpoint is written and archived each time, and none is ever removed. | The disk fills. |
| Keep the step before the last when a spike shows | Nothing without a spike | It is two steps old. At the rate 1 the trouble began a hundred steps before the loss stayed up. |
| Do not delete every hundredth step for a while | Up to three steps' files, and their repair after a loss. Nothing is written, since a step with a gradient log stays as it is. | A spike before step 100 has none. |

The third is built, with the second for early spikes. Hosts already spare the files of steps that readers have pinned, so rank 0 only adds these steps to the pins of the commit ack.
The manifest names them, so the repairer keeps their copies and removes them once they are given up. A reader pins the newest step and not the one that it reads, so
rank 0 goes on pinning a step that was given up for as long as a pinned manifest names it.

## Skipping batches

Megatron's `iterations_to_skip` uses up the step. Here every step has a record with a loss and a routing, so the step would have been computed for nothing. Instead
the step reads the next batch. The first design kept the mixture's phases at their steps. A skipped run then shifted every later phase's data, so that a second run of the same list
missed its batches. The phases now go with the data.

A fork that changes the list must also leave the phase in force uncut. Quotas are rounded within a phase, so a cut moves a few sequences into neighbouring steps, where a bad one would escape the list.

## Skipping outliers

Both rules were run over the recorded losses and norms, with six deviations. For the last column, ten consecutive losses were raised by 2.

| Rule | Skipped at 0.001, 0.003 and 0.01 | At 0.03, 0.1 and 0.3 | Of ten bad steps |
|---|---|---|---|
| Mean and standard deviation of 128 steps | 0, 1, 1 | 5, 4, 8 | 3 or 4 |
| Median and its absolute deviation, of 64 | 3, 2, 5 | 23, 15, 37 | |
| The same, with floors of 1% and 25% | 1, 0, 1 | 23, 15, 37 | 10 |

The first outliers widen a standard deviation until the rest pass, so the last rule is built. Its effect on the final loss was not measured, and it is off by default.

Its figures must be saved state. A chunk of their own would have changed the number of chunks, so no fork could have turned the key on. They are an annex of the first controller,
which is already compared among the hosts, handed over, and part of the key of carried work. In the gradient log a skipped update is an entry with the factor -1 and no sums.
