# Y5: a second export got the first one's code

**How it showed.** Two jobs differed only in `layers.py`. Loaded in one process, the second had the first one's activation.

**Cause.** Only the modules of the folder that was being loaded were forgotten.

**Fix.** The modules and paths of every earlier folder are forgotten too. The program's own modules of the same names are set aside while
the model is built.

**Tests.** `test_a_model_gets_the_files_beside_it_and_no_others_of_their_names` in `python/tests/test_model_adapter.py`.

**Cost.** None that was measured. An `import` statement that runs in a forward pass, after another folder has been loaded, is not covered.
