# N60, N61, N62: three more things that a model does late were trained wrongly

**How they showed.** They were found by reading, while the guard on every pass was written.

- N60: an MoE layer that a later step called twice got its first answers again. One that was skipped failed the job with "the model ran a backward pass of its own".
- N61: a global variable that counted passes gave only a note, even if the loss depended on it later.
- N62: what an optimizer did to the model's attributes after its third step was lost.

**Cause.** The trial saw none of them, and a repeated call was taken for activation checkpointing.

**Fix.** Every forward pass counts its layers. The trial advances global counts by many passes, and refuses the job if the loss changes. It also compares the model before and after the optimizer's rehearsal.

**Tests.** `second_call` and `test_a_layer_that_is_skipped_late_is_named` in `python/tests/test_own_models_at_length.py`, and `global_count_that_matters_late` and
`optimizer_that_changes_the_model_late` in `python/tests/test_trial.py`.

**Cost.** Three more short passes in the trial of a model whose global variables change.
