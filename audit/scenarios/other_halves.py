"""The halves of promises that earlier audits held only in part: the optimizer's state in memory, folders that transformers
wrote, the built-in engine's rerouting, every key of a fork, a job's code in the archive, the API's limits and the clients.
"""

import http.server
import json
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import threading
import time
from collections import Counter
from contextlib import suppress
from urllib.parse import urlsplit

from machine import descendants

from . import limits
from .cluster import HOSTS, paused_at
from .guards import share, trained
from .hosts import ENDLESS, unharmed
from .own_models import MODEL, REPOSITORY, as_user, digests, new_user
from .own_models import write_job as write_own_job
from .references import exported, losses, lose, submit, write_job
from .remainders import TINY
from .saves import is_repaired, saves


def moments(cluster, weights):
    """Fragments of the two newest steps' shards that are no weights, and are in no older shard, so they change with each step."""
    shards = {}
    for file in cluster.dir.glob("hosts/*/job.*.shard"):
        shards.setdefault(int(file.name.split(".")[1]), []).append(file.read_bytes())
    steps = sorted(shards)
    older, draw = b"".join([weights, *shards[steps[0]]]), random.Random(steps[-1])
    contents = [content for step in steps[1:][-2:] for content in shards[step]]
    found = [it[(at := draw.randrange(len(it) - 16)) : at + 16] for it in contents for _ in range(4)]
    return [it for it in found if len(set(it)) > 8 and it not in older]


def optimizer_state_flips_in_memory(cluster, *more):
    """With a rate of 0 only the optimizer's state changes. The digest covers it, so a flip that was saved would show."""
    settings = (*ENDLESS, "optimizer.lr=0", "tokens_per_step=34000", "save.snapshot_every=1", *more)
    cluster.submit("job", *settings)
    paused_at(cluster, "job", 3)
    assert cluster("export", "job", cluster.folder / "model")[0] == 0
    cluster("resume", "job")
    weights, places = (cluster.folder / "model/model.safetensors").read_bytes(), []
    for host in HOSTS[:4]:
        assert saves(cluster, 15)
        if not (processes := descendants(cluster.processes[host]["pid"])):
            continue
        cluster.signal_whole(signal.SIGSTOP, *HOSTS)
        try:
            places.append(limits.flip(processes[0], moments(cluster, weights)))
        finally:
            cluster.signal_whole(signal.SIGCONT, *HOSTS)
    yield saves(cluster, 10), f"it goes on after flips in {places} places"
    told = re.findall(".*(?:memory|checksum).*", (cluster.dir / "logs/s0.log").read_text())
    yield (
        any(places) and bool(told),
        f"the flips were real, and {len(told)} lines of the server's log tell of them",
    )
    yield from unharmed(cluster, *settings)


def muon_state_flips_in_memory(cluster):
    return optimizer_state_flips_in_memory(cluster, "optimizer.kind=muon")


def stock_model(family, vocab):
    """Every tensor is random, the norms and the routers' biases too."""
    import torch
    import transformers

    sizes = {"hidden_size": 32, "num_hidden_layers": 3, "num_attention_heads": 4, "num_key_value_heads": 2}
    sizes |= {"vocab_size": vocab, "intermediate_size": 40, "moe_intermediate_size": 12}
    if family == "Glm4Moe":
        sizes |= {"n_routed_experts": 6, "num_experts_per_tok": 2, "n_shared_experts": 2, "head_dim": 8}
        sizes |= {"first_k_dense_replace": 1, "use_qk_norm": True, "attention_bias": True}
    else:
        sizes |= {"moe_num_experts": 6, "moe_k": 3, "moe_num_shared_experts": 1, "moe_layer_start_index": 1}
    config = getattr(transformers, f"{family}Config")(**sizes)
    model, generator = getattr(transformers, f"{family}ForCausalLM")(config), torch.Generator().manual_seed(3)
    for name, tensor in model.state_dict().items():
        scale = 0.02 if "correction" in name else 0.2
        tensor.copy_(scale * torch.randn(tensor.shape, generator=generator) + ("norm" in name))
    return model


