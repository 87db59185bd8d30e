# E9: a drain was confirmed without a majority

**How it showed.** The project's records named it. An independent tester of suspected bugs, a model, found that no host is released in that state. But `drain --no-wait` and `drain --undo` succeeded, and a store that went back could forget them.

**Cause.** Requests about hosts were exempt from the check of the majority, though only `--forget` helps to regain one.

**Fix.** Without a majority a drain and its end still take effect, but get 503, like any other order that is not confirmed.

**Test.** `neither_a_drain_nor_its_end_is_confirmed_without_a_majority` in `crates/cli/tests/end_to_end/safe_defaults.rs`.

**Cost.** Those two commands wait for a majority.

**What is left.** `drain --forget` cannot wait for a majority, since it is the only way to get one back. The order that restores it is confirmed by a revision, together with all before it. An earlier one that the store loses makes the pool wait, and gives no wrong answer.
Nor can a pool refuse to forget a host that knows better. That host is away, and the others are exactly as they would be if it knew nothing.
