# C20: `status` and the dashboard overstated the speed of a fork with a larger batch

**How it showed.** `status` gave 7,159,770 tokens/s for a fork whose fastest step had reached 760,849.

**Cause.** The newest step's tokens were divided by the median time of the last 100 steps, most of which were the parent's.

**Fix.** The speed is the median of each step's own tokens over its own time, and leaves out the steps up to the fork.

**Test.** `a_forks_speed_is_that_of_its_own_steps` in `crates/pool/src/server/recent.rs`.

**Cost.** A fork shows no speed until it has saved two steps of its own.
