# UB1 to UB3. A dispute marked no relative that was archived or out of sight

**Found by** an independent tester, a model.

**How it showed.** A job passed as sound although a relative had accused one of its hosts. It had been deleted and restored (UB1), restored in another pool (UB1b), or restored under another id (UB2). Or it was running while the store was rebuilt, and the holders of the relative's submission were paused (UB3).

**Cause.** Relatives were linked only by ids among the pool's records, and those records were taken for all. The archive heard only of quarantines and probations.

**Fix.** A family is known by the time at which its first job was submitted, which no restore changes. A fork stores that, with the owners of its ancestors. The pool publishes each accusation beside its findings, under a hash of the family and the accuser's owner. While a listed job has no record yet, or a relative's lacks its listed order, `suspect` is `null` and `verify` gets 503.

**Options.** A new id for families would leave out every job that exists. To withhold marks during every rebuild would stop the archiving of a job that has no relative.

**Tests.** `an_accusation_passes_between_restored_jobs_whatever_their_ids`, `the_findings_and_accusations_of_a_pool_mark_a_job_after_its_last_index_is_pruned` and `a_running_job_does_not_pass_as_sound_while_the_fork_that_marked_it_is_out_of_sight`.

**Cost.** One empty object for each accused host. A fork of an earlier release names no family, so only ids link it, within its pool, and that code stays. A running job is not archived while its marks cannot be told.
