# KN5. Text after a spelled end-of-text token began a new document

**Found by** an independent tester of clients and connectors, a model.

**How it showed.** With a tokenizer like Llama 2's, each turn after `</s>` in a record gained a `▁` that transformers does not give.

**Cause.** The stream did not tell the separators that it had added from those in the text.

**Fix.** A byte that no UTF-8 has follows each document, and only that restarts the tokenizer.

**Test.** `test_an_end_of_text_token_within_a_document_does_not_start_another`.

**Cost.** Such text gets other tokens than before, which the changelog says.
