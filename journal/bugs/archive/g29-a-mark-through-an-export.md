# G29. A job that began from a marked export had no mark

**Found by** a reader of the project's records, a model.

**How it showed.** A faulty host's steps were exported with a warning, and a job from that folder passed `verify`.

**Cause.** The mark was only in the command's output.

**Fix.** `export` writes the hosts into `config.json`, which a job stores of its base already. So the mark reaches forks, the archive and other pools with no new format, and further exports carry it on. An unmarked export has the same bytes as before.

**Test.** `a_failed_checksum_marks_the_jobs_of_its_host_whose_every_unit_is_then_checked`.

**Still open.** A host that is found faulty after the export is not named in it. Nor is one in an export of adapters, since PEFT warns of unknown keys, or in a job that is restored with `--job-file`, whose index had the marks.
