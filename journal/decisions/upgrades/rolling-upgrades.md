# Upgrading a pool one process at a time

**The problem.** The handshake demanded equal values of `PROTOCOL_VERSION`, so a release that changed any message needed the whole pool restarted. Everything else was there:
a server's successor [adopts the generations](../scheduling/adopting-generations.md), and a host leaves with a notice.

| Option | Verdict |
|---|---|
| Messages that describe themselves, in which unknown fields are skipped | It hides a change of meaning, and would slow the messages of a step. |
| Each job keeps the executable that began it | The messages between a host and its job's process would have to span releases too, and a replaced container does not have the old file. |
| Two versions, one for the pool and one for a step | This was the first design. It spares jobs their restart if a step's messages are unchanged. But many of those are packed by hand, so no test could say that they are. |
| A copy of each changed message, with a conversion | One new field of `Vitals` would need copies of the three types that contain it. |
| **One version that is negotiated, and fields that say since when they exist,** as in Kafka | Built. It takes one attribute for each new field, however deep that lies. |

1. **A greeting names a range,** in the four bytes that held the version, and under the handshake's proof. Both ends take the newest protocol that they share. So only the later release converts, and either a server or a host may go first.
2. **A mesh needs equal protocols.** The leader learns each host's from the handshake, and a job's claim avoids the others. The scheduler itself knows nothing of this.
3. **A job moves once,** when the later protocol gives it more hosts. No hand-over can cross protocols, so it saves a step and restarts. Comparing the sizes of the two halves
   would move all jobs at the same moment and leave the old half idle, so a job counts only its own hosts and the idle ones.

**The price.** On eight hosts, a job that wants them all has 7, 6, 5, 4, 5, 6, 7 and 8, which is three quarters on average. With `min_hosts = 6` it waits while three hosts are restarted.

## Testing it before there is a next release

| Option | Verdict |
|---|---|
| A second build with a cargo feature | Nearly every crate depends on `net`, so CI would compile the workspace twice. |
| A hidden flag or variable | A job's process would inherit it, so the test could not show that an old host keeps starting old children once its file has been replaced. |
| **A copy of the program with one byte changed** | Built. That copy speaks one more protocol, in which every message has another field. The test renames it over the first. |

Its first run found that the welcome of a mesh link was read with a limit of zero bytes, so no release could have added to it.

To pin the messages, sample values would miss every variant that nobody listed, and tracing serde stops at types that check their input, such as ids and jobs. So the test parses the source, and
compares the definitions of all types that messages contain. It cannot see a change of meaning.

## What is not covered

A change of `NUMERICS_VERSION` still needs a restart and a fork. This release has nothing to hold back, so the rules for new job keys and stored formats are only
[written down](../../../docs/internals/formats.md#messages). Only local pools were tested, and the supervisor of one stays the old program until the pool is next started.
