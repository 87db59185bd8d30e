# The removed files of a Delta partition, and of Iceberg and Hudi tables, were trained on

**Found by** the project's own notes.

**How it showed.** After an overwrite, the corpus had the rows of every version.

**Cause.** Only a Delta log within the source was looked for.

**Fix.** A source or a link that is a folder such as `day=1` follows the Delta log above it. Parquet files of an Iceberg or Hudi table are refused, unless a Delta log covers them too.
Iceberg is known by `metadata/*.metadata.json`, also beside a named `data`, and Hudi by its hidden files. Reading their logs would need Avro and the merging of deleted rows.

**Test.** `a_partition_that_is_named_alone_follows_its_tables_log`, `an_iceberg_table_is_refused_whole_or_in_part` and `a_hudi_table_is_refused_whole_or_in_part`. No table that Hudi itself wrote was tried.

**Cost.** An Iceberg or Hudi table without removed rows is refused too. A folder is still read as plain Parquet if its log lies elsewhere, or if the user may not list the log.
