# Replacing a host of a large job is one change

> The figures here are those of `fbd7cd43`. Its code was taken out before a release, and [restored later](#restoring-it). That build has not run on separate machines, and lacks [three changes to saving](../saving/what-a-change-moves.md#restoring-it).

## The problem

On 16 machines, six of them stable, ocean-16 kept [a third of its goodput](../step/deliveries.md#a-question-for-separate-machines) when one spot machine was replaced each minute
with 30 s of notice. It has 2.5 GB of state a host, and steps of 17 s. On one machine, where state moves at once, the same code had kept about 90%. Two runs' logs showed these causes.

| What happened | Why |
|---|---|
| Four joins ended as restarts. | A step is overdue after three usual times, even if earlier generations have used those up. That stall dropped the successor. Two of the four show it, at 59 s after a commit. We infer it for the others. |
| A leaver went after 8 or 10 s of its 30. | At each commit the leader asked whether a whole further step would fit. But a commit comes when half or more of the next step is done. |
| A computed step was thrown away at 24 s. | A fifth of the notice was kept for last copies, which a spot host does not have. |
| A notice came just after a join, and needed two saves and a step. | A join was taken to cost a twentieth of a step, whatever its state. |
| Nobody computed for 5.8 s when one host took another's place, against 2.2 s for a join. | Its 330 MB of working copies went between one pair of machines, at 65 MB/s. |
| A newcomer's first step took 22 to 27 s. | It touched 11 GB for the first time, which cost about 40 s of system time. |
| A sound newcomer was set aside. | Its own state filled its link. |

What a change sends and saves was as great a part of the loss. It was cut at the same time, and has entries of its own under [saving](../saving/README.md).

## The floor

85% leaves 9 s of each minute. A change cannot cost less than the update, which it keeps from overlapping (0.5 s), the working copies on one link (1 s), and the processor time of
sending 4 GB (0.5 to 1 s). A leave and a join make twice that, and 2 s more for running without a host for half of the time. If the newcomer instead idles until the next notice, there
is one change, and a host is missing all the time, which costs 3.75 s. So one change is better as soon as a change costs more than 2 s, and its ceiling is about 90%.

## The options

| Option | Verdict |
|---|---|
| **A join waits until the generation is old enough to have paid for it** | Chosen. That age stands for the time until the next change. The cost is half of the time that a host's state takes at 200 MB/s, so a lone newcomer to ocean-16 waits up to 80 s. |
| The same with a measured cost | Not built. The leader sees only commits, whose delay varies from 3 to 20 s, and the cost is about 4 s. |
| **Working copies go through eight relays** | Chosen. The trade fell from 5.2 s to between 2.5 and 3.9 s, while repair was filling the same link. |
| Send the last step's copies ahead, and then only the differences | Not built. One pair would need 5 s before the boundary, and we estimate 2 s after it. |
| Begin the step while later layers' copies travel | Not built. The first microbatches reach the last layer within about 2 s. |
| **The newcomer touches its memory while it waits** | Chosen. That took 8 s. First steps took 19.2 and 19.8 s where it had ended in time, and 22.6 s where it had not, against 18.2 s for later ones. In a small job the newcomer's process ends up 30% larger than the others. |
| **After a sudden loss, restart on the survivors** | Chosen for large states. They loaded in 3.8 s, within the wait for repair. A lone host had needed 13 to 22 s to read its share. |
| Ask for no delivery if the notice covers the step | Built and dropped. We had blamed deliveries for the slow step after a notice, but steps below 30 s have none. |

## Measurements

There were two runs on 16 machines, and their digests equalled a clean run's. They cannot separate the rules in this entry from each other, or from the changes to saving. The figures among the options are from the first.
The second had other, slower machines, and gaps of 48 and 68 s.

| | Before | First run | Second run |
|---|---|---|---|
| A clean step | 17.5 s | 17.1 s | 21.2 s |
| Of clean goodput, with notice | 33% | 85%, over nine steps | 88%, over twelve |
| Planned changes that ended as hand-overs | 3 of 10 | 4 notices and a join, which were all | 5 notices and 2 joins, which were all |
| Without notice | 29% | 51%, over three steps | 35%, over three |
| From a loss until every expert had tokens | 20 to 21 s | 16 and 20 s | 24 to 26 s |
| The longest time until a notice's copies were back | 12 s | 15.9 s | **20.4 s** |

Copies now take longer, since they all go to one newcomer. The leaver still had its own at that time. A notice that came 1 s into a step needed 26.1 s of the 28.5, so a step of more than about 25 s would have missed it.

Two changes were made between the runs. The eighth of the working copies that went directly had taken 2.6 s and the relayed ones 1.5 s, since repair uses the same pair, so now all are relayed. That gained less than we hoped.
The trade took 1.2 s in the two cases where repair was over, and still 3 s in the two where it was not. And a newcomer that waits is now prepared for a join that is not yet due, so that it touches its memory long before any notice.
First steps then took 23 to 28 s, against 20 to 23 s for later ones, which does not show what that gained.

The simulator ran 460 fresh seeds with `--spot`, most with `--gradient-log`, and none failed. Sixty of those had a build in which every join is prepared early, since its jobs are too small for that.
Of 60 more with `--deliveries`, seeds 4940014, 4940022 and 4940025 missed the limits of time. Their jobs were still computing long steps, as in [the known issue](../step/deliveries.md#seeds-that-miss-the-limits-of-time).

## What we got wrong

- We thought that a successor waited for the last step's commit before it computed. It never did. Only the read of its late state does.
- A join could still end in a restart, because hosts that were slow over their step were not ready within 15 s. A new test found that.
- We first let a stall end the wait for a notice too. In a run with limited links, that threw away two computed steps 3 s into a notice of 12.
- A newcomer's link and disk were both excused for three times as long as its state takes at 200 MB/s, or until its first commit. On an overloaded machine a disk was still busy with that save after 78 s, and was set aside. Disks now get twelve times.
- Never restarting for a join has a limit. After a restart of the server, a job began on the first 25 of 1,000 hosts, and ran a whole step so. Four times the hosts now end a first step that is less than half done.

## Restoring it

The excuse for a newcomer's link and disk, and the rules for a join or a notice during a stall, had already come back as fixes. The rest had to fit what was fixed since.

- **A spot host works until 1.5 s before its end, but its last copies are still due after four fifths.** One instant had served for both, so the pace of a hand-over of files would have lost its slack.
- **There is one rule for restarting on the survivors.** A job with its own code had got one meanwhile, which rests on the job's interruption and needs no flag of its own. Large states now use that.
  Such a job never gives up a first step for more hosts, since they would have to build its model.
- **A batch ramp also ends a generation whose successor is only prepared early.** That successor has the old plan, and nothing would have planned again.
- **Relays need protocol 16,** since the released 15 never had them.
- We first left out the rule that a join waits until a slow step is saved, because a later fix waits while the job is stalled. `a_join_discards_nothing_of_a_step_that_is_overdue` then failed.
  One message between two slow hosts had ended the stall, while a third was still busy. Both rules are needed.

The simulator's jobs are too small to prepare a join early or to restart on survivors for their state, and its pools too small to give up a first step. Only unit tests cover those rules.

## What is missing

- A loss without notice still costs the step in progress, the one before it if that is not committed, and 8 to 14 s for repair. A commit follows its step by nearly a whole step.
- The second step after a restart took 23 s in place of 18, in three cases of three. We did not find why. The hosts' measured speeds do not explain it.
- A loss soon after a join makes one host load for 10 to 13 s, where the others need 3 to 6.
- Repair does not give way to the trade, which costs 2 s where they meet.
- Replicas are still sent whole to each successor. With one replica group that is only the dense weights.
