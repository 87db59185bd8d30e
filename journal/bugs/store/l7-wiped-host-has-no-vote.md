# L7: after a wipe, losing the store and one host stopped the job until an operator came

**How it showed.** A disk was wiped under its running host. Within 10 s the store and another host were lost, and the pool waited for good. Seeds
41018, 13198 and 1001149 were this.

**Cause.** The host got the register again only in the repairer's next pass, and had no vote until then.

**Fix.** A host keeps its newest revision in memory, and writes it again before it answers a listing if the disk has lost it
([`acknowledged.rs`](../../../crates/checkpoint/src/files/acknowledged.rs)). It also says that its disk went back, so it does not count as a witness of
earlier commits.

**Tests.** `a_host_that_is_wiped_while_it_runs_keeps_its_vote`, in `crates/chaos/tests/forgotten/`.

**Cost.** One revision in each host's memory.

**Attacked.** That test passes without the fix, so `an_idle_host_that_is_wiped_while_it_runs_keeps_its_vote` was added, which loses the store and a host in the instant of the wipe; the fix holds there.
