# S14, L19: the step before the newest was lost with a rack, seconds after the other rack had returned

**How it showed.** Seed 1009062, and seed 1210835 with `--dead-links --gradient-log`. A step was saved in one rack while the other was away. That rack
returned, the job ended, and the first rack was destroyed a few seconds later. `verify` then failed for good.

**Cause.** The repairer left a running job's state alone, since the next save would soon replace it. But the next save went to the same rack.
The nemesis had a share too: it called the pool calm, and so fit to lose a rack, without looking at racks or at the step before the newest.

**Fix.** A file that has its copies in fewer failure domains than it could is never left alone, and the repairer passes every second or two while a
running job has such files. [D2's fix](d2-copies-in-one-rack.md) ends that within a few seconds. A rack that is lost before the copies have been made can
still take a step that was saved while it was the only one.

The nemesis now also demands, whenever it demands health, that the newest two steps lie in as many racks as they can. It fails a run in which they do not.

**Test.** `the_newest_two_steps_of_a_running_job_are_copied_to_a_rack_that_has_returned` fails without the fix. Both seeds pass, but other fixes have changed their course.

**Cost.** For a few seconds after a rack returns, the repairer copies state that may soon be replaced.
