# N546: deleted jobs and revoked tokens keep their room in the store for good

**Open.** No data is lost and no job stops, but a pool can be used up, so that it takes no new job or user.

**How it showed.** The author found it by reading, while adding up [the store's budget](bug-n540-n541-n542-a-budget-for-the-store.md). A deleted job's record had 2.2 kB on a real pool, which counts as 4.3 KiB.
By calculation, a user's share holds about 30,000 of those, and the pool's 180,000. The register holds about 5,400 revoked tokens. Before the budget, the same growth ended in a full store.

**Cause.** Both are tombstones, which keep an old disk or an old store from bringing the job or the token back. Such a disk may return at any time, so no tombstone is ever dropped.

**What was tried.** Their room is now counted, so that a request is refused before the store is full. Dropping them was not tried. It needs a horizon before which the pool refuses every disk, or tombstones that only the hosts keep.

**Tests.** `a_user_who_has_deleted_all_their_jobs_may_submit_another` and `a_pool_that_has_revoked_all_its_tokens_may_issue_another` are expected to fail.
