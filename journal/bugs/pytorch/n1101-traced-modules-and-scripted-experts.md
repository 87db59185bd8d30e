# N1101: traced modules, subclasses of `ScriptModule` and scripted experts crashed the trial

**How it showed.** An independent tester's lead. The job was refused with `KeyError: '_parameters'`, or with "get_submodule is not supported on ScriptModules".

**Cause.** A traced module and a subclass of `ScriptModule` keep their members in an inner module, where the trial's guard did not look. A scripted module has no `get_submodule`.

**Fix.** The guard looks there, and an expert's parameters are reached by their attributes. All three now train.
Scripted experts then failed the hosts' self-test, because TorchScript optimises a function after its first calls and so changes its bits. Workers now switch that off.
A job cannot stop a pass within TorchScript, so a model whose MoE layers or whose choice lie there is refused with that cause.

**Tests.** `test_any_form_of_torchscript_matches_plain_pytorch`, `test_a_subclass_of_script_module_matches_plain_pytorch_or_is_stopped` and `test_routing_within_torchscript_is_refused_with_that_cause`, in `python/tests/test_scripted_modules.py`.

**Cost.** TorchScript fuses no operations in a new job, so its last bits may differ from those of the same job file under `70367e43`. A job that was admitted earlier runs as it did.
