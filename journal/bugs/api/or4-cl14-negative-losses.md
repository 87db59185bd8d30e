# OR4, CL14. A sweep cancelled its best job if the loss was negative

**Found by** independent testers of orders and of clients, both models.

**How it showed.** A sweep's only job was cancelled as `behind: -1.466 at step 100, where the best had -1.466`.

**Cause.** The limit was `best * 1.15`, which lies below a negative best. The test of divergence had the same mistake. Reading also showed that jobs with another `eval.tokens` or `model.seq_len` were rivals, although their samples differ.

**Fix.** Both rules compare the excess with a part of the loss's size. Rivals must have the same sample.

**Test.** The test of the rule in `crates/pool/src/sweep.rs`.

**Cost.** A sweep over `model.seq_len` or `eval.tokens` cancels fewer jobs.
