# N967: a lost job of an earlier version could not be submitted again

**How it showed.** An independent tester trained a model of their own under `4fcd48e`, upgraded, and lost the store and the submission. The same submission was then refused as another job, so no command reached its steps.
The author found the same for a job of `27ee6b40` that would now get `numerics.tiny_gradients`.

**Cause.** The probe and that key count in the fingerprint. [N812](../pytorch/n812-n813-an-own-model-is-submitted-again.md) took them from the job's record, and a lost job has none.

**Fix.** If the manifests of a lost job have another fingerprint, the server tries the job as the earlier versions would have bound it, and takes the form that matches. A trial under an id offers the sizes that `4fcd48e` would have found.

**Tests.** `test_a_lost_job_of_an_earlier_version_goes_on_once_it_is_submitted_again` in `python/tests/test_lost_own_models.py`.

**Cost.** A trial under an id finds the optimizer's layout twice, and its job holds one more list of sizes. Any later change to the probe must add its earlier form to `Job::as_earlier_versions_bound_it`.
