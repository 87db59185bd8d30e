# TR3. Freezing and an earlier job's export rounded a short tuning away

**Found by** an independent tester of research use, a model.

**How it showed.** A second job that froze most of a tuned f32 export began at 3.125, where the first had ended at 3.041. The bf16 export of an earlier release's job lost 59 to 66% of its gain.

**Cause.** Both took the nearest bfloat16, which for a weight that has moved little is the one that it began as.

**Fix.** A new job keeps frozen weights in f32 if any of them is finer than bfloat16, as `[lora]` did already. Rounding them without bias would have saved memory, but needs a new rule, and an export would not have had its base's frozen weights.
Every tuned job's export rounds without bias, whatever its rules.

**Test.** `test_a_second_job_that_freezes_weights_keeps_what_the_first_has_learned` and `test_an_export_in_bfloat16_keeps_the_gain`.

**Cost.** Such frozen weights take 4 bytes in place of 2, unless the job sets `model.frozen_in_f32 = "none"`. The bf16 export of an earlier tuning job differs from the one that its release made, so a job that began from that one needs the old folder.

**TR2, which is left.** The same tester found that rule 16384 meant something else in 51915c4c. That commit was never released, so no user has such a job.
