# L10: a PyTorch job failed because one machine kept killing its process

**How it showed.** Every job process on one host of three was killed. The job started there eight times and failed, with a spare idle.

**Cause.** For a job with its own code, kills never reached `following`, which takes other jobs off such a host. They were counted without regard to the host.

**Fix.** They reach it now. Eight kills in a row fail a job only if they were on more than one host.

**Tests.** `a_job_with_its_own_code_leaves_a_host_that_keeps_killing_it` in `term/tests.rs`. `kills_and_the_faults_of_hosts_are_not_errors_of_the_code` demanded that
eight kills on one host fail the job, which is this bug. It now demands that of eight kills on two hosts, and that those on one never do.
The case that first showed it was run again on real processes, and held.

**Cost.** A job that kills itself is held back between its tries, so it fails some minutes later. With only one host it stalls instead.
