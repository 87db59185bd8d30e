# KN1, KN4. Offline, a model lost its tokenizer, and a saved job was refused

**Found by** an independent tester of clients and connectors, a model.

**How it showed.** With only the weights in the cache of transformers, a job took data of any tokenizer (KN1). A job that `1e2aad9c` had begun was refused for a template that only this release fetches (KN4).

**Cause.** Both came from earlier fixes. The cached files were taken for all of the model's, and the fetch did not know that the job had begun.

**Fix.** The cache must have the tokenizer's files, or transformers' marks that they do not exist. A failed fetch is passed over if the job has begun from the folder to which the name is pinned.

**Test.** `test_offline_a_model_comes_from_the_cache_of_transformers` and `test_a_job_that_has_begun_goes_on_offline_without_a_file_that_was_not_fetched`.

**Cost.** Offline, a model whose tokenizer was never loaded is refused. So is one that has no tokenizer, as in the case EX13, since its cache looks the same. The refusal names the cached folder, which serves as `init.path`.
