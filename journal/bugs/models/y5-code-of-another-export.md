# Y5: a second export got the first one's code

**How it showed.** Two jobs differed only in `layers.py`. Loaded in one process, the second had the first one's activation.

**Cause.** Only the modules of the folder that was being loaded were forgotten.

**Fix.** The modules and paths of every earlier folder are forgotten too. The program's own modules of the same names are set aside while
the model is built.

**Tests.** `test_a_model_gets_the_files_beside_it_and_no_others_of_their_names` in `python/tests/test_model_adapter.py`.

**Cost.** None that was measured.

**An `import` in a forward pass** still got the file of the export that was loaded last. If an export's code imports one of its own files within a function, `from_pretrained` now
gives its modules hooks that put those files in place for each call. Other exports get no hooks. `test_an_import_in_a_forward_pass_gets_the_file_of_its_own_export` in
`python/tests/test_old_own_models.py` shows it. Two threads must not call two such models at once.
