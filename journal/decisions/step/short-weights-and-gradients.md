# Short weights and short gradients

**Two problems had one cause.** Gradients were added as 64-bit fixed-point numbers with one scale for the whole model. That was too much to send
once every group has a replica of every expert. And the range was still too small: a finite gradient that clipping would have handled failed the
job as "diverged", for example with `init_std = 1`.

Sums must stay integers, since any host may compute any unit and any tree may add them. All hosts must therefore know the scale before they compute.

## Options for the scale

| Option | Verdict |
|---|---|
| A wider fixed range | It only moves the failure, and sends more. |
| The largest value in this step | It needs a round over all hosts before any sum, and all units' gradients kept until then. |
| One scale for a tensor, from the last step's norm | Rare rows of the embedding have far smaller gradients than the rest, and Adam magnifies their rounding. |
| **A scale for each block, from Adam's second moment** | Built (`crates/train/src/state/scales.rs`). The other three were rejected by reasoning. |

Adam divides a gradient by its recent root mean square, so the same part of that quantity is harmless in every block. The owner already has it, and sends the
scales with the weights. Rounding is stochastic, from a counter-based generator, so it is unbiased and reproducible. The sums are 32 bits in memory,
and are packed to the bits that they need on the wire.

Every unit also adds to a bound on the sums. If the bound passes 31 bits, all hosts redo the step with wider scales for the chunks concerned, as in
dynamic loss scaling. The bound does not depend on the order of adding, so a step is redone on any hosts or on none.
`crates/train/tests/step/range.rs` trains with `init_std` of 1 and of 30.

## Weights and activations

Products already round weights to short integers. So all hosts, the owner included, compute with a 12-bit *working copy* with an exponent for each block, and only the
differences from the previous step travel. The owner keeps `f32`. Every use of a copy ends with a comparison against the owner's checksum, so
that a replica cannot drift. Activations travel in 8 bits by default, and a token goes once to each host.

| Sent by a host in a step | Before | After |
|---|---|---|
| tide-8, on one machine | 63.8 MB | 4.8 MB |
| tide-128, on 16 machines | 67 MB | 42 MB, of which 31 MB stay inside the machine |
| reef-16, on 16 machines | 6,036 MB | 236 MB |

[Placement](placement.md) has a large part in these figures, since it replaces most token traffic by weights and gradients.

## Accuracy

With sigmoid gates, as before, and with all of these roundings, tide-8's held-out loss after 160 steps is **0.16% ± 0.11 lower** than the old step's. That is the mean and
standard error of eight paired seeds, of which the worst is 0.27% higher. We read it as no change.

A job that trains on a list of numbers and switches to Japanese at step 301 failed as "diverged" for one seed in four. All four now finish.

## What failed

- With a step of a quarter of the root mean square, a small job's single gradient was 6 to 7% from transformers', where the test allows 3%. We kept the test's
  tolerance. A batch of one partition now uses a thirty-second, since it runs on few replicas and gains little from short gradients.
- In jobs that round nothing else, a new row of the embedding has no history, overflowed, and coarsened its whole chunk. No block's root mean square now counts as
  less than a sixteenth of its chunk's largest in such jobs (`92b3c78`).
