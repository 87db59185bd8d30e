"""Exports in transformers, and jobs that start from them, on a real local cluster."""

import filecmp
import functools
import json
import shutil
import sysconfig
import time
import urllib.error
import urllib.request
from pathlib import Path

import published
import pytest
import safetensors.torch
import torch
import transformers
from tiny_classes import families, tiny

import trimtab
from trimtab import _program

LIBRARY = Path(sysconfig.get_path("stdlib"))
FILES = ["config.json", "model.safetensors", "tokenizer.json", "tokenizer_config.json"]
MODEL = {"hidden": 48, "heads": 3, "seq_len": 50, "experts": 7, "expert_width": 40}
FROZEN = {"steps": 1, "optimizer.lr": 0, "balance.controller": "none"}


@pytest.fixture(scope="module")
def root(tmp_path_factory):
    root = tmp_path_factory.mktemp("root")
    trimtab.prepare(root / "data", {"email": LIBRARY / "email", "json": LIBRARY / "json"}, vocab=300)
    return root


@pytest.fixture(scope="module")
def cluster(root, tmp_path_factory):
    with trimtab.Cluster(tmp_path_factory.mktemp("cluster"), hosts=3, data_roots=[root]) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def spec(root):
    mixture = [
        {"from_step": 1, "weights": {"email": 1}},
        {"from_step": 20, "weights": {"email": 0.3, "json": 0.7}},
    ]
    data = {"path": root / "data", "mixture": mixture}
    return {"steps": 30, "tokens_per_step": 2000, "model": MODEL, "data": data, "save.keep_every": 10}


@pytest.fixture(scope="module")
def trained(cluster, spec, root):
    job = cluster.submit(spec, set={"name": "trained"}).wait(timeout=600)
    job.export(root / "trained")
    return job


def wait_until(job, holds):
    deadline = time.monotonic() + 120
    while not holds(status := job.status()):
        assert time.monotonic() < deadline, status
        time.sleep(0.05)
    return status


def same_files(first, second, files=FILES):
    return filecmp.cmpfiles(first, second, files, shallow=False)[0] == files


def same_but_for_the_keys_of(source, first, second):
    """`second` was imported from `source`, whose config.json has more keys than that of `first` if transformers saved it."""
    declared, before, after = (json.loads((it / "config.json").read_text()) for it in (source, first, second))
    declared.pop("transformers_version", None)
    # An export has no layers for multi-token prediction.
    declared |= {key: 0 for key in ["num_nextn_predict_layers"] if declared.get(key)}
    assert after == before | declared
    return same_files(first, second, FILES if source == first else FILES[1:])


@pytest.mark.parametrize("gate", ["softmax", "sigmoid"])
@pytest.mark.parametrize("sizes", [{}, {"top_k": 1, "shared_experts": 2}])
def test_transformers_gets_the_same_heldout_loss(cluster, spec, sizes, gate):
    keys = {"model": sizes | {"gate": gate}, "eval.every": 10}
    job, batches = cluster.submit(spec, set=keys).wait(timeout=600), trimtab.Batches(spec, keys)
    tokens, sources = map(torch.from_numpy, batches.heldout())
    for step in (10, 30):
        model, _ = job.load(step)
        with torch.no_grad():
            logits = model(tokens[:, :-1]).logits.transpose(1, 2)
        losses = torch.nn.functional.cross_entropy(logits, tokens[:, 1:], reduction="none")
        loss = sum(
            share * losses[sources == s].mean() for s, share in enumerate(batches.mixture(step).values())
        )
        assert float(loss) == pytest.approx(job.steps().heldout_loss[step], abs=1e-3)


def test_an_export_loads_whole_and_its_tokenizer_gives_the_prepared_tokens(trained, root):
    _, loading = transformers.AutoModelForCausalLM.from_pretrained(root / "trained", output_loading_info=True)
    assert not any(loading.values())
    tokenizer = transformers.AutoTokenizer.from_pretrained(root / "trained")
    text = (LIBRARY / "json" / "__init__.py").read_text()
    ids = tokenizer(text).input_ids
    assert tokenizer.decode(ids) == text
    keys = {"steps": 1, "data": {"path": root / "data", "order": "sequential"}}
    only_json = {"data.mixture": [{"from_step": 1, "weights": {"json": 1}}]}
    assert trimtab.Batches(keys, only_json).train(1).tokens[0].tolist() == ids[:129]


