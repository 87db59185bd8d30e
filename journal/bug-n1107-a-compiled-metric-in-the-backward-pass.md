# N1107: under `torch.compile`, a metric can make the gradients infinite

**How it showed.** An independent tester compiled the tutorial's model, which logs the root mean square of an output that begins at zero. The job failed as diverged in step 1. No wrong step is saved.

**Cause.** `log_metric` breaks the graph, so its value is a differentiable output of it. The backward pass gives that a gradient of zero, and zero times an infinite slope is not a number.

**What was tried.** A traced wrapper that detaches the value does not help, since the compiler then breaks the graph at the wrapper's call. A fix must record the metric within the graph, with an operator that has an effect.
That changes what is compiled in every model with a metric, and was not attempted. The tutorial's model now detaches its value.

**Test.** `test_a_metric_with_an_infinite_slope_leaves_the_compiled_gradients_finite` in `python/tests/test_compiled_passes.py` is expected to fail.
