# N607: `Batches` on S3 could not be read in a worker of a `DataLoader`

**How it showed.** An independent tester of the clients and connectors saw the worker wait for 22 s, and then blame a healthy server.

**Cause.** A forked process had its parent's runtime and connections, but not the threads that serve them.

**Fix.** Each process makes its own runtime and its own client.

**Test.** `test_batches_on_s3_are_read_in_a_forked_process` in `python/tests/test_s3_prepare.py`.

**Cost.** Each request asks for the id of its process twice.