def folders_of_transformers_load_exactly(cluster):
    """Both classes, in three precisions, whole and in shards. One step changes nothing, as job-file.md describes."""
    import torch
    from transformers import AutoModelForCausalLM

    import trimtab

    def job_from(folder):
        keys = (
            "steps = 1",
            "tokens_per_step = 480",
            "model.seq_len = 24",
            "optimizer.lr = 0",
            "eval.tokens = 480",
        )
        more = 'exchange.precision = "f32"', 'balance = { controller = "none", capacity_factor = inf }'
        paths = f'data.path = "{cluster.pool}/data"', f'init.path = "{folder}"'
        (path := cluster.folder / f"from-{folder.name}.toml").write_text("\n".join([*keys, *more, *paths]))
        return path

    batches = trimtab.Batches(write_job(cluster, "tokens"), {"tokens_per_step": 480})
    for family in "Ernie4_5_Moe", "Glm4Moe":
        for kind, shard in ("float32", "20KB"), ("bfloat16", "1GB"), ("float16", "20KB"):
            folder = cluster.folder / "root" / f"{family[:3]}-{kind}".lower()
            stock_model(family, batches.vocab).to(getattr(torch, kind)).save_pretrained(
                folder, max_shard_size=shard
            )
            model = AutoModelForCausalLM.from_pretrained(
                folder, dtype=torch.float32, experts_implementation="eager"
            )
            if code := submit(cluster, path := job_from(folder)):
                yield False, f"{folder.name} gives {code}"
                continue
            theirs = exported(cluster, path.stem).state_dict()
            wrong = [name for name, it in model.state_dict().items() if not torch.equal(it, theirs[name])]
            loss = losses(model, batches.train(1).tokens).mean().item()
            error = abs(loss - cluster("steps", path.stem)[1][0]["loss"])
            yield (
                not wrong and error < 1e-4,
                f"{folder.name}: of {len(theirs)} tensors {wrong} differ, and the loss by {error:.1e}",
            )
    config, taken = json.loads((folder / "config.json").read_text()), []
    rope = {**config["rope_parameters"], "rope_type": "dynamic", "factor": 2.0}
    changes = {
        "hidden_act": "relu",
        "n_group": 97,
        "rope_parameters": rope,
        "num_hidden_layers": 4,
        "novel": 1,
    }
    changes |= {"use_qk_norm": False, "attention_bias": False, "quantization_config": {"quant_method": "fp8"}}
    for key, value in changes.items():
        (folder / "config.json").write_text(json.dumps(config | {key: value}))
        taken += [key] * (cluster("submit", path, f"--id=other-{len(taken)}", "--no-wait")[0] != 2)
    yield not taken, f"{len(changes)} configurations that compute something else are refused, but for {taken}"


