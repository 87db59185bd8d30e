# Arranging weights from the working copies

**Problem.** A replica took 10.3 bytes a parameter: 2 for the working copy, 4 for the gradient sums, and 4.3 for the weights packed in both directions. The embedding had 4 of `f32` instead, or as well if it was tied.
Experts could be arranged at each use, but that went through an `f32` copy that every thread kept, which is 704 MB for an expert of Mixtral-8x7B. Dense stages could not.

**Choice.** The working copy is the one copy that serves both directions. The engine reads it in blocks of 128 × 1,024 that stay in the cache, and packs each for the directions at hand. The memory plan says what is kept. No bit changes.

| Bytes a parameter | Before | Kept | Kept, with [backward bytes](products-of-bytes.md) | Arranged at each use |
|---|---|---|---|---|
| Expert | 10.3, or 6 | 10.3 | 9.3 | 6 |
| Dense layer | 10.3 | 10.3 | 9.3 | 6 |
| Embedding | 10 | 6 | 6 | 6 |
| More for the one being arranged | 8.3 | 4.3 | 3.3 | 2.1 forward, and up to 4.3 backward |

## Options

| Option | Verdict |
|---|---|
| Keep the forward factor, and transpose it for the backward pass | Its scales run along the other side, so the backward factor would be rounded twice. Saved jobs would change their bits. |
| Drop the working copy, and keep a packed one | The next step's weights arrive as differences from the working copy. |
| Pack inside each product | A tile has 128 rows, so this would add about 40% to it. Not built. |
| A cache of arranged layers | A step visits the layers in a cycle, so a cache that is too small for all mostly misses. Not built. |
| **Pack for each token chunk, or each run of an expert's rows** | Its cost is below. |

## What it costs

These are ns a parameter on a busy Zen 5, to arrange an expert and take its checksum. They are medians of 21 turns. A forward pass over 512 rows took 2.9.

| Expert | As before, through `f32` | Both directions | Forward only |
|---|---|---|---|
| 2,560 × 1,536 | 3.13 | 1.94 | 1.23 |
| 1,024 × 256 | 2.01 | 0.74 | 0.49 |

So an expert that is not kept costs half as much as before, or less, for its two passes.

With `unkept`, the engine's benchmark arranges the dense stages for each chunk of 1,024 tokens. In one noisy run, reef's passes took 5% longer and those of `large` 15%, nearly all of it in the head.
Only the leanest plans do that, which also recompute activations. A pipeline never does, since its hosts have so few stages that the one in use is most of them.

## Checks

Whatever is arranged is still compared after its use with a second arrangement, now one for each direction. A stage's checksum also reads the parts of the working copies that passes read directly.
