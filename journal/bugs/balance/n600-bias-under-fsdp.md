# N600: Under FSDP, `steer` lost a bias that its class keeps in a parameter

**How it showed.** An independent tester of the clients and connectors steered ERNIE 4.5 and sharded it. The saved bias was exactly zero, so evaluation and checkpoints routed without it. Afmoe and Laguna did the same.
The same tester saw transformers' Trainer fail to load its optimizer's state for ERNIE.

**Cause.** These classes keep the bias in a frozen parameter. FSDP gathers a temporary copy of it for each pass, and the router updated that copy.
Also, `from_pretrained` thaws that parameter, so an optimizer of the trainable ones had more of them after loading.

**Fix.** `steer` turns the parameter into a buffer of the same name, and refuses one that is sharded already.

**Test.** `test_a_bias_that_its_class_keeps_in_a_parameter_survives_fsdp` and `test_an_optimizer_goes_on_with_a_model_that_was_saved_and_loaded` in `python/tests/test_torch_steer_goes_on.py`.

**Cost.** The model's `state_dict` has the same names. But the saved state of an optimizer that an earlier version gave these biases counts more parameters than the model now has, and PyTorch refuses to load it.
