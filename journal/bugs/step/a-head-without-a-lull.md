# A pipeline's save waited for the whole next step

**Seen.** On 32 machines, step 1 was committed 26 s after its norm. Step 2 was still not committed after 88 s, while step 3 ran normally.

**Cause, from reading.** Where tokens outweigh the log, a host hands a step to its saver only once the next step's first microbatch has passed some experts backward.
A host that has only the head has no experts, so its lull came with the end of that step. A generation's first save is never put off, which is why step 1 was quick.
A loss in that time would have cost two steps, but no saved one.

**Fix.** A pipeline has no quiet moment after its forward pass, so its saves now wait only for the weights. The test is `a_host_that_has_only_the_head_has_its_lull_within_the_pass`.
It has not been run on machines again.
