# N1081: a flood of reads of a finished job's last steps delayed other users

It broke P39, and was a gap in the fix of [N1000](n1000-a-flood-of-reads-stopped-training.md).

**How it showed.** An independent tester of that fix had one user read the last 100 steps of a job on 1,500 connections. The job had 8 layers of 64 experts, and had finished before the server last started.
In two runs on `85df4a78`, another user's `status` took a median of 5.1 and 2.6 s, and at worst 15 s. Her job went from 14.3 to 7.9 and from 12.3 to 6.0 steps a second, and the server peaked at over 700 MB.
With one step more in the page, which gives it a budget, the median was 0.04 s. `b61307be` is worse: her job stopped, and the leader lost its lease. Floods of `report` and `drops` gave medians of 1 s and 0.6 s.

**Cause.** `history::is_old` assumed that the last 100 steps are in memory, so `steps` and `fields` skipped the budget for history. After a change of leader they were read from the hosts, any number at once.
So were the steps behind a `report`, until one such read had ended in time. `pace` holds up only a request's start, which is cheap, so all the requests began, and their costly part came after an await.

**Fix.** A page has the budget unless the leader has its first step in memory, or it is empty. Each user may ask for four reports at once. Reports have a budget of their own, since they are most needed when pages of history hang.

**Test.** `only_a_few_reads_of_a_jobs_last_steps_begin_at_once_if_the_leader_lacks_them` in `cli/tests/end_to_end/budgets.rs` fails without the fix. It counts the server's connections, and not time.
It replaces a case that timed the other user's `status` in the tester's scene, with the server and the flood on one core. There her longest wait fell from 4.6 s to 0.05 s. Under a flood of reports it fell from 1.2 s to 0.5 s in one pair of runs, and was 1.3 s and 2.1 s in another, on a very busy machine.

**Cost.** After a change of leader, the first page of a client that follows a job may wait behind the same user's pages of old history. While hosts hang, a user gets about two reports a second.
