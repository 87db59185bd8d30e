# E28. A job's code can hold memory that is not measured

**Found by** the project's own notes.

**How it showed.** In a sandbox with a limit of 256 MiB, a script held 512 MiB of shared pages that it had dropped from its page tables.

**Cause.** The host adds up what `/proc` shows for each process.

**Fix.** None, so it is a known issue. A host already gives each job a cgroup if one is delegated to it. Without one, forbidding shared mappings would refuse sound programs and still leave the buffers of sockets and pipes.

**Test.** `shared_pages_that_are_no_longer_mapped_count_toward_the_limit`, which is expected to fail.

**Cost.** None.
