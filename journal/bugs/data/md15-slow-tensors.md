# MD15. Large tensors never loaded from a slow S3

**Found by** an independent tester of published models, a model.

**How it showed.** At 100 Mbit/s, each generation ended after 30 s and began again from nothing.

**Cause.** A tensor was one request with a limit on its whole time, and the watchdog took the wait for a blocked computation.

**Fix.** Every read keeps what has arrived and asks for the rest, for as long as it moves. Arriving weights count as a host's progress.

**Test.** `test_a_tensor_that_takes_long_to_arrive_is_read_in_one_generation`.

**Cost.** A server that stops within a reply is given up on one attempt later. Hosts still fetch each weight twice, to notice a flipped bit.
