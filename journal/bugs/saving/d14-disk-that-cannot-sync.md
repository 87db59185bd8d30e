# D14: manifests and history were never copied off a disk that could be read but not synced

**How it showed.** One holder's `fsync` failed, and the other's disk was replaced. The shards were rescued. The manifests, records and drop log stayed on the
failing disk alone, `drain` did not end, and `status` said `data was lost`.

**Cause.** Such a disk lists every file as damaged, since it can guarantee none. The repairer read damaged copies only of shards.

**Fix.** For any other file without an intact copy, the repairer reads the damaged ones, and copies the first that has the right hash.

**Test.** `every_file_is_copied_off_a_disk_that_can_be_read_but_not_synced` fails without the fix. The case that first showed it holds on real processes.

**Cost.** Each pass rereads a file of which every copy really is damaged.
