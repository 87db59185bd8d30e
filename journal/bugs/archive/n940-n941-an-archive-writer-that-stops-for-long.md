# N940, N941: an archive's writer that stopped for ten minutes could take another pool's data

**How they showed.** They were the remainders of [N822](n822-two-pools-remove-each-others-files.md) and [N827](n827-an-index-that-is-written-late.md), and the author reproduced both. A server stopped just before a removal (N940), or before it wrote an index (N941).
Once its notice was ten minutes old, another pool's `delete` of the same job was confirmed. The first then went on, and the archive lacked a file, or the kept steps.

**Cause.** The writer of an old notice was taken for dead, and nothing kept its request from taking effect.

**Fix.** The ten minutes now decide only how long others wait. An index is written as a draft before its notice, and renamed into place. Whoever stops waiting removes the draft first, so the rename fails.
This replaces the conditional write of a first index, and background updates now wait for other writers as `archive` does. The repair of a damaged index goes the same way.
No store offers such a fence for a removal. So an old notice of removals stays, and a writer that needs one of its files keeps a second copy under `JOB/spares/`, which nothing removes and every reader falls back on.
If such a notice names the very index that is being written, the update is refused, and the error names the notice.

**Tests.** `a_writer_that_stops_for_an_hour_before_a_removal_does_not_take_another_pools_files` and `a_writer_that_stops_for_an_hour_before_its_index_does_not_take_another_pools_kept_steps`.

**Cost.** An update makes about five more small requests. On S3 a rename is a copy, so the store must offer `CopyObject`, and the fence holds unless the store itself completes a copy after it has confirmed the removal of its source.
The notice of a server that died while it removed files stays for good, as do any spares. Earlier versions write no drafts, read no spares and remove old notices, so upgrade every pool that shares an archive.
