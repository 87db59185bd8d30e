# OR23. A request that was sent again changed its job

**Found by** an independent tester of orders, a model.

**How it showed.** A submission that was repeated while a host was down cut its job from four hosts to three. A repeated fork went from three copies to two.

**Cause.** Both took their defaults anew, from the pool and from the parent.

**Fix.** They take them from the job that exists.

**Test.** `a_repeated_fork_takes_nothing_that_its_parent_was_given_since` in `crates/job/tests/fork_data.rs`, and `test_a_job_file_without_hosts_keeps_those_of_its_job` in `python/tests/test_settings.py`.

**Cost.** To give such a job more hosts, name `hosts`.
