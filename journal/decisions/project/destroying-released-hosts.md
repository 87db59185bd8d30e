# Destroying released hosts in the simulator

**The problem.** Testers lost confirmed steps with drains and notices alone ([SV1](../../bugs/saving/sv1-or1-a-successor-on-drained-hosts.md) to SV4), which no seed had shown. The nemesis spared last copies, a stable host always returned from its notice, and there were no forks or restores.

**The choice.** `trimtab-chaos sim --departures` is a nemesis of its own. Further faults in the old one would have changed the scenario of every recorded seed, and its pools are too small to lose three hosts.
Its commands run side by side, since the usual client gives one at a time, and so could not drain during a fork.

**What failed.** The first draft demanded `save.copies` of every history file at each commit, and 12 of 30 seeds failed. A notice promises one copy that stays, and only a drain promises all. The copies on a host that left after a notice
are now excused in that count. Nothing is excused in the check that every saved step has a copy on a host that is not released.

**What it finds.** With the coordinator's fixes of SV1 to SV4 taken out, 28 of seeds 0 to 399 lose a step. Seed 251 has the history of SV1, seeds 114, 212, 318 and 394 that of SV2, and most others that of SV4. An earlier draft also lost a fork.

Only SV4's planted bug is caught by seeds in a test. Two more such tests were stopped after three minutes without a catch, and were removed. SV1 takes hundreds of seeds. A confirmation on leaving hosts seems to lose nothing by itself, since the
hand-over now looks again. Both bugs are planted in scripts of `crates/chaos/tests/departures.rs` instead.
