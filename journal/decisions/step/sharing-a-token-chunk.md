# All of a host's threads on one token chunk

## The problem

A token chunk had one thread, so a host of 8 threads needed eight chunks at once, each with its activations and its working memory. OLMoE's shape with sequences of
32,768 needed 103 GiB a host. In our model of a pipeline, one thread on a chunk left 35 to 46% of a step for arithmetic, against 79% if sharing cost 5%.

## Options

| Option | Verdict |
|---|---|
| rayon | Not built. It has its own threads and no priorities, and a thread that waits in it takes any job. Routing would wait behind dense stages. |
| Share inside each product | Not built. A tile's product lasts about a millisecond, and norms, packing and softmax would stay serial. |
| Partial sums for each thread | They change the bits. |
| **Share the loops above the products** | Chosen. A task offers a loop's pieces, and threads without a task take them. |

Projections go by tiles of 128 tokens, attention by key and value heads and then by tiles of queries, and the weights' gradients by blocks of 128 by 512.
When a thread is idle, a tile's own outputs are shared by columns too. Three sums of floats cross pieces, and must keep their order:

- **A matrix's gradient.** Tiles only pack its factors, and a later loop multiplies.
- **A norm's or a bias's gradient.** A tile that comes early leaves a copy of its terms. Waiting would hold every thread to the pace of the slowest.
- **The keys' and values' gradients.** Tiles of queries take turns on each block of 256 keys. A second pass by keys needs no turns, but makes seven products of five.

A wait inside a task is left out of the task's time, so a host's measured speed does not fall because it shares. The vitals still count it as time without a processor.

## What sharing costs

This is one layer of abyss with its shared experts and a small embedding, for 4,096 tokens, on 8 hyperthreads of a busy Zen 5. Each figure is a round's median,
in milliseconds for a chunk. The rows took turns.

| Chunks at once | Forward | Backward | Against 8 | Peak memory, MiB |
|---|---|---|---|---|
| 8 | 185, 190, 183 | 357, 378, 375 | | 4,700 to 5,100 |
| 2 | 168, 213, 186 | 476, 524, 440 | 1.19, 1.30, 1.12 | 1,510 |
| 1 | 180, 198, 175 | 517, 559, 532 | 1.29, 1.33, 1.27 | 900 |

**That misses the 5% which we assumed.** The forward pass loses nothing. Two more rounds, which gave 1.27 and 1.09, timed each loop of the backward pass:

| Loop | One chunk | Eight chunks |
|---|---|---|
| Shared experts, with their weights | 232, 252 | 213, 256 |
| Attention itself | 156, 164 | 79, 116 |
| Projections, with their weights | 121, 131 | 73, 95 |

The kernels' shares of the profile hardly differ, so attention's threads were probably waiting for their turns. Our guess was that all helpers stayed with the first
group of heads that opened its loop, so they now spread evenly over the open loops. In three rounds attention then took 172, 153 and 156, against 191, 209 and 174.
But the other loops were faster in those runs too, so only about 7% is the change's own, and with eight chunks attention took 99 to 109. The guess was mostly wrong.

One chunk now takes **1.27, 1.20 and 1.11** times as long as one of eight, and one of two 1.20, 1.20 and 1.12 times. The next thing to try is attention without turns:
keep a band of queries' probabilities, and share its keys' gradients by blocks.

## One thread

The old and the new engine ran at the same time on one core, with a vocabulary of 256. These are medians of three or more passes through one layer, in milliseconds of
processor time. With the exact head, every shape gave the same checksum of its gradients.

| Shape | Old | New |
|---|---|---|
| tide | 2.6 to 2.8 | 2.9 to 3.2 |
| ocean | 124, 133, 199 | 122, 139, 206 |
| ocean on AVX2 | 305 | 320 |
| abyss | 6,100 | 6,120 |
| Qwen3-30B-A3B | 3,200 | 3,270 |
| OLMoE | 2,164 | 2,247 |
| DeepSeek-V2-Lite | 6,461 | 5,523 |
| OLMoE, with documents of 500 tokens under a mask | 2,992 | 1,564 |
| ocean with 150,000 words, where the new head is sampled | 2,721 | 1,133 |
| Two heads of 128, 4,096 positions, on AVX2 | 424 | 387 |
| One head of 128, 32,768 positions | 6,099 | 3,797 |
| The same, with documents of 1,000 tokens | 5,228 | 306 |

Long sequences gain because up to 128 queries go together, and no longer 32, so the keys and their gradients are read less often. A mask gains because blocks of keys
from earlier documents are skipped.

**tide pays.** With its experts, its calls to the engine take about 8% longer. The backward pass now holds the factors of a whole chunk, and not of one sequence,
which leave the second-level cache. Its pieces also last only microseconds, so their locks show. Going sequence by sequence in small models would win back some of that.

## What gave nothing

- Blocks of 128 by 1,024, 256 by 256 and 64 by 1,024 for the weights' gradients, and of 256, 512 or all columns for outputs, were within 3% of each other.
- Attention in 16-bit integers gains 1.4x on AVX2 in a prototype, which is 5% of ocean's passes. It changes the bits, so it was not built.
