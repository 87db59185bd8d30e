# Packing whole conversations

## The problem

Conversations lay end to end, and were cut wherever a sequence ended. With synthetic conversations of 446 tokens on average, 38% of the answers' tokens lacked
some of their prompt at `seq_len = 1024`. And `model.document_mask` stopped attention at every end-of-text token, with which ChatML closes each turn. On a task
whose answer repeats its question, the held-out loss was 0.92 with the mask and 0.09 without. Both had one cause: nothing recorded where a conversation ends.

## Where the boundaries come from

A data set of format 3 has an index, with each conversation's length and the place of its first loss. The tokens are stored as before.

Boundaries cannot be recovered from format 2. In ChatML, a new conversation without a system turn looks exactly like the next turn of the last one. So a new job on
such data is refused, unless it asks for `data.packing = "wrapped"`. Binding gives `whole` only to new jobs, and `wrapped` has the fingerprint of a job without the key.
A masked chat job that `14289529` had saved at step 26 of 400 was resumed to that release's own last digest, and so was a fork of its step 380.

The engine is now handed the start of each position's document, and no longer looks for a token. `model.document_mask` is still off by default. A model of the user's own has no such mask, and
scripts that recompute a job's loss from `Batches` assume that there is none. What the mask gains in loss was not measured.

## How to pack

These are percentages of padding, from a simulation of 60,000 lengths. No real set of conversations was at hand, so the lengths are log-normal, with a mean of 446 and σ = 0.6.

| Way | `seq_len` 512 | 1,024 | 2,048 | 8,192 |
|---|---|---|---|---|
| One conversation in each sequence | 29.1 | 57.9 | 78.3 | 94.6 |
| In their order, until the next does not fit | 20.3 | 22.9 | 14.9 | 4.0 |
| Best fit decreasing, in blocks of 16 sequences | 9.9 | 5.0 | 5.0 | 5.6 |
| **The same in blocks of 128** | **5.6** | **1.3** | **0.7** | **0.7** |
| The same over the whole source | 3.4 | 0.4 | 0.2 | 0.0 |

Blocks cost about one point against the whole source. In return any sequence can be worked out from its block alone, and `sequential` keeps its meaning.
Conversations below a sixteenth of a sequence are not sorted, so that neighbours can be read together. For lengths of 11 to 50 that cost at most 0.06 points.

Two designs were dropped unbuilt. Packing in `data prepare` would tie a data set to one `seq_len`. Packing a histogram of lengths needs no pass over the index, but loses the order
of the source, and costs two reads for each conversation.

## What fills the rest

Padding has no loss, but it is routed. Leaving it out of routing would give microbatches uneven sizes, in both engines and in every count. So the choice was what to pad with. These are
steps 3 to 10 of one run each, with 128 experts, top-2, 8,192 tokens a step, `overflow = "drop"` and 5.5% of padding. The packed batches were replayed as token files, so every token had a loss.

| Padding | Dropped with `steer` | Its hottest expert | Dropped with `none` | Its hottest expert |
|---|---|---|---|---|
| The end-of-text token | 0.53% | 1.50x | 26.8% | 5.8x |
| **The start of the sequence again** | **0.02%** | **1.15x** | 25.4% | 5.0x |

## Conversations that do not fit

| Share of the tokens that is left out | 512 | 1,024 | 2,048 |
|---|---|---|---|
| Dropping them | 52.8% | 13.7% | 1.3% |
| **Keeping their starts** | **18.5%** | **3.4%** | **0.2%** |

Going on in the next sequence is the fault itself. Refusing the job would let one long conversation among a million stop it. A start keeps the whole context of every token in it, so
that is trained, and the job's report gives the share that is left out. A source with nothing left is refused.

## What it costs

Both versions of the crate were built into one program, in the dev profile, and run alternately three times on two cores of a busy machine.

| | Before | After |
|---|---|---|
| Reading 1,024 tokens of text | 12.4 to 13.2 µs | 10.8 to 11.4 µs |
| Reading 1,024 tokens of conversations | 12.8 to 13.5 µs | 18.1 to 21.7 µs |

We had hoped that a faster loop for decoding would hide the cost, and it did not. A packed sequence comes from two or three places, and each has pages to read and check. Packing in order would avoid that, and
waste a fifth of the training instead.

Every process that binds the job or opens its batches reads the index once. That took 1.4 s for five million conversations. Up to two million, it keeps the layout, in 16 bytes for each. Above that it keeps
56 bytes for each block and packs a block again for each read, which then took 118 µs. Nothing larger was tried. Tens of millions would add seconds to each recovery, and the blocks should then be packed in parallel.
