# Sound links were set aside with a very narrow one

**Seen.** `a_job_with_long_steps_serves_within_30_s_of_a_cap_and_keeps_that_link_out` failed once other changes had shifted its timing. Round trips to the capped host took 7,463 ms, and those to two sound hosts 166 and 150 ms, against 10.
All three were set aside, and the job ran on five hosts of eight for 73 s.

**Cause.** After the worst end's round trips were removed, the next was compared with the rest as if the worst did not exist. But most links stand idle behind such a host, and the few that are still full look slow. We did not trace what filled those two.

**Fix.** A link that is over 20 times as fast as the slowest is not blamed with it. If it is sick too, it is the slowest once the other has gone.
A reviewer, a model, noted that it stays hidden for as long as the job must keep the slowest host. We accepted that, since the job then waits for that one in any case.
