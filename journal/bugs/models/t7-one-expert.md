# T7: The export of a job with sigmoid gates and one expert crashed in transformers

**How it showed.** Every forward pass raised `selected index k out of range`.

**Cause.** Glm4Moe's router takes the best two experts of each group, so it needs two.

**Fix.** Any number of experts is promised, so the job is not refused. The export has the expert twice, with its row of the router and its bias twice, which computes the same.
`init` takes two equal experts as one if the job asks for one. Jobs that were saved earlier are exported in the same way.

**Test.** `test_the_export_of_one_expert_with_sigmoid_gates_runs_in_transformers_and_starts_a_job` in `python/tests/test_data.py` compares transformers' loss with trimtab's.

**Cost.** Such an export holds its experts' weights twice, and each host that starts from it reads them to compare them.
