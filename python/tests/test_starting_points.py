"""Jobs that name only an `init.path`: a folder, an address on S3, or a model on a mock of the hub."""

import functools
import json
import shutil
import subprocess
import sysconfig
import threading
import tomllib
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest
import random_models
import test_upcycle
import torch
import transformers
from families import FAMILIES
from safetensors.torch import load_file
from test_built_in_families import loss_in_transformers

import trimtab
from trimtab._job_file import settings
from trimtab._program import find_program

TEXT = Path(sysconfig.get_path("stdlib")) / "email"


@pytest.fixture(scope="module")
def root(tmp_path_factory):
    root = tmp_path_factory.mktemp("root")
    trimtab.prepare(root / "data", {"email": TEXT}, vocab=300)
    shutil.copy(root / "data/tokenizer.json", random_models.save("qwen3_moe", 1, root / "models/qwen"))
    return root


@pytest.fixture(scope="module")
def cluster(root):
    with trimtab.Cluster(root / "cluster", hosts=2, data_roots=[root]) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def keys(root):
    return {
        "steps": 2,
        "tokens_per_step": 512,
        "model.seq_len": 32,
        "eval.tokens": 512,
        "data.path": root / "data",
    }


@pytest.fixture(scope="module")
def from_the_folder(cluster, root, keys):
    return cluster.submit(keys | {"init.path": root / "models/qwen"}).wait(timeout=600)


@pytest.fixture
def hub(tmp_path, monkeypatch):
    """Serves files on loopback at the hub's addresses, and notes each request."""

    class Handler(SimpleHTTPRequestHandler):
        def log_request(self, *_):
            server.requests.append((self.path, self.headers["Authorization"]))

    def publish(name, commit, folder):
        files = shutil.copytree(folder, tmp_path / f"hub/{name}/resolve/{commit}")
        (files / "modeling.py").write_text("raise SystemExit")
        listing = {"sha": commit, "siblings": [{"rfilename": it.name} for it in files.iterdir()]}
        (revisions := tmp_path / f"hub/api/models/{name}/revision").mkdir(parents=True, exist_ok=True)
        for revision in ("main", commit):
            (revisions / revision).write_text(json.dumps(listing))

    with ThreadingHTTPServer(
        ("127.0.0.1", 0), functools.partial(Handler, directory=tmp_path / "hub")
    ) as server:
        server.publish, server.requests = publish, []
        threading.Thread(target=server.serve_forever, daemon=True).start()
        monkeypatch.setenv("HF_ENDPOINT", f"http://127.0.0.1:{server.server_port}")
        monkeypatch.setenv("HF_TOKEN", "test")
        monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
        for name in ("HF_HUB_OFFLINE", "TRIMTAB_MODEL_CACHE"):
            monkeypatch.delenv(name, raising=False)
        yield server
        server.shutdown()


def run(keys, folder):
    """The last step's record, and what the command said."""
    sets = [f"--set={it}" for it in settings(keys)]
    command = [find_program(), "run", "/dev/null", *sets, "--hosts=1", f"--dir={folder}", "--json"]
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    assert done.returncode == 0, done.stderr
    return json.loads(done.stdout.splitlines()[-1]), done.stderr


def test_a_new_job_leaves_routing_alone_at_a_rate_for_tuning_and_so_does_its_fork(cluster, from_the_folder):
    fork = from_the_folder.fork(set={"steps": 3}).wait(timeout=600)
    layers = [layer for layers in fork.steps().layers for layer in layers]
    assert not any(layer["dropped"] or layer["rerouted"] or layer["overridden"] for layer in layers)
    assert max(layers[-1]["demand"]) > 1.25 * sum(layers[-1]["demand"]) / len(layers[-1]["demand"])
    assert tomllib.loads(cluster._run("status", fork.id)[0]["job_file"])["optimizer"]["lr"] == 2e-5


def test_a_job_that_named_the_defaults_of_pre_training_is_not_taken_for_one_that_does_not(
    cluster, root, keys, from_the_folder
):
    keys = keys | {"init.path": root / "models/qwen"}
    earlier = {"optimizer.lr": 3e-3, "balance": {"controller": "steer", "capacity_factor": 1.25}}
    digest = cluster.submit(keys | earlier, id="earlier").wait(timeout=600).status().digest
    assert (
        cluster.submit(keys | earlier, id="earlier").status().digest
        == digest
        != from_the_folder.status().digest
    )
    for other in (keys, keys | {"optimizer.lr": 2e-5}):
        with pytest.raises(trimtab.BadInput):
            cluster.submit(other, id="earlier")


def test_a_folder_that_only_the_pool_has_needs_no_sizes_and_comes_before_the_hub(
    cluster, keys, from_the_folder, hub
):
    job = cluster.submit(keys | {"init.path": "models/qwen"}).wait(timeout=600)
    assert job.status().digest == from_the_folder.status().digest and not hub.requests


