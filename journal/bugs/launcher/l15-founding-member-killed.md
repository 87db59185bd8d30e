# L15: killing the member that began a new store wedged the pool

**How it showed.** The member was killed just after etcd had made `data/member`. All three members then logged that the majority was lost, and waited for `recover-etcd`.

**The cause.** etcd cannot go on without a log, so the disk was given up. It was not empty, and so counted as data that only an operator may replace.

**The fix.** A member that begins an empty store leaves a mark, which it removes when it is first seen to vote. It still tries its disk first, so a write that it acknowledged in between is kept.
Only a marked disk that has been given up counts as empty.

**Test.** `the_member_that_begins_the_store_may_be_killed_before_it_has_a_log`.

**The cost.** Two syncs when a store is begun.