def built_in_rerouting_is_plain_transformers(cluster):
    """transformers applies the published drops and reroutings to a model that stands still, and must get the job's losses."""
    import torch

    import trimtab

    assert submit(cluster, write_job(cluster, "first")) == 0
    model = exported(cluster, "first")
    still = f'init.path = "{cluster.folder}/root/first"', 'exchange.precision = "f32"', "optimizer.lr = 0"
    path = write_job(cluster, "job", *still, 'balance = { controller = "none", capacity_factor = 0.98 }')
    assert submit(cluster, path, "--no-wait") == 0
    lose(cluster, "h0")
    records, batches = cluster("steps", "job", "--follow", timeout=300)[1], trimtab.Batches(path)
    listed = [it for flag in ([], ["--rerouted"]) for it in cluster("drops", "job", *flag)[1]]
    capacity, wrong = -(-98 * 1152 * 2 // (100 * 11)), Counter()

    def route(layer, router, rows):
        scores = (rows.reshape(-1, rows.shape[-1]) @ router.weight.T).softmax(-1)
        ranks = scores + router.moe_statics.e_score_correction_bias.squeeze()
        chosen = ranks.topk(2).indices
        own = chosen.clone()
        is_kept, moves = torch.ones_like(chosen), [it for it in due if it["layer"] == layer]
        for it in moves:
            slot = own[it["token"]].tolist().index(it["expert"])
            chosen[it["token"], slot], is_kept[it["token"], slot] = it.get("to", it["expert"]), "to" in it
        load = torch.bincount(chosen[is_kept.bool()], minlength=11)
        wrong["loads over capacity"] += int((load > capacity).sum())
        for it in moves:
            token = it["token"]
            has = chosen[token][is_kept[token].bool()].tolist()
            least = ranks[token, it["to"]] + 1e-6 if "to" in it else -torch.inf
            better = [e for e in range(11) if ranks[token, e] > least and e not in has]
            wrong["better experts with room"] += any(load[e] < capacity for e in better)
            wrong["moves from an expert with room"] += int(load[it["expert"]] < capacity)
            wrong["experts that take a token twice"] += len(set(has)) < len(has)
        gates = scores.gather(-1, chosen)
        return chosen, gates * is_kept / gates.sum(-1, keepdim=True)

    for number, layer in enumerate(model.model.layers):
        layer.mlp.experts.register_forward_pre_hook(
            lambda _, given, at=(number, layer.mlp.gate): (given[0], *route(*at, given[0]))
        )
    worst = 0
    for record in records:
        due = [it for it in listed if it["step"] == record["step"]]
        with torch.no_grad():
            worst = max(
                worst, abs(losses(model, batches.train(record["step"]).tokens).mean() - record["loss"])
            )
    moved = sum("to" in it for it in listed)
    yield (
        len(records) == 12 and 0 < moved < len(listed) and worst < 2e-6,
        f"with {moved} reroutings and {len(listed) - moved} drops, {len(records)} losses agree to {worst:.1e}",
    )
    yield not +wrong, f"it found {dict(wrong)}"
    for it in due:
        if it["layer"] == 1:
            it.pop("to", None)
    error = abs(losses(model, batches.train(12).tokens).mean().item() - records[-1]["loss"])
    yield error > 2e-5, f"dropping what the last layer rerouted would show, by {error:.1e}"


# Another value for each key of job-file.md that applies to the built-in model.
FIXED = """seed=2 optimizer.kind=muon balance.controller=pid data.order=sequential model.layers=2 model.hidden=32
model.heads=4 model.kv_heads=1 model.head_dim=4 model.qk_norm=true model.attention_bias=true model.rope_theta=50.0
model.rotary_dim=4 model.document_mask=true model.end_of_text=3 model.seq_len=32 model.experts=9 model.top_k=3
model.expert_width=32 model.shared_experts=3 model.routed_scaling_factor=2.0 model.dense_layers=1 model.dense_width=8
model.tie_embeddings=true model.vocab=5000 model.norm_eps=0.1 model.gate=sigmoid model.router_projection=false
model.gate_scale=2.0 model.init_std=0.5 model.family=mixtral model.kv_lora_rank=4 model.q_lora_rank=4
model.value_head_dim=4 model.rope_scaling={rope_type="linear",factor=2} model.rope_interleave=false model.expert_groups=2
model.top_groups=2 model.normalize_gates=false model.embedding_multiplier=2.0 model.attention_multiplier=2.0
model.residual_multiplier=2.0 model.logits_scaling=2.0"""
FREE = """steps=6 tokens_per_step=512 name=other hosts=3 min_hosts=3 priority=2 optimizer.muon_momentum=0.5
optimizer.schedule=cosine optimizer.min_lr_factor=0.5 optimizer.lr=0.1 optimizer.warmup_steps=1 optimizer.decay_share=0.9
optimizer.betas=[0.5,0.6] optimizer.eps=1e-12 optimizer.weight_decay=0.5 optimizer.decay_norms=false optimizer.z_loss=0.1
optimizer.clip_norm=0.01 balance.capacity_factor=2 balance.overflow=drop balance.count_lag=[1,2] balance.slices=2
balance.group_tokens=256 balance.spill=false balance.steer.dither=0 balance.pid.kp=0.1 balance.pid.ki=0.1
balance.sign.rate=0.1 balance.quantile.gain=0.5 balance.quantile.cutoff=midway balance.aux.weight=0.5 eval.every=1
eval.tokens=512 save.copies=3 save.every=2 save.keep_every=2 save.snapshot_every=3 numerics.factors=f32
rules=1 exchange.precision=bf16 parallelism.microbatch_tokens=256 parallelism.partition_tokens=256
parallelism.expert_parallel_size=2 parallelism.microbatches_in_flight=1 parallelism.recompute=true
numerics.head_samples=16 numerics.backward_factors=int8 parallelism.pipeline_stages=2 checks.one_in=1 save.min_racks=1
data.packing=wrapped numerics.logit_factors=int7 numerics.forward_factors=int7"""


def documented_keys():
    """Each key of the page, and whether it has a dagger."""
    page = (REPOSITORY / "docs/reference/job-file.md").read_text()
    return {key: bool(mark) for key, mark in re.findall(r"^\| `([a-z_.]+)`( †)? \|", page, re.MULTILINE)}


def tiny_job(cluster):
    path = cluster.folder / "job.toml"
    path.write_text(
        "\n".join([f'data.path = "{cluster.pool}/data"', "steps = 3", "eval.tokens = 256", *TINY])
    )
    return path


def every_key_of_a_fork_is_as_documented(cluster):
    """A key with a dagger must also leave the digests alone."""
    keys, tried = documented_keys(), {it.split("=")[0] for it in (FIXED + " " + FREE).split()}
    left = {key for key in keys.keys() - tried if not key.startswith("torch.")}
    assert left == {"model.code", "model.args", "data.path", "data.mixture", "init.path"}, left
    assert cluster("submit", tiny_job(cluster), "--id=job")[0] == 0

    def fork(name, setting):
        return cluster("fork", "job", f"--id={name}", "--set=steps=5", f"--set={setting}", timeout=200)[0]

    taken = [it for it in FIXED.split() if fork("no", it) != 2]
    yield not taken, f"{len(FIXED.split())} fixed keys are refused, but for {taken}"
    assert fork("same", "steps=5") == 0
    same, refused, other = digests(cluster, "same"), [], []
    for number, setting in enumerate(FREE.split()):
        if fork(f"f{number}", setting) != 0 or cluster("verify", f"f{number}")[0] != 0:
            refused.append(setting)
            continue
        found, length = digests(cluster, f"f{number}"), 5 if keys[setting.split("=")[0]] else 3
        other += [setting] * (found[:length] != same[:length])
    yield not refused, f"{len(FREE.split())} others train and pass `verify`, but for {refused}"
    yield not other, f"their past is the parent's, and those with a dagger change no digest, but for {other}"


def refusals_name_their_keys(cluster):
    token, path = cluster.layout["token"], tiny_job(cluster)
    withdrawn = (
        "balance.capacity_scope balance.steer.nudge balance.steer.kp balance.steer.ki balance.steer.kd"
    )
    withdrawn += " balance.pid.kd torch.device init.job init.step model.digest torch.probe init.digest"
    cases = [(key, [f"{key}=1"]) for key in withdrawn.split()]
    cases += [(key + "x", [f"{key}x=1"]) for key in documented_keys()]
    for key in "parallelism.microbatch_tokens", "parallelism.partition_tokens":
        cases.append((key, ["tokens_per_step=268435456", f"{key}=16"]))
    cases.append(("tokens_per_step", ["tokens_per_step=1073741824"]))
    cases.append(
        (
            "expert_parallel_size",
            ["hosts=8000", "tokens_per_step=134217728", "parallelism.expert_parallel_size=1"],
        )
    )
    unnamed = []
    for key, settings in cases:
        done = as_user(cluster, token, "submit", path, "--no-wait", *(f"--set={it}" for it in settings))
        if done.returncode != 2 or key.split(".")[-1] not in done.stderr:
            unnamed.append((key, done.returncode, done.stderr[-200:]))
    yield (
        not unnamed,
        f"{len(cases)} unknown, withdrawn or too large keys give 2 and are named, but for {unnamed}",
    )
    yield cluster("queue") == (0, []), "no job was made"


def code_travels_with_the_archive(cluster):
    """The job is deleted, its folder of code too, and a new pool restores it. The code has 50 kB that do not compress."""
    mark = f"# {random.Random(1).randbytes(50_000).hex()}"
    file = write_own_job(cluster, "job", f"{MODEL}\n{mark}\n")
    assert cluster("submit", file, "--id=job", "--set=steps=4", timeout=600)[0] == 0
    assert cluster("fork", "job", "--id=fork", "--set=steps=7", timeout=600)[0] == 0
    wanted = digests(cluster, "fork")
    shutil.rmtree(file.parent)
    assert [cluster("delete", job, timeout=200)[0] for job in ("job", "fork")] == [0, 0]
    code = cluster.ask(cluster.layout["token"], "jobs/job/export/code")[0]
    deadline = time.time() + 90
    while True:
        with suppress(FileNotFoundError):
            files = {it.name: it.stat().st_size for it in cluster.dir.glob("hosts/*/[jf]o[br]*.*")}
            left = [name for name, size in files.items() if size > 8192 or not name.endswith(".card")]
            if not left or time.time() > deadline:
                break
        time.sleep(1)
    yield (
        code == 404 and not left,
        f"after `delete` its code gives {code}, and beside small cards the hosts keep {left}",
    )
    cluster("cluster", "down")
    shutil.rmtree(cluster.dir)
    cluster.up(len(HOSTS))
    assert cluster("restore", "job", timeout=200)[0] == 0
    assert cluster("export", "job", cluster.folder / "model")[0] == 0
    files = [it.name for it in (cluster.folder / "model").rglob("*.py") if mark in it.read_text()]
    yield bool(files), f"the restored job's export has the code, in {files}"
    assert cluster("fork", "job", "--id=again", "--set=steps=7", timeout=600)[0] == 0
    yield digests(cluster, "again") == wanted, "and its fork has the digests of the first pool's"


def raw(cluster, request, patience=20):
    """The status, or 0 if the server hung up, and the seconds until then."""
    address, began = urlsplit(cluster.layout["url"]), time.time()
    with socket.create_connection((address.hostname, address.port), patience) as connection:
        try:
            connection.sendall(request)
            answer = connection.recv(12)
        except ConnectionError:
            answer = b""
    return int(answer[9:] or 0), time.time() - began


def limits_of_the_api_are_enforced(cluster):
    """Each limit is tried from both sides."""
    token, text = new_user(cluster, "ada"), tiny_job(cluster).read_text()
    head = f"GET /v1/jobs HTTP/1.1\r\nHost: pool\r\nAuthorization: Bearer {token}\r\n"
    codes = [raw(cluster, f"{head}X: {'x' * kib * 1024}\r\n\r\n".encode())[0] for kib in (31, 33)]
    yield codes[0] == 200 and codes[1] in (0, 431), f"headers of 31 and 33 KiB get {codes}"
    code, seconds = raw(cluster, head.encode())
    yield code in (0, 408) and 9 < seconds < 15, f"headers that never end get {code} after {seconds:.1f} s"

    def estimate(job_file):
        return cluster.ask(token, "estimates", "POST", {"job_file": job_file}, timeout=60)[0]

    codes = [estimate(f"{text}\n#{'x' * kib * 1024}") for kib in (255, 256)]
    yield (
        codes[0] == 200 and codes[1] in (400, 413, 422),
        f"job files of 255 and 256 KiB and more get {codes}",
    )
    code = estimate(f"{text}\nname = {'[' * 100_000}")
    yield code in (400, 422), f"deep nesting gets {code}"
    assert (
        as_user(
            cluster,
            token,
            "submit",
            tiny_job(cluster),
            "--id=long",
            "--set=steps=1100",
            "--set=hosts=2",
            "--set=tokens_per_step=256",
            "--set=save.every=100",
            "--set=balance.capacity_factor=0.25",
        ).returncode
        == 0
    )
    for route, query in ("steps", "limit=5000"), ("drops", "from_step=1&to_step=1100"):
        code, page = cluster.ask(token, f"jobs/long/{route}?{query}", timeout=60)
        count, most = len(page[route]) if page else 0, {"steps": 1000, "drops": 200_000}[route]
        yield code == 422 or 0 < count <= most, f"a page of {route} gets {code}, with {count}"
    dropped = sum(layer["dropped"] for step in cluster("steps", "long")[1] for layer in step["layers"])
    found = [(it["step"], it["token"], it["expert"]) for it in cluster("drops", "long", timeout=200)[1]]
    yield dropped == len(set(found)) == len(found) > 200_000, f"the pages have each of {dropped} drops once"


def clients_keep_their_tokens(cluster):
    """A server redirects every request. Users' tokens are then sought in every file and command line of the pool."""
    seen = []

    class Redirecting(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            seen.append(self.path)
            self.send_response(code)
            self.send_header("Location", f"http://127.0.0.1:{server.server_port}/elsewhere")
            self.send_header("Content-Length", "0")
            self.end_headers()

        do_POST = do_DELETE = do_GET

        def log_message(self, *_):
            pass

    def status(url, *arguments):
        variables = os.environ | {"TRIMTAB_URL": url, "TRIMTAB_TOKEN": "tt_ada_00"}
        return subprocess.run(
            [cluster.pool / "trimtab", *arguments], env=variables, capture_output=True, text=True
        )

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Redirecting) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        codes = []
        for code, command in (
            (302, ["queue"]),
            (307, ["pause", "job"]),
            (308, ["export", "job", cluster.folder / "no"]),
        ):
            codes.append(status(f"http://127.0.0.1:{server.server_port}", *command).returncode)
        server.shutdown()
    yield all(codes) and seen and "/elsewhere" not in seen, f"{len(seen)} redirects are not followed: {codes}"
    urls = (
        "http://192.0.2.1:1",
        "http://127.0.0.1.example.org:1",
        "http://127.0.0.1@192.0.2.1:1",
        "http://localhost.example.org",
    )
    said = [status(url, "queue") for url in urls]
    yield (
        all(it.returncode and "https" in it.stderr.lower() for it in said),
        f"plain HTTP elsewhere is refused: {[it.stderr[-90:] for it in said]}",
    )
    tokens = [new_user(cluster, name) for name in ("ada", "bo")]
    for token in tokens:
        assert as_user(cluster, token, "submit", tiny_job(cluster)).returncode == 0
    assert cluster("user", "revoke", "bo")[0] == 0 and cluster.ask(tokens[1], "jobs")[0] == 401
    cluster.kill("s0")
    cluster.replace_disk("s0")
    cluster.start("s0")
    assert as_user(cluster, tokens[0], "queue").returncode == 0
    cluster.kill("s0", *HOSTS)
    secrets = [
        form for it in tokens for form in (it.rsplit("_", 1)[1].encode(), bytes.fromhex(it.rsplit("_", 1)[1]))
    ]
    files = [it for it in cluster.folder.rglob("*") if it.is_file()]
    leaks = [it.name for it in files if any(map(it.read_bytes().__contains__, secrets))]
    yield not leaks, f"of {len(files)} files, {leaks} have a user's secret"


def every_command_reports_alike(cluster):
    """Exit statuses, and stdout under `--json`, which `Cluster` parses line by line."""
    ada, eve = new_user(cluster, "ada"), new_user(cluster, "eve")
    assert as_user(cluster, ada, "submit", tiny_job(cluster), "--id=job").returncode == 0
    commands = (
        "status logs steps drops verify archive fork export tensorboard pause resume cancel delete".split()
    )

    def codes(token, job):
        found = {}
        for command in commands:
            out = [cluster.folder / f"{command}-out"] * (command in ("export", "tensorboard"))
            done = as_user(cluster, token, command, job, *out)
            assert all(isinstance(json.loads(line), dict) for line in done.stdout.splitlines())
            assert done.returncode == 0 or done.stderr
            found[command] = done.returncode
        return found

    for who, token, job, wanted in (
        ("a missing job", ada, "none", 2),
        ("a stranger", eve, "job", 1),
        ("a false token", "tt_ada_" + "0" * 64, "job", 1),
    ):
        other = {name: code for name, code in codes(token, job).items() if code != wanted}
        # Anybody may read a job's line of the queue.
        allowed = {"status": 0} if token == eve else {}
        yield other == allowed, f"for {who} {len(commands)} commands exit with {wanted}, but for {other}"
    shown = json.loads(as_user(cluster, eve, "status", "job").stdout)
    # `status` itself asks for `jobs/job`, so a leak there would be on both sides.
    [line] = [it for it in cluster.ask(eve, "jobs")[1] if it["id"] == "job"]
    yield shown.items() <= line.items(), f"a stranger's `status` has only that line: {shown} within {line}"
    other = {name: code for name, code in codes(ada, "id:job").items() if code}
    yield (
        set(other) <= {"fork", "pause", "resume", "cancel"} and set(other.values()) <= {2},
        f"on a finished job only {other} fail",
    )
    found = [
        cluster(*it.split())[0] for it in ("drain none", "readmit none", "restore none", "user add ../x")
    ]
    yield found == [2] * 4, f"a missing host or archive, and a bad name, give {found}"


def package_does_what_the_commands_do(cluster):
    import trimtab

    os.environ["TRIMTAB_BIN"] = str(cluster.pool / "trimtab")
    pool = trimtab.Pool(url=cluster.layout["url"], token=cluster.layout["token"])
    keys = {"steps": 50000, "save.keep_every": 4, "balance.capacity_factor": 0.98}
    job = pool.submit(tiny_job(cluster), hosts=3, set=keys, id="job")
    assert saves(cluster, 9)
    states = []
    for order in job.pause, job.resume, job.cancel:
        order()
        states.append(cluster("status", "job")[1][0]["state"])
    yield states[0] == "paused" != states[1] and states[2] == "cancelled", f"the orders leave it {states}"
    lose(cluster, "s0")
    steps, table = cluster("steps", "job")[1], job.steps()
    yield (
        list(zip(table.index, table.loss, table.digest))
        == [(it["step"], it["loss"], it["digest"]) for it in steps],
        f"{len(table)} steps are equal",
    )
    yield (
        list(job.steps(3, 7).index) == [it["step"] for it in job.iter_steps(3, 7)] == [3, 4, 5, 6, 7],
        "so are ranges",
    )
    for table, flags in (job.drops(step=5), []), (job.rerouted(step=5), ["--rerouted"]):
        listed = cluster("drops", "job", "--step=5", *flags)[1]
        yield (
            listed and table.to_dict("records") == listed,
            f"and {len(listed)} lines of `drops {' '.join(flags)}`",
        )
    job.export(cluster.folder / "ours", step=4)
    assert cluster("export", "job", cluster.folder / "theirs", "--step=4")[0] == 0
    ours, theirs = (
        {it.name: it.read_bytes() for it in (cluster.folder / name).iterdir()} for name in ("ours", "theirs")
    )
    yield ours == theirs, f"and the {len(ours)} files of an export"
    job.fork(
        step=4, set={"steps": 7, "optimizer.betas": [0.5, 0.6], "optimizer.decay_norms": False}, id="ours"
    ).wait()
    changes = "steps=7", "optimizer.betas=[0.5,0.6]", "optimizer.decay_norms=false"
    assert cluster("fork", "job", "--step=4", "--id=theirs", *(f"--set={it}" for it in changes))[0] == 0
    yield digests(cluster, "ours") == digests(cluster, "theirs"), "and the digests of a changed fork"


def random_shapes_drop_nothing(cluster):
    draw, dropped, rerouted = random.Random(15000), [], []
    names = [it["name"] for it in json.loads((cluster.pool / "data/dataset.json").read_text())["sources"]]
    for number in range(12):
        experts, length = draw.choice([3, 8, 21, 64, 150]), draw.choice([16, 50, 128, 512])
        shape = f"experts = {experts}, top_k = {draw.randint(1, min(experts - 1, 6))}, seq_len = {length}"
        shape += f', gate = "{draw.choice(["softmax", "sigmoid"])}", hidden = 16, expert_width = 8'
        sources = ", ".join(
            f"{{ from_step = {step}, weights = {{ {name} = 1 }} }}"
            for step, name in zip((1, 6), draw.sample(names, 2))
        )
        records = trained(
            cluster, f"job{number}", "steps = 10", f"model = {{ {shape} }}", f"data.mixture = [{sources}]"
        )
        assert len(records) == 10, shape
        dropped += [shape] * (share(records, "dropped") > 0)
        rerouted.append(share(records, "rerouted"))
    yield not dropped, f"of 12 shapes {dropped} drop anything, and the worst reroutes {max(rerouted):.2%}"


def log_keeps_its_newest_lines(cluster):
    """Two users pause a job in turn, and the store is lost with a disk. Another job waits all that time."""
    tokens = {"ada": new_user(cluster, "ada"), "admin": cluster.layout["token"]}
    path = tiny_job(cluster)
    assert (
        as_user(
            cluster, tokens["ada"], "submit", path, "--id=job", "--set=steps=50000", "--no-wait"
        ).returncode
        == 0
    )
    assert (
        cluster(
            "submit", path, "--id=wide", "--hosts=7", "--set=min_hosts=7", "--set=name=wide", "--no-wait"
        )[0]
        == 0
    )
    assert saves(cluster, 3)
    cluster.kill(victim := cluster("status", "job")[1][0]["hosts"][0])
    assert saves(cluster, 5)
    cluster.start(victim)

    def log(job):
        return [line["message"] for line in cluster("logs", job)[1]]

    lines = log("job")
    yield any("submitted by=ada" in it for it in lines), "it says who submitted the job"
    yield (
        any(victim in it for it in lines),
        f"and names the host that failed: {[it for it in lines if victim in it]}",
    )
    yield any("7 hosts" in it for it in log("wide")), f"the other says why it waits: {log('wide')[-1]}"
    users = random.Random(1).choices(list(tokens), k=130)
    for user in users:
        assert [as_user(cluster, tokens[user], order, "job").returncode for order in ("resume", "pause")] == [
            0,
            0,
        ]
    before = log("job")
    found = re.findall(r"asked to pause by=(\w+)", "\n".join(before))
    yield (
        len(before) == 200 and found and found == users[-len(found) :],
        f"{len(before)} lines name the last {len(found)} who paused it",
    )
    waited = log("wide")
    assert is_repaired(cluster)
    cluster.kill("s0", "h0")
    for name in "s0", "h0":
        cluster.replace_disk(name)
    cluster.start("s0", "h0")
    after = log("job")
    yield any(after[: 200 - new] == before[new:] for new in range(10)), "they outlive the store and a disk"
    yield log("wide")[: len(waited)] == waited, "and so does the log of the job that waits"


def log_without_a_copy_is_copied_again(cluster):
    """Both disks with a finished job's log are replaced, and later the store is lost with one of the new holders."""

    def holders(seconds=90):
        deadline = time.time() + seconds
        while (
            len(found := {it.parent.name for it in cluster.dir.glob("hosts/*/*.lines")}) < 2
            and time.time() < deadline
        ):
            time.sleep(0.5)
        return sorted(found)

    def replace(*names):
        cluster.kill(*names)
        for name in names:
            cluster.replace_disk(name)

    assert cluster("submit", tiny_job(cluster), "--id=job", "--set=save.copies=3")[0] == 0
    before = cluster("logs", "job")[1]
    time.sleep(10)
    assert len(lost := holders()) == 2 and is_repaired(cluster), lost
    replace(*lost)
    assert not holders(0)
    cluster.start(*lost)
    yield len(found := holders()) >= 2, f"without the disks of {lost}, the log is copied to {found}"
    assert is_repaired(cluster)
    replace("s0", found[0])
    cluster.start("s0", found[0])
    yield (
        before and cluster("logs", "job")[1][: len(before)] == before,
        f"its {len(before)} lines outlive the store",
    )


SCENARIOS = [
    log_without_a_copy_is_copied_again,
    optimizer_state_flips_in_memory,
    folders_of_transformers_load_exactly,
    built_in_rerouting_is_plain_transformers,
    every_key_of_a_fork_is_as_documented,
    refusals_name_their_keys,
    code_travels_with_the_archive,
    limits_of_the_api_are_enforced,
    clients_keep_their_tokens,
    every_command_reports_alike,
    package_does_what_the_commands_do,
    log_keeps_its_newest_lines,
    muon_state_flips_in_memory,
    random_shapes_drop_nothing,
]
