# LG4. A hand-over sent a paused job's step twice, and lost another job

**Found by** an independent tester of the core under faults, a model.

**How it showed.** Two paused jobs with gradient logs lay on two partners, and their steps took 17 s to send. The second job was lost.

**Cause.** A job at rest has its step both as a log and as whole forms. Every file with the newest step's number counted as needed by it.

**Fix.** If all files that the manifest names can be read, the whole forms wait for the newest and the kept steps of all jobs. They rank with unsaved steps, since the next step may name them.
Sending only the whole forms would take fewer bytes, but repair and `verify` need the files that the manifest names.

**Test.** `the_whole_forms_of_a_paused_job_wait_for_the_only_copy_of_another` in `crates/chaos/tests/departures.rs`, which fails without the fix.

**Cost.** None.
