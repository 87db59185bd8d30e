# EX1 to EX6. One ordinary fault of S3 ended an upload, a copy or a prune

**Found by** an independent tester of other people's files, a model.

**How it showed.** `400 RequestTimeout` (EX1), a lost reply to a completion (EX2), a cut reply (EX3, EX6) and an outage during `--from` (EX4) each ended a command. `AWS_ENDPOINT_URL_S3` could not be plain HTTP (EX5).

**Cause.** object_store repeats a request only by its status or its transport. Only the listing of data made up for that.

**Fix.** Every client sends through one layer, which turns such replies into what object_store repeats. An archive's requests that must be sent once still are. A forgotten upload is checked by its object, and `--from` and `data verify` wait as uploads do.

**Test.** `test_s3_faults.py`.

**Cost.** None.
