# N985: some jobs of `b61307be` could not be submitted again, so a lost one's steps were out of reach

**How it showed.** An independent tester began jobs under `b61307be`, upgraded, and lost the store and the submissions. One that logged its bias was refused by the trial, and one with an empty dictionary in `model.args` was taken for another job. No release had this.

**Cause.** The client's trial refused before the pool was asked, for all the causes that it has gained since that commit. The fix of [N965](../pytorch/n965-tables-in-model-args.md) changed how the Python package writes some tables, and so the fingerprint.

**Fix.** If the trial refuses a job with an id, the client asks whether the pool has that job or steps of it. If so, it repeats the trial without the newer checks. The Python package likewise tries the tables as it used to write them. The pool still accepts only the same fingerprint under that id.

**Tests.** `test_a_job_of_b61307be_can_be_submitted_again_whether_or_not_it_is_lost` in `python/tests/test_lost_own_models.py`.

**Cost.** A refusal under an id takes one request, and a second trial if the pool knows the id. Such a job goes on as it was admitted. `trimtab run` did not ask ([N1121](n1121-run-and-an-earlier-trial.md)). Any later check of the trial must heed `is_new`.
