# An export lost its base's further chat templates

**Found by** an independent test (`git show 4a595146:audit/reports/data-and-exports.md`), made by a model.

**How it showed.** A base had the templates `default`, `tool_use` and `rag`, as Cohere's models have, and its export had only the first two. transformers takes a name that it does not know for a template's source, so it gives no error.

**Cause.** A data set stores only those two, and a job dropped all templates of its folder if its data had one.

**Fix.** The job keeps the others, and the export lists them after the data's.

**Options.** Copying `additional_chat_templates/` as side files would not do: transformers then prefers the files, and ignores the templates in `tokenizer_config.json`.

**Test.** `test_an_export_keeps_every_chat_template_of_its_folder`.

**Cost.** They count towards the 64 KiB that a job stores. A server opens a folder's files only by name, so of the templates in files it finds only `tool_use` and `rag`.