def test_a_name_on_the_hub_is_pinned_to_what_was_first_fetched(
    cluster, root, keys, from_the_folder, hub, tmp_path, monkeypatch
):
    keys, digest = keys | {"init.path": "lab/qwen"}, from_the_folder.status().digest
    hub.publish("lab/qwen", "c1", root / "models/qwen")
    trimtab.prepare(tmp_path / "data", {"email": TEXT}, tokenizer="lab/qwen")
    assert not any(path.endswith(".safetensors") for path, _ in hub.requests)
    record, said = run(keys, tmp_path / "first")
    assert record["digest"] == digest and "the built-in engine trains" in said
    assert all(token == "Bearer test" and not path.endswith(".py") for path, token in hub.requests)

    later = random_models.load(random_models.save("mixtral", 1, tmp_path / "mixtral"))
    later.save_pretrained(tmp_path / "sharded", max_shard_size="200KB")
    hub.publish("lab/qwen", "c2", tmp_path / "sharded")
    hub.requests.clear()
    assert run(keys, tmp_path / "second")[0]["digest"] == digest and not hub.requests

    with pytest.raises(trimtab.BadInput, match="set TRIMTAB_MODEL_CACHE"):
        cluster.submit(keys)
    monkeypatch.setenv("TRIMTAB_MODEL_CACHE", str(root / "fetched"))
    assert cluster.submit(keys | {"init.path": "lab/qwen@c1"}).wait(timeout=600).status().digest == digest
    assert cluster.submit(keys).wait(timeout=600).load()[0].config.model_type == "mixtral"
    with pytest.raises(trimtab.BadInput, match="404"):
        cluster.submit(keys | {"init.path": "lab/missing"})


def test_another_class_trains_in_the_pytorch_engine_and_so_does_its_export(keys, tmp_path):
    sizes = {key: value for key, value in FAMILIES["Qwen3Moe"][1].items() if key != "family"}
    config = transformers.Qwen2MoeConfig(vocab_size=320, shared_expert_intermediate_size=16, **sizes)
    transformers.Qwen2MoeForCausalLM(config).bfloat16().save_pretrained(tmp_path / "base")
    record, said = run(keys | {"init.path": tmp_path / "base", "optimizer.lr": 0.01}, tmp_path / "run")
    assert "the PyTorch engine trains" in said
    command = [find_program(), "export", "job", tmp_path / "out", f"--dir={tmp_path / 'run'}"]
    assert "warning" not in subprocess.run(command, capture_output=True, text=True, check=True).stderr
    stock = transformers.AutoModelForCausalLM.from_pretrained(tmp_path / "out")
    assert loss_in_transformers(stock, keys) == pytest.approx(record["heldout_loss"], rel=5e-4)
    again, _ = run(keys | {"init.path": tmp_path / "out", "optimizer.lr": 0}, tmp_path / "again")
    assert again["heldout_loss"] == record["heldout_loss"]


def test_a_key_that_the_built_in_engine_lacks_is_refused_with_a_remedy_that_works(
    cluster, root, keys, tmp_path
):
    base = random_models.save("mixtral", 2, root / "windowed")
    config = json.loads((base / "config.json").read_text())
    (base / "config.json").write_text(json.dumps(config | {"sliding_window": 8}))
    with pytest.raises(trimtab.BadInput, match=r'sliding_window = 8.*model.code = "transformers:auto"'):
        cluster.submit(keys | {"init.path": base})
    job = cluster.submit(keys | {"init.path": base, "model.code": "transformers:auto"}).wait(timeout=600)
    job.export(tmp_path, dtype="bf16")
    stock = transformers.AutoModelForCausalLM.from_pretrained(tmp_path, experts_implementation="eager")
    assert (stock.dtype, stock.config.sliding_window) == (torch.bfloat16, 8)
    assert loss_in_transformers(stock.float(), keys) == pytest.approx(job.steps().heldout_loss[2], rel=2e-3)


@pytest.mark.parametrize("family", ["deepseek_v3", "granitemoe"])
def test_an_export_in_bfloat16_is_rounded_as_in_pytorch_but_for_the_routers(cluster, keys, tmp_path, family):
    job = cluster.submit(keys | {"model": {"family": family, "experts": 5, "expert_width": 7}}).wait(
        timeout=600
    )
    for dtype in ("f32", "bf16"):
        job.export(tmp_path / dtype, dtype=dtype)
    exact, rounded = (load_file(tmp_path / dtype / "model.safetensors") for dtype in ("f32", "bf16"))
    kept = ("e_score_correction_bias", ".gate.weight", ".router.layer.weight")
    wanted = {name: it if name.endswith(kept) else it.bfloat16() for name, it in exact.items()}
    torch.testing.assert_close(rounded, wanted, rtol=0, atol=0)
    load = transformers.AutoModelForCausalLM.from_pretrained
    ours, theirs = (load(tmp_path / it, dtype="bfloat16").state_dict() for it in ("bf16", "f32"))
    torch.testing.assert_close(ours, theirs, rtol=0, atol=0)


