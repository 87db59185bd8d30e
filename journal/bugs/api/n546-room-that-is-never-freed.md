# N546: deleted jobs and revoked tokens keep their room in the store for good

**Open for jobs, and [fixed for tokens](../store/e38-revoked-tokens.md).** No data is lost and no job stops, but a pool can be used up, so that it takes no new job.

**How it showed.** The author found it by reading, while adding up [the store's budget](n540-n541-n542-a-budget-for-the-store.md). A deleted job's record had 2.2 kB on a real pool, which counts as 4.3 KiB.
By calculation, a user's share holds about 30,000 of those, and the pool's 180,000. The register holds about 5,400 revoked tokens. Before the budget, the same growth ended in a full store.

**Cause.** Both are tombstones, which keep an old disk or an old store from bringing the job or the token back. Such a disk may return at any time, so no tombstone is ever dropped.

Their room is now counted, so that a request is refused before the store is full.

**What was tried for tokens.** Commit `f32a5a80` replaced their tombstones with a horizon: a revision before which every token that is not listed counts as revoked. An independent tester broke it in three ways on real processes, and it was undone before any release.

- A token was stamped with the store's newest revision, which need not be confirmed. After attempts that no disk took, an old store brought a revoked token back.
- For the same reason, a compaction that no disk had taken could drop a token that was confirmed later.
- A repeated request gave a new token that differed from the revoked one only by the horizon, which its holder could guess.

A sound version would confirm a horizon before it drops anything, and derive tokens with a key of the pool. A mistake there gives away access, whereas this bug refuses a request.

**What was tried for jobs.** A deleted job's tombstone has a second use, which no horizon can serve: its id is never given out again. Users choose ids, files are named after them, and their names alone prove steps.
A new job under a forgotten id would take an old disk's files for its own. The set of used ids must therefore be kept whole, though not in the store: the register's list of jobs has it on every host.
Dropping the store's record in favour of that list was worked through, and not built. A leader takes a submission without a record as proof that the store has gone back, and the hash of the jobs at rest covers every record.
The list also lacks the owner and the time of submission, by which a deleted job is told from a rival with its id. All three would have to change together, in the code that detects a lost store.
That is possible, but a mistake there loses data, whereas this bug refuses a request.

Two cheaper ways were looked at later, and not built. Leaving deleted jobs out of their user's share lets one script use up the whole pool's. A record of about 250 bytes would allow a million jobs,
but a server of `79db17ff` would take it for a damaged one during an upgrade, and the leader walks every record in each round and copies the register's whole list for each order.
A real fix must therefore also take deleted jobs out of the leader's memory, into a compact set of used ids that the store and the hosts both keep.

**Test.** `a_user_who_has_deleted_all_their_jobs_may_submit_another` is expected to fail.
