# A user exported the administrator's token (CN11, G50)

**Found by** an independent tester of clients, a model.

**How it showed.** With `cluster up --dir ROOT/pool --data-root ROOT`, a user linked a base model's `tokenizer.model` to `cluster.json`, and found that file in the job's export. Its mode did not help, since the server reads it. An archive under a root was open in the same way.

**Cause.** Everything under a root counted as data, and nothing compared the roots with the pool's own places.

**Options.** Refusing such a layout at the start was proposed. It would keep stored pools from starting, `--data-root .` is the natural thing to type, and a server cannot know where other processes keep their folders.
So the one function that opens a job's files now asks whether the open file is the pool's.

**Fix.** `data/src/pool_files.rs` knows a cluster's folder, a host's disk, a store and an archive by entries that only the pool's account or root can have made. That covers other processes, other pools and other paths to the same folder.
A server adds its archive's place, which may be on S3 or lack its marker, and its token, secret and keys, which are compared by inode. `/proc` is closed too. A root that lies inside a disk's folder or an archive stays readable, since an operator chose it.

**Tests.** `no_root_opens_what_is_the_pools_by_any_name`, `nor_an_archive_on_s3` and `a_link_in_a_base_model_exports_nothing_of_the_pool`.

**Cost.** Opening a file takes five more look-ups for each folder between it and its root, which was not timed. A root that is itself a host's `--dir` or the archive admits no new job.

**What remains.** A server knows only its own secret files, so a further copy of a secret under a root is data like any other. A pool without roots has only administrators, and confines nothing.

**What a tester of the fix found.** A model linked 164 files of a pool, and all were refused. But a root with ordinary folders named `files` and `indices` passed for an archived job, and admitted nothing (TD3). A job's folder now counts only beside an archive's marker.
By reading, it also saw that a file which is replaced just after it was opened has a name that no mark matches. A file without a link is now refused. No test forces that race.
