# N642: Muon was fed rounding where two unlike tensors of an own model shared a block

**How it showed.** The author found it by testing the fix of [N641](n500-small-weights-that-no-key-announces.md). In an OLMoE of hidden size 48 whose weights start at 0.0001, the second updates of `q_proj` and `k_proj`
were 41% and 32% from PyTorch's. With a hidden size of 128 they were within the tests' 15%.

**Cause.** An own model's tensors follow each other with no padding, and each block of 64 values has one scale. N641 refines only the blocks that lie wholly in a matrix, so up to 63 values at each end kept their coarse scale.

**Fix.** Every chunk begins with a new block. A new job with `numerics.tiny_gradients` therefore has its dense chunks cut wherever a matrix begins or ends within a block, and a chunk's short last block is refined too.
Padding would have done the same, but would have changed import and export. Refining a shared block cannot help if the other tensor has large sums.

The trial does not know whether the job is new, so it reports both ways to cut, and binding chooses. A saved job and all forks keep the chunks that they have, and so their bits. A worker tells the two apart by the number of chunks.

**Tests.** In `python/tests/test_default_precision.py`, `test_muon_is_not_fed_rounding_where_two_unlike_tensors_share_a_block` was expected to fail and now passes.
`test_a_job_that_was_saved_with_shared_blocks_keeps_them_and_so_do_its_forks` covers saved jobs. By hand, `run` accepted a folder of this model that 27ee6b40 had saved, and a fork at step 1 had that version's digest at step 4.

**Cost.** A model whose sizes are not multiples of 64 has up to two more chunks for each matrix, and its trial builds the optimizer for those too. Neither was timed.
A job that was saved with shared blocks keeps their rounding, even in a fork with the key; export it and start another with `init.path`. So does a job whose own optimizer raises an error when it is made for the smaller chunks.
An expert is one chunk, so its tensors may still share blocks. No harm from that has been shown.
