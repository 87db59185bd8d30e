# IN1, IN2, IN3, IN11. Experts still got other global variables than in plain PyTorch

**Found by** an independent tester of the fixes to inputs, a model.

**How it showed.** A switch at the second layer was ignored (IN1). The experts' backward pass missed what was assigned after their layer, and wrong steps were saved, which `1e2aad9c` had right (IN2). A saved job failed if its experts read the sequence's length from a variable (IN3). With `torch.compile`, the guard stopped any schedule in a variable (IN11).

**Cause.** The pass that [finds the experts' variables](jb5-experts-and-a-global-schedule.md) was unlike a real one. It was shorter, and it ended at the last layer's call. The guard compared only at such calls, and once for all layers. A compiled graph assigns variables only when it ends, so there the guard saw the last step's.

**Fix.** That pass now has the real length, and runs forward and backward to its end. Each layer's experts get the values of its two stops, also in the hooks on their weights. The guard compares a real pass at both stops of each layer, and tries that layer's experts. A compiled pass that seems to differ is run again uncompiled, with its own tokens and experts' outputs, and is judged by that.

A job's stored self-test has a short pass, which stays at the layer's call. Its experts therefore keep those values.

A first fix gave all layers the values of the first backward stop, but not to hooks, and the guard still failed the saved job. Sending a real pass's values with its rows was rejected, since an expert chunk has rows of many passes.

`1e2aad9c` had not trained IN11's model rightly, since the experts' forward pass read the last step's value unless the graph ended before their layer. Such a job now goes on with the right values. If the graph did end there, they had the compiler's rounding, which for `cos` and `exp` differed from eager PyTorch's in 4 and 3 of 100 steps. A saved job whose experts follow a schedule therefore runs the finding pass compiled too, and takes those values where only rounding sets them apart. That fails if another variable holds random values, and such a job may then change in its last bits.

An existing test then failed once, with two hosts that disagreed about an expert. Its pass wrote to a global tensor in a late step, which only its own worker's experts saw before the guard did. If the pass put the value back, nothing saw it at all. Each pass now has every small global tensor for itself, and the guard's tries begin with their first values.

**Test.** `python/tests/test_expert_variables.py`. The tester's cases IN1, IN2, IN2B and IN3 hold, and its compiled model finishes.

**Cost.** If passes assign any variable, each worker runs one more sequence through the dense layers in each step. If a compiled job's experts read such a variable, its passes also run a second time, uncompiled. Global tensors of up to 65,536 values are copied in each turn. None of this was timed.
