# EX9. Spark's unfinished parts were read as data

**Found by** an independent tester of other people's files, a model.

**How it showed.** A table of 600 rows gave 900 documents.

**Cause.** Only names with a dot were hidden.

**Fix.** A source of records skips and reports folders that begin with `_`, unless they are partitions. Source code keeps them.

**Test.** `the_working_folders_of_spark_and_delta_are_no_part_of_a_table`, which failed before the fix.

**Cost.** Records in such a folder need a `--source` of their own.

**Later.** That rule skipped source code too, and [known names replaced it](fx3-cn4-cn5-cn10-working-folders.md).
