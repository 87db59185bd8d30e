# WD3. A job that was restored at a kept step cannot get its manifest back (open)

**Found by** an independent tester of recent fixes, a model.

**How it showed.** After `restore --id --step`, the original was archived again, and the new job lost its manifests. The repeated command exited with 2.

**Cause.** By reading, `first_manifests` plans the step from the newest index, which cuts other history files than the restored one did.

**Fix.** None has been tried. It should also try the plan of each older index.

**Test.** `a_job_that_was_restored_at_a_kept_step_gets_its_manifest_back_after_its_original_went_on` is expected to fail.
