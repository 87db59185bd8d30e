# N976: gates that did not follow the choices

**How it showed.** An independent tester wrote the usual top-1 router, with `argmax` for the choice and `max` for the gate. Under steering, 42 to 73% of the tokens got the gate of another expert.

**Cause.** Only the call whose indices reach the experts is answered, and nothing checked that the gates follow that answer.

**Fix.** If a bias or a capacity may change the choices, the trial already answers with the worst experts. It now refuses the job if the gates then stay the same, and are a multiple of the best scores or of their shares.

**Tests.** `test_gates_that_do_not_follow_the_choices_are_refused_only_if_the_job_may_choose_otherwise` in `python/tests/test_what_a_job_gives.py`.

**Cost.** A job that was admitted earlier goes on as it was, and can be submitted again only under its id ([N985](../upgrades/n985-a-job-of-b61307be-is-submitted-again.md)). A gate that is any other function of the best scores is taken for one that is meant not to depend on the choice.
