# N702, N703: a released host took another's machine

**How it showed.** An independent tester of the fixes forgot a host of a stopped pool on Slurm. At the next start it got the node of a healthy host, which then waited for good, and the pool did not start (N702).
The tester also pointed out that `drain --forget --dir` called a host forgotten when the pool had answered 404 (N703). Both came with N621.

**Cause.** All hosts were submitted at once, and nothing kept the backend from giving a bound host's room to one that could run anywhere. The command printed one result for both answers.

**Fix.** With `--host-disks`, a host without a machine is submitted once the bound hosts run, or after 30 s, when their requests are ahead of it in the queue. That holds for Ray too.
Excluding their machines would not do, since a machine can have room for several hosts. After a 404 the command says that it has only released the host, with `"forgotten": false`.

**Tests.** `a_released_host_is_placed_after_those_that_are_bound_to_a_machine` and `a_host_that_the_pool_does_not_list_is_released_but_not_called_forgotten`.

**Cost.** A new or released host starts after the others, and 30 s late while a bound host is down. [N810](n810-a-new-host-takes-anothers-room.md) covers a host that the backend does not place in that time.
