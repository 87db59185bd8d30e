# N604: The export of a Qwen3.5 job tokenized otherwise than its data

**How it showed.** An independent tester of the clients and connectors got 97,057 tokens from the export's tokenizer, for a text of which the data set has 93,151.

**Cause.** For some model types, `AutoTokenizer` ignores `tokenizer_class`, and builds the family's class with its own normalizer and pattern.

**Fix.** `Job.load` names the class itself. Exports of those types have an `auto_map`, with which `AutoTokenizer` keeps to `tokenizer_class`. With `trust_remote_code` it runs the module that the map names, which holds an empty subclass. A first version named the class itself, after which that process could save no tokenizer.

**Test.** `test_an_export_tokenizes_as_its_data_whatever_its_family_does` in `python/tests/test_hugging_face.py`. It also tries the type of every MoE class that transformers has.

**Cost.** Those exports have one more file, which the program writes. A folder that was fetched through the HTTP API lacks it, and loads only without `trust_remote_code`.
