# L8: a job whose data was on a few hosts of many never found them

**How it showed.** Two of 48 idle hosts had the data. The job had no step after 300 s and 123 generations.

**Cause.** A job learned that a host lacked the data only by starting there, and avoided that host for a fixed 30 s. The first hosts were tried again before the last were reached.

**Fix.** The probe that finds hung data now reports errors too. After a refusal all the hosts that the job does not have are probed at once, and each stays out until its probe passes.
A probe reads only a sample, so a host that passes it and refuses the data all the same is avoided for twice as long each time.

**Test.** `once_a_host_refuses_the_data_no_host_is_tried_until_it_has_read_some` in `term/tests.rs`.
The case that first showed it was run again on real processes, and held.

**Cost.** The probe's answer has a new form. While the job wants hosts, each host without the data starts a short process for it every 30 s.
