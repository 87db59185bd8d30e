# Training from S3

**Problem.** A pool needed the data at one path on every host, which in practice meant NFS. On Kubernetes and in clouds the data is in a bucket. A job of several
weeks will meet an outage of that bucket's server, and a corpus of a trillion tokens (2 to 4 TB) may not fit on a host.

A shuffled job reads 4 to 8 KB at a time from anywhere in the data, and any host may be given any sequence. That rules out the usual streaming loaders, which assign
shards to workers and so make the batch depend on the number of hosts.

| Option | First step | Data larger than the disk | Outage |
|---|---|---|---|
| Copy everything first | After the copy: 3 to 6 hours at 200 MB/s, and again on each new host | Fails | No effect |
| Cache blocks of several MB on demand | At once | Fetches a thousand times what it uses | Stalls until nearly every block has been touched |
| Fetch each sequence, with no cache | At once | Works | Stalls |
| **Fetch each missing sequence, and copy the rest in the background** | At once | Works, as the row above | No effect once the copy is done |

Only the last was built. The times in the table are arithmetic.

## The cache needs no bookkeeping

Every 4 KiB page is already [checked on every read](checking-token-files.md). So the cache is just the same files, created as holes. A hole fails its checksum
exactly as a damaged page does, and either is then fetched. There is no bitmap of present pages, no fsync and no recovery after a crash, and hosts on one machine
can write the same file at once, since they write the same bytes. The background copy records how far it got, but only as a hint.

The cache is keyed by the data set's digest, which the job carries. A restarted host therefore opens its data without asking the server anything.

## Measurements

Ceph's gateway 16.2 on loopback, on a busy machine, once each. The data set had 210 MB, and one thread read 512 sequences of 2,048 tokens.

| Reading from | Wall time for a sequence | Processor time |
|---|---|---|
| A local folder | 0.05 ms | 0.04 ms |
| A full cache | 0.01 ms | 0.01 ms |
| The server, with no cache | 45 ms | 1.1 ms |

The background copy took 2.9 s. A model of 300 MFLOP a token spends several seconds of one core on such a sequence, so even uncached reads cost about 1%. For a toy
model they would dominate, but its data fits in the cache. Reads are therefore not issued ahead of time.

## When the server is down and a page is missing

Waiting inside the read would leave the job "running" with no progress and no reason, and its thread could not be stopped. A read instead gives up after 10 s of
refusals, or 22 s of silence, and reports the fault that a bad copy of the data already had. The coordinator leaves that host out for 30 s, goes on with hosts whose
caches are full, and otherwise shows the reason. This needed no change to the coordinator, and costs up to 30 s after the server returns.

## A mistake

`data prepare` waited five minutes for the server while it read and uploaded, but between the two it looked at the destination with the 3 s limit that suits a mistyped
address. An outage at that moment would have thrown away hours of tokenizing. It was found by reading, and now only the first contact has the short limit.

## The test uses Ceph

The archive's test uses moto, which accepts any signature and lives in the test's own process, so it cannot be killed. Ceph's gateway is in Debian, starts in a few
seconds on an in-memory store, and survives `kill -9`. Amazon's own service has not been tried.
