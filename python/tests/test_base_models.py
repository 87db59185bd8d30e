"""An export keeps what the folder of `init.path` declared beside its weights."""

import json
import shutil
import sysconfig
from pathlib import Path

import published
import pytest
import transformers
from families import FAMILIES

import trimtab
from trimtab import _program

GENERATION = {"do_sample": True, "temperature": 0.6, "eos_token_id": [7, 9], "max_new_tokens": 77}
TOKENIZER = {"model_max_length": 32768, "padding_side": "left"}
TEMPLATE = "{% for m in messages %}{{ m.content }}{% endfor %}"


def read(folder, name):
    return json.loads((folder / f"{name}.json").read_text())


def save_base(engine, folder):
    """Returns the job's keys for the model."""
    if engine == "built-in":
        published.save("glm-4.5", folder)
        return {}
    code, args = FAMILIES["Mixtral"]
    sizes = {key: value for key, value in args.items() if key != "family"}
    config = transformers.MixtralConfig(
        vocab_size=300, max_position_embeddings=32768, router_aux_loss_coef=0.02, **sizes
    )
    transformers.MixtralForCausalLM(config).save_pretrained(folder)
    return {"model.code": code, "model.args": args}


@pytest.mark.parametrize("engine", ["built-in", "pytorch"])
def test_a_fork_that_is_restored_from_the_archive_keeps_the_settings_of_a_folder_that_is_gone(
    tmp_path, engine
):
    base, data, archive, out = (tmp_path / name for name in ("base", "data", "archive", "out"))
    trimtab.prepare(data, {"json": Path(sysconfig.get_path("stdlib")) / "json"}, vocab=300)
    keys = {"steps": 1, "tokens_per_step": 128, "eval.tokens": 64, "model.seq_len": 32, "data.path": data}
    keys |= save_base(engine, base) | {"init.path": base}
    (base / "generation_config.json").write_text(json.dumps(GENERATION))
    (base / "tokenizer_config.json").write_text(json.dumps(TOKENIZER))
    (base / "chat_template.jinja").write_text(TEMPLATE)
    declared = read(base, "config")

    def on_a_pool(name, work):
        _program.run("cluster", "up", f"--dir={tmp_path / name}", "--hosts=2", f"--archive={archive}")
        try:
            return work(trimtab.Pool(tmp_path / name))
        finally:
            _program.run("cluster", "down", f"--dir={tmp_path / name}")

    def train(pool):
        parent = pool.submit(keys).wait(timeout=600)
        shutil.rmtree(base)
        parent.fork(id="fork", set={"steps": 2}).wait(timeout=600)
        (tmp_path / "fork.toml").write_text(pool._run("status", "fork")[0]["job_file"])
        pool.submit(tmp_path / "fork.toml", id="fork", set={"priority": 1})
        pool._run("archive", "fork")

    def restore(pool):
        pool._run("restore", "fork")
        pool.job("fork").export(out)
        return pool.job("fork").load()

    on_a_pool("first", train)
    model, tokenizer = on_a_pool("second", restore)

    config, generation = read(out, "config"), read(out, "generation_config")
    changed = {key for key in declared if key not in config or config[key] != declared[key]}
    assert changed <= {"torch_dtype", "num_nextn_predict_layers", "eos_token_id"}
    assert config.get("torch_dtype", "float32") == "float32" and not config.get("num_nextn_predict_layers")
    assert generation == GENERATION | {"eos_token_id": [tokenizer.eos_token_id, 7, 9]}
    assert model.config.max_position_embeddings == declared["max_position_embeddings"]
    assert {key: getattr(model.generation_config, key) for key in generation} == generation
    assert {key: getattr(tokenizer, key) for key in TOKENIZER} == TOKENIZER
    assert tokenizer.chat_template == TEMPLATE


@pytest.mark.parametrize("place", ["files", "config"])
def test_an_export_keeps_every_chat_template_of_its_folder(tmp_path, place):
    base, text, data, out = (tmp_path / name for name in ("base", "text", "data", "out"))
    sources = {"json": Path(sysconfig.get_path("stdlib")) / "json"}
    trimtab.prepare(text, sources, vocab=300)
    published.save("glm-4.5", base)
    tokenizer = transformers.PreTrainedTokenizerFast(tokenizer_file=str(text / "tokenizer.json"))
    tokenizer.chat_template = {name: name + TEMPLATE for name in ("default", "tool_use", "rag", "summary")}
    tokenizer.save_pretrained(base, save_jinja_files=place == "files")
    trimtab.prepare(data, sources, tokenizer=base)
    (tmp_path / "job.toml").write_text(
        'steps = 1\ntokens_per_step = 128\neval.tokens = 64\nmodel.seq_len = 32\ndata.path = "data"\ninit.path = "base"'
    )
    _program.run("run", str(tmp_path / "job.toml"), "--hosts=1", f"--dir={tmp_path / 'run'}")
    _program.run("export", "job", str(out), f"--dir={tmp_path / 'run'}")
    assert transformers.AutoTokenizer.from_pretrained(out).chat_template == tokenizer.chat_template
