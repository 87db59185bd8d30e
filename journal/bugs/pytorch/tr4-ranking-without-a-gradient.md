# TR4. A router that ranked detached scores absorbed nothing, and `aux` did nothing to it

**Found by** an independent tester of research use, a model.

**How it showed.** After 150 steps, 25 to 60% of an export's assignments were over capacity. Auxiliary weights of 0.001 and 1 gave the same losses.

**Cause.** Both terms are functions of the tensor that the router ranks, and nothing asked whether that has a gradient.

**Fix.** The trial notes that for each layer, and refuses a new job whose term would do nothing. With `torch.allow_added_bias`, such a model keeps its bias apart instead.
Following `detach` back to its source would have kept these models, but not those under `no_grad`, and would have changed the bits of saved jobs.

**Test.** `test_a_router_whose_ranked_scores_have_no_gradient_gets_no_term_that_would_do_nothing`.

**Cost.** Such a router has to be edited. Saved jobs go on as they were.
