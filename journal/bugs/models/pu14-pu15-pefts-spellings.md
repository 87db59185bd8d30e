# PU14, PU15. Adapters of PEFT with new tokens or a tied embedding were refused

**Found by** an independent tester of other people's files, a model.

**How it showed.** After `resize_token_embeddings`, the folder was refused even with the resized base. So was one whose `modules_to_save` had the embedding's whole path.

**Cause.** PEFT then saves each table under up to three names, also one that it has not trained. Only `model.` was stripped from a module's path.

**Fix.** Every further spelling of a table is a copy, and must have the values that the job has anyway: the trained ones, or else the base's. PEFT would load a copy into the base, so one that differs is refused. A module is matched by the end of its path.

**Test.** `test_a_job_goes_on_from_an_adapter_with_new_tokens`, in five forms, and `test_a_job_goes_on_from_an_adapter_that_names_its_embedding_by_a_whole_path`.

**Cost.** Submission reads those tables once more.

**Still open.** `all-linear` also adapts the routers or the shared expert's gate in nine of eleven families. Those have gradients of their own in the engine, with no adapter. The refusal now says to merge, and `test_a_job_goes_on_from_an_adapter_of_all_linear_layers` is expected to fail.
The lead about PEFT 0.18's layout was left: PEFT 0.22 reads such a folder as we do.
