# One owner for the leader's state

**The problem.** The leader's state lay behind a public lock, which `e16754d` took in 83 places in 22 files. Any task could change
any field, and each had to remember whom to wake and which task to start afterwards. To learn what follows from a lost host, one had to read a driver that
changed the state in ten separate places between its awaits. None of that could be tested without a cluster. The register was spread over two crates and three
folders, and ten other files used its fields.

## Options

We built only the last of these. The others were judged by reading the code.

| Option | Verdict |
|---|---|
| A task that owns the state, and takes closures from a channel | It is the same lock under another name: any closure can still change anything. Every view would become `async`, and every check would gain an await between itself and what it guards. |
| The whole leader as one state machine, with every inventory, swap and probe as an order | Restore, repair and forks are long runs of reads and writes. As `async` functions they read from top to bottom, and as states they would not. |
| **Events in and orders out, handled on the sender's thread** | Built. It is how quinn drives its connections. |

## The design

- [`Event`](../../../crates/coordinator/src/state/event.rs) lists everything that can change the state, and `State::handle` says where each is decided.
  It does no I/O and never waits.
- [`Order`](../../../crates/coordinator/src/state/order.rs) lists everything that can follow. `Term::handle` carries the orders out before it takes the next
  event, so a host gets them in the order in which they were decided.
- Some orders must be finished before a job's next generation, such as fencing off a step that a faulty host computed. Those go back to the job's
  driver as its *duties*. [`conclusion.rs`](../../../crates/coordinator/src/state/jobs/conclusion.rs) decides them, and the driver only carries them out.
- Everybody else gets `&State`, so the compiler rejects a change that is not an event. There is still a mutex, because requests read on other
  threads. It is private, and is taken in two functions.
- The register is one module, whose fields are private. Its part of the events is [`Change`](../../../crates/coordinator/src/state/register/change.rs).

Events have no answers, so three things had to be done differently. A connection gets its number from the acceptor. Pinning a step is a read, which clones an
`Arc` that the state sets aside when the next step is saved. A driver that finds no hosts stops, and the next tick starts another if hosts came meanwhile.

The state still reads tokio's clock, which the simulator controls, and restore and repair still decide between their reads and writes.

## What changed under faults

No rule changed, but a few things happen sooner. The checkups of a slow host start when it is left out, and not at the next look, up to a second later. An
interruption is shown before the step that it spoiled has been fenced off, and not after. A panic while an event is handled now ends the term.

## Recomputing

`verify` used to recompute a step in a child of the server, so every server needed the training code. Only idle hosts took the rest, and a busy pool has none.

Now a host always does it. An idle one uses all its threads. A busy one lends one thread of a lower priority, as the server did, and the memory that its job's
estimate leaves. It gives up if a new generation needs that memory. A job's own code still takes an idle host. The leader first asks hosts that have not
helped compute the job, since they are the better judges.

The cost is that `verify` cannot recompute a step when no host has the memory to spare, even if the server has. It says so, and checks the rest.

## Size

These are lines of Rust, without tests, comments and blank lines. We had guessed that events would cost about 130 lines, and they cost twice that: each is declared,
sent and decided in three places. The work came out smaller only because it showed what had been written twice.

| Change | Lines |
|---|---|
| Merging `recovery`, `scheduler`, `metastore` and the fair-share policy into `coordinator` | -3 |
| Recomputing on hosts | -24 |
| The register's private state | +43 |
| Events and orders | +261 |
| Removing duplicates: two loops that watched a generation, two types for its plan, the scheduler's wrapper, and helpers for JSON and the lease | -298 |
| **All of these** | **-21** |
| The five fixes below | +44 |

The state is now changed in one place, by 32 events. It is still read in about 90.

## What the simulator found

The gradient log, sealed history, hosts' health and rerouting had not been simulated together before. About 4,600 seeds with those flags, and the simulator's own tests, found the following.

| Seed | What happened | Fix |
|---|---|---|
| 39, slow parts and a gradient log | A host whose process kept stopping missed its heartbeats. Each loss wiped what was known against it, so it was taken back, and the job saved nothing for 30 s. | Such a host is left out when it ends a generation, as one with a choked link already was. |
| 128, the same | The job went on, but a client's read of history waited behind a hung disk for 27 s. | Reads are hedged. The audit met the same fault in a recovery. |
| 1,000,156, a gradient log | A wrong answer: step 14 was shown after step 16. | [An old disk does not answer for an absent one.](../store/an-old-store.md) A second fix there covers a case that the audit found. |
| 3,492, a gradient log | Records were lost: a leader whose lease had lapsed removed a committed step. | [It forms no generation until the lapse is cleared.](../store/an-old-store.md) |
| `the_disk_estimate_covers_the_loss_of_any_host` | All hosts paused alike, and one that reported itself as unreachable was left out, probably by the first fix. With two hosts fewer, a disk held 1.04 times the estimate. | A host's call to itself is not a failed link. The estimate still covers the loss of one host only. |

The third and fourth appeared only after the rewrite had shifted the timing, but the rules at fault were older. All four seeds are regressions in `simulator.rs`. A seed is tied to the timing of its commit, so the
fixes for old disks and for a host's call to itself also have unit tests. We later took out the other two fixes. Seed 3,492 failed again, and seed 39 no longer did. Of the first 1,200 seeds of its kind, 290 and 677 did,
so they are regressions too, and that fix now has a unit test. The fix for seed 3,492 has only its seed.

At `38db862`, after the last of these fixes, **10,000 seeds passed**, in 166 simulated hours. Each row is `trimtab-chaos sim --seed FIRST --count SEEDS FLAGS`.

| Flags | First | Seeds | Trace |
|---|---|---|---|
| | 0 | 3,000 | `687c6e15c38aabae` |
| | 4,500 | 1,500 | `28eb112d1113c2f3` |
| `--gradient-log` | 3,000 | 1,500 | `947e43cfaa0b8a49` |
| `--gradient-log` | 6,000 | 1,200 | `f87a61d99ef27abc` |
| `--gradient-log`, with three times the faults | 1,000,000 | 500 | `ad311f2591ed6598` |
| `--slow-parts` | 1,200 | 600 | `91b1801e8f394348` |
| `--slow-parts --gradient-log` | 0 | 600 | `182492a8d7077c51` |
| `--rerouting --gradient-log` | 0 | 400 | `cd30b92af4b719c9` |
| `--dead-links` | 0 | 350 | `f897d1ad8d367f3f` |
| `--faulty-hardware --gradient-log` | 0 | 350 | `01e9d265d06c1884` |

At `faa6b85`, which has further changes to hosts' health, 600 seeds with slow parts passed too, and each of the 13 planted bugs was still caught.
