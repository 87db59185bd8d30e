# CN8, CN16. A steered router that PEFT copied counted padding, and one that it wrapped crashed

**Found by** an independent tester of clients, a model.

**How it showed.** With `modules_to_save=["gate"]`, the router in use counted 2,048 assignments for 1,024 real ones, and those that `steer` had returned reported no step.
With `target_modules="all-linear"`, a steered GLM raised `AttributeError`. After PEFT, `steer` found no router in either case.

**Cause.** A copy of a router took along copies of its block and of the watcher of padding, which nothing ever called. The class's own bias was looked up by its path from the block, which PEFT's wrapper changes.

**Fix.** A copy shares whatever is not copied with it. So the copy of a router has the original's block, padding and `Router`, and the copy of a block has the model's padding. The bias is taken from the router itself, and `steer` looks through PEFT's wrappers.

The copy of a whole block has a `Router` of its own, since it cannot be told from a new layer. To read its counts, call `steer` after PEFT.

**Test.** `test_a_router_that_peft_wraps_or_copies_counts_only_real_tokens_and_is_saved`, with `steer` before and after PEFT.
