# A job's identity is never used twice, and its steps hold its job file

**The problem.** Of 464 bug entries, 17 are about an id that was used again. A job's files were named by its id, and only the store and two small files had its job file.
Once those were lost, the way back was to submit the job again under its id. So the pool had to guess whether a new job was the old one, and then search every disk for the old one's later steps
before the new one could run, be shown or take an order. That search had clauses in eight files, and each audit found one more that it needed (N859, N890, N1070, N1071, N1145, N1192).
A job with its own model also came back with a new probe, and so with other bits (N1202).

**Options.** Only the last was built. The others were judged by reading.

| Option | What speaks against it |
|---|---|
| A random uid for every job, as in Kubernetes | A repeated request makes one job only because both attempts swap the same key. With random uids, a late swap or a store that goes back makes two. Every new file would also lose its readable name. |
| A uid that is a hash of the owner and the job file | The same job that is submitted again gets the old files, so the whole search stays. |
| Refuse a lost job's id for good | It is the least code. But `restore ID` after a disaster, and any script with fixed ids, would stop working. |
| Number the jobs that have had an id | It is only as good as the register. |

**The choice.** The first job with the id `x` has the uid `x`, so nothing stored is renamed. The register already lists every job on every host, even a lost one. If it lists `x` and there is no record, the next job gets `x~2`.
That number is a function of the register, so a retry computes the same one. One case reuses a uid on purpose: a job that was lost before its first generation has written no step, and its retry must not become a second job.
If the old job returns, both are whole. Letting the id mean either of them would make some script's `delete x` hit the wrong one, so the id is refused until the old job is deleted.

Manifests of format 5 end with the job's submission. The leader treats that as one more old copy, for which the rebuild already had rules: the register supplies the last order and the saved step.
A fork's or a restore's first manifests are written before the job exists, so they count only if the register lists the job. A restore replaces the archived submission in them, since that could call its code trusted.
A separate file that the manifest names would be smaller, but it could be lost apart from the step, which is the very fault.

**What it removed.** `seeks_lost_steps`, `sought_step`, `end_search`, `describe_search`, `another_jobs_steps` and `check_replaces_nothing`. A restore under a lost id no longer waits for any host.

**What had to stay.** The first plan dropped resubmission altogether, which would have stranded steps of formats 3 and 4. `api/reclaim.rs` keeps it for those, and hands the job file to the same rebuild.
Their probe cannot be known, so such a job with its own model comes back as failed, and offers a fork. Fingerprints are still compared before a step is adopted, because a pool that has lost its register on every host can use a uid again.

**What failed.** The first version let a paused job come back one step further on. Once the register had called a job lost, it no longer said where that had stopped, so the step that the pause had cut off was adopted.
A real pool of `14289529` had such a step, and showed it.

**Cost.** Each manifest grows by the submission. That is 1.5 to 1.9 kB for the native jobs of the stored pools, and 6 to 8 kB for their PyTorch job. Code at its limit of 768 KiB would add about a megabyte to every save and every kept step. The time was not measured.

**Tests.** `chaos/tests/forgotten/identity.rs`, `end_to_end/lost_data.rs`, and for real steps of format 4, `python/tests/test_old_pools.py`.
