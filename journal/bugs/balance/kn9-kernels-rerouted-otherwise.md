# KN9, the rest. With groups of experts, the kernels rerouted otherwise than the CPU

**Found by** the developer who fixed KN9, a model.

**How it showed.** The Triton kernels left assignments with full experts that the CPU moved to other groups.

**Cause.** They rerouted among scores from which all but a token's first groups had been excluded, and read neither `leaves_full_groups` nor `moves_whole_tokens`.

**Fix.** `_reroute` takes the raw scores, and follows `reroute.rs` under each setting of those keys.

**A second bug.** An exact copy of the CPU's rule failed `test_the_kernels_reroute_within_a_tokens_groups`. That rule can move one choice to another group and leave a second with its full expert.
A job drops the second, but the Python package drops nothing, so its token used more than `top_groups` groups. There a token now leaves its groups only if all its choices then find room. Jobs are not affected.

**Test.** `test_the_kernels_reroute_among_groups_as_the_runtime_does` compares the two in Triton's interpreter, and checks the limit.

**Cost.** A loop of your own with groups can get other routes than before. The kernel compiles for Hopper, but has not run on a GPU, so its time is not known.
