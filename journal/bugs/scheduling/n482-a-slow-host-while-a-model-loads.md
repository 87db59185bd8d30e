# N482: a job waited for a slow host that was loading its PyTorch model

**How it showed.** The audit of `4cbee55` found it. With one host at a tenth of a processor, a job saved nothing for 36 s. On purpose, and on a busy machine, a cold start took 81 s in place of 7.5 s, while two hosts were idle.

**Cause.** Hosts were judged by the steps that they compute, so none was while it started Python and loaded a model.

**Fix.** The time to load says little, since a cold worker would be blamed beside warm ones. So if a host is still loading a job's own model after 5 s, all of the job's hosts and an idle one spin a thread for 0.2 s (`health/loading.rs`).
A host that is still loading is left out if its best of four results is over four times the median host's worst, and the job can do without it. It returns as any slow host does, and other jobs may use it meanwhile.

**Tests.** The audit's case is now `test_a_job_does_not_wait_for_a_slow_host_to_load_its_model` in `python/tests/test_slow_hosts.py`, and fails without the fix. A unit test in `health/loading.rs` covers hiccups and busy machines.

**Cost.** There is a new test in the protocol, which takes 2% of one core while a model loads. A host that loads slowly for another reason than its processor is still waited for.
