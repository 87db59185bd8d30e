# N816: a fork took over the damage of its parent's record

**How it showed.** The author followed up [N580](../store/n580-a-flipped-bit-in-etcd.md). A record that an earlier version wrote has no checksum. With `lr = 0.003` turned into `0.007` the job refused to go on, but it could be forked.

**Cause.** A fork's job file is made from its parent's record, and its first manifest gets the fingerprint of that.

**Fix.** A fork makes the same comparison as a job that resumes, and is refused with the same words.

**Test.** `a_job_whose_record_is_damaged_is_not_forked`.

**Cost.** Of such a job only the weights can be carried on, by `export` and `init.path`; see also [N1025](../models/n1025-an-export-of-a-damaged-record.md).
