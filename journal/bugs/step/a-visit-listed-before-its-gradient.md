# A visit that was given up stayed in a list

**Seen.** After one kill near the end of a pass on whole layers, the step was refused: "in layer 0, the gradient sums have microbatch 47 2 times". It was then computed again from nothing.
That befell about one loss in seven in a job with a capacity factor of 0.95, and always with microbatch 46 or 47 of 48. No wrong bit was saved.

**Cause.** The capacity was used up before the last microbatches, so their experts kept no rows. Experts without rows wait for no gradient, and so passed their bucket straight after the forward pass.
That put the microbatch in the host's list while the visit could still be given up. When a host above was lost, the ledger rightly ran the microbatch again, and the replay listed it a second time.
The sums had it once. A visit that another replica repeats could have done the same without any loss.

**Wrong guesses.** "Layer 0" and "the last microbatch" pointed to the repeats of first visits, whose grant replaces the first holder's in the ledger. That is sound, since the first holder then gets no gradient.
Layer 0 is only the first that the check looks at, and its message is the same for dense weights and experts. Tied embeddings had no part in it either.

**Fix.** A visit lists no bucket, and counts none as passed, until it has turned back. The rule is in the visit, so it covers any part of a layer that ends early.
A line of one span had no moment of turning back, so by reading, a notice could have given up a visit that was adding. Such a visit now counts as turned back from its grant. That case has no test.

**Test.** `a_visit_that_is_given_up_is_in_no_list_even_if_its_experts_have_kept_no_rows` fills the experts early, and loses a host of each upper span near the end. The random jobs had not shown it in 969 runs.
