# SV7, OR10, OR8, OR9, OR22: each part had its own idea of the hosts that a job needs for its copies

**How it showed.** Independent testers of saving and of orders, both models, found them. A job stalled beside storage-only hosts that could keep its copies (SV7, OR10), and without the slow host of its second rack (OR8).
A leader that was cut off from that rack kept the lease (OR9). Two spot hosts that could not reach the only stable one stopped the job (OR22).

**Cause.** The scheduler and the election counted trainers, and the election knew no racks. The choice of culprits left out a host that the next generation had to take back.

**Fix.** One `CopyRule` has the copies, the racks and the stable host. The scheduler, the job's reason, the election and the choice of culprits use it. A host that the job needs is spared if the job can do without the other ends of its dead links. OR8 went with the fix of [E1](../saving/e1-steps-in-one-rack-of-three.md).

**Test.** `hosts_that_only_store_count_toward_the_copies` and the last three tests in `crates/chaos/tests/needs.rs`.

**Cost.** More hosts may be left out than the fewest that cover the dead links.
