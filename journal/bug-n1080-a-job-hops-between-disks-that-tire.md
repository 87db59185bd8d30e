# N1080: a job hops between disks that are slow only under load

This bug is open. It breaks P102, by which hosts that are slow alike stay. It costs speed and restarts, and the tester reported no loss or wrong answer.

**How it showed.** An independent tester of [N804](bug-n803-n804-syncs-of-ten-seconds-by-two-more-routes.md)'s fix ran a job on two hosts of ten. Each disk took a burst of ten syncs, earned 1.5 more a second, and beyond that needed 0.4 s for each,
like a volume without credits. In 110 s on `85df4a78`, the job restarted five times and saved 35 steps, and up to five hosts were set aside. Another run had two restarts and 40 steps. `b61307be` had no restart and 45 steps.
With six hosts, or other bursts and rates, it was less regular. If every sync takes 0.4 s, the job stays.

**Cause, by the tester's reading.** The fix of N804 caused it. `health/spare_disks.rs` compares busy disks with a short test of rested ones, and the hosts that were left pass their tests once they have rested.
Nothing remembers that the last move gained nothing: `in_vain` counts only tests, and is reset whenever syncs are fast for a moment, as they are after each move.

**Why that fix stays.** The old bug was worse. A job saved one step in 75 s while healthy hosts were idle, and was never moved.

**Fix.** None has been tried yet, since it was found too late for this release. The tester's reading suggests one: remember a move that gained nothing, and do not forget it when syncs are fast for a moment.

**Test.** The case `N1080` in `audit/known_issues/slow_disks.py` has the tester's scene, and is expected to fail. It is `racy`, since the number of moves varies.
