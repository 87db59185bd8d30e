# N1108: the compiler took up the workers' own matrix product

**How it showed.** An independent tester compiled a model with `log_metric` in a loop over its blocks, on an AMD processor with AVX-512. The job failed in its first step with an error of Inductor's.

**Cause.** A graph break in a loop makes that frame run eagerly. Its products then call the workers' override of `aten::mm`, which is Python, so the compiler took that up and could not lower it.

**Fix.** In a compiled job the override is hidden from the compiler.

**Test.** `test_the_compiler_leaves_the_override_of_matrix_products_alone` in `python/tests/test_compiled_passes.py`. It shows nothing on other processors.

**Cost.** Each product of such a job goes through one more Python call. A job that was admitted earlier runs as it did, so one that failed must be submitted anew.
