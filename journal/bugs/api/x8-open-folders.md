# X8: every account could read the jobs under `--host-disks` and in an archive folder

**How it showed.** Under umask 022 the folders had mode 0755, and shards, records, submissions and indices 0644.

**Cause.** Only a local cluster's own folder was created for its owner alone.

**Fix.** A host's folder, the embedded store's folder and a new archive folder are created with mode 0700, and a host or a server closes its own folder when it starts.
An archive's folder that exists may be shared on purpose, so it is left as it is. If all accounts can enter it, each job's folder in it is closed: those that are there when the server starts, and each new one before its first file.
Where a mode cannot be set, or `--dir` is itself a folder like /tmp, the process warns and goes on.

**Test.** `no_other_account_can_enter_the_folders_that_hold_a_job`.

**Cost.** A backup or another pool that read these folders under another account no longer can. For an archive, a group can be given the folder.
