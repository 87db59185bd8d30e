# X10: the server read a `tokenizer.json` of any size into memory

**How it showed.** One estimate on a data set whose tokenizer was a sparse file of 2 GiB took the server to 2,095 MiB.

**Cause.** The file was read whole before its hash was compared, from a folder and from S3.

**Fix.** Both refuse more than 100 MB, which is the limit that model folders have. The change for S3 has no test of its own.

**Test.** `a_huge_tokenizer_is_refused_without_being_read`.

**Cost.** A data set with a larger tokenizer cannot be submitted.
