# Revisions are ordered as in Paxos

**The problem.** A leader takes the revision with the highest number for the newest. Each term added two strides of a million to that number, whether or not a majority took anything.
So a few restarts beside full disks left a number on one disk that passed all that a later leader confirmed ([RC5, RC4](../../bugs/store/rc4-rc5-attempts-outrank-confirmed-revisions.md)).
[N103](../../bugs/store/n103-refused-revisions-outrank.md) had brought in the strides, and [N321](../../bugs/store/n321-drains-that-came-back.md) had worked around them for drains. They copied Raft's terms without Raft's election, in which a majority stores the term before anybody uses it.

| Option | Verdict |
|---|---|
| A wider stride for a new term | Enough terms pass any width. |
| Each revision names the last confirmed one, and is ranked by that | Two revisions with the same predecessor still need an order, so it takes a second round anyway. We know no proof of it. Not built. |
| Step through three strides, each after a majority has taken the last | It needs no new field, but three rounds for each term. Not built. |
| A promise in a file of its own | Hosts of the last release know no new kind of file, and servers are upgraded first. A wiped disk would get its vote back without the promise. Not built. |
| A promise that is a renamed copy of the newest revision | A term beside full disks could then write nothing to its store, not even a finding of wrong arithmetic. Not built. |
| **A term's first revision stays in the old ballot, and its name asks for a new one** | Chosen. |

**The rule** is in `state/register/ballot/mod.rs`. A stride is now a ballot. Every revision promises the ballot after its own, so a term confirms further revisions in one round each, as CASPaxos does.
A new term takes the ballot above every promise that its quorum has, and uses it only once a majority has taken the revision that asks for it. Without faults the confirmed numbers are the same as before, so stored registers need no conversion.

**The proof** is that of Paxos. A revision in ballot b exists only if a majority has promised b. Every later term hears one of those disks, and takes a higher ballot. So whatever it confirms outranks all that existed before.
The revision that asks for a ballot follows from the newest one that the quorum had, and lies below every later ballot, so it can outrank only attempts.

**The model** (`ballot/model.rs`) runs the real numbering on three disks, of which any may refuse any write and one may be wiped. The server may restart with any disk away, and its store may be lost or go back to anything that it has held.
It covers every history of seven writes, or six with backups, and any number of restarts between them. With the old rule it finds RC5 in two writes. It also fails if the asking revision counts as confirmed, or if a disk drops a promise with an older revision.
It has a fixed set of voters. Changes of those are joint, as before, and only the simulator covers them.

## Reading needs a confirmed revision too

A new random test of the simulator, with full disks, restarts and lost stores, still failed 27 of its first 80 seeds. The order was right, but three other things trusted attempts.

- **A term that could confirm nothing showed its head,** which may be an attempt. It now looks for the newest revision that a majority of the disks has under its own ballot, and shows a token, a reservation or a job only where both agree.
  One voter of two cannot see a majority, so there a revision counts that the absent voter was sent. That leaves [a gap](../../bugs/store/tf1-attempts-in-an-old-store.md).
- **Every earlier revision added its tokens and its saved steps,** in case the numbers had begun again. Revisions now name the term that began their numbers, and only one of another origin adds anything but revocations.
- **The submission of an order that got 503 replaced the confirmed one** on the stable disks. Older submissions now stay until the newest is witnessed.

The first form of this hid a job whose last commit no witness had room for, and two old tests failed. Such a step is shown if every holder of the run's manifests is stable and has it, since any later leader then adopts it.

**Cost.** One more revision for each term, which is a swap and a synced write. A job whose last order got 503 has no status after a restart until the disks have room, where it used to show that order.
Attempts that an earlier release has left on an absent disk keep their numbers.
