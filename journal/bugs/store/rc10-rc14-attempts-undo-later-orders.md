# RC10, RC14, TA3. An attempt that got 503 undid a later order

**Found by** two independent testers of the record of requests, both models.

**How it showed.** After full disks and a lost store, a returning host brought back an administrator who had since been revoked (RC10). Two spot hosts brought back a `cancel` after a confirmed `resume` (RC14).
With one hung disk, a submission was confirmed on spot hosts alone (TA3).

**Cause.** Every old revision added its tokens, and a revocation names only those that its leader knows. An order that changes nothing was written again only while a *stable* host was unheard. A submission's second attempt went to the first eight hosts by id.

**Fix.** Only the newest revision has tokens in force. The first order that a term gets for a job is always written. A submission needs a stable holder, and those are tried first.
A refused `cancel` followed by a refused `delete` still reached a higher version than the later order. So a submission is passed over if another has a lower version and a later revision.

**Tests.** `a_token_that_one_disk_took_does_not_bring_a_revoked_user_back`, `a_cancel_that_only_spot_hosts_took_undoes_no_later_resume`, `nor_does_a_deletion_that_followed_it` and `a_submission_is_confirmed_on_a_stable_disk_although_one_hangs`.

**Cost.** A repeated order costs a swap and a revision once in each term, and gets 503 if the disks are full then.
