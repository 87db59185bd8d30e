# The exchange: rounds, messages and bytes

**Problem.** On one-core VMs with a 2 ms round trip, a bare all-to-all cost 0.35–0.45 ms for each peer before any
bytes, and moved 40–75 MB/s a host. A tide step has eight all-to-alls of 8 MiB a host, about eighteen short sums in
sequence, and one dense sum. At 128 hosts that is more than its arithmetic, and loopback hides it.

The loopback figures below are from a bare exchange (`examples/floor.rs` at `ea8e7e9`) on one 32-core machine that was busy with other
work (load about 25), so read them to within a third. Each is the slowest member's time, median of 15 samples at 8
processes, of 3 at 128, and one sample at 1,000.

| Seconds | 8 | 128 direct | 128 two-hop | 1,000 two-hop |
|---|---|---|---|---|
| Empty all-to-all | 0.0009 | 0.037 | 0.026 | 0.13 |
| All-to-all of 8 MiB a host (1 MiB at 1,000) | 0.018 | 0.18 | 0.29 | 0.20 |
| Sum of 512 counts | 0.0008 | 0.012 | 0.012 | 0.08 |
| Sum of 262,144 gradients | 0.007 | 0.058 | 0.059 | 0.37 |
| All the exchanges of a step | 0.12 | 2.0 | 2.0 | 2.8 |
| Bytes that rank 0 sends in a step | 61 MB | 70 MB | 127 MB | 20 MB |
| Links that rank 0 holds | 7 | 127 | 24 | 69 |

On real machines the same program gave 1.18 s direct and 1.59 s in two hops for a step's exchanges among 128, and 0.56 s
and 0.94 s among 32. Whole training steps did not follow that order: see [real-machines.md](real-machines.md).

## Direct or two hops

Two hops send 1.87 times the bytes at 128 hosts, in 21 messages instead of 127. With the VMs' figures and 8 MiB a host
the two cost the same near 300 hosts (arithmetic, not a measurement). `auto` switched above 160 at first. Whole steps
put the crossing between 32 and 127 ([waves.md](waves.md)), so it now switches above 64. It looks at the size alone, because members must agree without talking.
`TRIMTAB_EXCHANGE=direct|two-hop` forces either. A relay forwards slices of what it received, so it copies nothing.

A third route, `hubs`, is for hundreds of hosts on one machine: see [crowding.md](crowding.md).

Any size has a grid: the members of a short last row borrow relays from different full rows. I first claimed that no
relay then serves more than one outsider; the test over all sizes found two, at size 5.

## Sums

- **Short vectors** take a butterfly. Radix 2 has the fewest messages and most rounds; if a round costs two
  messages, the cheapest for 128 hosts is 4·4·4·2 (4 rounds, 10 messages, against 7 and 7). The radices come from that
  cost model, not from a race. The same pass gives the exclusive scan for free. The radices were at first chosen for each
  size; they are now always 4, so that a lost host changes few pairs ([real-machines.md](real-machines.md)).
- **Heads.** With `TRIMTAB_SUMS=heads`, each row of the grid gives its values to its first member, and only those run the butterfly.
  At 128 hosts that is still four one-way trips, in 320 messages instead of 1,280, over pairs that the grid already has. Heads do not
  rotate: one sends 13 messages where every member of the full butterfly sends 10. On one machine it made no difference at 128 processes
  (5.92 s a step against 5.98), and took 1,000 from 12.7 to 11.1 s, so it is the default there above 256 ([crowding.md](crowding.md)).
- **Long vectors** are cut into shares over the grid: twice the vector in bytes, four rounds. A ring sends the same bytes
  in 2·N rounds, which is 250 ms of latency alone at 128 hosts. Recursive halving sends the whole vector twice more when N
  is not a power of two, and N = 127 is exactly what a lost host leaves.
- **Packing.** Runs of 32 integers go at the width of their largest. A sum of 512 ten-bit counts sends 4,224 bytes at 8
  hosts instead of 16,384; 38-bit gradients send 2.5 MB instead of 3.7 MB. Varints would branch on every value.

## Liveness without heartbeats

Heartbeats on every link are hosts² messages. Instead a link is judged only while a lane is blocked on it, and a lane
blocks on one link at a time: a ping after 1.5 s, `Silent` after 6 s with no byte. Every chain of waits ends at a broken
link or at a host that is computing, whose I/O thread answers. Two details came from thinking through slow machines:

- Time is counted in the watcher's own ticks, so a process that wakes from a freeze does not blame its peers.
- A ping can be stuck behind its sender's own long message. Counting bytes written as a sign of life is wrong, as the
  kernel takes megabytes for a dead peer. So the receiver of a long message answers unasked.

## Flow control

If a reader stopped when one lane's queue was full, the other lane and the pings would stop too. So senders hold back,
by lane, in windows of 32 MiB or 512 messages. A window is granted only when asked for: credit sent unasked can reach a peer that
has just closed, whose kernel then resets the connection and discards what it had not yet delivered.

## Encryption

TLS 1.3 from rustls, keyed from the pool secret, so there are no certificates to manage. At 8 processes it took an 8 MiB
all-to-all from 6.4 to 12.8 ms and a step's exchanges from 78 to 104 ms. CPU time over the whole run rose by 5.9 s for
9.2 GB: about 0.65 s a gigabyte for both ends together, or 40 ms a host in a tide step. It is off by default; the
handshake and the checksums are always on.

## Page faults

I expected checksums and copies to be what loopback pays for. Four fifths of the CPU time was in the kernel, and part of that
was the allocator handing each 1 MiB receive buffer back to the system. With glibc told to keep its memory, the 8-process
all-to-all fell from 18 to 6.4 ms (the encryption figures and the 1,000 column were taken that way). That is a choice of
allocator for the whole program, so this crate has no buffer pool.
