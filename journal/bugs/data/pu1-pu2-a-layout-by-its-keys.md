# PU1, PU2: a layout was chosen by its keys

**Found by** a model that tested `data prepare` with files in the shapes of other trainers.

**How it showed.** `concatenate_datasets` fills the other part's columns with nulls, and all 100 rows with a prompt and a completion vanished (PU1). A `text` column that `Dataset.map` had kept won over `input_ids`, so 300 tokens with the label -100 got a loss (PU2). Alpaca's original table was read as plain documents.

**Cause.** The first of a list of keys that a record had was its field, and a null there was skipped without a count. JSON, CSV and Parquet each had a version of that choice.

**Fix.** `layouts.rs` chooses by the kinds of a record's values, for all formats. A record that fits two layouts is refused until `--field` chooses, and one that is empty is counted. `--field output` now means Alpaca's layout if there is a chat template.

**Cost.** Records with `text` beside `messages` were documents, and now need `--field`. Parquet fetches all columns beside conversations and tokens.

**Tests.** The first two of `accounts.rs`, and `test_random_records.py`.
