# SU11. A selection bias that was named as frozen moved

**Found by** an independent tester of suspected bugs, a model.

**How it showed.** The pattern was accepted, and the bias moved by 0.036.

**Cause.** Patterns were checked against all tensors of an export, but the controller owns the bias.

**Fix.** A new job whose controller moves the bias refuses a pattern that matches nothing else. A wider pattern, such as a whole layer, still leaves the bias to the controller, as the guide says. That stays: the guide of `1e2aad9c` gives the bias to the controller, and a frozen layer still needs steering as the layers before it train. Freezing it, or refusing such a pattern, would break jobs that follow that guide.

**Test.** `test_a_bias_that_the_controller_moves_cannot_be_frozen`.

**Cost.** None.
