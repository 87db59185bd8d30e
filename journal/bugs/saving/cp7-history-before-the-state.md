# CP7. A hand-over sent old history before the state

**Found by** an independent tester, a model, on real processes.

**How it showed.** Two leavers had 0.2 MB of state and 210 MB of drop log. Their links carried 61 MB, but not the manifest, so the whole job was lost.

**Cause.** All files that a manifest names counted as the newest step, and the largest went first.

**Fix.** The manifests and states of all jobs go first, and then the history that the next step continues. Of a job's older history and its kept steps, the smaller goes next. A job's log goes with the history.

**What failed.** Always putting the history last lost a few records behind a hundred kept steps.

**Test.** `history_that_goes_before_the_state_is_caught`.

**Cost.** A link may idle for a moment between those stages.
