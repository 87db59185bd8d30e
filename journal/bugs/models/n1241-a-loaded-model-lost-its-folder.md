# N1241: a model from `job.load()` that opens a file could not be called

**How it showed.** An independent tester's model read `settings.json` by a relative path in its forward pass. After the fix of N1103, every call of the model from `job.load()` raised `FileNotFoundError`. The same held for an export that was moved or removed after `from_pretrained`. A developer found by reading that a pass that named its file from `__file__` had never worked after `job.load()`.

**Cause.** The calls ran in the export's `code/`, and `job.load()` removed its temporary export on return.

**Fix.** Such a model's calls run in a temporary copy of `code/`, which lasts as long as the model, its parts or its copies. `job.load()` keeps the code that it imported, but not the weights' file, until the process ends.

**Test.** `test_a_loaded_model_and_its_copies_keep_the_files_beside_their_code` in `python/tests/test_loaded_exports.py`.

**Cost.** Each `job.load()` of a job with `model.code` leaves a copy of the code in the temporary directory until the process ends, and a process that is killed leaves it behind. What a pass writes by a relative path goes to the copy and is removed with it.
