# N862: a host with many files missed its heartbeats

**How it showed.** The author found it while rerunning the case of N848. With about 230,000 names on a host, and two forks of 32,000 files being linked, hosts were dropped 15 times and the forks timed out.

**Cause.** A host parsed, synced, sorted and encoded each listing on the one thread that also sends its heartbeats and serves its files. So did the scrubber, and every put that counted a job's files, in the job's process too.
A new link also moves the change time of all of a file's names, so each listing during a fork synced every one of them again.

**Fix.** Whatever grows with the number of files goes through `BlobStore::compute`, which is `Platform::compute` at the host's own priority. The simulator runs it in place, as before.
The thread of the heartbeats no longer waits for a lock that a listing holds for long. A link leaves a durable file synced, and a sync under one name holds for the others.

**Tests.** `listing_counting_and_scrubbing_many_files_leave_the_thread_of_the_heartbeats_idle` and `a_new_link_leaves_every_name_of_a_durable_file_synced`.

**Cost.** Two short-lived threads for each listing, and one for each count, which a put makes twice on a nearly full disk. A listing still takes time in proportion to the host's files, and the leader still gives it 8 s.

**The case again.** On a machine with over six times as many runnable threads as cores, no host was lost up to 316,000 files, and the thread of the heartbeats took a tenth of a host's processor time.
But from there on forks did not end within 300 s, so 390,000 files were not reached. That was [N943](../saving/n943-listings-that-pile-up.md).
