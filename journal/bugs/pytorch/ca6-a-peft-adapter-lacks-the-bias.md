# CA6. A PEFT adapter of a steered model lacked the bias

**Found by** an independent tester of clients and launchers, a model.

**How it showed.** After saving and loading the adapter, logits differed by up to 0.34.

**Cause.** PEFT saves only tensors with its own names.

**Options.** A hook on `state_dict` does not help, since PEFT filters afterwards. A file beside the adapter would be read only by this package. `modules_to_save` would make the routers' weights trainable, and must be set before the model is wrapped.
PEFT does load any tensor of an adapter's file into the model, so only saving needs a change.

**Fix.** `steer` wraps `get_peft_model_state_dict`, through which PEFT and transformers pick an adapter's tensors, so that a steered model's adapter has the routers' state. A class's own bias then comes back with PEFT alone.
An added bias comes back if the model is steered before the adapter is loaded, or from `steer(model, checkpoint=folder)`. A loaded adapter does not say where it came from, so `steer` warns if it finds trained adapters and has no `checkpoint`.

**Test.** `python/tests/test_steered_adapters.py`.

**Cost.** `steer` imports PEFT if that is installed, and replaces one of its public functions. A server that takes only LoRA's own tensors refuses such an adapter, so merge it for those.
