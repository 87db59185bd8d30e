# N605: A download of over a minute was not retried, and one of over an hour could not end

**How it showed.** An independent tester of the clients and connectors cut an export's connection once, after 62 s. The program gave up at once. By reading, the tester also saw that a server closes each connection after an hour, and that a retry began at the first byte.

**Cause.** The minute for retries was counted from the first attempt, and the server sent only whole files.

**Fix.** The minute begins anew whenever a download has moved. The weights have an `ETag`, and the program asks for the rest with `Range` and `If-Range`, so it never mixes two steps.
A running job's newest step is gone once its connection is, and until [N610](n610-long-download-of-a-running-job.md) was fixed, that download began again with a later step. After eight starts, the program gives up at the next minute, and advises to pause the job or to name a kept step.

**Test.** `a_download_goes_on_while_it_moves_and_never_mixes_two_files` in `crates/pool/src/client/transport.rs`, and `test_a_download_of_weights_goes_on_from_any_byte_of_the_same_file` in `python/tests/test_hugging_face.py`.

**Cost.** The HTTP API has three more headers and the status 206. Earlier clients and servers work as before.
