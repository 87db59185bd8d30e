# Destroying released hosts in the simulator

**The problem.** Testers lost confirmed steps with drains and notices alone ([SV1](../../bugs/saving/sv1-or1-a-successor-on-drained-hosts.md) to SV4), which no seed had shown. The nemesis spared last copies, a stable host always returned from its notice, and there were no forks or restores.

**The choice.** `trimtab-chaos sim --departures` is a nemesis of its own. Further faults in the old one would have changed the scenario of every recorded seed, and its pools are too small to lose three hosts.
Its commands run side by side, since the usual client gives one at a time, and so could not drain during a fork.

**What failed.** The first draft demanded `save.copies` of every history file at each commit, and 12 of 30 seeds failed. A notice promises one copy that stays, and only a drain promises all. The copies on a host that left after a notice
are now excused in that count. Nothing is excused in the check that every saved step has a copy on a host that is not released.

**What it finds.** With the coordinator's fixes of SV1 to SV4 taken out, 28 of seeds 0 to 399 lose a step. Seed 251 has the history of SV1, seeds 114, 212, 318 and 394 that of SV2, and most others that of SV4. An earlier draft also lost a fork.

Only SV4's planted bug is caught by seeds in a test. Two more such tests were stopped after three minutes without a catch, and were removed. SV1 takes hundreds of seeds. A confirmation on leaving hosts seems to lose nothing by itself, since the
hand-over now looks again. Both bugs are planted in scripts of `crates/chaos/tests/departures.rs` instead.

## After the fixes of BK5, BK7 and BK8

| Run | Result |
|---|---|
| `--departures`, 300 seeds from 61000000 | None failed. |
| 725 seeds from 62000000, in batches of 25 that take turns with `--gradient-log`, `--deliveries`, `--rerouting` and `--equal-contents` | None failed. |
| A tester's random load on real processes, seed 6201, for 420 s with 18 notices and 13 drains | It found no problem. |
| A tester's stream of hand-overs on real processes, seed 6202, three jobs | Two matched a quiet run. The third was still running at the limit of 120 s, on cores that other tests had filled. |
| That job again, with a limit of 240 s | It took 65 generations, and matched. |

A seed takes over 2 s of a core, so the 5,000 that were planned were not reached. All these runs preceded the fixes of NT2 and NT3.
