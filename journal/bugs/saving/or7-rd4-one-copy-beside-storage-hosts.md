# OR7, RD4: a job kept one copy beside hosts that only store

**How it showed.** Independent testers of orders and of the fixes to saving, both models, found it. A job of one copy was restored into a pool with one trainer and three storage-only hosts, or such a host joined. It saved on with one copy, and one disk then lost it.

**Cause.** Admission and the later raise of `save.copies` counted only the hosts that train.

**Fix.** Both count every host that can keep a copy. A submission or a fork with one copy gets two there, and is not refused, since `run --hosts 1` asks for one in a folder of any size.

**Test.** `a_host_that_only_stores_gives_a_job_its_second_copy` in `crates/cli/tests/end_to_end/safe_defaults.rs`.

**Cost.** Such a job saves twice as much.
