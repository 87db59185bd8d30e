# N818: a server did not start while the mount of a data root hung or failed

**How it showed.** The author followed up [N589](../archive/n589-n590-an-archive-that-hangs.md), which was the same for the archive. With errors the server exited with 2, and with a mount that hung it never answered. No job could be read, wherever its data lay.

**Cause.** The server resolved each `--data-root` before it served, with no timeout, and took any error but a missing folder for a wrong setting.

**Fix.** It waits four seconds at most, as for the archive, and then takes the path as it was given. Only a path that is forbidden or leads through a file stops it. `cluster up` refuses such a root after that time, as it does a missing one.

**Test.** `a_server_starts_while_a_data_root_gives_errors_and_uses_it_once_it_works`. A mount that hangs needs FUSE, and was tried by hand: `queue` on a stopped pool hung before, and now takes 4 s.

**Cost.** If that root's path has a link, no new job can name it until the server is restarted, as for [a root that is missing](../data/c4-data-that-has-moved.md).
