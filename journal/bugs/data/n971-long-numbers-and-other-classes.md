# N971: `data prepare` differed from transformers in long numbers, and for four more classes

**How it showed.** An independent tester used Llama 3's rule for digits on a document of 200,000 digits, and folders whose `tokenizer.json` splits text otherwise than the class that they name.

**Cause.** [A cut was checked](n735-a-cut-within-a-token.md) from 256 bytes before it, which is no multiple of three. Only [Llama's classes](n736-n737-llamas-class-of-tokenizer.md) replaced the file's pre-tokenizer.

**Fix.** A cut within a number is checked from the start of that number. `GPT2Tokenizer`, `GPTNeoXTokenizer`, `Qwen2Tokenizer` and `GemmaTokenizer` replace the file's normalizer and pre-tokenizer, as in transformers. A file that agrees with its class is kept as it is.

**Tests.** `test_a_long_number_has_the_tokens_of_transformers` and the two after it, in `python/tests/test_tokenizer_folders.py`.

**Cost.** Such data sets get another digest, so `docs/guide/data.md` lists them among those to prepare again. A number of over 32 KiB is tokenized several times. For any other class the file was still taken as it was ([N979](n979-rarer-classes-of-tokenizer.md)).
