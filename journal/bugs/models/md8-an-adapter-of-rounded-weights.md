# MD8 again. A job that had rounded its frozen weights still exported an adapter

**Found by** the project's own notes on an earlier fix.

**How it showed.** A saved job, or one with `model.frozen_in_f32 = "none"`, gave an adapter that with its folder was not the merged model.

**Cause.** [The first fix](md8-a-rounded-base.md) changed only what new jobs do by default.

**Fix.** The export reads the start of the folder's tensors, and refuses `--adapter` if the job has rounded one. The merged export is right.

**Test.** `test_an_adapter_with_a_base_that_is_finer_than_bfloat16_is_the_merged_model`.

**Cost.** Such a job no longer has an adapter. A folder that is gone cannot be judged, and its adapter is still given out.
