# C3: `data prepare` to S3 overwrote the user's objects, and could ruin a finished data set

**How it showed.** A `tokenizer.json` under the output prefix was replaced. Of two commands that prepared different data for one prefix, the slower overwrote the token files of the quicker.

**Cause.** The upload ignored what the prefix held, looked only once for `dataset.json`, and wrote its files without a condition.

**Fix.** A prefix that has objects, but neither a manifest nor a claim, is refused: at the start, and again before the upload. Before its first file, an upload creates `.trimtab-claim` with the data set's digest,
by a write that fails if the object exists. It goes on only if the claim is its own, so an interrupted upload can still be repeated.

**Tests.** `python/tests/test_s3_prepare.py`.

**Cost.** One more small object, and two or three more requests. An upload that an earlier version left unfinished has no claim, and must be deleted by hand.
