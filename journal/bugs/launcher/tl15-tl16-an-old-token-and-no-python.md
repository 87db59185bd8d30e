# TL15, TL16. The listing had an old token, and the manual confused two flags

**Found by** an independent tester of the operator's tools, a model.

**How it showed.** After `control/token` was replaced and the server had restarted, `cluster.json` had the old token. `cluster up --no-python` ran jobs' code, although the manual seemed to say otherwise.

**Cause.** The supervisor read the token once. A host's `--no-python` switches code off, while that of `cluster up` drops a remembered `--python`, as its help says.

**Fix.** The token is read for each listing. The manual tells the two flags apart.

**Test.** `the_listing_has_the_token_that_a_restarted_server_has_read`.

**Cost.** None was measured.

**On the way.** Giving both flags one meaning would break scripts that follow the help of `cluster up`, so TL15 is mended in the manual alone.
