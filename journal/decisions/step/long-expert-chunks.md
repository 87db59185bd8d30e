# Longer expert chunks in small steps

**The choice.** A new job whose experts have at least 2^19 weights gets as few as 64 expert chunks in a step, until they have 256 rows. This is rule 2048.

## The problem

A step had at least 512 expert chunks, so that spill could level many hosts. Tuning with 4,096 tokens and top-2 then has chunks of 16 rows, and each rounds a whole gradient into its expert's sums.
[Running them together](../arithmetic/around-the-kernels.md#short-expert-chunks) saved the traffic to memory, but not that rounding. Full tuning of an upcycled SmolLM2 only tied transformers.

## Options

| Option | Verdict |
|---|---|
| Chunks as long as a microbatch allows, as the PyTorch engine has | A job can use a host for each four chunks, so that tuning would be held to 4 hosts. |
| At least 256 rows for all | A model of 30 billion weights with a small batch could no longer spread its state over enough hosts. |
| **At least 64 chunks, and one for each 2^25 weights of the routed experts** | Chosen. Such a job can use 16 hosts, or one for each 3 GB of its state. From 17 billion weights on, nothing changes. |

Small experts keep their chunks, since their sums stay in the cache. So do the reference jobs.

## Loss

A chunk of more than 64 rows takes its weights' gradient from 7 bits, where a shorter one kept 16. Large steps always did.
The model has two layers, a hidden size of 256, and top-2 of four experts of width 704. Its steps have 4,096 tokens, so its chunks go from 16 rows to 128. Each figure is a held-out loss on 65,536 tokens.

| Seed | 160 steps from random weights: without; with | 60 more from trained weights: without; with |
|---|---|---|
| 1 | 4.9112; 4.9174 | 4.7923; 4.7923 |
| 2 | 4.9131; 4.9282 | 4.7896; 4.7896 |
| 3 | 4.8964; 4.8868 | 4.7950; 4.7950 |

From random weights the mean rise is 0.08%, with a standard error of 0.15%. From trained weights none shows in four decimals. These runs are short, and the model is small.

## Speed

This is SmolLM2-135M upcycled to four experts, with steps of 4,096 tokens, on three threads of a crowded Ice Lake. Each row is one run, in processor seconds of all threads. Ours are development builds, and leave out saving.

| | Experts | Dense | Update, exchange and checks | All |
|---|---|---|---|---|
| Chunks of 16 rows | 70 | 20 | 21 | 111 |
| Chunks of 128 | 24 | 16 | 18 | **59** |
| transformers in `f32`, on one thread | | | | 65 |

The runs were at different times, and the dense layers, which did not change, were a fifth faster in the second. Allowing for that, the experts gain 2.3 times and the step 1.5.
**That is 1.1 times transformers, where the aim was 1.5.** This processor has no bfloat16, and we did not time one that has. The update, which is computed twice, is now over a fifth of the step.
