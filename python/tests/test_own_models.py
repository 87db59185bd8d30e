"""Users' own models as real jobs, against the same models in plain PyTorch."""

import json
import re
import shutil
import subprocess
import tomllib
import urllib.request
from pathlib import Path

import pytest
import torch
import torch.nn.functional as F
import transformers
from families import FAMILIES
from research_models import COMMON
from safetensors.torch import load_file, save_file
from test_research_models import KEYS

import trimtab
from trimtab._job_file import settings
from trimtab._program import find_program
from trimtab.torch import from_pretrained
from trimtab.torch._model import import_code

VOCAB = 256
EXACT = {"exchange.precision": "f32"}
# After one step of this optimizer, an export holds the step's gradients.
GRADIENTS_AS_WEIGHTS = """
import torch

class Copy(torch.optim.Optimizer):
    def step(self):
        for weight in self.param_groups[0]["params"]:
            weight.data.copy_(weight.grad)

def optimizer(named_parameters):
    return Copy(named_parameters, {"lr": 0.0})
"""


@pytest.fixture(scope="module")
def root(tmp_path_factory):
    root = tmp_path_factory.mktemp("own_models")
    (root / "text").mkdir()
    shutil.copy(Path(__file__).parents[2] / "LICENSE", root / "text" / "license.txt")
    trimtab.prepare(root / "data", {"text": root / "text"}, vocab=VOCAB)
    return root


@pytest.fixture(scope="module")
def pool(root):
    with trimtab.Cluster(root / "cluster", hosts=3, data_roots=[root]) as cluster:
        yield cluster


def job_of(root, name, changes=None):
    code, args = FAMILIES[name]
    model = {"model.code": code, "model.args": args, "model.seq_len": 32}
    keys = {"steps": 6, "tokens_per_step": 1024, "hosts": 2, "eval.tokens": 1024, "data.path": root / "data"}
    return model | keys | (changes or {})


def mean_loss(model, sequences):
    tokens = torch.from_numpy(sequences.tokens)
    output = model(tokens[:, :-1])
    return F.cross_entropy(getattr(output, "logits", output).flatten(0, 1), tokens[:, 1:].flatten())


def saved(model, folder):
    """The tensors that the model's own way of saving writes."""
    if hasattr(model, "save_pretrained"):
        model.save_pretrained(folder)
    else:
        folder.mkdir()
        save_file(model.state_dict(), folder / "model.safetensors")
    return load_file(folder / "model.safetensors")


@pytest.mark.parametrize("name", FAMILIES)
def test_gradients_are_those_of_the_untouched_model(name, root, pool):
    (original, args), folder = FAMILIES[name], root / name
    shutil.copytree(original, folder / "code")
    with open(folder / "code" / "model.py", "a") as file:
        file.write(GRADIENTS_AS_WEIGHTS)
    if name != "handwritten":
        # Sums are integers with a step of about 2^-29 of a chunk's largest gradient, so no tensor's may be tiny.
        args = args | {"initializer_range": 0.2}
    torch.manual_seed(0)
    plain = import_code(original).model(VOCAB, **args).train()
    biases = {key: it.uniform_(-0.1, 0.1) for key, it in plain.named_buffers() if key.endswith("_bias")}
    saved(plain, folder / "initial")

    keys = {"steps": 1, "model.code": folder / "code", "model.args": args, "init.path": folder / "initial"}
    keys |= {"balance": {"controller": "none", "capacity_factor": float("inf")}}
    keys = job_of(root, name, keys | EXACT | {"optimizer.clip_norm": float("inf")})
    job = pool.submit(keys).wait()
    job.export(folder / "export")
    ours = load_file(folder / "export" / "model.safetensors")

    loss = mean_loss(plain, trimtab.Batches(keys).train(1))
    loss.backward()
    for weight in plain.parameters():
        weight.data.copy_(0 if weight.grad is None else weight.grad)
    theirs = saved(plain, folder / "gradients")
    assert job.steps().loss[1] == pytest.approx(loss.item(), rel=1e-6)
    assert all(key.endswith("steering.bias") for key in ours.keys() - theirs.keys())
    assert all(torch.equal(ours[key], bias) for key, bias in biases.items())
    errors = {key: float((ours[key] - it).norm() / it.norm().clamp(min=1e-30)) for key, it in theirs.items()}
    worst = max(errors, key=errors.get)
    print(f"{name}: {errors[worst]:.1e} in {worst}")
    assert errors[worst] < 1e-5, worst


