# N1103: an export read the files of the caller's working directory

**How it showed.** An independent tester's `model.py` opened `config.json` beside it. After that file was edited in the project, `from_pretrained` silently built another model, with a held-out loss of 15.95 for the job's 2.87. From any other folder it failed.

**Cause.** A job's code runs in its own folder, and `from_pretrained` ran it in the caller's.

**Fix.** `from_pretrained` builds the model in the export's `code/`. If the passes of that build open a file by a relative path, the model's calls run in a copy of that folder (see [N1241](n1241-a-loaded-model-lost-its-folder.md)).

**Test.** `test_an_export_reads_the_files_beside_its_code_and_not_those_of_the_caller` in `python/tests/test_loaded_exports.py`.

**Cost.** The working directory is the whole process's, so other threads see the change while it lasts. A pass that opens its file only in a later step, or not through Python's `open`, is not noticed; name such a file from `__file__`.
