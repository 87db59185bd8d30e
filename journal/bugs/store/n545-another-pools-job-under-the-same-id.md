# N545: another pool's folder with no identity was admitted if its ids were this pool's

**How it showed.** The entry of [N110](n110-an-unmarked-folder-of-another-pool.md) named it as harmless, and the author tried it. Two pools each had a host `h1` and a paused job `same`, at steps 403 and 3.
The second admitted the first's folder. Its own job then got 503, "the hosts' disks hold steps of another job that had the id same".

**Cause.** The leader checked only that it knew each job's id. It then learned from that job's manifests and submissions, and from the steps that the folder's revisions list.

**Fix.** It also refuses a folder that has a later submission than the record, a manifest of another job at or beyond the saved step, or a revision that lists a step which the pool has never known. An own folder has none of those.

**Test.** `a_folder_with_no_identity_is_refused_if_it_has_another_job_under_an_id_of_this_pool` has one case for each.

**Cost.** Such a host also names its manifests when it calls, in the same field, and the leader reads at most one for each job. A folder whose jobs are all behind this pool's is still admitted, like an old disk of this pool.
An own folder without an identity that holds steps of an earlier job under a reused id needs `--former-pool none`.

**Attacked.** An independent tester showed the same with a folder that had only shards of the other job, as most hosts of a large job have. The host now also names each job's latest shard, and is refused if that proves a step which the pool lacks and no manifest beside it explains. An id that the pool does not have yet counts too, in a shard's name or in a revision, since a job may get it later. The test has those cases.
