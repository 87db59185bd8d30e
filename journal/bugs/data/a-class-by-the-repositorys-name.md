# Without an id. A tokenizer on the hub got another class than transformers takes for its name

**Found by** an independent tester, a model, as a lead.

**How it showed.** With a name such as `Salesforce/blip2-opt-2.7b`, text was split by the rules of the declared class, and transformers uses those of the file.

**Cause.** `AutoTokenizer` has a list of repositories whose class it overrules, and the table of classes lacked it.

**Fix.** The table has that list. The name comes from the folder's place in the cache, or is its path as given.

**Test.** `test_a_class_is_overruled_by_the_name_of_its_repository_as_in_transformers`.

**Cost.** None.