@pytest.mark.parametrize("gate", ["softmax", "sigmoid"])
@pytest.mark.parametrize("resaved", [False, True])
def test_export_import_export_is_bit_identical(cluster, spec, root, tmp_path, resaved, gate):
    spec = spec | {"model": MODEL | {"gate": gate}}
    source = exported = root / f"{gate}-{resaved}"
    cluster.submit(spec, set={"steps": 3}).wait(timeout=600).export(exported)
    if resaved:
        model = transformers.AutoModelForCausalLM.from_pretrained(source)
        model.save_pretrained(source := root / f"{gate}-resaved", max_shard_size="100KB")
        assert (source / "model.safetensors.index.json").exists()
    cluster.submit(spec, hosts=2, set={**FROZEN, "init.path": source}).wait(timeout=600).export(tmp_path)
    assert same_but_for_the_keys_of(source, exported, tmp_path)


@pytest.mark.parametrize("name, kind", [("glm-4.5", "muon"), ("ernie-4.5", "adamw")])
def test_a_published_model_trains_alike_on_1_and_5_hosts_and_exports(cluster, root, tmp_path, name, kind):
    folder, job_file = published.save(name, root / name), tmp_path / "job.toml"
    job_file.write_text(f"""
        steps = 4
        tokens_per_step = 4000
        data.path = "{root / "data"}"
        init.path = "{folder}"
        model = {{ seq_len = 50, document_mask = true }}
        balance.controller = "steer"
        optimizer = {{ kind = "{kind}", lr = 0.003, schedule = "cosine", warmup_steps = 1, z_loss = 1e-4 }}
    """)
    one, five = (
        _program.run("run", job_file, f"--dir={tmp_path / str(hosts)}", f"--hosts={hosts}")
        for hosts in (1, 5)
    )
    assert [record["digest"] for record in one] == [record["digest"] for record in five]
    assert len(five[-1]["layers"][0]["host_load"]) == 5 and five[-1]["loss"] < five[0]["loss"]

    cluster.submit(job_file, set=FROZEN).wait(timeout=600).export(tmp_path / "export")
    theirs, ours = (
        transformers.AutoModelForCausalLM.from_pretrained(path, dtype=torch.float32)
        for path in (folder, tmp_path / "export")
    )
    torch.testing.assert_close(ours.state_dict(), theirs.state_dict(), rtol=0, atol=0)
    tokens = torch.arange(50)[None]
    assert torch.equal(ours(tokens).logits, theirs(tokens).logits)


def test_a_job_starts_from_another_jobs_kept_step_on_any_number_of_hosts(cluster, spec, trained, root):
    trained.export(root / "step-20", step=20)
    on_two, on_three = (
        cluster.submit(spec, hosts=hosts, set={"steps": 3, "init.path": root / "step-20"}) for hosts in (2, 3)
    )
    assert on_two.wait(timeout=600).status().digest == on_three.wait(timeout=600).status().digest
    assert on_two.steps().loss[1] < trained.steps().loss[1] - 0.3


def test_a_running_job_exports_a_whole_step(cluster, spec, tmp_path):
    job = cluster.submit(spec, set={"steps": 2000, "save.keep_every": 1})
    wait_until(job, lambda status: status.saved_step >= 2)
    step = job.export(tmp_path / "running")
    job.cancel()
    job.export(tmp_path / "stopped", step)
    assert same_files(tmp_path / "running", tmp_path / "stopped")
    assert step < 2000
    with pytest.raises(trimtab.JobFailed, match="cancelled"):
        job.wait()


