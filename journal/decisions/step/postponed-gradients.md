# Leaving the weights' gradients for idle threads

## The problem

A backward task computes the gradient of its inputs, which another host waits for, and that of its weights, which nobody needs before the step ends.
The second is about a third of the task. Zero-bubble schedules run it when a device would be idle. Our model of the step expected 2% from that for ocean,
and up to 27% for a 30B model in a pipeline.

## What was built

The commit "Leave the weights' gradients for idle threads" has it, and the next one removes it.

The engine hands each group of matrix gradients to `UnitGradient::now_or_later`, with the packed factors that it holds. While a host's allowance of bytes lasts,
they become tasks of the lowest priority, for dense stages and experts alike. Otherwise they run at once, as do those of sampled units and of borrowed experts.
A microbatch passes a bucket only when its postponed tasks have run. A unit's largest integer travels with them, so the bound on the sums stays the same.

## Measurements

These are from `rig.py --like ocean-16 --skip 1 --steps 3`, with 8 hosts of one thread and an allowance of 256 MiB. There were only two rounds, in the order
off, on, on, off. Other work kept the machine's remaining cores full, so the same arithmetic took from 2.6 to 3.6 s. All eight runs gave one digest.

| Placement | Postponed | Step, s | Arithmetic, s | Waiting |
|---|---|---|---|---|
| One stage | No | 12.0, 9.2 | 3.5, 2.6 | 26%, 30% |
| One stage | Yes | 11.2, 10.3 | 3.3, 3.1 | 25%, 27% |
| `pipeline_stages = 4` | No | 9.5, 11.0 | 2.6, 3.4 | 27%, 24% |
| `pipeline_stages = 4` | Yes | 10.4, 11.2 | 3.3, 3.6 | 23%, 22% |

Runs whose arithmetic was about equally slow differ by 3% or less, which is within the noise.

## The choice

It is left out, because it showed no gain and needs memory: about 54 kB a token for one dense stage of abyss, or 220 MB for one token chunk.

This does not refute the model. The rig's pipeline is short, its microbatches are few, and its hosts mostly wait for their links. Try it again if a trace of a long
pipeline shows hosts that are idle while the next stage runs its backward pass.
