# A4: hosts with restored folders voted

**How it showed.** One machine with the server and two of four hosts was restored from a backup while the other two restarted. A cancelled job ran again from an earlier step, and a finished job gave 404.

**The cause.** Half of the hosts are a quorum, and nothing on a host or in the embedded store noticed that its folder was a copy. No count of votes can mend that, since exactly half must go on when a rack is lost.

**The fix.** Beside the folder's [identity](d3-d7-k2-whose-a-folder-is.md) lies a seal, which names the identity's inode and change time. The owner touches it twice a second, so that rsync, which skips unchanged files,
puts back a seal whose two times differ. No time is compared with another file's, so a clock that is set back breaks nothing, and a renewal needs no sync.
A host's listing says whether it is sealed, and `voters_since` counts only those that are. Storing a revision seals the folder, and the leader sends one to each unsealed host once it has a quorum. With every host present there is
nobody to wait for, so a pool that was moved whole starts by itself. A server that finds its embedded store unsealed, or `records.db` put back alone, marks the store as rewound before it seals it.

**Tests.** `a_restored_half_of_the_pool_waits_for_the_other_half` and `a_pool_that_was_restored_whole_starts_by_itself_and_its_hosts_vote_again` in the simulator, whose `restore_backup` breaks a seal while `replace_files` still goes unnoticed.
`a_restored_machine_with_half_of_the_hosts_answers_nothing_until_the_others_are_back` uses real folders.

**The cost.** A listing has one more field. The first start after a move, a restore or the upgrade to this version needs every host, or `drain --forget`.

**What remains.** A snapshot of the block device keeps inodes and times, and so does an older folder that is renamed back. Either looks exactly like a host that was switched off.
