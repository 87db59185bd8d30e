# A planned change saves a step first, and SIGTERM is a notice

**Problem.** A join, a drain, a preemption or a pause ended the generation at once, and SIGTERM killed a host. With `save.every = 1000` each could cost 999 steps.
With steps of 30 s, a disk lost each minute and its replacement 20 s later, no step was ever finished.

## Saving out of turn

| Option | The wait | Verdict |
|---|---|---|
| Tell hosts to save their next step | Up to two steps, since the order travelled with the end of the last | A notice of 25 s may be shorter. |
| Keep a skipped step's chunks until the next update needs them | One save | Chosen. It adds one small broadcast to each skipped step, whose cost was not measured. |

A pause and a notice take the newest finished step. The others wait for the step in progress, which wastes less. Rank 0 answers at once if nothing is finished, so a pause
does not wait for a long step. It waits *before* it changes the record, and so no step is saved after its answer.

The scheduler is not told of the wait. It sees the hosts as moved, while the job keeps its grant and the receiver has them as joining. If it saw them as still held, it
would count the giver as newly changed, and would protect it again.

This replaces the separate wait of a slow host that has healed. With both, the host waited for two saves.

## The notice

It belongs to the session and not to the store, so a restart ends it. Treating it as a drain would move a whole disk at each restart, so only files that no staying host has are copied.

Slurm and a machine's shutdown signal every process. The job's process therefore ignores SIGTERM, which its workers inherit. Ray signals only its own worker. A death signal of SIGTERM would
count as a second one whenever the machine shuts down too, so there the notice is the closing of a pipe.

## Measured

`bench/pool/churn.py --hosts 8 --tokens 32768 --window 12 --stable 2 --scenarios clean:0:10 term:3`, with seeds 1 to 3 and steps of 1 to 2 s. The machine was busy, the new
coordinator was not optimised, and the two were not run alternately, so the shares of processor time say more.

| | Share of clean goodput | By processor time |
|---|---|---|
| Before | 49%, 50%, 31% | 56%, 54%, 39% |
| With notices, `--spot` and immediate repair | 58%, 83%, 84% | 61%, 82%, 93% |

What remains is the restart of the generation, and the part of the next step that was computed during the save.

## What went wrong

- A draining host now goes on receiving files, so a repair pass that began before its generation ended must not call it drained.
- Three tests held a pause's swap by freezing the hosts first. The pause now waits for them, so the tests hold the next swap that commits nothing.
