# TF1 to TF9. What a tester found in the new order of revisions

**Found by** an independent tester of [that change](../../decisions/store/ballots.md), a model.

**How it showed.** A `cancel` or a deletion got 503, the store was lost, and a `resume` was confirmed. The attempt still won if the first store returned, or if its disk called first after another loss, and a finished job was removed (TF1, TF9). A refused submission likewise replaced a later job (TF8).
Two faults were new. A pool answered nothing if no present majority shared a revision (TF4, TF5). A failed restore of a lost job made its id ambiguous (TF7).

**Cause.** The register listed an order's version, which attempts also raise, and not its revision. Only one term's memory knew that a submission was given up.

**Fix.** The list has both. A record whose order is from before the listed one gives way to that, and a deletion removes nothing until its record is current. If an absent host hides which revision was confirmed, the head is shown, as it used to be. An id never means a uid that was given up.

A term could also confirm a later attempt in its ballot, below the numbers with which a stand-in on another store had asked for its own (TF10). The model has only one term at a time, and missed that. Now only a ballot's first number is confirmed, so a failed write costs one more round.

**Open.** A stand-in that got its ballot, and then wrote to one disk, can still outrank what the first term confirms afterwards, since disks enforce no promise. That is by reading, and has no test.
TF2 and TF9b have [a later fix](tf2-tf9b-the-head-passes-for-confirmed.md). A revocation that got 503 still counts if it turns up (TF3), which we kept as the safer error.

**Tests.** `a_cancel_that_only_spot_hosts_took_undoes_no_later_resume` and `nor_does_a_deletion_that_followed_it` now also bring the first store back. `a_pool_answers_although_only_an_absent_host_shares_a_revision_with_another` is new. TF7 and TF8 have no test of their own.

**Cost.** One number for each listed job.
