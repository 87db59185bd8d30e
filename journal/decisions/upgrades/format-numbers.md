# Format numbers for pools, and steps of format 2

## The problem

A pool had no number. A leader sets aside a record that it cannot read, and rebuilds it from whatever it can read, so an older program on a later pool would do harm and say little.
The launcher guessed a folder's age in two places, both from `control/identity.json`. It wrote that file before it claimed the disks of a moved folder, so a start that ended in between would never claim them. We found that by reading.

Steps of `ea8e7e9` were refused since [we removed their reader](../project/fewer-parts.md), which broke the promise that what users stored stays readable.

## Where the number goes

| Option | Verdict |
|---|---|
| A key of its own in the metadata store | Not built. A later leader could raise it between a server's check and its election. The further calls would also change every seed of the simulator. |
| **A field of the leader's lease** | Chosen. The swap that takes the lease is the check, and costs no call. The number is decoded alone, so a later lease may have any other fields. |
| A line in a folder's identity | Not built. An identity that does not match its checksum counts as damaged and is written again, and rewriting it can break the seal. |
| **The name of a file in each folder** | Chosen, as for the archive. Damage to the content changes nothing, and raising it is a rename, which needs no room. The hosts' numbers outlast a lost store. |

A cluster's folder without a number is stamped with the guess *before* anything in it changes. That is what makes the migration resumable. The folders of `14289529` count as format 1, since they need no migration.
That release knows no numbers, so nothing keeps it from opening a later pool.

## Reading format 2

Up to arithmetic 3, all dense weights were one vector in chunks of 16,384. The reader that we had removed gave the export a second cut of the model, and the fork a converter in `train`.
Now `SavedStep::chunk` puts each of today's chunks together from the flat ones, so the export knows nothing of them, and a fork stores what that call gives. A flat chunk is read about twice.

The fixture that we had could not test this, since its 2,200 dense weights fit one flat chunk. We built `ea8e7e9` again and stored a job with 17,000, on two hosts. Its export has that commit's bytes, and the
fork has every weight and both moments in the same order. No stored pool had a data set of format 2 either, so one of `14289529` was added with its job.

## What did not move

The review proposed one crate for all migrations. It would lie above `checkpoint`, `job`, `coordinator`, `archive` and `launcher`, which all call it, so each has one `legacy` module instead, and `job` has `retired.rs`.

Of the review's list of code to delete, the fallbacks for servers without sequencers and the guesses about unclaimed hosts had already gone. We kept the rest, since each serves stored data:

- **The probe's earlier forms, and `may_run_as_written`.** Stored jobs hold that offer unaccepted, and their bits depend on it. Steps of formats 3 and 4 hold no job file, so a lost job must be bound as it once was.
- **Values in etcd without a checksum, and inline job files.** A store may go back to a backup from before any migration, and short job files are still inline.
- **Closing the jobs' folders of an archive.** It also guards against a later `chmod`.
