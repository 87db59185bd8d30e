# Rows in eight bits

**Problem.** Between machines a step is mostly the exchange of rows ([real-machines.md](real-machines.md)). A row of 64
values takes 132 bytes in bfloat16, and about 97 after the lossless shrinking, which costs a pass at each end.

| Option | Bytes a row | Error of a value, by arithmetic, for normal rows | |
|---|---|---|---|
| bfloat16 | 132, or 97 shrunk | 0.17% of itself | The default |
| 10-bit integers, one scale a row | 86 | about the same | Not built: little gain for packing bits |
| 8-bit floats (e4m3) | 68 | 2.7% | Not built: coarse, and no instruction here converts them |
| 8-bit integers, a scale for every 32 | 72 | 0.5% of the row's typical value | `exchange.precision = "int8"` |

A scale for each run, not each row, because trained models grow a few very large channels.

**Loss.** Eight seeds of tide's model, 1,500 steps of 32,768 tokens, paired with the default by seed: held-out loss differs by
−0.001 ± 0.001 from 2.16, and by +0.005 at worst. No harm that this can see. It is one small model.

**Speed.** On one machine tide-8 sends 284 MB a step against 504, and is no faster: 566 and 556 ms against 562 and 497, beside
other work. I had expected 7%. What the copies save, finding the scales costs.

On 128 separate machines it does pay. Four runs in turn, median of the first 40 steps: bfloat16 1.74 s, int8 1.59, bfloat16 1.71,
int8 1.49, so about 11% less. A host sends 80 MB against 101 (shrunk) and spends 0.07 s on them against 0.13. Held-out loss after 40
steps was 4.296 against 4.297, and the two int8 runs have the same digests.

**Kept as an option.** bfloat16 stays the default: it is the documented one, and the study is too small to change it for
everybody's models.
