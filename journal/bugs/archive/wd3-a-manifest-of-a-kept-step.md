# WD3. A job that was restored at a kept step could not get its manifest back

**Found by** an independent tester of recent fixes, a model.

**How it showed.** After `restore --id --step`, the original was archived again, and the new job lost its manifests. The repeated command exited with 2.

**Cause.** By reading, `first_manifests` plans the step from the newest index, which cuts other history files than the restored one did.

**Fix.** It now tries the plan of each index from that step on, until one gives the hash that the job's record names.

**Test.** `a_job_that_was_restored_at_a_kept_step_gets_its_manifest_back_after_its_original_went_on`. While it was an expected failure, it once passed and so failed CI (G75). Whether the two indices cut the history alike depends on the steps at which two pauses land.
No key stops a job at a given step, so the pauses still land where they will, but the fix holds for any of them.

**Cost.** A manifest that cannot be made again takes one plan for each later index before the refusal.

**What remains.** A prune may have removed the index from which the restore began. A tester of this fix, a model, showed that (TD6). The step can then still be restored under another id. The case `W3` shows it, and may pass, since its race cannot be forced.
