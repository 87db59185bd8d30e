# N103: revisions that one disk took outranked a later, confirmed one

**How it showed.** In the simulator one host of five was up, and twenty changes of the users were refused. Each made a revision that only this host took. The store went back while it was away, and the others confirmed a drain.
When it returned, its revision had the highest number, and the next leader undid the drain.

**Cause.** Revisions were ordered by a number that attempts raised as much as confirmed revisions did.

**Fix.** Numbers now have strides of a million, which play the part of Raft's terms. A revision that follows a confirmed one begins the next stride, and one that follows a failed attempt stays in that attempt's.
A new leader passes over the stride in which the last one's attempts would be.

**Test.** `revisions_that_only_one_disk_took_do_not_undo_a_later_drain`.

**Cost.** The numbers in logs and in the names of files are longer. The format is the same, and old numbers are simply in the first stride.

**Attacked.** Attempts of several leaders in a row still outrank a confirmed revision, outside the fault model; a cancel and its steps outlived that, and a drain does since [N321](n321-drains-that-came-back.md).
