# MD8. An adapter with its base was not the merged model

**Found by** an independent tester of published models, a model.

**How it showed.** Logits differed by up to 0.59 for an ERNIE with routers in f32, and by 2.7 for a Mixtral in f32.

**Cause.** Every frozen weight was rounded to bfloat16, and PEFT rounds none.

**Fix.** A frozen chunk may be in f32. Binding a new job sets `model.frozen_in_f32` from the folder's values. Refusing `--adapter` was rejected, since that comes only after the training.

**Test.** `test_an_adapter_with_a_base_that_is_finer_than_bfloat16_is_the_merged_model`.

**Cost.** With adapters, a base in f32 or f16 takes twice the memory and disk. Saved jobs keep their rounded weights.
