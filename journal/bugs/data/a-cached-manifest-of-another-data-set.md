# An export took the padding token of another data set on S3

**Found by** an independent tester of clients and connectors, a model, from reading the code.

**How it showed.** Two data sets with the same tokens had different padding tokens. A job's export had that of whichever its machine had opened last.

**Cause.** The cache keeps one manifest for each digest, and the digest leaves out the names of tokens.

**Fix.** The cache keeps a manifest for each address too. Without one it asks the server, and takes the shared one only if that fails.

**Test.** `test_an_export_has_the_padding_token_of_its_own_data_set`.

**Cost.** A machine that has cached the tokens only under another address, or with an earlier release, first tries the server, which takes some seconds in an outage.
