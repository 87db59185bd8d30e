# Y3: loading an export silently built other values in the buffers that it lacks

**How it showed.** A model with a random table of integers had a held-out loss of 2.816 in its job, and of over 3.5 after `from_pretrained`.
`init.path` with another `seed` did the same.

**Cause.** A job saves only float32 buffers. The loader did not seed the generators as the hosts do, and nothing compared what it built.

**Fix.** `Model` seeds all three generators itself, and restores them. An export's `config.json` has a fingerprint of every buffer and
tensor attribute that is not saved. `from_pretrained` and `init.path` refuse other values by name. The comparison has a tolerance of 1e-5 of
the norm, since a checksum would refuse RoPE's frequencies on another processor.

**Tests.** `test_a_buffer_that_no_job_saves_is_built_again_or_refused` in `python/tests/test_own_models_at_length.py`.

**Cost.** A new key in `config.json`. Earlier exports lack it, so they gain only the seeding. The tensors themselves are still not exported,
and a change in a few entries of a very large one can be within the tolerance.
