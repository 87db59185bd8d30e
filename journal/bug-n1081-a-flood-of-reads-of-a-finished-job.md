# N1081: a flood of reads of a finished job's last steps delays other users

This bug is open. It breaks P39, and is a gap in the fix of [N1000](bug-n1000-a-flood-of-reads-stopped-training.md).

**How it showed.** An independent tester of that fix had one user read the last 100 steps of a job on 1,500 connections. The job had 8 layers of 64 experts, and had finished before the server last started.
In two runs on `85df4a78`, another user's `status` took a median of 5.1 and 2.6 s, and at worst 15 s. Her job went from 14.3 to 7.9 and from 12.3 to 6.0 steps a second, and the server peaked at over 700 MB.
With one step more in the page, which gives it a budget, the median was 0.04 s. `b61307be` is worse: her job stopped, and the leader lost its lease. Floods of `report` and `drops` gave medians of 1 s and 0.6 s.

**Cause, by the tester's reading.** `history::is_old` assumes that the last 100 steps are in memory, so `steps` and `fields` skip the History budget for them. After a change of leader they are read from the hosts, any number at once.
`pace` holds up only a request's start, which is cheap, so all the requests begin, and their costly part comes after an await.

**Fix.** None has been tried yet, since it was found too late for this release. The tester's idea is to take the budget whenever `recent` misses, or to bound the requests that each caller has begun.

**Test.** The case `N1081` in `audit/known_issues/floods.py` is expected to fail. To leave other tests alone, the server and the flood share one core at a low priority, and only the other user's `status` is timed.
Its longest wait was 6.6 s, against 0.03 s under a flood of a page that has a budget. The case is `racy`, since it measures time.
Drafts judged by the median wait. That showed the bug in one run of two in this scene, and not with four cores at the usual priority, or if the budgeted flood came first.
