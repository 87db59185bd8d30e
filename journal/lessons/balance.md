# Balance: lessons

- **Close the loop inside the step.** A controller that acts once a step follows a router that has moved since. With 512 experts, those dropped 12 to 24% where [correcting the bias in rounds](../decisions/balance/controller.md) dropped [0.009%](../decisions/balance/measurements.md).
- **A round must be a fair sample.** A sequence's tokens choose alike, so a round takes [positions from every sequence](../decisions/balance/routing-rounds.md).
- **The bias balances, but something else must guarantee.** [Rerouting](../decisions/balance/rerouting.md) bounds drops, and spill levels hosts. With spill off, steering alone failed [when it was hindered](../bugs/balance/n132-hindered-steering-without-spill.md), [in tiny steps](../bugs/balance/n261-tiny-steps-without-spill.md) and [in tiny partitions](../bugs/balance/n420-tiny-partitions-without-spill.md).
- **Make everything else equal before comparing losses.** Most of our gap to DeepSpeed [was the schedule](../decisions/balance/loss-against-deepspeed.md). A badly set up rival [would have flattered us](../decisions/balance/router-for-other-trainers.md).
- **Test a bound on random cases.** A rounding of spill [passed every hand-made case](../decisions/balance/capacity-and-spill.md), and failed with 7 experts on 30 hosts.
- **A looser target did not buy loss.** It made the loss worse, and [the gap to an auxiliary loss](../bugs/balance/k10-loss-above-an-auxiliary-loss.md) remains.
