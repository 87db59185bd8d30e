# SU21. `user revoke` reported success after a proxy's own 404

**Found by** an independent tester of suspected bugs, a model.

**How it showed.** A proxy dropped one attempt and answered the next with 404. The command said that the token was revoked, and the token still worked.

**Cause.** The client took any 404 on a repeated removal for the effect of its earlier attempt.

**Fix.** Such a 404 counts only if the pool's own list no longer has the user, the host or the job.

**Test.** `a_404_after_a_lost_attempt_revokes_nobody_whom_the_pool_still_lists`.

**Cost.** One more request after a lost answer.
