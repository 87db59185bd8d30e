# The idle time that remains on separate machines

**Problem.** On 128 one-core machines the [streaming step](streaming-step.md) reached 1.24 times the old goodput, where 1.5 was the aim, and cores were idle for 30% of a step.
We suspected that slow hosts were not given little enough work, and planned to let groups take microbatches from a common queue.

## What we measured

We recorded every host's busy time in every step, with the moments at which its weights arrived, its microbatches ended and its gradients were reduced. This was tide-128's model on
64 one-core machines, on a day when they were slow (record (`noise-64.txt`)).

- A step took 1.84 s. The mean machine was busy for 1.37 s, of which 0.58 s went to the kernel, the network tunnel and the hypervisor.
- **The busiest machine of each step was busy for 1.76 s, or 96% of it.** So the pipeline leaves that machine almost no gaps, and the others' idle time is the difference between machines.
- Only a small part of that difference lasts. The busiest machine over all steps had 1.56 s. A machine's busy time varies by 10% from step to step, with an autocorrelation of 0.09,
  and the greatest of 64 such draws lies over 20% above the mean.

No share that is set before a step can remove this noise. Work could move during the step, but sending a token costs these machines about as much as computing it.
That left making the work itself smaller.

## Options

Each figure is the mean time between saved steps in one run of 20 steps on those 64 machines. A row's runs alternated. Two runs of one setting differ by up to 4%.

| Option | With it, s | Without, s | Verdict |
|---|---|---|---|
| **The allocator keeps freed memory** | 1.77, 1.82 | 1.87, 1.86 | Kept. Every 3 s it had given back the step's buffers, which cost 3,500 page faults a second. |
| **[Faster choice of experts](../arithmetic/native-engine-speed.md)** | routing 0.057 | 0.078 | Kept. |
| Rows of six bits, which send 17% fewer bytes | 1.86, 1.71 | 1.83, 1.87 | Not kept. It saves about 0.06 s of kernel time, or 3%, and would need a study of its accuracy. The code is in `d3429aa`. |
| Microbatches twice as large, which halves the messages of tokens | 1.77 | 1.85 | Not the default, because it leaves each group only two. It had gained nothing on 128 machines. |
| Microbatches half as large, so that whole ones can follow a group's speed | 2.06 | 1.77 | Slower. |
| Slow hosts shed more tokens, by counting 64% of the work as fixed instead of the measured 50% | 1.89, 1.83 | 1.83, 1.87 | No gain. |
| Compute threads at the same priority as the network's | 1.79, 1.79 | 1.79, 1.76 | No gain. |
| Groups take microbatches from a common queue | | | Not built. All of a group's four microbatches are in flight from the start, so the queue would be empty before any machine fell behind. |

The first row was measured with an allocator that never gives memory back, whose peak was 586 MB against 428. With a delay of 60 s the peak was 425 MB and the processor time the same.
Jobs that hold over 512 MiB keep the delay of 3 s, because [a long one raised the peak](waves.md) in longer runs.

**Result.** On 128 machines the worst of three rounds is now 1.32 times the old goodput, with 26 to 28% idle. Both aims are still missed.

## Three microbatches in flight on reef

On 16 machines of 8 cores, two microbatches in flight give each thread exactly one token chunk. Three took 7.98 and 7.64 s, against 8.13 and 8.63 s.
But a large batch would then hold half as many activations again as a batch of two microbatches, and reef's memory already grows by 9.8% between them, where 10% is allowed.
The default stays two, and `parallelism.microbatches_in_flight` sets it.

## At 1,000 hosts

The picture differs where eight hosts share a machine. Tokens then stay on it, and its link carries the weights and gradients of a whole replica. In a trace of all 1,000 hosts
(record (`critical-path-1000.txt`)), weights in transit were 24% of the critical path and gradients 21%. Arithmetic was 39%, and the all-reduce with saving 9%.
With only two layers, half of the weights are needed before any expert can run, and half of the gradients are complete only at the end.

We then built the obvious remedy (`76ce02c`). Each message of weights is passed on and unpacked as it arrives, and each expert starts without waiting for the rest of its layer. On 16 machines
of 8 cores, whose links carry the same bytes as at 1,000 hosts, a switch changed the design every two steps within one run of tide-128. The digests equal those of the build before.

| Seconds a step, the mean of 62 steps and its standard error | |
|---|---|
| Each expert starts when it has arrived | 1.058 ± 0.022 |
| **A layer starts when all of it has arrived** | 1.062 ± 0.020 |

We kept the simpler design. A microbatch needs every expert of its group, so it still waits for the last message, and only the work on earlier ones moves. By the trace that is at most 3% of a step, which this run could
just have missed. Sending each expert's gradient early could by the same count gain 2.3%, and was not built. Hiding more would mean starting a step before the last one's gradient norm is known.

The first three of these runs were lost, because `submit` got no answer until the server was restarted. We overwrote its log before reading it. The audit later found
[a deadlock of the leader](../api/job-logs-and-trackers.md#a-deadlock-of-the-leader) with that symptom, which was very likely the cause.

## Wrong guesses

- We took the idle time for a fault of the schedule. It is mostly the noise of shared machines, and the busiest host has none to spare.
- We expected the kernel's time to follow the bytes. It fell by about half as much as they did, and a message costs as much as some 50 kB.
- We meant to calibrate `bench/emulate.py` against these machines. That was not done, and every figure here is from real ones.

`bench/records/machines/noise-64.txt` and `bench/records/machines/critical-path-1000.txt` have since been deleted. Commit `4a595146` still has them.
