# D3, D7, K2: nothing said whose a folder was

**How it showed.** A drained host that joined another pool with its folder deleted that pool's job, and brought its administrators along (D3). Three hosts on one folder counted as three copies,
and the repairer removed the only one (D7).

**The cause.** A host listed whatever its folder held, and the leader believed every listing.

**The fix.** `checkpoint/src/files/identity.rs` gives each host's folder, and the embedded store's, a file that names the pool (a hash of its secret) and the owner. A process refuses a folder
that names another, at its start, at each listing and twice a second. A host also locks the folder itself. The name of the host does what a random number for each start would do on a file system
without locks, and does not let an intruder evict the owner. The identity has a checksum, and a damaged or missing one is written anew once the host is admitted, so that no folder of today and no flipped bit locks files away.

**Tests.** `neither_a_host_nor_a_server_takes_the_folder_of_another_pool`, `two_hosts_never_share_a_folder` and `a_running_host_ends_once_its_folder_is_another_hosts`, in `cli/tests/end_to_end/folders.rs`.

**The cost.** A change of the secret needs `--former-pool`, and a renamed machine needs its old `--id`. A folder that no process of this version has run on is judged [by the leader](n110-an-unmarked-folder-of-another-pool.md).

**K2 is narrowed, and not closed.** [Its own entry](../saving/k2-restore-and-power-cut.md) says how far, and why.
