# A relative path named different things in two places

**Found by** a model that ran the README's two commands in a fresh clone. The quickstart leaves a `data` in the checkout, and a test's `data.path = "data"` then found that in place of its own.

**Cause.** The working directory came before the job file's folder, and the first data root before the second, in silence.

**Fix.** A path that leads to different things in two of those places is refused, and the message names both. That holds for `data.path`, `eval.sets`, `init.path`, `init.adapter` and `model.code`.
A client cannot see a pool's roots, and a pool cannot see how a client found a folder. So the client writes `/./` before the name that the job file gave, as rsync does. A new field was rejected, since earlier servers refuse unknown ones.
The id of a sweep's member is computed without that mark, so a repeated sweep still finds its jobs.

**The tests.** The Python tests now run in an empty folder, and CI runs the quickstart in its checkout before them. This was the second time that the quickstart had broken a test.

**Tests.** `a_name_of_two_things_here_and_beside_the_job_file_is_refused` and `so_is_one_under_two_roots_or_under_a_root_and_where_its_client_finds_it`.

**Cost.** A job file that relied on the order needs an absolute path. So does `model.code = "."` if the job is run from another folder, where it used to upload that folder.

**What a tester of the fix found.** A model showed that `fork --set data.path=web` made its path absolute by itself (TD2), and that `./web` was exempt although a pool looks it up under its roots (TD7). One function now makes every such path, and the second test has both.
A name under both a folder and an `s3://` root is still taken from the folder, since the pool does not look on S3.
