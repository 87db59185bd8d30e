# C13: Chat templates were rendered otherwise than by transformers

**How it showed.** CRLF line ends of a template went into the data. `1e-05` was spelt `0.00001`, and an integer above 2^64 lost digits. `--separator` changed or removed the template's `eos_token`.

**Cause.** minijinja keeps line ends and spells numbers as Rust does, and the separator and `eos_token` were one setting.

**Fix.** Line ends become newlines. A record's numbers are spelt as in Python, however the template prints them (`python_json.rs`). The template gets the tokenizer's own `eos_token`.
If that is not the separator, `dataset.json` records it, so that the export's template gives the same text.

**Test.** `test_a_template_gives_the_same_text_as_in_transformers` in `python/tests/test_data.py`.

**Cost.** Such data sets should be prepared again. `dataset.json` has a new key, in that one case. A template can print a number that has an exponent or over 128 bits, and test its type,
but cannot compute with it or compare it.
