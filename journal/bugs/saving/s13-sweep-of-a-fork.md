# S13: the sweep removed the files of a fork whose record was just being written

**How it showed.** The store was slow for 3 s, and the request was abandoned meanwhile. The fork then existed, and had lost all its files.

**Cause.** The sweep listed the leftovers, waited for the swap in order to fence it, and went on although the job now had a record.

**Fix.** After the fence, the sweep spares every job that has a record.

**Tests.** `the_sweep_spares_a_fork_whose_record_arrives_while_it_waits`, in `crates/chaos/tests/forgotten/`.

**Cost.** None.

**Attacked.** It held when the leader died and the swap came after the sweep; if the store also went back, the unconfirmed fork appeared as stalled, as [forks.md](../../decisions/saving/forks.md) describes.
