# N480: the benchmark of a long history waited for ever

**How it showed.** The audit of `27ee6b4` found that `bench/pool/history.py` never ends, so its figures could not be measured again.

**Cause.** The example that makes up the history left nothing to show that its last save was committed, so the leader adopted the one before.

**Fix.** The example writes one more save, and removes nothing for it.

**Test.** The audit's scenario `long_history_is_quick_to_read_in_a_small_pool`, which no longer does that itself. It takes minutes, and `./test.sh` does not run it.

**Cost.** None.
