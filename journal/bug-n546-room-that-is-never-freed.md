# N546: deleted jobs and revoked tokens keep their room in the store for good

**Fixed for tokens, and open for jobs.** No data is lost and no job stops, but a pool can be used up, so that it takes no new job.

**How it showed.** The author found it by reading, while adding up [the store's budget](bug-n540-n541-n542-a-budget-for-the-store.md). A deleted job's record had 2.2 kB on a real pool, which counts as 4.3 KiB.
By calculation, a user's share holds about 30,000 of those, and the pool's 180,000. The register held about 5,400 revoked tokens. Before the budget, the same growth ended in a full store.

**Cause.** Both are tombstones, which keep an old disk or an old store from bringing the job or the token back. Such a disk may return at any time, so no tombstone was ever dropped.

**Fix for tokens.** Each token notes the revision after which it was issued. Once there are 1,024 tombstones, or room is short, the next new user [replaces them with a *horizon*](../crates/coordinator/src/register/accounts.rs).
That is the number of a confirmed revision, and a token from before it that is not listed counts as revoked, whichever copy has it. Every later leader knows that revision, so the horizon takes no token that was confirmed later.
A tombstone also kept a repeated request from issuing its token again. A token now depends on the horizon as well as on its secret, so the old one can never be made again.

**What stays open.** A deleted job's tombstone has a second use, which no horizon can serve: its id is never given out again. Users choose ids, files are named after them, and their names alone prove steps.
A new job under a forgotten id would take an old disk's files for its own. The set of used ids must therefore be kept whole, though not in the store: the register's list of jobs has it on every host.
Dropping the store's record in favour of that list was worked through, and not built. A leader takes a submission without a record as proof that the store has gone back, and the hash of the jobs at rest covers every record.
The list also lacks the owner and the time of submission, by which a deleted job is told from a rival with its id. All three would have to change together, in the code that detects a lost store.
That is possible, but a mistake there loses data, whereas this bug refuses a request.

**Tests.** `revoked_tokens_give_up_their_room_and_an_old_store_brings_none_back` fails without the fix. `a_compaction_neither_revives_nor_revokes_a_token_in_whatever_order_copies_are_found` tries 1,024 orders of merging.
`a_pool_that_has_revoked_all_its_tokens_may_issue_another` now passes, and `a_user_who_has_deleted_all_their_jobs_may_submit_another` is expected to fail.

**Cost.** A token takes about 20 bytes more, and 40 after the first compaction, so a pool has room for about 2,800 with short names where it had 3,700. A secret that was revoked before the horizon gives a new token, and not 409.
An earlier version reads the new register, but ignores its horizon. Outside the fault model, a token that only a forgotten history has is dropped by a later horizon, and its user needs a new one.
