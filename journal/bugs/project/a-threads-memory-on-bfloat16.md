# The test of a thread's memory failed on processors with bfloat16 instructions

**Found by** a run of the Rust tests on a Zen 5, where it failed every time.

**How it showed.** For heads of 32 values, the planner expected 1.16 times what a thread held, and the test allows 1.15.

**Cause.** The test measured only the fastest instructions of its machine, but one estimate serves all. [That had just been raised](../scheduling/a-threads-memory-with-narrow-heads.md) to fit a Xeon.
With `avx512bf16` a thread holds 11 to 15% less than on the four other paths.

| Expected over held, for the four models | | | | |
|---|---|---|---|---|
| `portable`, `avx2`, `avx512`, `avx512vnni` | 0.95 | 0.99 | 0.91 | 0.88 |
| `avx512bf16` | 1.08 | 1.16 | 1.02 | 0.99 |

**Fix.** The test measures every path that the processor has. None may hold more than the same 15% allows, and the one that holds the most must be within 15% on both sides.
Lowering the estimate by 2% would have passed too, but it is already low for most processors.

**Test.** `a_token_chunk_and_a_thread_hold_what_the_planner_expects`.

**Cost.** The test takes 18 s in place of 2. Nothing bounds how much less the `avx512bf16` path holds.
