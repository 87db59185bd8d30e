# N824: jobs were called lost while their disks only refused to sync

**How it showed.** An independent tester of the core made `fsync` fail on every host, as on a disk that is full or has become read-only. `status` said `data was lost` of a finished job, while `export` worked and `verify` called it sound.

**Cause.** A listing had one mark for a file with the wrong content and for one that could not be synced. A file whose copies all had that mark counted as lost.

**Fix.** The listing tells the two apart. A copy that cannot be synced still does not count as a copy, but its file is not lost.

**Test.** `a_job_is_not_called_lost_while_its_disks_only_refuse_to_sync`.

**Cost.** One more byte for each file of a listing, in protocol 11.
