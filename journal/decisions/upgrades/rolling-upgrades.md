# Upgrading a pool one process at a time

**This is a design. None of it is built or measured.**

**The problem.** The handshake demands equal values of `PROTOCOL_VERSION`, so a release that changes any message needs the whole pool restarted. With equal values a pool can already be upgraded in turn:
a server's successor [adopts the generations](../scheduling/adopting-generations.md), and a host leaves with a notice.

| Option | Verdict |
|---|---|
| Messages that describe themselves, in which unknown fields are skipped | It hides a change of meaning, and would slow the messages of a step. |
| Each job keeps the executable that began it | The messages between a host and its job's process would have to span releases too, and a replaced container does not have the old file. |
| **Two versions, one for the pool and one for a step** | Preferred. |

1. **The pool's version** covers control, files, probes and rosters. A greeting names the oldest and the newest that its build speaks, and both ends take the highest that they share. Both greetings are already
   under the handshake's proof. A release keeps the last release's form of each message that it changes, with a conversion. A test of stored bytes fails if a form changes without a new number.
2. **The step's version** covers the mesh, and must be equal. A host states it in its `Hello`, and a job is granted hosts of one version.
3. **Servers go first,** so only a leader ever speaks two versions of the control messages. It writes no new form of a record until every voter has the new build.
4. **A job changes version once,** when its upgraded hosts outnumber the others. That is a restart from a saved step, since two versions cannot share a mesh. A job whose `min_hosts` is over half of the
   pool has to wait in between. A change of the arithmetic still needs a fork.

The range in the greeting must ship one release before the first that uses it. For a cheap test, a hidden flag makes one build speak a second version in which one message differs, and the stored program of the
last release is tried when a release is made.
