# What the optimizers cost

**The problem.** With small batches the update is a large part of a step. `cargo bench -p trimtab-engine-native -- reef muon` times it for the experts that one core holds, spread over 4,096 tokens.
AdamW took 1.5 µs a token for reef's experts and 9.5 µs for experts of 1,024 × 704, which is at most 1% of the passes. Muon took about 30 and 70 times as long.

**AdamW is left alone.** It is one vectorised pass over four arrays.

**Muon keeps its bits.** Its products now go by tiles of 128 rows, which idle threads may take. The second and third product of a tile follow each other in the cache, and the transposes and the loops over values use the processor's widest vectors.
The two programs ran at once on one thread of a busy Zen 5, so only their ratio counts. We did not time these changes one by one.

| Experts | Before, µs a token | After | Worst gain |
|---|---|---|---|
| 512 × 128 | 52.2, 48.2 and 42.3 | 41.8, 38.0 and 34.8 | 1.22x |
| 1,024 × 704 | 806, 658 and 616 | 757, 603 and 582 | 1.06x |

The larger experts then reach 275 GFLOP/s in the best round, so little is left but the products themselves. These options would need fewer of them. Each changes the bits, and so needs a key and a study of loss. None was built.

| Option | Gain by counting, for 1,024 × 704 |
|---|---|
| Compute half of the two symmetric products. They are not symmetric to the last bit, since a sum takes its row's scale before its column's. | Up to 1.46x |
| Products of bytes | What they gain elsewhere. But Muon magnifies rounding. |
