# L12: a healthy host was set aside in place of the sick one, which the job then had to use

**How it showed.** A job with three copies ran on four hosts, of which one kept stopping. Another was set aside for a passing symptom, and the job went through
generation after generation on the sick one, with over a minute between saved steps.

**Causes.** Suspects were left out in the order of their machines, so a mild one could use up the only place. And although the job fell back on the healthy host whenever
the sick one was lost, it gave that up again as soon as the sick one was back, before it had saved a step.

**Fix.** The likeliest culprit goes first. With that alone, 3 of the test's 12 runs still passed 30 s. So a job that has started on a host in backoff now keeps it, against
hosts that were lost lately, until it has saved a step or is overdue.

**Test.** `the_sick_host_is_left_out_before_a_bystander` in `chaos/tests/liveness.rs`.

**Cost.** A host that has come back may wait for one slow step. A healthy host can still be set aside for a passing symptom, until it has passed its tests.

**On other streams.** On 24 further streams the longest wait was 19 s. With `save.every = 4`, two of 24 waited for 31 s and 56 s. Their cause was not traced.
