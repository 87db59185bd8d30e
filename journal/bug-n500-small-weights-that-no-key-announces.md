# N500: Muon is fed rounding by small weights that no key announces

**This is open.** The author found it by reading, while fixing [N265](bug-n265-gradients-below-the-floor.md).

**How it shows.** As N265, if the small weights come from a user's own model, or from an `init.path` whose `config.json` gives a usual `initializer_range`.

**Cause.** Only `model.init_std` turns `numerics.tiny_gradients` on. Setting that key by hand cures the job, which `test_any_job_can_ask_for_the_integers_that_tiny_gradients_need` shows for `init.path`.

**What is left to try.** The key could be on for every job whose optimizer scales small gradients up. That was not built: each saved job with Muon or its own optimizer would no longer match its own job file, and any with a chunk whose gradient is
below 2^-22 would get other bits. It belongs with the next version of the arithmetic, which can then drop the key. An own model's embedding must first be told from its other chunks, or rows that were long unused will have steps redone.

**Test.** `test_muon_is_not_fed_rounding_by_small_weights_that_no_key_announces` in `python/tests/test_default_precision.py` is expected to fail.
