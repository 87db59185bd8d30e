# N1027: a whole step was given up because its files had once given read errors

**How it showed.** The author's test of [N1024](../store/n1024-the-id-of-a-lost-job-whose-manifests-give-errors.md) failed in two runs of seven. After read errors on its manifests had passed, a lost job that was submitted again
went on from the step before its last, and called the last one lost, although every file was whole.

**Cause.** A host marks a file as damaged after any read error, and the mark stays until the file is checked again, which may take the scrubber a day. A step that no later file proves is skipped if every copy of one of its files is marked.

**Fix.** While a job's record may be behind the disks, or the job seeks a lost one's steps, the leader has the hosts reread each of its files that has only marked copies. If one is whole, it takes the inventory again before it decides anything.

**Test.** `a_lost_job_goes_on_from_a_step_whose_files_are_whole_and_still_marked_as_damaged` waits for the marks, and removes what the pause has left of the next step. The test of N1024 meets that case only by chance.

**Cost.** Each attempt to restore such a job reads those files once more. A host is asked no further once its failed reads have taken 8 s, so a disk that hangs delays the attempt by about one timeout.
A file of which every copy still gives errors at that moment counts as damaged, as before, since that cannot be told from bad sectors.
