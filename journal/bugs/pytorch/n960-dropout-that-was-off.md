# N960: dropout within TorchScript was off in training

**How it showed.** The author, by reading, and then in a real job. `torch.jit.script(nn.Dropout(0.5))` dropped nothing in any of eight steps, and nothing said so. Nor did a module outside the model that a `train()` of the user's switches.

**Cause.** Building a model runs one evaluation. After it, and after each of the job's, the mode was put back by restoring the modules' `__dict__`. TorchScript keeps `training` elsewhere. The trial gives dropout its mean, and so saw no difference.

**Fix.** Scripted attributes are saved and restored with the others. A pass that follows one in the other mode begins with a call of `train()`, and so does the model that has been built.

**Tests.** `test_dropout_whose_mode_is_no_attribute_of_the_model_is_on_in_every_step`, and the case `mode`, in `python/tests/test_scripted_modules.py`.

**Cost.** A job that was trained without its dropout now has another self-test. Its hosts therefore refuse it, and say that `trimtab fork` goes on with other bits.
