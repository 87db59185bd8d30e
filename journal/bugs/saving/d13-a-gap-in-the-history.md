# D13: a job that had lost one file of its history could be neither archived nor forked

**How it showed.** The job trained to its end, as documented, but `trimtab archive` and `trimtab fork` failed with `data was lost`, and the archive never got its weights.

**Cause.** The archive, the restore and the fork each failed at the first file that they could not read, whatever it held.

**Fix.** All three go on past a file of the history that cannot be read, once every host has answered that it has no good copy. The manifest still names the file, so the new job reports the same loss.
The index lists such files, and `trimtab archive` warns of them. A fork from inside a lost file names its part with a hash that no content has.
An older index that may have some of the lost steps' history stays in the archive, with its files.

**Test.** `a_job_that_has_lost_some_history_is_archived_restored_and_forked_with_that_gap`.

**Cost.** An index with a gap has a new field, `lost`, and earlier versions call such an index damaged. Other indices are unchanged.
