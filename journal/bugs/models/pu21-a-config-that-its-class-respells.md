# PU21. The PyTorch engine refused Gemma 4 as it is published

**Found by** an independent tester of other people's files, a model.

**How it showed.** The folder was said to compute something else than the model that had been built from it.

**Cause.** The raw file was compared with what the class had made of it, and the class renames the vision tower's RoPE.

**Fix.** With `transformers:auto`, a model that was built from this very file is not compared with it. For other code, the tables of other modalities are left out, since a job has only text and its exports take those from the folder.

**Test.** `test_a_folder_that_its_class_respells_trains_in_the_pytorch_engine`.

**Cost.** None. Own code that loads a folder whose language model's keys are respelt can still be refused, and the message names the key.
