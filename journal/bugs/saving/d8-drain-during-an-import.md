# D8: `drain` let hosts go that had every copy of a restore in progress

**How it showed.** While `restore` read a slow file, `drain` said that two hosts could be stopped. `restore` then succeeded, and the job had files with no copy. A fork had the same window.

**Cause.** The repairer protected only the files of jobs with a record, and `Leader::import` wrote the record without looking at the disks again.

**Fix.** While any import runs, a host is not drained if it has files of an id without a record. Nor is it if that record was written during the repairer's pass.
`Leader::import` takes an inventory just before it writes the record, and makes any copy that is missing on the hosts that are not draining. If a file has no copy left it answers 503, and the repeated request writes that file again.
A fork links files on a draining host only if no other has them.

**Tests.** `hosts_with_the_only_copies_of_a_restore_in_progress_are_not_drained` and `a_restore_writes_again_what_was_lost_while_it_ran`.

**Cost.** One more inventory for each fork and restore. A drain waits for the imports that have put files on that host.
