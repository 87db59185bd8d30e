# C8: Text that was not UTF-8 was silently replaced with U+FFFD

**How it showed.** A Shift-JIS book with `--vocab 260`, and a Latin-1 JSONL file with any vocabulary, were stored with replacement characters. Nothing was printed.

**Cause.** `String::from_utf8_lossy` in the tokenizer, its sample and the reader of JSONL.

**Fix.** Nothing is replaced any more. A line or row that is not UTF-8 is refused, with its file and position. A text file that is not is skipped and reported with the
position, as a binary file is, since folders of source code often have a few. With `--vocab 256`, a text file is still stored byte for byte.

**Test.** `text_that_is_not_utf8_is_kept_as_it_is_or_named` in `crates/data/tests/prepare.rs`.

**Cost.** With a tokenizer, each text file is read twice, also from S3. A source that has such files gives another data set than before.
