# Two tests each failed once, and neither failure could be repeated

Both were in full runs whose messages are lost. `./test.sh` now ends with each failure's message.

**`a_folder_in_use_is_refused`.** It passed 48 of 48 runs on crowded cores, with pauses of up to 7 s. Two guesses were wrong, or at least did not show:

- *A lock that a child inherits between `fork` and `exec`.* The refusal rests on the locks of `control/owner` and `control/supervisor`, which are POSIX locks, and no child inherits those.
  Neither holder opens its file a second time. The folder's own lock is inherited, but that only makes the second command wait.
- *A job that is `stalled` when the test asks.* The whole pool, or one host, was stopped for 6 s just before the question. The job was `running` in 4 of 4 tries, and the second `run` was refused each time.
  The test does assume that no step is overdue at that instant, so this is still the likelier cause.

The test is unchanged.

**The digest of an old pool's adapters.** The export gave the right one in 299 of 299 runs of `79db17ff`, 257 of them with pauses or faults. It copies values in a fixed order, and its header has one key of metadata, so no map's order matters.
The stored pool has a whole step 12 of that job, which was paused at step 11. So the likely cause is a rebuild that took step 12, in a commit that we cannot name. The test now asserts the exported step first, which will tell these apart.
