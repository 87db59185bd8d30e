# N1223: a restore leaves out history that only an older index has

**How it showed.** It was a lead, which a developer confirmed on real processes. A job was paused and archived. After it had resumed, the pool merged those records into a later file, lost that file, and archived a later step with the gap.
The restored job lacks the records from before the pause too, although the archive has them.

**Cause.** The older index [stays with its files](../saving/d13-a-gap-in-the-history.md), but a restore reads only the newest, whose manifest names the merged file.

**Open.** No fix was tried. A restore would have to split the lost segment, join the older files of the records and of the drop log to the newer manifest, and prove that both are of one run.
Nothing is removed, and the gap is reported. With the newer index moved aside, `restore --id` gives the older step with its history.

**Test.** `history_that_only_an_older_index_has_is_restored` is expected to fail.

**A lead that was dismissed.** A host's listing omits a file whose `stat` fails. With `EIO` injected there on both hosts, for a kept step and for a newest step, the job was reported to have lost data, as for
any file that no host can read. `delete` was refused for the job with the kept step, and once the errors had ended both jobs gave the same exports as before.
