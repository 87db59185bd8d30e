# KP5. `restore --job-file` refused the file of an earlier job with Muon

**Found by** an independent tester of upgrades, a model.

**How it showed.** The job named one key of `[numerics]`, and its indices were gone.

**Cause.** The restore tried the earlier defaults only for all keys at once.

**Fix.** It tries each key as named and as left out, and takes the form that has the fingerprint of a manifest.

**Test.** `with_muon_only_a_saved_job_has_cheaper_arithmetic_that_it_does_not_name`.

**Cost.** Up to 16 forms of the arithmetic are tried in place of one.
