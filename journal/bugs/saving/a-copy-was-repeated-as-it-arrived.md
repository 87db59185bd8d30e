# A hand-over repeated a copy that was about to arrive, and lost a job

**How it showed.** `the_whole_forms_of_a_paused_job_wait_for_the_only_copy_of_another` failed after unrelated changes had shifted the simulator's draws. Its two links need about 21 s of a notice of 25.

**Cause.** A copy that has taken half of its sender's time is sent again by another route if all that is left goes to one target, since that target may be the slow part. The rule is older than the reports of arrived bytes, and ignored them.
A listing of the receivers' disks showed one shard arriving at 20.3 s, and again at 23.3 s. Its repetition had shared the partner's link with the last shard of the other job, which then missed the notice.

**Wrong guess.** We first blamed an uneven split, since the largest shard came last. With other draws and the same split, all had arrived after 23.5 s.

**Fix.** That rule now spares a copy that has advanced in the last second, if its mean pace ends it within half of the time that is left. The pace alone would not do, since a receiver whose disk hangs has all of the bytes.
Sending the largest files first would also gain some time, and was not tried.

**Tests.** That one, unchanged, and `a_copy_that_is_about_to_arrive_is_sent_again_only_once_it_stands_still`.

**Cost.** A copy that stops just before its end is repeated up to a second later.
