# OP10. A prune never removed an interrupted copy of a later step

**Found by** an independent tester of the operator's tools, a model.

**How it showed.** A copy filled the archive and failed, and its job was deleted by force. Three days later 37 MiB remained, and the prune said that there was nothing to prune.

**Cause.** All files beyond the last index were spared for good, since a job can be restored without an index. They were not reported either.

**Fix.** Such a restore needs a manifest, which a copy writes last. So files beyond the newest manifest go after a day, like other remains. Every file that stays although no index leads to it counts in `spared_bytes`.

**Test.** `an_interrupted_copy_of_a_later_step_goes_after_a_day_unless_it_has_its_manifest`.

**Cost.** A copy that has taken over a day may have to write some files again. One that was cut short between its manifest and its index stays until the job is archived again.