def test_weights_that_change_after_submission_are_never_trained_on(spec, trained, root, tmp_path):
    folder = shutil.copytree(root / "trained", root / "changing")
    with trimtab.Cluster(tmp_path, hosts=2) as cluster:
        pass
    job = cluster.submit(spec, set={"steps": 1, "init.path": folder})
    tensors = safetensors.torch.load_file(root / "trained" / "model.safetensors")
    tensors["model.layers.1.mlp.experts.5.up_proj.weight"][3, 3] += 1e-3
    safetensors.torch.save_file(tensors, folder / "model.safetensors")
    with cluster:
        status = wait_until(job, lambda status: status.saved_step or "init.path" in (status.reason or ""))
    assert status.saved_step == 0


def test_bad_input_names_the_key_or_file(cluster, spec, trained, root, tmp_path):
    trimtab.prepare(root / "other", {"email": LIBRARY / "json", "json": LIBRARY / "json"}, vocab=300)
    cut = shutil.copytree(root / "trained", root / "cut") / "model.safetensors"
    cut.write_bytes(cut.read_bytes()[:-4])
    config = json.loads((root / "trained" / "config.json").read_text())
    for name, edit in [("yarn", {"rope_scaling": {"type": "yarn"}}), ("grouped", {"num_key_value_heads": 1})]:
        (shutil.copytree(root / "trained", root / name) / "config.json").write_text(json.dumps(config | edit))
    tensors = safetensors.torch.load_file(root / "trained" / "model.safetensors")
    tensors["model.layers.7.input_layernorm.weight"] = tensors["model.norm.weight"].clone()
    safetensors.torch.save_file(
        tensors, shutil.copytree(root / "trained", root / "more") / "model.safetensors"
    )
    for keys, complaint in [
        ({"init.path": root / "more"}, "has model.layers.7.input_layernorm.weight .* does not use"),
        ({"init.path": root / "trained", "model.rope_theta": 5e5}, "computes something else.*rope_theta"),
        ({"init.path": root / "trained", "model.top_k": 3}, "computes something else.*top_k"),
        ({"init.path": root / "yarn"}, "config.json has rope_scaling = .*missing field `factor`"),
        ({"init.path": root / "grouped"}, "has no tensor model.layers.0.self_attn.k_proj.weight"),
        ({"model.vocab": 299}, "`model.vocab` is 299"),
        ({"model.gate": "softmax", "model.qk_norm": True}, "`model.qk_norm` does not exist"),
        ({"init.path": root / "trained", "model.experts": 8}, "set model.experts = 7"),
        ({"init.path": root / "trained", "data.path": root / "other"}, "another tokenizer"),
        ({"init.path": root / "cut"}, "model.safetensors cannot be read"),
        ({"init.path": shutil.copytree(root / "trained", tmp_path / "outside")}, "--data-root"),
        ({"init": {"job": "trained", "step": 11}}, "`init.job` no longer exists"),
    ]:
        with pytest.raises(trimtab.BadInput, match=complaint):
            cluster.submit(spec, set=keys)
    with pytest.raises(trimtab.BadInput, match="not an empty folder"):
        trained.export(root / "trained")
    with pytest.raises(trimtab.BadInput, match="not kept"):
        trained.export(tmp_path / "none", step=11)
    assert [path.name for path in tmp_path.iterdir()] == ["outside"]


def test_a_folder_that_was_written_twice_loads_as_in_transformers_or_is_refused(
    cluster, spec, trained, root, tmp_path
):
    model = transformers.AutoModelForCausalLM.from_pretrained(root / "trained")
    model.save_pretrained(folder := root / "twice", max_shard_size="100KB")
    keys = {**FROZEN, "init.path": folder}

    def is_refused(complaint):
        with pytest.raises(trimtab.BadInput, match=complaint):
            cluster.submit(spec, set=keys)

    first, *_, last = sorted(folder.glob("model-*"))
    shutil.copy(first, last)
    is_refused("so has another shard")
    shutil.copy(root / "trained" / "model.safetensors", folder)
    is_refused("has both model.safetensors and shards")
    for shard in folder.glob("model-*"):
        shard.unlink()
    cluster.submit(spec, set=keys).wait(timeout=600).export(tmp_path)
    assert same_but_for_the_keys_of(folder, root / "trained", tmp_path)
    (folder / "adapter_config.json").write_text("{}")
    is_refused("merge the adapter")


