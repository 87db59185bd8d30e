# CN14, CN15. Own models saved wrong steps in silence

**Found by** an independent tester of clients, a model. The third case was the project's own expected failure, from [E15](e15-mixing-among-many-sequences.md).

| In some steps, the model | Why no check saw it | The fix |
|---|---|---|
| Pushed a scale onto a global list around its experts | An added item counted as a log's, and was gone when the pass ended. | At a layer's stops, the experts are tried with and without added items too. |
| Added a gradient of its own for each token | Such a gradient adds up over sequences like any other. | The parts of a batch run with a loss that is 1,024 times smaller, so what does not scale stands out. |
| Mixed gradients only among eight or more sequences | The check of many sequences ran forward alone. | Many sequences must have the gradient of their two halves. |

Reading the first showed a fourth. An item that a pass took out of an expert's own list, and put back later, was not compared, and the experts were tried "as built" with their lists as the pass had left them. Both are mended.

The tester had proposed to double the loss. That would miss a term below 2% of a summed gradient, which is large beside the mean that plain PyTorch takes. A model that rounds to 16 bits does get only a factor of 2, lest its gradient vanish.

Jobs of released versions go on as they were.

**Cost.** The second fix needs no further pass. The first runs 16 experts of a layer twice at each stop, once a step, if a pass has by then added to a log.
The third takes twice the dense work of its short sequences, in sampled steps, and in all steps of a model that asks for the step. These are counts, and nothing was timed.

**Tests.** The cases `an_item_in_a_global_list_around_one_step` and its two siblings, `an_item_that_an_expert_lacks_in_one_step`, `a_gradient_of_its_own_in_one_step` and `gradients_mixed_in_large_batches`.
No check is complete, so the expected failure is now `passes_counted_by_an_iterator`.
