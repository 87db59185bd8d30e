# SU17. An unsteered job was admitted, and failed for the memory of its drop records

**Found by** an independent tester of suspected bugs, a model.

**How it showed.** A job that rerouted a third of 16 million assignments was expected to need 88 MiB, and failed on 105 MiB.

**Cause.** A record took 40 bytes until its step ended, and the estimate assumed that 1% of the assignments have one. The records of all steps between two saves also waited without a bound.

**Fix.** `StepLog` keeps a record in two or three bytes, and gives the same bytes as before. With that alone the job ran on 89 MiB. A step is now saved early if the waiting records would fill a host.
The estimate assumes records for half of an unsteered job's assignments, as the planner does for its load. That of a job with the default balance is the same as before.

**Test.** `a_job_that_logs_most_assignments_and_seldom_saves_fits`, which replaces the case `U17`.

**Cost.** An unsteered job with a capacity is asked for 3.2 more bytes for each assignment of a host. Before, it used more than that once it logged a tenth of them.

**The rest.** A collapsed router logs nearly all assignments, and all in a few runs. Encoding a run took 28 bytes or more for each of its records.
A long run is now sorted in up to 32 parts, with the same bytes as the result. The estimate of an unsteered job assumes that only `top_k` experts accept any assignment, which asks for up to 4 more bytes for each.
The tests are `the_records_of_a_collapsed_router_take_the_eight_bytes_that_are_planned` and `an_unsteered_job_has_memory_for_the_records_of_collapsed_routers`.