def test_a_model_too_large_to_check_whole_trains_and_status_says_so(root, pool):
    sizes = {"model.args.num_experts": 64, "model.args.intermediate_size": 4096, "tokens_per_step": 64}
    keys = job_of(root, "Olmoe", sizes | {"steps": 1, "eval.tokens": 32, "torch.memory_mib": 1536})
    (note,) = pool._run("status", pool.submit(keys).wait().id)[0]["model_notes"]
    assert "mlp.experts" in note and "were not checked against plain PyTorch" in note


@pytest.mark.parametrize("name", ["Mixtral", "DeepseekV3", "GptOss", "handwritten"])
def test_an_export_keeps_the_bias_and_has_the_jobs_heldout_loss(name, root, pool):
    keys, folder = job_of(root, name, EXACT), root / f"{name}-trained"
    job = pool.submit(keys).wait()
    command = [find_program(), "export", job.id, folder, "--dir", pool.dir]
    said = subprocess.run(command, capture_output=True, text=True, check=True)
    expected, heldout = pytest.approx(job.steps().heldout_loss[6], rel=1e-5), trimtab.Batches(keys).heldout()
    model = from_pretrained(folder)
    assert mean_loss(model, heldout).item() == expected
    assert "no place for the router's bias" not in said.stderr
    if name != "handwritten":
        stock, report = transformers.AutoModelForCausalLM.from_pretrained(folder, output_loading_info=True)
        assert not report["missing_keys"] and not report["unexpected_keys"]
        tokens = torch.from_numpy(heldout.tokens)
        assert torch.allclose(stock(tokens).logits, model(tokens).logits, atol=1e-4)


@pytest.fixture(scope="module")
def lossy(root):
    """Dropout in the experts, and a capacity that drops assignments."""
    changes = {"model.args.dropout": 0.1, "balance.capacity_factor": 1.0, "save.keep_every": 3}
    return job_of(root, "handwritten", changes | {"balance.overflow": "drop"})


@pytest.fixture(scope="module")
def parent(pool, lossy):
    return pool.submit(lossy).wait()


def test_every_drop_is_logged_and_the_job_verifies(pool, parent):
    assert len(parent.drops()) == parent.steps().dropped.sum() > 0
    pool._run("verify", parent.id)


def test_a_fork_on_more_hosts_that_saves_less_often_has_its_parents_bits(parent):
    fork = parent.fork(3, hosts=3, set={"min_hosts": 3, "save.every": 3}).wait()
    assert len(fork.steps().layers[6][0]["host_load"]) == 3
    assert fork.status().digest == parent.status().digest
    assert fork.drops().equals(parent.drops())
    with pytest.raises(trimtab.BadInput, match="model.args.width"):
        parent.fork(set={"model.args.width": 8})


def test_a_fork_cannot_be_given_other_code(parent, root):
    with pytest.raises(trimtab.BadInput, match="model.code.* a fork cannot change it"):
        parent.fork(set={"model.code": root / "other-code"})


