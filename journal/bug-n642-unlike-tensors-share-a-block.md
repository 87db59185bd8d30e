# N642: Muon is fed rounding where two unlike tensors of an own model share a block

**This is open.** The author found it by testing the fix of [N641](bug-n500-small-weights-that-no-key-announces.md).

**How it shows.** In an OLMoE of hidden size 48 whose weights start at 0.0001, the second updates of `q_proj` and `k_proj` are 41% and 32% from PyTorch's. With a hidden size of 128 they are within the tests' 15%.

**Cause, by reading.** An own model's tensors follow each other with no padding, and each block of 64 values has one scale. N641 refines only the blocks that lie wholly in a matrix, so up to 63 values at each end keep their coarse scale.
It also leaves out vectors, tensors that are cut over several chunks, and a matrix whose sums are all zero. No harm from those has been shown.

**What is left to try.** No fix has been tried. A shared block could be refined too if both of its tensors have small sums. Where one has large ones, only padding each tensor to whole blocks would help, which changes the layout of the saved state.

**Test.** `test_muon_is_not_fed_rounding_where_two_unlike_tensors_share_a_block` in `python/tests/test_default_precision.py` is expected to fail.
