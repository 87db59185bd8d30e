# E28. A job's code could hold memory that was not measured (narrowed)

**Found by** the project's own notes.

**How it showed.** In a sandbox with a limit of 256 MiB, a script held 512 MiB of shared pages that it had dropped from its page tables.

**Cause.** The host added up only the pages that `/proc` shows for each process.

**Fix.** Twice a second, it also adds up the memory behind the processes' shared mappings, each once. The kernel tells only root how much of that is in use, so other hosts count the whole mapping.

**What is left.** The buffers of sockets and pipes belong to the kernel, and a host that is not root misses the end of a mapping that has been cut short. Only a cgroup counts those. A host already gives each job one if it has been delegated one, and otherwise has no right to make one.

**Test.** `shared_pages_that_are_no_longer_mapped_count_toward_the_limit`. `the_buffers_of_sockets_count_toward_the_limit` is expected to fail.

**Cost.** The host reads each process's `maps` twice a second, which was not timed. Without root, a shared mapping counts even where it was never written.

## Sockets (G51)

A limit on descriptors was proposed, but 72 processes with 256 each could still hold 4 GB. Each sandbox has a network of its own, however, and the kernel counts its sockets, including those that are closed with data unread.
The host now charges each for twice a buffer of the usual size. The filter refuses `SO_SNDBUF`, and `splice`, `vmsplice` and `sendfile`, with which a byte can hold a page.
`the_buffers_of_sockets_count_toward_the_limit` is now an ordinary test, also with closed senders.

An idle socket is charged about 0.4 MB. Pipes are still not charged. Linux bounds them for each account by `fs.pipe-user-pages-soft`, beyond which a new pipe gets two pages.
