# Y7: with Muon, an own model's routers got AdamW

**How it showed.** After one step a router was off by 550% of Muon's move.

**Cause.** Routers were left out on purpose, against the documents, and so was any matrix with as many rows as the vocabulary.

**Fix.** Every matrix in a layer takes Muon, but for embeddings. Only a matrix outside the layers is taken for the head.

**Tests.** `test_muon_takes_the_routers_and_a_layers_matrix_of_the_vocabularys_size` in `python/tests/test_own_models_at_length.py`.

**Cost.** The optimizer's state has another layout. Forks of earlier jobs, whose probe has no `observed`, keep the old one, which
`test_a_job_from_before_the_guard_keeps_the_layout_that_4fcd48e_found` shows.
