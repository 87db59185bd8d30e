# TR3. A Delta table that lacks a data file was prepared

**Found by** an independent tester of the fixes of data, a model.

**How it showed.** It gave 100 rows of 200, and named no file.

**Cause.** The log only filtered the files that the folder has. A log that named none of them was ignored.

**Fix.** Each file of the last version is demanded.

**Test.** `a_missing_file_of_the_last_version_is_refused`.

**Cost.** A copy of the log with only some partitions is refused, unless a partition is named. So is a log that names files by their URLs, as a shallow clone's does.
