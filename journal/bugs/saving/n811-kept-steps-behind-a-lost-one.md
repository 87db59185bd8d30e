# N811: whole kept steps could not be read once the job's newest step was lost

**How it showed.** The entry of [N594](n593-n594-an-id-with-later-files.md) named it as a limit, for a job that had lost its store too. The author found that the loss of the newest manifest alone is enough.
`export --step` and `fork --step` answered `data was lost` for steps that were whole on two disks.

**Cause.** An earlier step was found only through the newest manifest, and both commands began by asking for the job's status.

**Fix.** If the newest step is lost, a step that is asked for by its number is found by the names on the disks. It must be no later than a step that is known to have been committed, must not have been given up,
and must have the job's fingerprint. A refusal lists the steps whose manifests are left. The job itself still does not go back.

**Test.** `the_kept_steps_of_a_job_whose_newest_step_is_lost_are_exported_and_forked`, with and without the store.

**Cost.** Such a fork lacks the records and drops that had been merged into files which only the lost manifest named. Reading those says `data was lost`.
