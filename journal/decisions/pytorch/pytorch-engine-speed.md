# The PyTorch engine's speed

## The problem

The engine had [0.84x of DDP's speed](pytorch-engine.md#against-ddp) on a Zen 3, and the aim was 1x. All figures here are from a Zen 5 with a load average of 50 to 140 on its 32 hyperthreads, and from development builds.
Runs of one build differed by up to a half, so each change was timed in a worker's process, in turn with the old code for every request.

## The floor

A step of reef's shape needs 1.06 TFLOP from each of 8 cores, which is 8 s at the 130 GFLOP/s that we took for oneDNN on a shared core. It took 26 s: 12.3 s in the dense layers, 8.5 s in the experts, 0.9 s in the optimizer and 2.9 s waiting.
The experts were furthest from their floor, which is 2.4 s. Of all samples, 13% were in attention, whose kernel calls MKL, 9% in Python, and 4% in copies.

## Each change by itself

These are a worker's milliseconds for one layer's experts, in the round with the least gain. The shapes are hidden size by experts' width.

| Change | 512 by 128 | 768 by 1,024 | 128 by 128 |
|---|---|---|---|
| Stock SwiGLU experts run without autograd, seeding or the dispatcher's way back into Python: forward | 226 to 184 | 130 to 126 | 31 to 23 |
| The same, backward | 626 to 530 | 404 to 400 | 222 to 152 |
| The host keeps the first projection for the backward pass | 530 to 436 | 376 to 304 | 81 to 67 |
| The job's AdamW calls its kernel without making an optimizer | 50 to 15 | 25 to 17 | 31 to 7 |

None of these changes a bit: a job of two layers had the same digest before and after them. An expert with a hook, another activation or a frozen weight takes the general way.

**The projection is kept in the host, and not in the worker,** as we had first planned. So any worker can still take the backward pass, and one that finds nothing computes it again. It is kept under a checksum that also covers the inputs.
It costs 4 bytes for each value of each assignment in flight, which raised a host's peak from 1.4 to 1.6 GB. The memory plan counts it, and a plan that recomputes keeps nothing.

**A small batch gets the expert chunks of a large one.** reef's experts had 512 rows on average and chunks of 512, so about half of them made a second call for a few rows, with a whole gradient to round.
On the smallest model, the experts went from 0.77 to 0.65 of the dense layers' time. This changes bits, so only a new job's probe asks for it. Spill then moves larger chunks, so such a job can be levelled over fewer hosts: 10 for each of reef's microbatches of 4,096 tokens, in place of 16.

**Garbage is collected less often while the process starts.** Importing PyTorch and a class of transformers took 4.8 and 4.4 s, in place of 6.1 and 5.4 s.

We did not time three small changes by themselves: the host rounds gradients in pieces of 16 KiB, the embedding's rows enter the window together, and padding no longer fills a whole tensor first.

## Together

| Tokens/s, by round | Before | After |
|---|---|---|
| A quarter of reef, held to AVX2, on 8 cores | 3,733; 3,772 | 4,442; 4,119 |
| 768 by 1,024, on 2 cores | 992; 891; 1,030 | 987; 1,040; 846 |
| 128 by 128, on 2 cores | 2,452; 2,724; 3,672 | 4,937; 3,220; 4,060 |

Other programs also ran on those two cores, and the second row shows no gain beyond that noise. The dense layers did not change, and so serve as a clock: there the experts went from 0.85 to 0.69 of their time in every round.
[The page on performance](../step/performance-of-the-streaming-step.md#the-pytorch-engine) has the comparison with DDP, whose batches were random sequences of the same data. With native kernels the earlier build already had 1.16x of plain DDP in one round, and 1.00x of DDP with oneDNN.

## What did not help

- **Other ways to transpose.** oneDNN needs a transposed copy for each weight's gradient. A copy of three dimensions was 2 to 5 times slower, and `channel_shuffle` was faster for only some sizes. Swapping the factors gave the same bits, and no steady gain.
- **The allocator's settings.** libc had 9% of a small model's samples, and 8 to 10% with no fast bins or with a larger cache for each thread.
- **We expected the dense weights' traffic to be the wait.** A trace gave it about 1% of the critical path. Hosts mostly wait for the slower of them.

## What remains

With AVX2, 64% of the samples are in MKL's products, 10% in PyTorch's other kernels, 6% in Python, 8% in the host's compute threads, 3% in saving and the network, and 6% are idle.
On the smallest model, Python and its allocations take a fifth. A pair of calls for one expert chunk took 1.1 ms within a worker and 2.5 ms in a job, so we would next send all of a layer's expert chunks in one request.

## Where the start goes

We sampled the trial of reef with two layers, once, on a crowded Ice Lake. It runs on one thread before the job is submitted, and took 38 s. Nothing was changed.

| Part | Seconds |
|---|---|
| Importing PyTorch, and building and tracing the model | 10.3 |
| Comparing a step at the job's own length | 10.9 |
| Comparing the short steps | 7.3 |
| Looking for mixing among a step's sequences | 2.3 |
| All other checks and measurements | 7 |

No one part is wasteful, so a quicker start with the same checks needs more cores. The comparison at full length and the search for mixing have tolerances, and could use the four that the sandbox allows, for at most 10 s.
The trial could instead run while the hosts build the model, which would hide their imports too.
