# K9: a killed job's memory was not counted while a hung mount kept it

**How it showed.** [The entry on a job's process](../../decisions/scheduling/job-process.md) admitted it. The next job could take the machine past its memory.

**Cause.** A thread that the kernel cannot interrupt keeps its whole process's memory, and a host always offered all that it has.

**Fix.** A host keeps an eye on every process that it has killed. What one still holds after 2 s is taken off the memory that the host offers, which it now tells the leader
with each heartbeat, and off the limit of each process that it starts.

**Tests.** `a_killed_process_counts_until_it_is_gone` and `a_host_gets_no_job_while_a_killed_process_holds_its_memory`.

With a job's data on one `bindfs` mount over another, and the lower one stopped, a host offered 100 MiB less after 25 s, and all of its memory once the mount answered.

**Cost.** A heartbeat has one more number. A process that starts within those 2 s keeps the whole limit, and one that starts later keeps its lower limit until it ends.