def ask_for_weights(job, headers, query="", method="GET"):
    listing = json.loads(Path(job.pool.dir, "cluster.json").read_text())
    url = f"{listing['url']}/v1/jobs/{job.id}/export/model.safetensors{query}"
    headers = headers | {"Authorization": f"Bearer {listing['token']}"}
    with urllib.request.urlopen(urllib.request.Request(url, headers=headers, method=method)) as answer:
        return answer.status, answer.headers["ETag"], answer.read()


def test_a_download_of_a_running_jobs_newest_step_goes_on_in_another_connection(cluster, spec):
    job = cluster.submit(spec, set={"steps": 100_000, "save.keep_every": 100_000})
    try:
        wait_until(job, lambda status: status.saved_step)
        (_, tag, _), step = ask_for_weights(job, {}), job.status().saved_step
        wait_until(job, lambda status: status.saved_step > step)
        assert ask_for_weights(job, {"Range": "bytes=9-", "If-Range": tag})[0] == 206
    finally:
        job.cancel()


def test_a_held_step_is_sent_unchanged_and_is_let_go_once_the_export_is_complete(cluster, spec, tmp_path):
    job = cluster.submit(spec, set={"steps": 100_000, "save.keep_every": 100_000})
    try:
        wait_until(job, lambda status: status.saved_step)
        _, tag, whole = ask_for_weights(job, {})
        for first in (9, len(whole) // 2):
            step = job.status().saved_step
            wait_until(job, lambda status: status.saved_step > step + 1)
            rest = {"Range": f"bytes={first}-", "If-Range": tag}
            assert ask_for_weights(job, rest) == (206, tag, whole[first:])
        job.export(tmp_path)
        assert ask_for_weights(job, rest)[0] == 200
    finally:
        job.cancel()


def test_a_download_of_weights_goes_on_from_any_byte_of_the_same_file(trained, root):
    ask = functools.partial(ask_for_weights, trained)
    whole, (_, tag, _) = (root / "trained" / "model.safetensors").read_bytes(), ask({})
    for first in (1, 8 + int.from_bytes(whole[:8], "little"), len(whole) // 2 + 1, len(whole) - 1):
        assert ask({"Range": f"bytes={first}-", "If-Range": tag}) == (206, tag, whole[first:])
    status, _, other = ask({"Range": "bytes=9-", "If-Range": tag}, "?step=10")
    assert (status, len(other)) == (200, len(whole))
    with pytest.raises(urllib.error.HTTPError, match="405") as refusal:
        ask({}, method="PUT")
    assert "no such method" in json.load(refusal.value)["error"]


def test_an_export_tokenizes_as_its_data_whatever_its_family_does(cluster, root, tmp_path):
    model = {"code": Path(__file__).parents[2] / "examples/models/stock", "args": tiny("Qwen3_5Moe")}
    keys = {"steps": 1, "tokens_per_step": 256, "eval.tokens": 256, "data.path": root / "data"}
    job = cluster.submit(keys | {"model": model | {"seq_len": 32}}).wait(timeout=600)
    job.export(tmp_path)
    text = (LIBRARY / "json" / "__init__.py").read_text() + "e\u0301"
    wanted = transformers.PreTrainedTokenizerFast(tokenizer_file=str(root / "data/tokenizer.json"))(text)
    assert job.load()[1](text).input_ids == wanted.input_ids
    for trusts in (None, False, True):
        tokenizer = transformers.AutoTokenizer.from_pretrained(tmp_path, trust_remote_code=trusts)
        assert tokenizer(text).input_ids == wanted.input_ids
        tokenizer.save_pretrained(tmp_path / f"saved-{trusts}")

    # No other family needs that `auto_map`.
    config = json.loads((tmp_path / "tokenizer_config.json").read_text())
    del config["auto_map"]
    (tmp_path / "tokenizer_config.json").write_text(json.dumps(config))
    for family in families():
        model_type = getattr(transformers, f"{family}ForCausalLM").config_class.model_type
        (tmp_path / "config.json").write_text(json.dumps({"model_type": model_type}))
        is_same = transformers.AutoTokenizer.from_pretrained(tmp_path)(text).input_ids == wanted.input_ids
        assert is_same or model_type == "qwen3_5_moe_text", model_type
