# CL11. `delete --force` of an unknown id succeeded if one reply was lost

**Found by** an independent tester of clients, a model.

**How it showed.** It exited with 0 and printed `"deleted": true`.

**Cause.** The client assumed that the job had existed, although `--force` skips the look-up.

**Fix.** The server's 404 says if a job has had that id, and the client goes by that.

**Test.** `a_forced_deletion_whose_first_reply_is_lost_succeeds_only_if_there_was_such_a_job`.

**Cost.** None.
