# A file that a host finds is not durable until the host has synced it

**The problem.** The audit made an old disk with `cp`, and did not sync it. The host listed those 210 files as intact, the leader counted them as copies, and a later power cut emptied them all.
With one more disk taken away, 2 of 312 rebuilds had lost data. A listing synced only the folder, because trimtab gives a file its final name only after syncing it. That does not hold for a name that somebody else made.

| Option | Verdict |
|---|---|
| Tell operators to run `sync` | We did at first. A forgotten command must not lose data. |
| `syncfs` when a host starts | It waits for every other writer to a shared file system, and misses a folder that is swapped under a running host. |
| Sync every file in every listing | A job with a gradient log lists its disks before each save, and a long history has 3,000 files. |
| Remember the names that were synced | A restored file has the same name. |
| Report unsynced files as damaged, and sync them in the background | After every restart the leader would say that data was lost, and copy what is there. |
| **Remember the name, inode, change time and length of what this process has synced, and sync all else before listing it** | Built. No copy can keep both the inode and the change time. |

The syncs run 32 at a time, so that they share the device's flushes. On our virtual disk, a script that synced 3,000 small files in that way took under 0.5 s, whether they were dirty or clean. On a slow disk a restarted
host may miss an inventory, and its next listing goes on where that one stopped. The ancestors of a folder that is new to the process are synced too, since its own name may not be durable either.

**What it costs.** The job's process is another process, so the host syncs each of its files once more, if the file lives to be listed. We did not time that on separate machines.

**What remains.** A copy that replaces a good file is unsafe until the next listing, which comes within about ten seconds. What a killed writer leaves was never at risk: it has a partial name, and is not listed.

`steps_saved_on_restored_folders_survive_a_loss_of_power` fails without the syncs, since `verify` never again finds the job sound.
