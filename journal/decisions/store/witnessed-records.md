# Witnessed records

**The problem.** The leader acted on a change as soon as the metadata store had it, and a later leader guessed that change from the names of files.
[Those guesses](an-old-store.md) had grown one special case for each seed that failed, and they hid thirteen bugs (S1 to S13).

**The rule.** No client, host or repairer learns of a change to a job's record until it is on disks that every later leader must hear.
`records::update` swaps, then witnesses, and only then changes the record in memory, which everything else reads.
[The architecture](../../../docs/internals/recovery.md#losing-the-metadata-store) describes it, and states the fault model.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| A revision for every commit | It is sound and has the least code. It costs each step a sync on every host of the pool, and cannot carry the records. |
| A third copy of the manifest, with counters that never restart | It still guesses whether a manifest was committed. |
| An incarnation id in the store | A store that goes back brings its id with it. |
| **A commit file on three to seven witnesses, and a revision for all else** | Each saved step costs one more round of small syncs, whatever the size of the pool. |

## What the first draft got wrong

Each has tests in [`witnessed.rs`](../../../crates/chaos/tests/witnessed.rs).

| Defect | Remedy |
|---|---|
| Losing the leader with a rack left one witness, and the job waited for good. | Witnesses are added until two outlast any rack. If they cannot be, a revision lists every commit. |
| The second draft let one witness answer after 15 s, so a timeout decided. | One answers alone only if its process has run since it was chosen. It remembers what it acknowledged, and notices a disk that lacks it. |
| A new job was called lost while it was being witnessed. | The list is compared with the proposed record. |
| The next leader confirmed an order that was in the store alone. | A job is witnessed again if its submission has too few copies. |
| A slow witness outside the job set its pace. | One that takes three times as long as the second fastest, plus 100 ms, is replaced. |
| Refused orders raised the version, and later undid a confirmed cancel. | An order is refused before its swap unless the last one is witnessed. |
| An order that no disk could take hid the job. | Clients see the last witnessed submission meanwhile. After a change of leader the job has no status until there is room, since nothing then says whether the order was confirmed. |

Later attacks slowed up to six idle disks, and found [N322](../../bugs/scheduling/n322-no-fast-third-disk.md). A job that was shown as done refused a pause and a cancel while both holders of its last step were away, with an old store or none.

## What it replaced

The second opinion of a job's other hosts, the doubt about any step that had been begun, the wait of 15 s for a holder, the gradient log that was moved so that a
third disk had a file, the revision before each adoption, and the note of whether a run had been rewound are gone. They were removed together, and the scripted tests and
the seeds were run afterwards. A durable step that was never committed is still adopted from its name, since that saves computing it again and lets a job
go on when only its files are left. It is witnessed like any other change before it is shown.

## What it costs

- One more round of syncs in each saved step; see [the measurements](../step/performance-of-the-streaming-step.md#what-the-fixes-cost). A pool that has too few hosts for witnesses writes a revision for each.
- An order gets 503 unless two hosts can store it.
- The protocol's version is 10, so hosts and servers must be upgraded together. A job that was running under an older version waits for both holders of its manifests.

## What remains

- [Three histories](../../bugs/store/n1-n2-n3-outside-the-fault-model.md) that no leader can tell from harmless ones.
- Without a quorum, `drain --forget` is in the store alone. Losing it only makes the pool wait for that host again.
