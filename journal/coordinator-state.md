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

- [`Event`](../crates/coordinator/src/term/event.rs) lists everything that can change the state, and `State::handle` says where each is decided.
  It does no I/O and never waits.
- [`Order`](../crates/coordinator/src/term/order.rs) lists everything that can follow. `Term::handle` carries the orders out before it takes the next
  event, so a host gets them in the order in which they were decided.
- Some orders must be finished before a job's next generation, such as fencing off a step that a faulty host computed. Those go back to the job's
  driver as its *duties*. [`conclusion.rs`](../crates/coordinator/src/jobs/conclusion.rs) decides them, and the driver only carries them out.
- Everybody else gets `&State`, so the compiler rejects a change that is not an event. There is still a mutex, because requests read on other
  threads. It is private, and is taken in two functions.
- The register is one module, whose fields are private. Its part of the events is [`Change`](../crates/coordinator/src/register/change.rs).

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
