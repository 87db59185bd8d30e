# The update overlaps the next forward pass

## The problem

In [a trace of ocean-16](where-ocean-waits.md) on 16 machines, the update took 0.52 s on the mean host and 0.9 s on the slowest. No host could begin the next step until the slowest had sent its
part of the first layer. In the forward pass that followed, threads had no task for two fifths of the time.

## Options

| Option | Finding |
|---|---|
| Update a bucket as soon as its gradient is complete | Clipping needs the whole norm, and a step may have to be redone. Undoing an update would need a second copy of the state. |
| Begin the next step with the old weights | That changes the result. |
| **After the norm, update bucket by bucket, just ahead of the next forward pass** | Built. |

`Trainer::step_ahead` returns once the gradients are complete, with a future that updates the chunks and yields the step's output. The host polls it beside the next step, whose broadcast waits for each
bucket's working copies. From a generation's second step on the saver loses nothing, since it waits for a lull in the next step anyway.

An earlier sketch spawned the update as a task of the trainer. An error in it would then have surfaced as the next step's, and it would have escaped the simulator's busy hosts.

A bucket's update ranks with the forward work one layer below it. As an urgent task it would again have come before all of the pass.

The update is finished at once in these cases:

- An evaluation, the job's end or a hand-over follows.
- The data has a loss mask, which changes every chunk's scales before the pass.
- The engine is PyTorch, where what an optimizer prints must belong to its own step.
- A host has under six chunks for each thread. The update's scratch might then not fit into the memory that the next backward pass will need.

## Measurements

Each row is one run on the rig, in which the overlap was switched from step to step. Single steps of pond vary by 0.8 s.

| Mean seconds a step | Without | With | Steps |
|---|---|---|---|
| pond, like ocean-16 | 9.49 | 8.77, and 9.35 with spill switched off | 6 of each |
| tide-8 on one machine | 0.96 | 0.91 | 12 of each |

Spill should only cost time, so the two figures for pond are best averaged, to a gain of 5%, which is about one standard error. A model of the step expects 2% for ocean-16, and 3.5% with the cheaper arithmetic.
