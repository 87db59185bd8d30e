# N920: a healthy host was left out because the model that it loaded had many threads

**How it showed.** It was a lead against [N482](n482-a-slow-host-while-a-model-loads.md)'s rule, which the author confirmed on real processes. Five hosts had a core each and no sandbox, and a model kept 40 threads busy for 25 s while it loaded.
Its host was left out after 9 s, because "its processor ran at 19% of the others' speed", and the load began again on the next, where the same rule applies.
It did not show with a sandbox on a kernel that shares the processor between login sessions first.

**Cause.** The test of a host's processor is one thread, which competes with all of the job's. The idle host that it is compared with has no such rivals.

**Fix.** The host also measures the processor time of the processes that it has started, during the same test, and reports the better of the two results (`host/src/checkup.rs`).

**Test.** `a_host_is_not_slow_for_the_processor_time_that_its_job_takes`, in that file, fails without the fix. The case above now keeps its host.

**Cost.** Each test reads `/proc` twice. A slow host is waited for if its job loads on so many cores that they add up to a quarter of a healthy one.
