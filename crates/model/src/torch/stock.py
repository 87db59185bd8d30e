"""The class of transformers that a `config.json` names."""

import tempfile
from pathlib import Path
from typing import Any

import torch
import transformers


def model(vocab: int, config_json: str) -> Any:
    with tempfile.TemporaryDirectory() as folder:
        (Path(folder) / "config.json").write_text(config_json, encoding="utf-8")
        config = transformers.AutoConfig.from_pretrained(folder, trust_remote_code=False)
    config.name_or_path = ""
    classes: Any = transformers.AutoModelForCausalLM
    # The default, grouped, experts refuse widths that are not multiples of 4.
    return classes.from_config(
        config, dtype=torch.float32, experts_implementation="eager", trust_remote_code=False
    )
