# PU11: the subsets of a folder from the hub

**Found by** a model that tested `data prepare` with files in the shapes of other trainers.

**How it showed.** A folder with the subset `all` beside its parts gave 400 conversations where `datasets` has 200, so held-out ones had copies in training.

**Cause.** Splits went by the files' names, and the card was never read.

**Fix.** `card.rs` follows the `configs` of the source's `README.md`. It reads the default subset, and refuses a card with several subsets and no default, or with a pattern that no file matches. A card's options for the reader, such as `sep`, are not read.

Three leads of the same report and of G18 were real too. Shards named `dev` and `validation` were one split. A Delta table whose column had been renamed was read by its old name, and is now refused. So is a partition whose log is there and cannot be listed. On S3, a log that the user may not list still looks like none.

**Tests.** `a_card_names_the_subsets_and_the_splits`, `shards_with_two_names_of_one_split_stay_apart`, `a_table_whose_columns_were_renamed_is_refused` and `a_partition_whose_log_cannot_be_listed_is_refused`.
