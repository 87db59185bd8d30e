"""An MoE model of transformers. The job's `model.args` name the family and give its configuration."""

import transformers


def model(vocab, family, **config):
    model_class = getattr(transformers, f"{family}ForCausalLM")
    return model_class(model_class.config_class(vocab_size=vocab, **config))
