# A job that can be killed

**The problem.** A job was a set of threads in its host, and a thread cannot be killed. A job whose data was on a hung mount left a blocked thread on
each host that it visited, and each then refused every job: a job with other data stopped for 105 s of 120. A cancelled job with 2^20 batch partitions
kept its threads, and the next job saved nothing in 60 s. A job that passed its memory limit had its thread put to sleep inside the allocator, perhaps under a lock that the
network needed. Three mechanisms worked around this one fact: a watchdog, sleeping threads with their memory written off, and a host that replaced itself with `exec`.
