# K4: only the 256 newest jobs were remembered when the store was lost

**How it showed.** An older job whose copies were all gone was denied with 404, and not reported as lost.

**Cause.** Every revision goes to every host and into the store, so its list of jobs was cut short.

**Fix.** The whole list is a checkpoint, in a file of its own on every host. A revision names that file and has only the changes since, and a new
checkpoint is written after 256 of them.

**Tests.** `the_oldest_of_many_jobs_is_reported_lost_and_not_denied`, in `crates/chaos/tests/forgotten/`.

**Cost.** A new kind of file, with about 200 bytes for each job that the pool has ever had. Each new leader reads it once.

**Attacked.** It held when two hosts had missed a checkpoint, with an old store or none, and when the only host with the newest checkpoint was away.
