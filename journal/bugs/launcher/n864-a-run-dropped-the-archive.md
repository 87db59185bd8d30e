# N864: `trimtab run` in a pool's folder turned its archive off

**How it showed.** An independent tester suspected it, and the author reproduced it. After `cluster up --archive`, `cluster down` and `trimtab run` in the same folder, nothing was archived any more, and nothing had said so.

**Cause.** `run` has no `--archive`, and wrote its own settings over the folder's.

**Fix.** `run` keeps the folder's archive, as `fork` does. Only `cluster up` turns it off, and says so.

**Test.** `a_run_in_a_pools_folder_keeps_its_archive`.

**Cost.** Such a run's job is archived too.
