# Planned changes take effect between two steps

## The problem

A join, a drain, a notice or a resize waited for the next saved step, stopped every host, and started a new generation from the disks. Step n is saved beside step n + 1,
so each change threw away as much of step n + 1 as the save had taken, and then paid for a restart: an inventory, reading the chunks that had moved,
hashing and copying all the others, a wait for repair, and for a PyTorch model the newcomer's whole start. Speeds and the speculation on capacity began again from nothing.
Before changes waited for a saved step at all, `bench/pool/churn.py` had kept 50% of a clean run's goodput with `term:3`, and 46% with `drain:3`.

## The options

| Option | Verdict |
|---|---|
| Fixed seats, and numbered views inside one generation | Not built. Every part that knows ranks or the fence would have had to know views too, and a resize would still restart. |
| A successor whose number is written by the swap that commits the last step | Not built. The register, the witnesses and a store that goes back would each have needed a new case. |
| **A successor that trains without a number, and is then started like any generation** | Chosen. Its fence is a second swap, but beside the step: the order to start followed the save by 0.1 to 0.2 s on 16 hosts. No rule about commits changed. |
| Late state from the old owner's memory | Not built. It would save the replay of a few logged gradients, but shares one link with the last save, and still needs the next option when that host is gone. |
| **Late state from the saved step's files** | Chosen. There is one path, any holder can serve it, and the manifest's hashes check it. |
| Carrying the compute threads over | Not built. New ones are started during the preparation, where they delay nothing. |

A late chunk must also yield the very working copy that the step has used. Otherwise a wrong parcel would have given wrong gradients for right weights.

## Measurements

These are shares of a clean run's goodput, from `churn.py` with a development build, over 12 to 18 step times. The machine was busy, and its speed drifted by a fifth between
runs, so the figure in brackets is scaled by what a step's layers cost. The digests of the first eight or ten steps were compared with a clean run's, and all were equal.

| Hosts and step | Scenario | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|---|
| 16 on eight cores, 5 to 7 s | `term:3` | 89%, and 95% (98%) | | |
| | `drain:3` | | 96% (98%) | |
| | `kill:3`, with `--gap-min 8` | 82% | | |
| 8 on one core, 13 s | `term:3` | 101% (92%) | 81% (98%) | 87% (84%) |
| | `drain:3` | 98% (92%) | 106% (99%) | 86% (86%) |

**On one core the worst seed misses 90%.** With `term:3`, one notice came just after a step's end, and its 20 s for work were too few for the next step and its save, so the job restarted.
That was the only restart among 25 changes. With `drain:3` nothing restarted, but repair copied 1.3 GiB on the core that all hosts shared. We did not separate that from the cost of sending whole replicas.
Loopback hides the time for which the working copies are on a link. We compute about 1 s for a host of ocean on 16 machines.

With `kill:3`, a loss discards half a step on average, which alone leaves 83%. The first step gave way to repair for about 0.5 s.

## What we got wrong

- **A change may come during a hand-over.** Left for the next one, a notice could need two steps and a save, which is more than 25 s often allow. So the last step is announced
  without naming a successor, and the leader may replace that until it hears of the step.
- **Severe symptoms were no guide to waiting for a slow host.** A link with 60 ms of delay counts as severe, and yet steps went on. Without that
  test, a job waited 35 s for a disk on which no save could end. A hand-over now needs a step that was saved in spite of the host, in less than twice what a restart costs.
- **A newcomer's loss counted for nothing,** since no generation ended. In one simulated run the same stuttering host was so taken three times in a row. It now gets the usual backoff.
- **Ten minutes were too short.** That limit on a planned change would have discarded a step of fourteen minutes for a mere join.
- **The saver waited for the experts to serve, even after the trainer had ended.** A job that diverged in a generation's first step then hung.
