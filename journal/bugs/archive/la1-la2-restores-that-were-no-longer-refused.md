# LA1, LA2. Two restores were no longer refused

**Found by** an independent tester of the fixes to the archive, a model. `a_restore_that_a_draining_host_prevents_says_so` found LA2 too.

**How it showed.** After `restore --step`, a plain `restore` under that id exited with 0 and left the step (LA1). Beside a drained host, a restored job got one host and one copy (LA2).

**Cause.** `is_as_restored` takes another request for a repeat. The fix of BK3 left draining hosts out of the fewest copies, for restores as well as for submissions.

**Fix.** A restore counts draining hosts again. A job records whether a restore of the newest step added it, and only then is a plain restore a repeat.

**Test.** That test, and `a_plain_restore_is_no_repeat_of_one_that_named_a_step`.

**Cost.** None was measured.
