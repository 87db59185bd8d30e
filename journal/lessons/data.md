# Data: lessons

- **Imitate exactly, or refuse.** Chat templates differed from Python's [again](../bugs/data/c13-templates-as-in-python.md) and [again](../bugs/data/n264-rare-values-in-templates.md), and each difference silently changed the training text.
- **`tokenizer.json` is not the tokenizer.** transformers also reads [the files beside it](../bugs/data/n602-tokens-beside-the-tokenizer.md), and lets [the class override it](../bugs/data/n979-rarer-classes-of-tokenizer.md).
- **Cutting a text for speed can change its tokens.** It added [a space at each cut](../bugs/data/c10-space-at-each-cut.md), and split [within a token](../bugs/data/n735-a-cut-within-a-token.md).
- **Never repair input silently.** That hid [text that was not UTF-8](../bugs/data/c8-not-utf8.md) and [damaged files](../bugs/data/c18-damaged-input.md). Side files must not [take the corpus's place](../decisions/data/finding-the-corpus.md).
- **Only the first contact deserves a short timeout.** A later one [would throw away hours](../decisions/data/data-on-s3.md).
- **What enters a digest is a format.** One new key gave a data set [two digests](../bugs/upgrades/n1234-two-digests-of-one-data-set.md).
