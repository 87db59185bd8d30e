# K3: a backup of an etcd member's last two seconds can vote

**How it shows.** A member is killed, and a backup from a moment earlier is copied over its data. It goes on with that disk, and can outvote a confirmed write.

**Cause.** The member's wrapper notes the Raft index only twice a second, from outside etcd, and the files' dates say nothing within 5 s of a kill.

**What has changed.** To the pool this is a store that goes back, and with [witnessed records](witnessed-records.md) no client sees that. The random test in `crates/chaos/tests/forgotten/` covers it.
The member still votes, so **this is open.** No fix of the wrapper has been tried.

**Test.** The case `K3` in `audit/known_issues/`, which is expected to fail.
