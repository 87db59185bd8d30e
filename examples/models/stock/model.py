"""Any supported model of transformers. The job's `model.args` name the family and give its configuration."""

import transformers


def model(vocab, family, **config):
    config = getattr(transformers, f"{family}Config")(vocab_size=vocab, **config)
    return getattr(transformers, f"{family}ForCausalLM")(config)
