# CL6. A `data.path` that named a large prefix on S3 took the server's memory

**Found by** an independent tester of clients, a model.

**How it showed.** 32 s after a dry run had been stopped, the server had listed 8 million objects, had grown by 1.5 GiB, and was still listing.

**Cause.** Opening a data set listed everything under its prefix before it looked for `dataset.json`.

**Fix.** The listing stops at 10,000 objects. Files beyond them are asked for by name, so a data set that shares its prefix with much else still opens.

**Test.** `a_prefix_without_end_is_not_listed_to_its_end`.

**Cost.** None for a data set with a prefix of its own.
