# EX16. One failed read made a shard's raw JSON the training text

**Found by** an independent tester of other people's files, a model.

**How it showed.** After one timeout from S3, 400 records were stored as one document.

**Cause.** Any error of the first record was taken for a sign of the file's kind.

**Fix.** Errors of reading have a variant of their own, which the four places that swallowed them now pass on.

**Test.** `a_failed_read_is_no_sign_of_a_files_kind`. It was not run without the fix.

**Cost.** The command fails, and must be repeated. It still reports that as bad input.
