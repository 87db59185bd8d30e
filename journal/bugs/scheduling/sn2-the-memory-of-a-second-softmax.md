# SN2. An admitted job with long sequences failed for memory

**Found by** an independent tester of the checks of arithmetic, a model.

**How it showed.** A tiny model with sequences of 16,384 tokens on 16 threads failed with 16% more memory than its plan, and finished with 25% more. `1e2aad9c` needed 1%.

**Cause.** A kernel that works in place is run twice from a copy, which each thread keeps and no plan counts. For the softmax that was a tile's scores against the whole sequence.
Smaller copies grew with the model's widths and its experts: in RoPE, norms, biases, the residual, the router and products of floats. The update of a job without a gradient log also held a second mean gradient.

**Fix.** `update_rows_twice` takes bands of about 32 KiB, and products of floats take bands of columns. The update keeps only a checksum of its second mean.
The plan is as it was, so a job that was admitted before an upgrade still is. No bit changes.

**Test.** `a_token_chunk_and_a_thread_hold_what_the_planner_expects` now has a narrow model with long sequences.

**Cost.** The time was not measured.

**What remains.** The head copies one number for each token and block of 256 words, which is at most about 1 MiB beside exponentials that take over a hundred times as much.
The test first had a hidden size of 16. There the plan has only two thirds of a token chunk's scratch, as it had before the checks, probably because factors are padded to panels of 64 columns.