SCALED_MIXTRAL = """
import transformers

def model(vocab):
    sizes = dict(hidden_size=16, intermediate_size=16, num_hidden_layers=1, num_attention_heads=2, num_key_value_heads=2)
    model = transformers.MixtralForCausalLM(transformers.MixtralConfig(vocab_size=vocab, **sizes))
    model.lm_head.register_forward_hook(lambda module, inputs, output: 4 * output)
    return model
"""


def test_the_export_of_an_own_model_is_not_trained_as_its_class(cluster, root, keys, tmp_path):
    (tmp_path / "model.py").write_text(SCALED_MIXTRAL)
    cluster.submit(keys | {"model.code": tmp_path}).wait(timeout=600).export(root / "scaled")
    with pytest.raises(trimtab.BadInput, match="export of a job with its own model"):
        cluster.submit(keys | {"init.path": root / "scaled"})


def test_a_config_may_have_the_infinity_that_python_writes(keys, tmp_path):
    sizes = {
        "num_local_experts": 4,
        "shared_intermediate_size": 16,
        "mamba_n_heads": 4,
        "mamba_d_state": 8,
        "mamba_chunk_size": 32,
    }
    base = test_upcycle.save(
        tmp_path / "base", "granitemoehybrid", layer_types=["mamba", "attention"], **sizes
    )
    digest = run(keys | {"init.path": base}, tmp_path / "first")[0]["digest"]
    test_upcycle.edit_config(base, time_step_limit=[0.0, float("inf")])
    assert run(keys | {"init.path": base}, tmp_path / "second")[0]["digest"] == digest


@pytest.mark.parametrize("family", random_models.BUILT_IN)
def test_a_folder_with_stacked_experts_is_the_same_model(cluster, root, keys, family):
    published, stacked = (
        random_models.save(family, 1, root / f"published/{family}"),
        root / f"stacked/{family}",
    )
    random_models.load(published).save_pretrained(stacked, save_original_format=False)
    jobs = [cluster.submit(keys | {"init.path": it}).wait(timeout=600) for it in (published, stacked)]
    assert jobs[0].status().digest == jobs[1].status().digest


LONGROPE = {"original_max_position_embeddings": 16, "short_factor": [1.0] * 6, "long_factor": [9.0] * 6}


@pytest.mark.parametrize("kind, context, rope", [("longrope", 64, LONGROPE), ("dynamic", 16, {})])
def test_a_rope_that_follows_the_length_trains_beyond_its_first_context(
    cluster, root, keys, kind, context, rope
):
    rope = rope | {"rope_type": kind, "factor": 4.0, "rope_theta": 100.0}
    base = test_upcycle.save(
        root / kind, "mixtral", head_dim=12, max_position_embeddings=context, rope_parameters=rope
    )
    job = cluster.submit(
        keys | {"init.path": base, "model.code": "transformers:auto", "exchange.precision": "f32"}
    )
    tokens = torch.from_numpy(trimtab.Batches(keys).train(1).tokens)
    loss = torch.nn.functional.cross_entropy(
        test_upcycle.logits(base, tokens[:, :-1]).transpose(1, 2), tokens[:, 1:]
    )
    assert job.wait(timeout=600).steps().loss.iloc[0] == pytest.approx(float(loss), rel=1e-5)
    assert job.load()[0].config.rope_parameters["rope_type"] == kind


@pytest.mark.parametrize("code", [None, "transformers:auto"])
def test_a_job_is_submitted_again_once_its_folder_is_gone(cluster, root, keys, code):
    name = "stock" if code else "built-in"
    job = keys | {
        "init.path": shutil.copytree(root / "models/qwen", root / name),
        "lora": None if code else {},
        "model.code": code,
    }
    digest = cluster.submit(job, id=name).wait(timeout=600).status().digest
    shutil.rmtree(root / name)
    assert cluster.submit(job | {"save.every": 5}, id=name).status().digest == digest


def test_a_job_warns_of_records_that_an_earlier_release_took_for_text(cluster, root, keys):
    (root / "records.txt").write_text('{"body": "some words"}\n' * 2000)
    trimtab.prepare(data := root / "earlier", {"records": root / "records.txt"}, vocab=256)
    manifest = json.loads((data / "dataset.json").read_text())
    del manifest["named_tokens"], manifest["sources"][0]["preparer"]
    (data / "dataset.json").write_text(json.dumps(manifest))
    with pytest.warns(trimtab.TrimtabWarning, match="records of JSON as text in its source records"):
        cluster.submit(keys | {"data.path": data}).wait(timeout=600)
