# Y2: the default precision rounded a model's buffers, which could turn RoPE off

**How it showed.** A model kept `inv_freq` and a mask of -1e9 as buffers. The job computed with all 16 frequencies at 0, and its export was another model.

**Cause.** A working copy rounds a flat vector to 12 bits, with one exponent for each 64 values, whatever tensors they belong to. The check and the tests rounded nothing.

**Fix.** The working copies of a user's own model are exact (`JobSpec::has_exact_weights`). Nothing is known of the sizes of such a model's values, and this also covers frozen parameters, small
tensors inside an expert, and the values of one tensor that differ in size. Chunks of their own for the buffers would have covered none of those, and would have changed the layout of saved jobs.

**Test.** `test_the_default_precision_rounds_no_buffer_and_no_weight` in `python/tests/test_own_models_at_length.py`.

**Cost.** A replica takes 8 bytes a parameter in place of 6, which the memory estimate knows. `examples/models/handwritten` on two hosts, with 2,048 tokens a step, sent 1.46 MB in step 16, and
1.24 MB before. The share grows with the parameters for each token. Such jobs get other bits.
