# KP7, KP8. A fork's own command changed nothing when it was repeated

**Found by** an independent tester of upgrades and stored jobs, a model.

**How it showed.** `fork --id f --set save.keep_every=10` exited with 0 and did nothing, after another command had set that key to 0. A fork whose data had moved stalled on the old path.

**Cause.** The fix of [RN21](../data/rn21-su13-a-repeated-fork-without-its-parent.md) returned the fork as it was for the request that had made it.

**Fix.** The fork is derived from its parent again if that gives the same job. Otherwise the request's keys that leave the result alone are applied to the fork itself, and its data is bound again.

**Test.** `a_forks_own_command_applies_its_settings_again_and_follows_its_data`.

**Cost.** The repeated request opens the parent's data again, as it did before RN21.
