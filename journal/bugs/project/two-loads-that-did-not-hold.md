# Two of 24 loads did not hold (S5)

**Found by** a run of the audit's loads on the build that first saved a step of the target job. Their logs were not kept, so both traces come from the summary of that run and from reading the code. Neither was reproduced.

**Seed 515570** logged a refused hand-over just after a newer one was drafted, and all its digests were right. The loads raise an alarm at the words "step was refused".
A host that has already ended its last step for one successor has nothing to leave to the next (`Heir::TooLate`). It reports that as `Fault::Refused`, and the leader gives up the hand-over and restarts from the saved step.
That is the intended fallback, and no step is refused. Only the message is wrong, and it stays, since the other kinds of fault blame a host.

**Seed 515572** had a host refuse a restored disk that named no pool, so its digests were not judged. Such a folder has a job's files and no `_identity`, and refusing it is right.
We found one way to make one. A host writes its identity again before each of its own writes, but a job's process does not. If the folder is emptied under both, and is copied or the host dies before its next write, only the job's files are there.
We do not know that the load did this. The refusal names its remedy, `--former-pool none`, and no data is lost.
