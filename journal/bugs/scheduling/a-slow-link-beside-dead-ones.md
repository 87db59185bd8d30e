# Slow beside dead. A slow host explained a dead link only if that was the first to be reported

**Found by** a run of the simulated tests.

**How it showed.** `a_slow_host_that_explains_one_dead_link_does_not_hide_another_from_a_job_with_long_steps` began to fail. Its slow host was left out for a dead link, and was not named as slow.

**Cause.** Two links are dead, and chance decides which times out first. If the slow host had no part in that one, the leader forgot its symptom before the probes found the other link.
It then chose between that link's ends by their order, so it could leave out the sound end and keep the slow one. Two seeds of seven took this course, and the test's own had been moved there by larger messages.

**Fix.** The suspects are kept until the probes have ended. A host whose round trips are severely slow is left out for that if it is an end of any dead link, and the other ends are chosen only among the links that remain.

**Test.** That test is a plain one again, unchanged. It also passed with twelve other seeds.

**Cost.** None.
