# A Delta table's removed files were trained on

**Found by** an independent tester of clients and connectors, a model, from reading the code.

**How it showed.** After an overwrite, a deletion or a compaction, the corpus had the rows of every version.

**Cause.** The log was skipped, and every Parquet file was read.

**Fix.** The log is replayed from its last whole checkpoint, and other Parquet files are skipped and reported. Deletion vectors and a log with a gap are refused.

**Test.** The three in `crates/data/tests/delta.rs`. Tables that the package `deltalake` wrote gave the rows that it reads.

**Cost.** The log is read. Partitions and other kinds of table needed [a further fix](removed-files-of-partitions-and-other-tables.md).
