# An archive that only grows

## The problem

A review classed the newest 100 bugs, and 25 were the archive's. About 13 of its 39 in all came from writers that overwrote an index or removed files while another pool counted on them.
Each fix had added to a lock made of claims, notices, drafts and spares, over storage that may have no conditional writes. A dead writer could hold others up for ten minutes.

Five faults were still open. `archive` was confirmed into a bare mount point, and so was `delete` if the pool had never marked the archive (N1193). A restore lost a job's marks, and
took another pool's hosts for its own (N1188). It ignored history that only an older index had (N1223), and gave nothing if an old archive's only index was damaged (N1040).

## The choice

Every name holds the hash of its content, an index's too. A late or repeated write can therefore only write what is there already, and servers need no lock and never delete.
An index's name begins with its step and a serial number, so that no clock decides which is newest. A restore takes the state and the history from one index, and adds the marks, kept steps and lost history that the others have.

Only `archive init` makes the marker. An empty folder is then never a new archive, which is the case that [N1193](../../bugs/archive/n1193-an-archive-that-was-never-marked.md) had called impossible to fix.
The format's number is in the name of an object, so a flipped bit cannot lock the archive.

None of the options below was built twice. They were weighed by reading the earlier bugs.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Older archives | They are read in place, by `legacy.rs`. `init` adds copies of their indices. | A migration on opening would need the right to write before a restore, which is when an archive is most likely to be mounted read-only. |
| Two jobs with one id | The second is refused if it sees the first. If neither sees the other, their indices have different lineages in their names, and `restore` asks which is meant. | A claim needs a conditional write. Letting the earliest win would put a job out of reach whose `delete` had been confirmed. |
| A pool that is behind, or keeps fewer steps | It adds its index. | The refusal protected files that nothing removes any more. |
| Copies of an index | There are two. | One would do for the job file, but nothing else has the marks, and a pool cannot mend the index of a job that it has deleted. |
| Pruning beside writers | A file is renamed aside, the indices are listed again, and only then is it deleted. A writer lists its files after it has written its index. One of the two sees the other. | "Stop all writers first" cannot be checked, and a job that runs for weeks is never stopped. A file's age does not help, since a pool that is behind may need an old file again. |
| What a prune believes | It reads back all that stays. | Judging by names would delete the last good step of a job whose newest had rotted. |

On S3 a rename is a copy and a delete. A delete that is not confirmed at the first attempt [may arrive later](../../bugs/archive/n1147-a-removal-that-arrives-late.md), so its copy stays for a day.
That leaves one history: a prune stops for over a day between those two requests, a second prune clears its copy, and a pool that is behind archives that very file again before the first goes on.
Looking at the clock before each delete only narrowed the gap. A conditional delete would not help either, since the new file has the same content and so the same ETag.
A prune therefore writes an empty `.pending` object before the copy, and removes it after the delete. No other prune clears a copy that has one. That costs two small requests for each file, and a killed prune can leave one file for good.

## Wrong guesses

- **The union was to be a union of names.** Another pool's manifest of a kept step has that pool's hash chain and drop logs, since records hold times. A fork from it would fail `verify`. The restore therefore walks its own history to that step,
  checks the recorded digest, and writes the manifest again with its own chain.
- **The review expected 600 lines fewer.** The lock's 448 lines are gone, but `prune`, `--step`, the union and the filling of gaps are new, and the crate has grown from 2,080 lines to about 2,900.
- **A kept step cannot simply be restored from its own manifest.** That names files of the history which have been merged since, so they are cut from the index's, as a fork's are. `verify` cannot compute such a step again, because the one before it is gone, and says so.

## The cost

An update copies the newest step and the one before, besides the kept one, and those two now stay until a prune. That is up to three times the space.
A small job that had kept four of its 462 steps left 61.6 MB, and 33.6 MB after a prune.
Archiving only the kept step would avoid it, but a restore would begin earlier and could not be verified. Superseded files are not mended, since the pool no longer has them.

## Checks

`archive_writers.rs` and `test_s3_archive.py` kill a writer at each of its writes, and stop a writer or a prune while another pool goes on.
By hand, one pool archived a running job 90 times in 50 s, beside 233 prunes and 14 restores in a second pool. None failed, and `verify` passed every restored job.

## A restore beside prunes

The audit found that a restore which had listed an index just before a prune removed it called the archive damaged. A restore now lists again before it believes that.
Its next run showed that a restore can starve instead: with over 3,000 prunes in 150 s, of a job that was being archived all the while, it finished only when they stopped. That is open.
A prune could spare an index for some time after its successor was written, but we have not built that.
