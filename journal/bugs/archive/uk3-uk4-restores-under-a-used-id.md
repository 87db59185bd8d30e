# UK3, UK4. A restore ignored its index, and could not put back a renamed manifest

**Found by** an independent tester of the operator's tools, a model.

**How it showed.** `restore --index` of step 8 exited with 0 and left the job at step 23 (UK3). A job that had been restored with `--id` and then lost its manifest could not get it back (UK4).

**Cause.** Only `--step` counted as asking for a step. Files are put back by their content, and renaming gives a manifest other content.

**Fix.** An index asks for its step. Lost manifests are renamed again from the archive's, with each submission that the first restore may have written, and count only if they have the recorded hash. Archiving every restored job at once was rejected, since it would store each twice.

**Test.** `a_restore_from_an_earlier_index_is_refused_while_the_job_has_a_later_step`, `a_job_that_was_restored_under_another_id_gets_its_manifest_back` and `a_restored_job_gets_its_manifests_back_after_it_and_its_original_have_changed`.

**Cost.** A restore that finds such a manifest lost reads the job's indices again. It still fails if their index has been pruned, or if both the job's file and what the pool would make of it have changed.
