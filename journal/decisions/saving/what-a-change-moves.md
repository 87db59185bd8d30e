# What a change of hosts moves

> The code that this entry measures is in `fbd7cd43`, and was taken out before a release. **Only change 1 has been [restored](#restoring-it).** Changes 2 to 4 are still gone.

**The problem.** On 6 stable and 10 spot machines, ocean-16 [kept 33%](../step/deliveries.md#a-question-for-separate-machines) of its goodput when one was replaced each minute. A generation's first save came 15 s after its step.
This entry is about the bytes. [Another](../scheduling/replacing-a-host.md) has the leader's decisions. A *share* is the state that one host owns, which is 2.5 GB for ocean-16, or about 3.5 GB with its logs.

## What counting showed

We ran the real planner and copysets through three rounds of changes, with no repair. The test in `partners.rs` does the same.

| Job, hosts, stable hosts | Shares that change owner when a host goes or comes | Shares of snapshots then sent to new partners | The same if chunks keep their partners |
|---|---|---|---|
| ocean, 16, 6 | 0.92 to 0.97 | 13.4 to 14.3 | 0 to 0.8 |
| ocean, 16, 16 | 0.92 to 0.97 | 14.6 to 15.7 | 0.1 to 1.0 |
| abyss's layers, 64, 8 | 0.97 to 0.98 | 27 to 29 | 0 |
| abyss's layers, 128, 16 | 0 to 1.85 | 35 to 39 | 0 |

**Owners were fine, and partners were not.** Copysets follow from ranks, and a host dealt its chunks round them by their places in its list, so one more chunk moved all later ones. We had known that logs move at their next snapshots,
and had thought it harmless because it is spread over eight saves. It doubles what each of those sends, and with a change every three steps it never ends.

With fewer experts in a layer than hosts, the only hosts that may take a leaver's expert can be full, and pass another on. That is the 1.85. We left it.

## The changes

1. **A chunk keeps its partner.** The leader gives each chunk a copyset, in the list that hosts already went round, so no message changed. A host keeps twice as many copysets as were planned for it, and the rarest beyond those are given up.
   **That is the price:** after many changes about twice as many pairs of disks share data. Copies also leave a host that has an eighth more than the plan's fullest, or else a new stable host would get none.
2. **Repair aims at the next owner,** who waits for the files and reads them from its own disk. Before, they went to a bystander, then to the owner, and a third time if the leaver's last gradients had been repaired to another host than their snapshots.
   One newcomer's link is slower than everyone's, so this holds without limit only while the leaver still has its copy. A copy that is really missing waits behind at most 1 GiB more than it would elsewhere, and owners then follow the copies.
3. **A save that a leaver waits for writes only gradients.** Later saves make up half a turn of snapshots each.
4. **Replays begin with the next step,** and only the bulk of the gradients waits for its lull. A replay reads a log's entries together, and up to 16 small files are written at once.

## What each gains

`bench/pool/moved_bytes.py` counts the shares that one change sends beyond a clean job's, on 16 processes. Each figure is one run, and all had the clean digests. The leavers were partners of stable hosts, and held about 3 shares,
which repair must copy in any case. A sudden loss includes the messages of the step that it ends.

| Change of hosts | `1e2aad9c` | All but change 2 | All but change 1 | All |
|---|---|---|---|---|
| A notice, with a spare | 7.2 | 6.9 | 4.6 | **3.8** |
| A notice | 15.3 | 5.1 | 14.7 | 6.4, and 5.5 in another run |
| A join | 12.0 | 2.4 | 11.8 | 2.5 |
| A sudden loss | 20.2 | 9.8 | 17.6 | 9.4 |

So keeping partners pays when the number of hosts changes, and aiming pays when one host replaces another. Without a spare, aiming gained nothing at a notice, and may cost a share; we did not trace that.
This job's small chunks share their files by the dozen, so few files have one next owner.

On the 16 machines, with changes 1 to 3 and the leader's (`996050de`), against two runs of the release:

| | `1e2aad9c` | `996050de` |
|---|---|---|
| From the start of a generation's last save to its commit | 10 to 29 s | 2.1 to 5.3 s |
| All copies are back after a notice | 6.0 to 9.4 s | 7.9 s without a spare, and 11.5 to 15.9 s into a newcomer. The leaver stayed that long. |
| Goodput, with a notice each minute | 33% | 85% |

Change 4 came from those logs. With no change of hosts, a save began 7 to 8 s into the next step, took 3 s for its gradients and 4 to 7 s for its snapshots, and often ended just as the step after that began, which had waited for it.
A stable host replays for about two and a half owners, and read each log's entries from its disk one by one. **We have not timed that change by itself.** On 16 stable machines, builds before and after it took 20.1 and 19.9 s a step.

## Restoring it

The rules for the stable hosts' room came in between, and they go first. **On tight stable disks no chunk keeps its partner,** since that may put an eighth more on a disk than admission has asked for.

`moved_bytes.py` counted these shares, in one run each of development builds on a crowded machine. The later build also has the leader's rules, relays and the fix for room, so partners were not measured alone.

| Change of hosts | Before | After |
|---|---|---|
| A notice, with a spare | 7.2 | Not run |
| A notice | 15.8 | 5.9 |
| A join | 11.9 | 2.0 |
| A sudden loss | 19.8 | 9.4 |

Changes 2 to 4 were fitted to the later code too, but are not ready.

- **Repair's aims** fail their own test, in which each of a leaver's chunks may reach one further disk, or two without a spare. One reached three. We have not traced it.
  They must also leave the kind of host to the rules for room, and no owner may wait for repair after a fault, since repair now gives way to a late load.
- **Hurried saves and early replays** passed the simulator's suites before restarts were fitted into the admitted room. Together with the aims, both tests of that room then waited in vain for a save.
  The three were not tried apart, and the cause may be the open fault of jobs without a log. A hurried save makes logs longer and the next save larger, which admission does not count.

## What we did not build

| Option | Why not |
|---|---|
| A newcomer reads the saved step into memory while it prepares | That was our first plan. It would share the links with repair, which sends the same files, and it needed a new message. A join without a leaver would still gain from it. |
| Skip a hurried save's turn altogether | Those logs would have 15 entries, and one hurried save in four would meet a turn that cannot be skipped again. |
| Catch up in one save | A usual save took 8 to 10 s of a step of 17 s, and the next update waits for it. |
| Do not repair the step before the newest | It was 0.4 to 1 s at the end of a notice's repair, and `verify` needs it. |
| Deal a leaver's chunks to survivors by the files that they share | Without a spare they are still repaired to one host and read by another. Both are spread over all links. |
| Commit once the gradients are stored, and make every snapshot afterwards | A sudden loss would less often cost the previous step too. It needs a file for each chunk, or a manifest that names files later. |

## What we got wrong

- Repairs of 7 to 8 GiB looked like growth. Those hosts were partners of stable hosts, and had held twice as much from the start.
- We looked for whole states in a generation's first save. Most of the waste was in the eight saves after it.
- Our first benchmark counted windows of one long job. Their ends fell inside steps, which moved its figures by up to three shares.

The changes that are not restored are kept as patches, in this order: [hurried saves](hurried-saves.patch), [early replays](early-replays.patch) and [the aims of repair](repair-aims.patch).
The last was made for the repairer before [the reconciler](one-reconciler.md), and no longer applies as it is. The whole of its test is back, as an expected failure.
With a spare, 7 of a leaver's 16 chunks reach two further disks. Without one, a single chunk reaches three. Aims alone would send a share twice over the newcomer's one link, unless its owner waits for the files.
