# N865: an etcd member on a full disk stopped renewing its seals

**How it showed.** An independent tester suspected it. The author filled the disk under a running cluster, and saw a member's stamp left empty and its seals stand still.
etcd writes to a log that it has reserved. If it does so 5 s after the last seal and is then killed, its disk passes for a restored one, and members that share a disk then need `recover-etcd`.
In the author's two runs etcd stopped writing within those 5 s, so that last part was shown only by the test.

**Cause.** A renewal truncated its files, and another program took the freed block. It also gave up if there was no room to note a new file of the log.

**Fix.** Stamps and seals are overwritten in place, and are renewed even if that note cannot be written.

**Test.** `seals_are_renewed_on_a_disk_that_stays_full`.

**Cost.** None. A file system that copies on write needs room even for this, but there etcd cannot write either.
