# Six hand-overs that were lost after the fixes

**Found by** an independent tester, a model, on real processes, in half an hour against the fixes of hand-overs without a leader. Each case held with its trigger left out. The causes are from reading.

## Fixed: a receiver that restarts with a part of the state

**How it showed.** Two partners handed over to the only other host, which got SIGTERM for a restart once it had one shard of two. The partners exited with 19 s of their notice left, and the job was lost, in 6 of 6 runs.

**Cause.** A pool whose hosts all have a notice is taken to stop, unless one stands apart. A host with some of every job's state did so only if its notice had come before the others'.

**Fix.** The pool is taken to stop only if all notices came together, whichever was first. The test is `partners_wait_for_a_receiver_that_restarts_with_a_part_of_their_state`.

## Open

None of these has had an attempt yet. Only the third has an expected failure, `partners_hand_over_to_receivers_whose_syncs_take_nine_seconds`.

| Trigger | Runs that lost the job | Cause | Proposed fix |
|---|---|---|---|
| No server leads, and one of two receivers dies. | 3 of 3 | `evacuation.rs` tries one target, and repeats a failed file only after all kept steps. | Try the next target at once, and survey again between urgencies. |
| No server leads, and seven forks share a job's state. | 3 of 3, and all eight jobs | It sends by name, so the shared files travel eight times. | Group by content, and link the other names on the same target. |
| The receivers' syncs take 9 s, with or without a leader. With 6 s it holds. | 4 of 4 | A receiver counts only after a listing, which waits for a sync. | Ask receivers for a hasty listing too, and use them as targets without counting their files. |
| No server leads, and a leaving partner still speaks protocol 17. | 2 of 2 | Its listing has no notice, so it counts as staying. | Count no copy on such a host. |
| Both copies of each shard are damaged in different chunks, and the links carry the state six times in the notice. | 3 of 3 | Not traced. Piecing together is probably not in the hand-over's queue. | Put it there. |

## Leads

- `Pieces::checked` takes its content out before an await. If that future is dropped, the next check may mark every sender as damaged.
- In a pool of over 32 stable hosts, a leaver without a leader may not see its keepers.
- Without a leader, nothing bounds the bytes of a leaver's 64 open sends in its receivers' memory.
