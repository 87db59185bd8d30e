# CN19. The progress line had its own guess of the time left

**Found by** an independent tester of the clients, a model.

**How it showed.** For a job whose batch grows, the line said 4 minutes and `status` said 131.

**Cause.** The client multiplied the time of the last steps by the number of those to come.

**Fix.** It shows the pool's `seconds_left`, which comes with every page of steps.

**Test.** `the_progress_line_has_the_time_left_that_the_pool_gives_for_a_ramp`.

**Cost.** None.
