# Keeping a large job's freed memory

## The problem

Page faults took 5% of the processor time in a profile of a quarter of ocean. A job with more than 512 MiB in use gave freed memory back after 3 s.
Its steps take longer than that, so the kernel cleared much of each step's activations afresh.

## Options

One host of two threads ran two layers of ocean, with 32 experts and 16,384 tokens a step. The three runs shared two busy cores at the same time, so a step took 10 to 23 s,
as ocean's does. The options were set through mimalloc's environment variables. There was one run each.

| Option | Page faults a step | User time, s a step | System time, s a step | Peak, MiB |
|---|---|---|---|---|
| Keep freed memory for 3 s | 88,214 | 10.2 | 1.17 | 2,789 |
| The same, with huge pages allowed from the start | 90,605 | 10.3 | 1.21 | 2,828 |
| Keep it throughout the run | 62 | 10.3 | 0.27 | 2,953 |

That is 8% less processor time for 6% more memory. A pool of activations in the engine was not built, since it would not reach messages, gradient sums or saves.

## The choice

A large job now keeps freed memory for 60 s, as a small one does, while the peak of its process is below three quarters of its limit. A job that is planned to
fill its hosts therefore still gives memory back after 3 s, and still pays for its page faults. With the rule, one later run of that job on five threads had 10,816 faults and 0.47 s of system time a step.

An [earlier trial](hiding-the-exchange.md#huge-pages-and-the-priority-of-replays) of 60 s on 16 machines showed no gain in a step's time. Runs on those machines
differed by 15% from one to the next, so it could not have shown this one.
