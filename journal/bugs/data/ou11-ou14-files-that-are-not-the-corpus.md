# OU11 to OU14. Files that are not the corpus were trained on

**Found by** a study of other people's files, made by a model. OU12, a Delta table's deleted rows, had [been fixed](a-delta-tables-removed-files.md) by then.

**How it showed.** A hub data set's `train`, `validation` and `test` files became one source. `position_ids.npy` became tokens, and JSON lines named `part-00000` became raw text.

**Cause.** A source knew the kinds of its files, but not what their names say about each other.

**Fix.** `splits.rs` reads one split, and `leftovers.rs` skips backups and refuses unfinished downloads and the hub's `blobs`. An array is judged by the last telling word of its path.
JSON records are looked for under any name. The command prints the files that it reads, since no list of layouts is complete.

**Options.** We did not take the rules of `datasets` whole. They drop every file without a split's word once one file has it, so `a.jsonl` beside `test.jsonl` would train on the test alone,
and a tree of source code would shrink to its `train.py`. Here a file of no split counts as `train`, and plain text has splits only if all of its files do.
Refusing every folder with splits would also have been safe, but it would stop the usual case, whose meaning is clear.

**Tests.** `only_the_split_that_is_asked_for_is_read`, `the_other_columns_of_token_arrays_are_no_tokens` and `records_under_any_name_are_never_read_as_raw_json`.

**Cost.** A shard whose name has such a word by chance, as `web-dev.jsonl` has, is skipped with a warning until `--split all` is given.
