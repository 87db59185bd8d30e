# The run on 1,000 hosts, and what 100,000 seeds found

**Problem.** The aim was tide's model on 1,000 separate machines. They were asked for once and could not be had, for the third time. So it ran as 1,000 hosts on 125 machines of 8 cores, at `c4a84d4`.
[The performance page](performance-of-the-streaming-step.md#from-8-to-1000-hosts) has the figures. Its digests were right, and it missed its target for speed.

## What the run showed

- **Waiting grows with the number of machines, and arithmetic does not.** A host computed for 0.6 s of a step at both sizes. It waited for 0.6 s among 16 machines, and for 1.2 s among 125.
  [Starting experts early](idle-time.md#at-1000-hosts) does not help, since a step waits for its slowest message.
- **At this size the leader suspects machines too readily.** After the one machine that we destroyed, it left out five more for slow round trips, such as 14 ms against 4, and one host for its speed. All passed their tests and came back,
  but machine by machine, so the job went through twelve generations. Steps 51 to 100 took 3.5 s on average, against 1.8 s before. The machines were also slower by then: a fresh job with no restart took 2.8 s a step.

| Option, for the next attempt | Why it was not done at once |
|---|---|
| Ask more evidence of a mild symptom as machines are added, since the worst of 125 always looks slow | It needs another run of this size to show that real faults are still found. |
| Charge a regrouping with its measured cost, which was about 7 s here and is assumed to be 4 | Likewise. |
| Take back together the hosts that were left out together | Likewise. It would have saved several restarts. |

**A wrong guess.** The rules for slow hosts were tuned on 16 machines, where [wrong suspicions cost 0.5%](performance-of-the-streaming-step.md#sick-machines). We assumed that a comparison with the median would hold at any size.

## The seeds

Each of this round's changes had passed up to 10,000 seeds. Of 100,000 on `c4a84d4`, fifteen failed, and nine of those were among the 15,000 harsh ones. Three failures were wrong answers or lost files, and the rest were stalls or jobs that did not end.
So **a few thousand seeds say little about these rules**, and the harsh ones are the cheapest way to find what is left. [The promises](../project/audits.md#the-simulator) list the seeds that still fail.
