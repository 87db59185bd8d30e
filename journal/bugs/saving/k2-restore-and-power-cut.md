# K2: files that a restore has put back are lost in a power cut (narrowed; the rest cannot be fixed)

**How it showed.** A tool puts a backup into a running host's folder, and the power fails. On ext4 on a loop device, with a job's 38 files put back by `cp` or `rsync`, none survived a cut one second later.

**Cause.** The tool replaces durable files with ones that are not, and the host synced them only at its next listing. [The first fix](../store/d3-d7-k2-whose-a-folder-is.md) listed twice a second while the seal was broken.
But a restore of a job's files alone breaks no seal, and a leader may seal the folder again while the tool is still at work. The window was then ten seconds, and not the half second that we had stated.

**Fix.** A host watches its folder with inotify ([`watch.rs`](../../../crates/checkpoint/src/files/watch.rs)). Its own files get their names by the rename of a partial file, so any other write is somebody else's, and is synced at once.
It also watches the parent, in case the folder is replaced. A host that has no watch looks four times a second for files that it has not synced. Until `27ee6b4` it waited for the leader's next listing.

| Files that survive, of 38 | `cp` over them | `rsync` | A new folder in its place |
|---|---|---|---|
| Before, cut after 50 ms | 0 | 0 | 0 |
| Before, cut after 1 s | 0 | 0 | 38 |
| With `chattr +S` on the folder and its files, cut at once | 38 | 38 | 0 |
| With the watch, cut at once, after 20 ms or after 100 ms | 38 | 38 | 38 |

Each cell is one run, and "at once" is the few milliseconds that a script needs to start the cut. `chattr +S` makes every writer synchronous. It was not built, since a new folder lacks the attribute, not every file system has it, and it also makes a tool's truncation durable before its write.

**Why the rest cannot be fixed.** Take a tool that removes the folder and then copies the backup, and cut the power between the two. The host need not have run since the tool began, as when it is stopped. All that it may write
is in that folder, so whatever it had prepared there, such as second names or a journal, is gone too. The disk is then exactly one that was wiped. If that is done to every holder of a file at once, no program has a copy left.
A restore therefore counts as the loss of that disk until it is synced. One at a time is safe, and the backup itself is never harmed.

**Tests.** `every_way_to_restore_a_file_is_noticed_and_the_hosts_own_writes_are_not`. `steps_survive_a_loss_of_power_in_the_moment_of_a_restore_under_running_hosts` shows the rest, and is expected to fail.

**Cost.** One inotify instance for each host, and three events for each file that it writes. An account may have only 128 instances, so hosts with `--nice`, which share a crowded machine, do without, and read their folder four times a second instead.

**Attacked.** No test failed when hosts did not use the watch, so `a_host_syncs_a_restored_file_without_being_asked` now checks that on a real host. The power cuts were not repeated.
That test could be satisfied by the scrubber, which opens each file every ten seconds, so it now demands 100 syncs within one wait. `so_does_a_host_of_a_crowded_machine_which_has_no_watch` does the same with `--nice`.
