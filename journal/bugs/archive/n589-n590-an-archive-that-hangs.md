# N589, N590: an archive whose mount hung took the API down, and kept deleted jobs on the disks

**How it showed.** An independent tester of the operator's tools restarted a server while its archive's mount hung. It took the lead and trained, but never opened its API, so no server could answer. If the mount gave errors, it exited with 2,
after which systemd does not restart it (N589). A tester of the core found that `delete --force` freed nothing while the mount hung (N590).

**Cause.** The server read the archive's folder before it listened, with no timeout, and took any error for a wrong setting. An update of the archive pins its step for as long as it lasts, and a pin keeps all of a job's files.

**Fix.** The folder is opened on a thread of its own, for which the server waits four seconds at most. Only an error that shows the path to be wrong stops it. An update gives up once its job is deleted.

**Tests.** `a_server_starts_while_its_archive_gives_errors_and_uses_it_once_it_works` and `a_job_that_is_deleted_by_force_frees_its_space_while_the_archive_hangs`. A mount that hangs at the start needs FUSE, so only the tester's script has shown that.

**Cost.** None.

**Attacked.** A second tester found that a path with `..` still stopped the server. That is fixed, and the first test has such a path.
A third tester found that this had caused a worse bug: the `..` was dropped by its text, so after a link the server used another folder. The file system now resolves the path up to its last `..`, and the server refuses to start if even that part hangs.

**Other readers.** Any reader that had pinned an earlier step still kept all files of a deleted job. The repairer now ignores pins once a job is deleted, as it always did for those of the last step.
The test is `a_reader_that_never_finishes_does_not_keep_the_files_of_a_deleted_job`.
