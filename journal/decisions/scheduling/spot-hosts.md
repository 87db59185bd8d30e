# Spot hosts: one copy of every step on stable hosts

**Problem.** Machines that can be taken back go in bursts. A step's two copies were on two trainers, so losing a random quarter of 16 hosts without notice
lost the job. By calculation, 128 machines that each live 17 hours lose a job within four weeks with a chance of 92%.

## Options

| Option | Chance of loss on 128 and 1,000 machines if a tenth go at once (computed) | If all go |
|---|---|---|
| Two copies on trainers | 47%, 99% | Lost |
| Three copies | 4%, 28% | Lost |
| A 6+3 erasure code, whose holders cannot replay the log | 11%, 60% | Lost |
| One copy on hosts that stay | None | Nothing is lost. |

The last could be had before, by giving all trainers one `--rack`. That is not enough: it gives up their real racks, a missing rack only lowers the
spread, the trainers still vote, and each that has gone stays in the register.

So a copy's place has two properties, its domain and whether it is spot. All spot hosts together count for one copy. `save.copies = 3` thus means two stable
copies, since a second spot copy would not help against a burst. Two stable copies by default would double the load on the few stable links. A file may need more
holders than `copies`, if the only stable host shares the owner's rack.

Whether to log gradients used to depend on one host's state, so 1,000 hosts had no log. With spot hosts it depends on the whole state, because a few links carry all.

Spot hosts are never written to the store's list or to the register. Forgetting one is then only the removal of an entry in memory, and needs no order.
Manifests still list every host that has computed for a job, at some tens of bytes each, because marks depend on that.

## Measured

`bench/pool/churn.py --hosts 8 --tokens 32768 --window 12 --spot --stable 2`, with seeds 1 to 3, an unoptimised coordinator and a busy machine.
The job went on after each `quarter:0` and `all:0`, and every digest equalled the clean run's. All copies were back after 0.3 to 1.9 s.

## What went wrong

- The only stable host was reported as drained, since spot hosts had two copies of everything. A scripted simulation found it.
- While spot hosts still voted, 3 of the first 50 seeds with `--spot` never went on: the leader waited for hosts that had gone for good.
- How many spot hosts one stable host can serve was not measured. It replays their logs on at most four threads.
