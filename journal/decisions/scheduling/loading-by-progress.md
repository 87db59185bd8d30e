# Judging hosts that load

**The problem.** In simulator seed 8501031 a successor's hosts gave up without a report. The status said for good that they were loading, although no generation is meant to wait for ever.

**A wrong guess.** We took the allowance for loading to be too long: 300 s, and 2,100 s for a PyTorch job. But it never began to run. Idle time was added up from the hosts' vitals, and these hosts sent none.
The allowance was also too short. Hosts did not measure their reads from each other, and 10 GB take 500 s at 20 MB/s.

| Option | Verdict |
|---|---|
| An allowance in proportion to the state | It needs a guess of the link. At 5 MB/s, a hung job with 10 GB a host would wait for over half an hour. |
| Count the chunks that have been read | A host reads a chunk on each thread, so 64 chunks of 100 MB all end after 320 s. |
| Count a read as work while it is under way | A read that a bug has stopped would then hold the job for ever. |
| **Report whether any byte of an answer has arrived** | Built. Receivers already noted that for the mesh's pings. A holder's keepalives count, since it bounds its own waits. |

A host that sends no vitals now counts as making no progress, and loading has the same limit as a step. Only a host that says it is building a job's own model gets that model's timeouts on top.
With hosts that ignore their order to start, the simulator's job goes on within 70 s.

A load that trickles is not ended, since a restart would use the same links. Hedged reads ask the next holder.
