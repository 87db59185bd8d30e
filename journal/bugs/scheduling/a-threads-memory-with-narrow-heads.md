# The planner counted too little memory for a thread with narrow heads

**Found by** a full run of the tests on another kind of processor, a Xeon with AMX.

**How it showed.** With heads of 32 values and 8,192 tokens, the planner expected 0.78 of what a thread held, in every run.

**Cause.** Packing pads a head's keys and values to a whole panel. The estimate counted the head's own width.

**Fix.** `thread_scratch_bytes` counts at least a panel for each.

**Test.** `a_token_chunk_and_a_thread_hold_what_the_planner_expects`, unchanged.

**Cost.** A job with narrow heads and long sequences is planned with more memory for each thread.
