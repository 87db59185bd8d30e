# N710: a null in `config.json` was read as the class's default

**How it showed.** An independent tester of the fix for N601 gave `init.path` a GLM model with `"partial_rotary_factor": null`. It was accepted, and its logits differed from those of transformers by 9.4.

**Cause.** trimtab treated a null as a key that is left out, and assumed 0.5. transformers assumes that only for a key that is left out, and turns the whole head for a null.

**Fix.** For a new job, a null is refused in `rope_parameters`, and for every key with a default unless `rope_parameters` gives its value. Reading the null as transformers does would have stalled jobs that were admitted with the other reading.

**Test.** `a_null_rotary_factor_is_refused_unless_the_rope_parameters_give_one` in `crates/model/src/hugging_face.rs`. It fails with the fix taken out.

**Cost.** Such a key must be given a value or removed. A job that was admitted earlier keeps the model that it was given.
