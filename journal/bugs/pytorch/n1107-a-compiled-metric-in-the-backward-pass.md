# N1107, E21: under `torch.compile`, a metric can make the gradients infinite

**How it showed.** An independent tester compiled the tutorial's model, which logs the root mean square of an output that begins at zero. The job failed as diverged in step 1. No wrong step is saved.

**Cause.** `log_metric` breaks the graph, so its value is a differentiable output of it. The backward pass gives that a gradient of zero, and zero times an infinite slope is not a number.

**What was tried.** A traced wrapper that detaches the value does not help, since the compiler then breaks the graph at the wrapper's call. Appending the detached value to a list within the graph does make the gradients finite.
But it removes the graph break, so other kernels are compiled: in two small transformers with a harmless metric, 85% of the gradients' values changed in their last bits. Saved jobs would not resume to the same digests.
Detaching at the call, as a user can, changed no bit in those two. To do that for the user, the runtime would have to change how the compiler breaks a graph. The tutorial's model now detaches its value.

**Fix.** In a new job, a compiled pass gives the detached value to an operator within its graph. Such a job has other bits than before, and a saved one keeps its own.

**Test.** `test_a_metric_with_an_infinite_slope_leaves_the_compiled_gradients_finite` in `python/tests/test_compiled_passes.py`.
