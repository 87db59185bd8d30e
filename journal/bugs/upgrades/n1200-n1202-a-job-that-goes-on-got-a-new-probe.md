# N1200 and N1202: a job that went on got a new probe

**How it showed.** An independent tester began a job under `70367e43` whose code calls `torch.compile`, upgraded, and repeated `trimtab run --dir`, or `trimtab submit --id` in a pool.
The job stalled for good, since every host's self-test gave other bits than the job's reference (N1200). No release had this.

**Cause.** Each submission tries the model again. The job kept its first probe only if the new one changed its fingerprint, which leaves out `observed`.
Since the fix of [N1105](../pytorch/n1105-n1106-a-model-that-compiles-itself.md), `observed` tells the workers to run such code uncompiled.

**Fix.** A job that goes on keeps the whole probe that it began with. Binding does that in `run` and in the server, and the leader does it again while the record is locked.

**Tests.** `test_a_job_that_is_submitted_again_keeps_its_probe` and the one after it, in `python/tests/test_lost_own_models.py`.

**Cost.** Submitting a job again no longer renews its notes and estimates, or gives it a later version's guard. That takes a new id or another `--dir`.

**What stayed open (N1202).** If the store and every host's copy of the record are lost, only the saved steps are left. They name the job by its fingerprint, which is the same for both probes.
The job that is submitted again then gets a new probe and a new reference. It goes on from its saved step and runs its code uncompiled, so later steps can have other last bits than they would have had, and so can a step that is recomputed.

Two repairs were considered, and neither was built. Giving every lost job the old behaviour would change the bits of lost new jobs, and bring back N1105 for them.
Counting the difference in the fingerprint would give one job file two fingerprints, so that a program or a server of `70367e43` could not take up a lost new job, nor such a server a lost old job from a new client.
It was closed by [putting the submission into the manifests](../../decisions/store/job-identity.md).
