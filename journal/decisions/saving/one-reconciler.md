# One rule, one plan and one queue for copies

**The problem.** A review of `79db17ff` counted ten mechanisms that make a copy and six that define enough of them. Of the 22 newest bugs of saving, 20 lay between two of those.
Notices had a second repairer, with its own queues, ranks and choice of targets. Repair could so use a leaver's link beside its last copies, and last copies had no limit at their receiver.

## What there is now

[`crates/replication`](../../../crates/replication/src/lib.rs) decides, with no I/O and no clock. The coordinator's `tasks/repair/` lists the disks and carries out what it says.

| | Before | Now |
|---|---|---|
| Enough copies | `Spread::is_enough`, `CopyRule`, the hand-over's `Risk`, and conditions of their own in drains, imports and `status` | `Rule`, and `Rule::risk` for a file whose holders leave |
| A host may go | The hand-over's table of worst risks, and three loops in the pass for drains | `Releases::may_release`. A drain is a departure without a deadline. |
| Who sends and who gets | The router, `Transfers::begin` with `has_its_share`, and three rotations of the hosts for logs, imports and all else | `Router` plans. `Inventory::next_targets` goes on when a planned copy fails, and places what the leader has in memory. |
| When | The repair queue, the hand-over's queues, and fixed numbers at once in forks and imports | `RepairQueue`, which passes, notices and `ensure` fill |
| Forks' shared content | Two searches for twins | One |

The coordinator went from 27,147 to 26,338 lines without its tests, and the new crate has 1,378. **So the two together grew by about 570 lines,** where the review had expected 700 to 1,000 fewer.
Rereading to the end of a notice, the router's index, the second look of `verify` and the comments of a public interface are new. The rules for lagging copies could not be dropped, since each has a test of a lost job.

**Still outside it:** the saver, which the review had left out too, the submission and the register, whose copies are votes, and the moves of `spread.rs`, which remove copies and so must follow their own pass.
Logs and the files of imports use the one placement, but not the queue. Their sender is the leader, whose few slots one hung disk would fill. A hand-over also keeps its own inventories, since a pass may wait for a job's restore.

## Choices

- **Last copies are routed when they are planned,** by bytes, and planned again with each inventory and each lag. Before, each leaver took the next file when it had a slot. That needed a rule for fair shares and a threshold that two tests had squeezed.
  We feared that a fast partner would now idle, but it asks for an inventory as soon as it does. All 41 tests of departures passed unchanged at the first run.
- **A leaver does not count on a pass's copy,** which may be in backoff. A pass does count on a leaver's.
- **Last copies have a second allowance at each receiver,** so repairs that hang cannot keep them out. A stable host so takes at most 128 files or 512 MiB at once, however many hosts leave.
- **The copier now starts with the term,** since notices and the adoption of a step need it before the first pass.
- **`ensure` sets its own deadline,** a minute and a second for each 100 kB. Its three callers would all have passed the same.

## The cost of a plan

The router sorted all hosts for each bundle of files, and each copy looked at all hosts twice more. Now it keeps the receivers of each kind in order of load, and looks at a few. A property test shows that this gives the targets that all hosts would.
With 1,000 hosts in 1, 2, 50 or 1,000 racks, a route looks at 40 at most. We counted that, and did not time it.

These still grow with the pool: the queue looks at each waiting sender whenever a copy ends, and the moves of `moves.rs` and the frozen files of `stable_room.rs` look at all hosts for each file that they place.

## The new rule beside the old ones

A build evaluated both at each place, for 40 seeds with `--departures`, 150 with `--spot` from seed 3,000 and 100 with `--gradient-log`. No seed failed.

| Old rule | Evaluations | Disagreements |
|---|---|---|
| `are_too_few` | 1,463,800 | 0 |
| Drains | 249,300 | 0 |
| Notices, apart from rereading | 35,200 | 0 |
| `status`, against the full rule and against the pool's | 35,100 each | 0 |
| The hosts of a new generation | 1,600 | 0 |
| The submission before a generation starts | 1,700 | 2 |

**The two** had three copies, on one stable and two spot hosts, where the rule asks for two stable ones. That check only counts hosts, and the next pass adds the copy. Every manifest holds the submission too, so we left it.

Reading found three more, which those seeds did not reach.

- With three copies and one stable host, `status` says that a copy is missing, and the pool's rule is met. That is intended, so it is now `Rule::in_full`.
- A notice was content with any three staying holders, such as one stable and two spot hosts. A spot host now waits for the second stable copy while its notice lasts.
- A log is content with any two hosts, since no job waits for one. That stays.

## Checks

A later build ran 300 fresh seeds, and none failed: 80 with `--departures` from 74,000, 120 with `--spot --gradient-log` from 75,000, and 100 with `--spot --slow-parts` from 76,000. The cases ST1 to ST5 held on real processes, in one run each.
That build lacked only the last two changes of [the notice that just fits](../../bugs/saving/a-notice-that-the-bytes-just-fit.md), and had [a patch](../../bugs/scheduling/lg3-fewer-listings.patch) that was then taken back.
