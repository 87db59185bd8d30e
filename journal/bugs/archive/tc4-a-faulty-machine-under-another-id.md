# TC4: a quarantined spot machine trains again under another id

**How it showed.** An independent tester, a model, had both spot hosts of a Slurm cluster preempted after one was quarantined. They came back with each other's ids. The faulty machine trained in a job with no mark, and the sound one was idle (3 of 3).

**Cause.** Findings and contributors are keyed by a host's id, and only stable hosts with `--host-disks` are bound to a machine. By the code, the same holds on Ray, with `--shared-disks`, and for pods.

**Open.** No fix was tried, for lack of time. These were weighed:

- Matching on the address needs no new message, but clouds reuse addresses, a pod changes its own, and several hosts may share one.
- Copying the finding to each id that joins from that machine ends with every spot id in quarantine, and marks jobs that only sound machines computed.
- A host could give its machine's name if its launcher says that ids move. Findings would then be kept by that name, and `readmit` would follow it. Jobs that the machine computed under an earlier id are marked only if contributors have the name too, which changes the manifest's format. This is the one to build.

**Test.** `a_quarantined_spot_machine_trains_nothing_under_another_id` is expected to fail.
