# MD11. A `config.json` with `Infinity` was refused

**Found by** an independent tester of published models, a model.

**How it showed.** `run` said "expected value" for a folder that transformers loads.

**Cause.** Python writes such numbers as bare words, which are not JSON.

**Fix.** They are read as the objects with which transformers 5 spells them.

**Test.** `test_a_config_may_have_the_infinity_that_python_writes`.

**Cost.** None.
