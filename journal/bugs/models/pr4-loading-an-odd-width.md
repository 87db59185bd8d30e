# PR4. `Job.load` gave a model that could not run

**Found by** an independent tester of the promises, a model.

**How it showed.** With `expert_width = 170`, the first pass raised an error about strides.

**Cause.** The grouped product of transformers needs rows of whole 16 bytes.

**Fix.** `load` asks for the eager experts.

**Test.** `test_a_built_in_model_of_any_width_runs_when_it_is_loaded`.

**Cost.** The loaded model loops over its experts. Its speed was not measured.
