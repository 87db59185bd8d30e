# N593, N594: a restored job or a fork had no status for good

**How it showed.** Independent testers of the core and of the operator's tools let a fork or a second restore overlap a restore with the same id. The one that won was confirmed, and then answered 503 to everything, `delete --force` included (N593).
The same followed when a job was restored after its store and two disks were lost, and a third disk still had shards of a later step (N594).

**Cause.** The name of a file proves that the step before it was saved, so a job whose id has later files waits for that step. An import looked for such files once, while another could still write them, and only under ids that an import had left behind.

**Fix.** An import reserves its id, and a second one gets 503 meanwhile. It then looks at all files under that id. If they prove a later step, it goes ahead only if that step is whole and of the same job, since the record then moves forward to it.
Otherwise it asks for another id.

**Tests.** `a_fork_does_not_take_the_id_of_a_restore_that_is_under_way` and `a_restore_is_refused_under_an_id_whose_later_step_is_there_only_in_part`.

**Cost.** One more inventory for each import. A job that was lost in that way is restored under another id.

**Attacked.** A second tester reached N594's state by submitting the job again, and by restoring it while the host with the later shards was away. That state now has an end. Once every host has answered or is forgotten,
and none can complete the step, requests for the job answer `data was lost` (410), and `delete id:JOB --force` removes it. The second test covers that too.
A third tester showed that such a job may have whole steps of its own, which deleting it would destroy. `resume` now removes only the parts of the lost step, and the job goes on from its record; the message offers that first.
`a_job_whose_id_has_parts_of_a_lost_step_goes_on_without_them_once_it_is_resumed` shows it. The message of a job that waits for hosts also names `--expect-hosts` now.
A fourth tester found that this had caused a loss of data, before it was released: `resume` removed whole kept steps that the record did not know, and could leave the job with nothing. It is now refused if the disks have any manifest after the record's step,
or if that step cannot be read. `a_resume_does_not_give_up_a_kept_step_along_with_the_parts_of_a_lost_one` shows it. Since [N811](n811-kept-steps-behind-a-lost-one.md), such a kept step can be exported and forked.
