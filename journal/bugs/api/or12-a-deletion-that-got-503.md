# OR12. A deletion that got 503 hid the job and removed its files

**Found by** an independent tester of orders, a model.

**How it showed.** With one host of two down, `delete` got 503. The queue then lacked the job, and the present host had removed its shards.

**Cause.** A deletion went ahead unconfirmed in case it made room, whatever kept the disks from taking it.

**Fix.** It is refused before it changes anything if fewer than two hosts are present. If enough are present and their disks do not take it, it still goes ahead, and the queue lists the job as `unconfirmed` meanwhile.

**Test.** `a_deletion_that_one_disk_cannot_confirm_changes_nothing`. No test covers the listing.

**Cost.** With one host of two, a deletion frees no space until the other is back or forgotten.
