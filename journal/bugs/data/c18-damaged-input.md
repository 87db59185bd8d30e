# C18: Damaged input files were passed over or taken in without a word

**How it showed.** A `.jsonl.gz` or `.parquet` of no bytes was neither refused nor reported. A Parquet page that failed its own checksum was taken in.

**Cause.** Files of no bytes were filtered out first, and the Parquet library was built without its `crc` feature.

**Fix.** A compressed or Parquet file of no bytes is refused, and other empty files are reported. Pages' checksums are verified, and a file is refused if its rows
are not as many as its footer says. That last check has no test.

**Tests.** `an_empty_file_is_reported_or_refused_if_its_kind_is_never_empty` in `crates/data/tests/prepare.rs`, and
`test_a_parquet_page_that_fails_its_checksum_is_refused` in `python/tests/test_data.py`.

**Cost.** A CRC-32 of each page that has one, which was not measured.
