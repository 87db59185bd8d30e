# MD9. A trained model's held-out loss was not that of its export

**Found by** an independent tester of published models, a model.

**How it showed.** The job reported 2.4772 for an upcycled SmolLM2, and transformers gave 2.4723.

**Cause.** Rows travelled to the experts in `int8`, which is coarse beside a trained model's few large activations.

**Fix.** A new job with `init.path` gets `eval.fine_rows`, and evaluates with rows in `bf16`.

**Test.** `fine_rows_change_only_the_evaluation_and_on_any_hosts`.

**Cost.** Such an evaluation sends nearly twice the bytes.

**Not done.** Training still uses `int8` by default.