def test_a_job_starts_from_another_jobs_weights_and_bias(pool, lossy, parent, root):
    parent.export(root / "parent")
    start = {"steps": 1, "init.path": root / "parent"}
    with pytest.raises(trimtab.BadInput, match="has width = 48 in its config.json"):
        pool.submit(lossy, set=start | {"model.args.width": 8})
    at_rest = {"optimizer.lr": 1e-30, "balance.controller": "none"}
    child = pool.submit(lossy, set=start | at_rest).wait()
    child.export(root / "child")
    before, after = (load_file(root / it / "model.safetensors") for it in ("parent", "child"))
    assert before["blocks.0.experts.selection_bias"].abs().max() > 0
    torch.testing.assert_close(after, before, rtol=0, atol=1e-20)


def test_a_dry_run_and_the_dashboard_know_the_models_sizes(pool, lossy, parent):
    overrides = [f"--set={it}" for it in settings(lossy)]
    (estimate,) = pool._run("submit", "/dev/null", "--dry-run", *overrides)
    model, _ = parent.load()
    assert estimate["parameters"] == sum(weight.numel() for weight in model.parameters())
    cluster = json.loads(Path(pool.dir, "cluster.json").read_text())
    request = urllib.request.Request(f"{cluster['url']}/v1/jobs/{parent.id}/timeline?layer=1")
    request.add_header("Authorization", f"Bearer {cluster['token']}")
    with urllib.request.urlopen(request) as response:
        timeline = json.load(response)
    assert [point["loss"] for point in timeline["points"]] == pytest.approx(list(parent.steps().loss))


def test_a_job_with_an_earlier_versions_probe_and_its_fork_are_submitted_again(pool, lossy, parent, tmp_path):
    def call(path, body=None):
        cluster = json.loads(Path(pool.dir, "cluster.json").read_text())
        headers = {"Authorization": f"Bearer {cluster['token']}", "Content-Type": "application/json"}
        if body is not None:
            headers["Trimtab-Sequencer"] = json.loads(call("sequencer"))["sequencer"]
        request = urllib.request.Request(f"{cluster['url']}/v1/{path}", body, headers)
        with urllib.request.urlopen(request) as response:
            return response.read().decode()

    def job_file_of(id):
        return json.loads(call(f"jobs/{id}/report"))["job_file"]

    # As if another version had described the same model in other words.
    bound = job_file_of(parent.id)
    probe = tomllib.loads(bound)["torch"]["probe"]
    probe["checkpoint"] += " "
    sections = (it for it in re.split(r"(?m)^(?=\[)", bound) if not re.match(r"\[+torch\.probe", it))
    job_file, code = re.sub(r"(?m)^digest = .*", "", "".join(sections)), call(f"jobs/{parent.id}/export/code")
    call("jobs", json.dumps({"id": "old", "job_file": job_file, "code": code, "probe": probe}).encode())

    old = pool.submit(lossy, id="old", set={"priority": 3}).wait()
    with pytest.raises(trimtab.BadInput, match="belongs to another job"):
        pool.submit(lossy, id="old", set={"seed": 99})
    fork = old.fork(set={"optimizer.lr": 1e-4})
    (tmp_path / "fork.toml").write_text(job_file_of(fork.id))
    pool.submit(tmp_path / "fork.toml", id=fork.id, set={"priority": 4})
    for job, priority in (old, 3), (fork, 4):
        now = tomllib.loads(job_file_of(job.id))
        assert (now["priority"], now["torch"]["probe"]) == (priority, probe)


def test_weights_are_refused_for_a_hand_written_model_with_another_token_id(pool, root, tmp_path):
    (tmp_path / "model.py").write_text(COMMON + "def model(vocab, reset_token_id):\n    return fill(Net(vocab))\n")
    keys = KEYS | {"steps": 1, "data.path": root / "data", "model.code": tmp_path, "model.args.reset_token_id": 10}
    pool.submit(keys).wait().export(root / "resets")
    keys |= {"init.path": root / "resets"}
    with pytest.raises(trimtab.BadInput, match="has reset_token_id = 10 in its config.json"):
        pool.submit(keys | {"model.args.reset_token_id": 32})
    pool.submit(keys).wait()
