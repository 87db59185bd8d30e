# CT9, OP1, OP3, OP4. Sweeps went wrong across releases, pools and restores

**Found by** independent testers of clients and of the operator's tools, both models.

**How it showed.** A client and a server of different releases queued every job again. Two pools gave a member one id, and `restore` took the other's. A restored job kept its sweep's reason.

**Cause.** All came from the fixes of CL4 and CL15. Only new servers looked for members, and only if no id was given. The id did not depend on the pool, and a restore kept the whole submission.

**Fix.** The client proposes the id of the last release again, which old servers take and new ones recognise and ignore. A member's id depends on its pool, and a restore clears the reason.

**Test.** `the_id_that_an_earlier_client_proposes_adds_no_member_and_two_pools_share_no_id`, and a unit test of `as_restored`. An old server is only in the testers' cases.

**Cost.** One more request for each `sweep` command.
