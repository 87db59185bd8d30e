# Heartbeats in a large pool

The mechanism described here was [later removed](removing-the-sentries.md).

**The problem.** Every host traded two heartbeats a second with the leader: 4,000 messages a second for 1,000 hosts, which once
[starved it](../step/crowding.md). Whatever replaced them had to find a frozen host or leader in the same 4 s.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Beat more rarely in a large pool | Every recovery gets slower with size. |
| Let the mesh watch | It judges only links that are awaited. Idle hosts, and a host alone in its job, have none. |
| Neighbours report suspects, and the leader pings them | No news is then good news. A rack that is cut off with its watchers reports nothing, and hosts need a second scheme to notice a frozen leader. |
| Gossip, as in SWIM | Random peers are new paths, which [can take seconds](../step/real-machines.md), and the time to notice is only likely. |
| Relay orders down a tree too | An inner host's crash would end its children's epochs. |
| **Sentries vouch; without their word, beat directly** | Silence is always bad news, so no failure needs a case of its own. |

## The design

The leader trades heartbeats with 32 *sentries*, or √hosts if that is more. Each other host, a *ward*, trades them with one sentry, and keeps its
connection to the leader for orders, so a crash is still seen at once. A sentry's beat to the leader says how long ago it heard each ward, and its
answer to a ward how long ago it heard the leader.

Each end of a connection follows the same three rules, and the two never agree on a mode:

1. While a sentry's word is under 2 s old, be quiet, and echo what arrives. Otherwise beat, as before.
2. Hang up after 4 s with no sign of life, first or second hand. Ages are passed on, so the hop adds no time.
3. Hang up if a message has had no echo, and nothing else has come, for 4 s.

So a slow new path to a sentry costs only some direct beats, a lost sentry moves only its own wards, and a pool of up to 32 hosts sends what it always did.
Nothing rode on heartbeats: hung disks and computations are reports, and editions of the register are files.

## Measured

[`bench/pool/heartbeats.py`](../../../bench/pool/heartbeats.py): idle hosts as processes on 4 cores of a shared machine, with etcd and the default silence.
Rates are of one minute, and times the range of three tries (records (`heartbeats.jsonl`)). Each cell is before → after.

| Hosts | Heartbeats a second at the leader | All its messages | Its share of a core | A frozen host is down | A frozen leader's successor has every host |
|---|---|---|---|---|---|
| 64 | 255 → 138 | 290 → 172 | 2.7% → 1.7% | 3.8–3.9 → 3.7–4.0 s | 4.0–4.3 → 4.2–4.5 s |
| 256 | 1,020 → 149 | 1,090 → 222 | 7.3% → 2.7% | 3.6–3.9 → 3.8–4.0 s | 4.2–4.5 → 4.2 s |
| 1,000 | 3,990 → 159 | 4,130 → 303 | 17% → 3.9% | 3.7–4.0 → 3.6–3.9 s | 5.0–5.7 → 4.8–5.5 s |

"A frozen host" covers a ward, a sentry, and a sentry with up to 15 of its wards; nobody else was left down. At 1,000 a sentry has 128 messages a second and
uses 0.7% of a core. A job on 128 of those 1,000 hosts, on 8 cores, ran its 30 steps in one epoch. None of this has run on separate machines.

**A wrong guess:** that the leader's work would fall with its messages. At 1,000 it still used 6.9%, mostly to wake for each ward's timer, only to
find the ward vouched for. Rounding those times to an eighth of a second made that 3.9%. The two smaller pools were measured before that.

## What it costs, and what still grows

- **A cut between the leader and one ward alone** is seen by no sentry, and no scheme with a bounded rate could find it in 4 s. It does no harm until the
  connection is needed, and rule 3 finds it 4 s after that. A request for files that is half a second late also pings the host, so the keeper's survey finds it within about
  15 s. In the simulator, two more steps were saved within 10.4 s of each of 1,718 such cuts, with and without sentries.
- Sixteen of the quietest connections are pinged each second, lest a firewall forget them.
- **A leader that stalls for 2 s** is beaten at directly by everyone until it answers: the old load, when it can least use it.
- The sentries' beats still hold some ten bytes for each ward, and **the keeper's survey** still asks every host every 10 s: about 110 of the 303 messages.
  It also keeps the leader's paths warm, so I left it.

`bench/records/heartbeats.jsonl` has since been deleted. Commit `4a595146` still has it.
