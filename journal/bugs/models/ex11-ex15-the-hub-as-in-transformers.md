# EX11 to EX15. The hub failed where transformers copes

**Found by** an independent tester of other people's files, a model.

**How it showed.** One cut or one 429 ended a fetch (EX11). A stored login and a token with a newline failed (EX12). Offline, the cache of transformers was ignored (EX13). Interrupted fetches left their parts (EX14). A revision could have no slash (EX15).

**Cause.** The client sent one request for each file, under a random temporary name, and knew three variables.

**Fix.** Requests are repeated, and each file has one locked partial form with which any later fetch goes on. The variables and the cache are found as in `huggingface_hub`. The crate `hf-hub` was not tried again, since its links cannot leave a data root.

**Test.** `test_hub.py`.

**Cost.** A hub that cannot be reached is reported after 16 s, and not at once.
