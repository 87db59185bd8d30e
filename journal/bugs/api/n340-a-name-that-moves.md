# N340: a late `cancel NAME` cancelled another job

**How it showed.** In the attack on the fix of [N82](n82-a-late-attempt.md), the first attempt at `cancel first` was held up, and the program repeated it. That job was deleted, and another was submitted again under the name `first`.
The late attempt then cancelled the second job. An administrator's could likewise hit another user's job that had the same name, or that name as its id.

**Cause.** A name is looked up when the attempt arrives, and sequencers are compared for each id. Only a new job overtook earlier attempts, but a rename and a deletion also change what a name means.

**Fix.** An order by which a job gains or loses a name counts as an order on that job, and on each job that the old name can now mean. It counts only on jobs that its user may control, so nobody can overtake a stranger's orders with it.

**Test.** `an_attempt_that_gave_a_name_hits_no_job_that_the_name_has_come_to_mean`.

**Cost.** A deletion or a rename looks at every job once. A concurrent order on a namesake may have to be repeated.

**Attacked.** On real processes a late `cancel` got 412 after two jobs had swapped names, after another user had taken the name, after the name had become an id, and among three namesakes.
