# Changing a run's data, context and batch

**The problem.** A fork refused another data set, sequence length, RoPE base or document mask. Annealing on new data took an export and a new job, which lost
the optimizer's state, the position in the data and the history. A batch ramp took a fork for each size.

## The position

The step's number was the whole position: a fork's phases led from step 1 to where its parent was.

| Option | Fault |
|---|---|
| Give each past phase its own sources and length | Quotas are rounded along a tree over all sources, so every earlier data set would have to stay described. |
| Save the position with each step | It changes every job's digest. |
| Write the position into the fork's job file | `trimtab.Batches` cannot read the steps before it. |

The third is built. Forks that the earlier releases could make still get phases, so that a repeated request finds the same job.

Two things were not obvious. A source's order was keyed by its number, so adding `code` before `prose` would have reshuffled `prose` and repeated its text.
The position therefore keeps each source's key. And what has been read of a shuffled source lies all over it, so longer sequences cannot avoid it, and begin a new pass.

The export of a published model copies its folder's `config.json`, which would have given a fork's export the old RoPE base. The fork changes the stored copy.

## Adding a source

Adding it in place would change the digest under running jobs, so `--from` makes a new data set. Adding 100 kB took 0.07 s to 0.6 MB of tokens. To 213 MB
it took 0.5 s with hard links, and 2.2 s across file systems (one run each, on a busy machine).

## Ramps

A step is cut as a job of its size would cut it, so a ramp has the digests of a fork for each size. That needed the gradient scales, which an update works out for the
next step, to use the next step's size. The leader forgets a job's usual step time when the size changes, since it would otherwise look for a slow host.

The placement is planned once, for the largest size, with no more groups than the smallest has microbatches. Planning again at each size would keep small steps level, and is not built.
A small step may also have one microbatch that is up to half as large again as the planned ones.

## Further evaluation

Experts are counted by source on the held-out sample. Counting the training batch would have multiplied each record's counts by the number of sources. Even so, the estimated
history of a job with 600 sources and an evaluation at every step grew by half, so data of more than 256 sources gets no counts.

Admission at first read all tokens of every set. A job of two steps with 32 sets of 213 MB took 11.4 s, and takes 7.0 s without that. With no set it took 1.1 s.
