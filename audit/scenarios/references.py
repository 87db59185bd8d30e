"""Results and data are held against code that trimtab does not share: transformers, PyTorch, tokenizers and TensorBoard.

They need this build's Python package, whose `Batches` gives the tokens. Equal losses show that those are the job's.
"""

import gzip
import json
import math
import random
import struct
import subprocess
from pathlib import Path

from disks import flip

from .cluster import HOSTS
from .saves import is_repaired, saves

RATE = 0.002
JOB = """
steps = 12
tokens_per_step = 1152
model = { layers = 2, hidden = 32, heads = 4, kv_heads = 2, seq_len = 24, experts = 11, expert_width = 16 }
"""


def write_job(cluster, name, *settings, data=None):
    path = cluster.folder / f"{name}.toml"
    shape = JOB.replace("model = {", "model = { router_projection = false,")
    path.write_text("\n".join([f'data.path = "{data or cluster.pool / "data"}"', shape, *settings]))
    return path


def submit(cluster, path, *flags):
    return cluster("submit", path, f"--id={path.stem}", "--hosts=4", *flags, timeout=300)[0]


def lose(cluster, name, job="job"):
    assert is_repaired(cluster, job)
    cluster.kill(name)
    cluster.replace_disk(name)
    cluster.start(name)


def exported(cluster, job, *flags):
    from transformers import AutoModelForCausalLM

    folder = cluster.folder / "root" / job
    assert cluster("export", job, folder, *flags)[0] == 0
    return AutoModelForCausalLM.from_pretrained(folder, experts_implementation="eager")


def losses(model, tokens):
    import torch

    tokens = torch.from_numpy(tokens)
    logits = model(tokens[:, :-1]).logits
    return torch.nn.functional.cross_entropy(logits.transpose(1, 2), tokens[:, 1:], reduction="none")


def job_and_fork_are_plain_transformers(cluster):
    """A job starts from an export, and its fork doubles the batch. A host and the store are lost meanwhile.

    Plain AdamW trains the same export on the sequences of a job that was never forked, in their order.
    """
    import numpy
    import torch

    import trimtab

    assert submit(cluster, first := write_job(cluster, "first")) == 0
    model, batches = exported(cluster, "first"), trimtab.Batches(first)
    tokens, sources = batches.heldout()
    with torch.no_grad():
        each = losses(model, tokens)
    loss = sum(share * each[sources == n].mean() for n, share in enumerate(batches.mixture(12).values()))
    error = abs(loss - cluster("steps", "first")[1][-1]["heldout_loss"])
    yield error < 1e-3, f"the export of a steered job has its held-out loss, to {error:.1e}"

    source = batches.sources[0]
    plain = write_job(
        cluster,
        "job",
        f'init.path = "{cluster.folder}/root/first"',
        f"data.mixture = [{{ from_step = 1, weights = {{ {source} = 1 }} }}]",
        'exchange.precision = "f32"',
        'balance = { controller = "none", capacity_factor = inf }',
        f'optimizer = {{ schedule = "constant", warmup_steps = 1, lr = {RATE} }}',
    )
    assert submit(cluster, plain, "--no-wait") == 0
    cluster.until("job", lambda status: status["saved_step"] >= 2)
    lose(cluster, "h0")
    cluster("steps", "job", "--follow", timeout=300)
    changes = "--set=steps=20", "--set=tokens_per_step=2304"
    assert cluster("fork", "job", "--id=wider", *changes, "--no-wait")[0] == 0
    lose(cluster, "s0", "wider")
    records = cluster("steps", "wider", "--follow", timeout=300)[1]

    batches = trimtab.Batches(plain, {"steps": 28})
    steps = [[n] for n in range(1, 13)] + [[n, n + 1] for n in range(13, 29, 2)]
    optimizer = torch.optim.AdamW(model.parameters(), RATE, betas=(0.9, 0.95), weight_decay=0.01)
    worst_loss = worst_norm = 0
    for record, parts in zip(records, steps, strict=True):
        optimizer.zero_grad()
        loss = losses(model, numpy.concatenate([batches.train(n).tokens for n in parts])).mean()
        loss.backward()
        norm = torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0)
        optimizer.step()
        worst_loss = max(worst_loss, abs(loss.item() - record["loss"]))
        worst_norm = max(worst_norm, abs(norm.item() / record["gradient_norm"] - 1))
    yield worst_loss < 1e-4, f"20 losses, of which 8 are the fork's, agree to {worst_loss:.1e}"
    yield worst_norm < 1e-3, f"their gradients' norms agree to {worst_norm:.1e}"
    theirs = exported(cluster, "wider").state_dict()
    error = max((it - theirs[name]).norm() / (it.norm() + 1e-9) for name, it in model.state_dict().items())
    yield error < 1e-2, f"each tensor of the fork's export agrees to {error:.1e}"

    weights = next((cluster.folder / "root/first").glob("*.safetensors"))
    config = json.loads(weights.with_name("config.json").read_text())
    weights.with_name("config.json").write_text(json.dumps({**config, "hidden_act": "gelu"}))
    code = cluster("submit", plain, "--id=other", "--no-wait")[0]
    yield code == 2, f"a folder with another activation is refused: {code}"


def matrices(name, tensor):
    """What Muon takes as one matrix each. transformers stacks the experts, and joins each one's first two."""
    if name.endswith("gate_up_proj"):
        return [half for expert in tensor for half in expert.chunk(2)]
    return list(tensor) if tensor.ndim == 3 else [tensor]


def sigmoid_job_is_plain_transformers(cluster, kind="adamw", tolerance=1e-4):
    """The keys of the GLM class, with a warm-up, a cosine and the z-loss. A host loses its disk meanwhile."""
    import torch

    import trimtab

    keys = "qk_norm=true attention_bias=true rotary_dim=4 routed_scaling_factor=1.5 shared_experts=1"
    keys += " layers=3 dense_layers=1 tie_embeddings=true top_k=3 rope_theta=500.0"
    shape = [f"--set=model.{key}" for key in keys.split()]
    assert submit(cluster, first := write_job(cluster, "first"), *shape) == 0
    model, batches = exported(cluster, "first"), trimtab.Batches(first)
    tokens, sources = batches.heldout()
    with torch.no_grad():
        each = losses(model, tokens)
    loss = sum(share * each[sources == n].mean() for n, share in enumerate(batches.mixture(12).values()))
    error = abs(loss - cluster("steps", "first")[1][-1]["heldout_loss"])
    yield error < 1e-3, f"the export is a {type(model).__name__} with the job's held-out loss, to {error:.1e}"

    plain = write_job(
        cluster,
        "job",
        f'init.path = "{cluster.folder}/root/first"',
        'exchange.precision = "f32"',
        'balance = { controller = "none", capacity_factor = inf }',
        f'[optimizer]\nkind = "{kind}"\nschedule = "cosine"\nwarmup_steps = 3\nlr = {RATE}\nmin_lr_factor = 0.1',
        "z_loss = 0.01\nweight_decay = 0.5\ndecay_norms = false\nclip_norm = 0.3\nbetas = [0.8, 0.9]",
    )
    assert submit(cluster, plain, *shape, "--no-wait") == 0
    cluster.until("job", lambda status: status["saved_step"] >= 2)
    lose(cluster, "h0")
    records, batches = cluster("steps", "job", "--follow", timeout=300)[1], trimtab.Batches(plain)

    named = dict(model.named_parameters())
    for_muon = {
        name: it for name, it in named.items() if kind == "muon" and it.ndim > 1 and ".layers." in name
    }
    rest = [it for name, it in named.items() if name not in for_muon]
    groups = [{"params": [it], "weight_decay": 0.5 * (it.ndim > 1)} for it in rest]
    optimizers = [torch.optim.AdamW(groups, betas=(0.8, 0.9))]
    parts = [part for name, it in for_muon.items() for part in matrices(name, it.detach())]
    if parts:
        optimizers.append(torch.optim.Muon(parts, weight_decay=0.5, adjust_lr_fn="match_rms_adamw"))
    worst_loss = worst_rate = 0
    for step, record in zip(range(1, 13), records, strict=True):
        fall = (1 + math.cos(math.pi * (step - 3) / (12 + 1 - 3))) / 2
        rate = RATE * (step / 3 if step <= 3 else 0.1 + 0.9 * fall)
        model.zero_grad()
        tokens = torch.from_numpy(batches.train(step).tokens)
        logits = model(tokens[:, :-1]).logits
        loss = torch.nn.functional.cross_entropy(logits.transpose(1, 2), tokens[:, 1:])
        (loss + 0.01 * logits.logsumexp(-1).square().mean()).backward()
        torch.nn.utils.clip_grad_norm_(model.parameters(), 0.3)
        gradients = [part for name, it in for_muon.items() for part in matrices(name, it.grad)]
        for part, gradient in zip(parts, gradients, strict=True):
            part.grad = gradient
        for optimizer in optimizers:
            for group in optimizer.param_groups:
                group["lr"] = rate
            optimizer.step()
        worst_loss = max(worst_loss, abs(loss.item() - record["loss"]))
        worst_rate = max(worst_rate, abs(rate / record["learning_rate"] - 1))
    yield worst_rate < 1e-5, f"12 rates agree to {worst_rate:.1e}"
    yield worst_loss < tolerance, f"12 losses with {kind} agree to {worst_loss:.1e}"


def muon_job_is_plain_transformers(cluster):
    """PyTorch's Muon orthogonalises in bfloat16, so the losses agree less closely."""
    return sigmoid_job_is_plain_transformers(cluster, "muon", 1e-3)


def new_mixtures_skip_no_sequence(cluster):
    """With a rate of 0, a step's loss is the mean of its sequences' losses, which transformers computes from the export.

    Each fork changes the mixture and the batch of the one before. Every source must go on as in a job that has no other.
    """
    import numpy
    import torch

    import trimtab

    assert submit(cluster, first := write_job(cluster, "first")) == 0
    model, names = exported(cluster, "first"), trimtab.Batches(first).sources
    still = [f'init.path = "{cluster.folder}/root/first"', 'exchange.precision = "f32"', "optimizer.lr = 0"]
    still.append('balance = { controller = "none", capacity_factor = inf }')

    def mixture(*weights):
        shares = ", ".join(f"{name} = {weight}" for name, weight in zip(names, weights) if weight)
        return f"data.mixture=[{{ from_step = 1, weights = {{ {shares} }} }}]"

    assert submit(cluster, write_job(cluster, "f0", *still, mixture(3, 0, 4))) == 0
    changes = [(mixture(1, 5, 1), 24 * 37), (mixture(0, 2), 24 * 5), (mixture(2, 3, 7), 24 * 50)]
    for number, (shares, tokens) in enumerate(changes, 1):
        settings = [f"--set={it}" for it in (shares, f"tokens_per_step={tokens}", f"steps={12 + 5 * number}")]
        assert cluster("fork", f"f{number - 1}", f"--id=f{number}", *settings, timeout=300)[0] == 0
        lose(cluster, ("s0", "h0", "h1")[number - 1], f"f{number}")
    unread, worst = {}, 0
    for number, name in enumerate(names[:3]):
        # A step's sequences are shuffled, so only steps of one sequence show their order.
        path = write_job(cluster, "alone", mixture(*[0] * number, 1))
        alone = trimtab.Batches(path, {"steps": 600, "tokens_per_step": 24})
        with torch.no_grad():
            tokens = numpy.concatenate([alone.train(step).tokens for step in range(1, 601)])
            unread[name] = losses(model, tokens).mean(1).tolist()
    for record in (records := cluster("steps", "f3")[1]):
        counts = {name: source["tokens"] // 24 for name, source in record["sources"].items()}
        due = [unread[name].pop(0) for name, count in counts.items() for _ in range(count)]
        worst = max(worst, abs(numpy.mean(due) - record["loss"]))
    yield (
        len(records) == 27 and worst < 2e-5,
        f"{len(records)} losses are those of the next sequences, to {worst:.1e}",
    )


def changed_weights_are_never_started_from(cluster):
    """The folder of `init.path` changes after the submission, while the job waits for hosts, and is put back later."""
    assert submit(cluster, write_job(cluster, "first")) == 0
    exported(cluster, "first")
    weights, start = next((cluster.folder / "root/first").glob("*.safetensors")), "root/first"
    assert submit(cluster, write_job(cluster, "calm", f'init.path = "{cluster.folder / start}"')) == 0
    path = write_job(cluster, "job", f'init.path = "{cluster.folder / start}"')
    assert submit(cluster, path, "--no-wait", "--set=hosts=9", "--set=min_hosts=6") == 0
    flip(weights)
    cluster.up(len(HOSTS) + 1)
    status = cluster.until("job", lambda status: status["saved_step"] > 0 or status["state"] == "failed")
    yield status["saved_step"] == 0, f"it is {status['state']}: {status['reason']!s:.150}"
    flip(weights)
    cluster("resume", "job")
    calm, job = (
        [step["digest"] for step in cluster("steps", it, "--follow", timeout=200)[1]]
        for it in ("calm", "job")
    )
    yield (
        len(calm) == 12 and job == calm,
        "with the weights back, it has the digests of a job that met no change",
    )


def prepare(cluster, name, source, *flags):
    """The exit status, and the tokens if there are any."""
    import numpy

    out = cluster.folder / "root" / name
    command = [cluster.pool / "trimtab", "data", "prepare", out, f"--source=a={source}", *flags, "--json"]
    done = subprocess.run(command, capture_output=True)
    if done.returncode:
        return done.returncode, None, None
    summary = json.loads(done.stdout.splitlines()[-1])
    kind = "<u1" if summary["vocab"] <= 256 else "<u2"
    return 0, numpy.fromfile(out / "a.tokens", kind).tolist(), summary


def prepared_tokens_are_the_documents(cluster):
    """The same documents, in seven forms, must give what `tokenizers` gives. A file that is cut short is refused."""
    import numpy
    import pyarrow
    import pyarrow.parquet
    from tokenizers import Tokenizer
    from transformers import PreTrainedTokenizerFast

    draw, folder = random.Random(7), cluster.folder
    words = [
        "tide",
        " ",
        "  ",
        "\n",
        "\r\n",
        "\t",
        "Ærø",
        "潮",
        "🌊",
        "e\u0301",
        '"',
        "\\",
        "12",
        "'s",
        " of",
    ]
    lengths = [90_000, *(draw.randint(1, 900) for _ in range(300))]
    texts = ["".join(draw.choices(words, k=length)) for length in lengths]
    lines = "".join(json.dumps({"text": text}) + "\n" for text in texts).encode()
    (folder / "plain").mkdir()
    for n, text in enumerate(texts):
        (folder / f"plain/{n:03}.txt").write_bytes(text.encode())
    (folder / "a.jsonl").write_bytes(lines)
    (folder / "a.jsonl.gz").write_bytes(gzip.compress(lines[:5000]) + gzip.compress(lines[5000:]))
    (folder / "a.jsonl.zst").write_bytes(pyarrow.compress(lines, "zstd", asbytes=True))
    pyarrow.parquet.write_table(pyarrow.table({"text": texts}), folder / "a.parquet", row_group_size=37)

    _, tokens, summary = prepare(cluster, "trained", folder / "plain", "--vocab=300")
    file = folder / "root/trained/tokenizer.json"
    tokenizer, end, given = Tokenizer.from_file(str(file)), summary["end_of_text"], f"--tokenizer={file}"
    wanted = [token for text in texts for token in (*tokenizer.encode(text).ids, end)]
    yield tokens == wanted, f"text files give the {len(wanted)} tokens of `tokenizers`"
    share = summary["sources"]["a"]["heldout_tokens"] / len(wanted)
    yield 0.04 < share < 0.06, f"{share:.1%} is held out"
    numpy.save(folder / "a.npy", numpy.array(wanted, ">i4"))
    numpy.save(
        folder / "b.npy", numpy.asfortranarray(numpy.array(wanted[: len(wanted) // 8 * 8]).reshape(-1, 8))
    )
    for name in "a.jsonl", "a.jsonl.gz", "a.jsonl.zst", "a.parquet", "a.npy":
        yield prepare(cluster, name, folder / name, given)[1] == wanted, f"so does {name}"
        cut = folder / f"cut-{name}"
        cut.write_bytes((folder / name).read_bytes()[:-9])
        yield (code := prepare(cluster, cut.name, cut, given)[0]) == 2, f"cut short, it exits with {code}"
    code, tokens, _ = prepare(cluster, "columns", folder / "b.npy", given)
    yield code == 2 or tokens == wanted[: len(wanted) // 8 * 8], f"an array in Fortran's order: {code}"
    numpy.save(folder / "c.npy", numpy.array([*wanted, 300]))
    yield prepare(cluster, "outside", folder / "c.npy", given)[0] == 2, "a token of 300 in 300 is refused"

    template = Path(__file__).parents[2] / "examples/chat_template.jinja"
    chats = [
        [{"role": role, "content": draw.choice(texts[1:])} for role in ["user", "assistant"] * turns]
        for turns in draw.choices([1, 2, 3], k=100)
    ]
    (folder / "chat.jsonl").write_text("".join(json.dumps({"messages": it}) + "\n" for it in chats))
    theirs = PreTrainedTokenizerFast(tokenizer_file=str(file), eos_token="<|endoftext|>")
    theirs.chat_template, wanted = template.read_text(), []
    for chat in chats:
        it = theirs.apply_chat_template(chat, return_dict=True, return_assistant_tokens_mask=True)
        wanted += [id + 300 * (not loss) for id, loss in zip(it["input_ids"], it["assistant_masks"])]
    tokens = prepare(cluster, "chat", folder / "chat.jsonl", given, f"--chat-template={template}")[1]
    yield tokens == wanted, "100 conversations have the tokens and the mask of `apply_chat_template`"


def megatron_files_give_their_tokens(cluster):
    """The index is written here as Megatron's `_IndexWriter` does it."""
    import numpy

    draw = random.Random(7)
    documents = [draw.choices(range(300), k=draw.randint(1, 900)) for _ in range(300)]
    wanted = [token for document in documents for token in document]
    sizes = numpy.array([len(document) for document in documents], "<i4")
    for kind, code in ("<u2", 8), ("<i4", 4), ("<i8", 5):
        content, prefix = numpy.array(wanted, kind).tobytes(), cluster.folder / f"text{code}"
        starts = (sizes.cumsum(dtype="<i8") - sizes) * numpy.dtype(kind).itemsize
        header = b"MMIDIDX\0\0" + struct.pack("<QBQQ", 1, code, len(sizes), len(sizes) + 1)
        index = (
            header + sizes.tobytes() + starts.tobytes() + numpy.arange(len(sizes) + 1, dtype="<i8").tobytes()
        )

        def tokens_of(name, content, index, vocab=300, prefix=prefix):
            prefix.with_suffix(".bin").write_bytes(content)
            prefix.with_suffix(".idx").write_bytes(index)
            return prepare(cluster, f"{prefix.name}-{name}", prefix, f"--vocab={vocab}")[:2]

        yield tokens_of("whole", content, index) == (0, wanted), f"{len(wanted)} tokens of the type {kind}"
        codes = [
            tokens_of("short", content[:-8], index)[0],
            tokens_of("long", content + bytes(8), index)[0],
            tokens_of("torn", content, index[: len(index) // 2])[0],
            tokens_of("outside", content, index, 299)[0],
        ]
        yield codes == [2] * 4, f"too few or too many, a torn index and a token too high exit with {codes}"


def changed_data_is_never_trained_on(cluster):
    """Every page changes under a running job, and is put back later. TensorBoard follows it through that and a lost store."""
    from tensorboard.backend.event_processing.event_accumulator import EventAccumulator

    assert prepare(cluster, "data", "/usr/share/common-licenses")[0] == 0
    job = write_job(cluster, "job", data=cluster.folder / "root/data")
    assert submit(cluster, job, "--set=steps=50000", "--no-wait") == 0
    command = [cluster.pool / "trimtab", "tensorboard", "job", cluster.folder / "events", "--follow"]
    with subprocess.Popen([*command, f"--dir={cluster.dir}"], stdout=subprocess.DEVNULL) as follower:
        try:
            assert saves(cluster, 5)
            with open(cluster.folder / "root/data/a.tokens", "r+b", buffering=0) as file:
                good = file.read()
                file.seek(0)
                file.write(bytes(byte ^ (n % 1024 == 7) for n, byte in enumerate(good)))
                status = cluster.until("job", lambda status: status["state"] in ("stalled", "failed"))
                yield status["state"] != "running", f"it is {status['state']}: {status['reason']}"
                file.seek(0)
                file.write(good)
            cluster("resume", "job")
            yield saves(cluster, 5) or saves(cluster, 5), "it goes on once the data is back"
            lose(cluster, "s0")
            assert saves(cluster, 5)
            last = cluster("cancel", "job")[1][0]["saved_step"]
            follower.wait(60)
        finally:
            follower.kill()
    records = cluster("steps", "job")[1]
    assert cluster("submit", job, "--id=calm", "--set=steps=50000", "--no-wait")[0] == 0
    calm = cluster("steps", "calm", "--follow", f"--to={last}", timeout=300)[1]
    is_equal = [it["digest"] for it in calm] == [it["digest"] for it in records]
    yield is_equal, f"its {len(records)} digests are those of a job that met no fault"
    events = EventAccumulator(str(next((cluster.folder / "events").iterdir())), {"scalars": 0}, None, False)
    tag = next(tag for tag in events.Reload().Tags()["scalars"] if tag.startswith("loss/"))
    shown = events.Scalars(tag)
    is_right = [it.step for it in shown] == list(range(1, last + 1)) and all(
        abs(it.value - record["loss"]) < 1e-5 for it, record in zip(shown, records)
    )
    yield is_right, f"TensorBoard reads {tag} of each saved step once"
    log = " ".join(line["message"] for line in cluster("logs", "calm")[1])
    yield "by=admin" in log and "hosts=5" in log, f"a job's log has its submission and its start: {log:.80}"


def later_tokens_change_no_drop(cluster):
    """Two data sets differ only in the second half of the first sequence, in a job that drops much."""
    import numpy

    import trimtab

    tokens, lists = numpy.random.default_rng(5).zipf(1.5, 200_000) % 200, []
    for name in "one", "other":
        numpy.save(cluster.folder / f"{name}.npy", tokens)
        assert prepare(cluster, name, cluster.folder / f"{name}.npy", "--vocab=256")[0] == 0
        settings = 'data.order = "sequential"', "balance.capacity_factor = 0.25"
        job = write_job(cluster, name, *settings, data=cluster.folder / "root" / name)
        assert submit(cluster, job, "--set=steps=1", "--set=model.seq_len=288") == 0
        batch = trimtab.Batches(job, {"model.seq_len": 288}).train(1).tokens
        lists.append((batch, [cluster("drops", name, *flag)[1] for flag in ([], ["--rerouted"])]))
        start = bytes(tokens.astype("u1")).index(bytes(batch[0].astype("u1")))
        tokens[start + 144 : start + 288] = 7
    (one, first), (other, second) = lists
    assert (one[0, :144] == other[0, :144]).all() and (one[1:] == other[1:]).all()
    early = [[[it for it in each if it["token"] < 144] for each in job] for job in (first, second)]
    yield first != second, "the change alters the step's drops or reroutings"
    counts = [len(each) for each in early[0]]
    yield any(counts) and early[0] == early[1], f"the {counts} drops and reroutings before it are equal"


def names_mean_the_same_after_a_lost_store(cluster):
    """Ada's job is named as Bob's id, and another as the id of a job that she has deleted."""
    tokens = {user: cluster("user", "add", user)[1][0]["token"] for user in ("ada", "bob")}
    text = write_job(cluster, "job").read_text()
    for user, id, name in (
        ("ada", "a1", "tide"),
        ("bob", "tide", "b"),
        ("ada", "old", "c"),
        ("ada", "a2", "old"),
    ):
        body = {"id": id, "job_file": f'name = "{name}"\n{text}'}
        assert cluster.ask(tokens[user], "jobs", "POST", body, timeout=60)[0] == 200
        assert cluster.until(f"id:{id}", lambda status: status["state"] == "done")["state"] == "done"
    assert cluster("delete", "id:old")[0] == 0
    for when in "before", "after":
        found = {}
        for user, word in ("ada", "tide"), ("bob", "tide"), ("ada", "id:tide"), ("ada", "old"), ("bob", "c"):
            code, status = cluster.ask(tokens[user], f"jobs/{word}", timeout=60)
            found[user, word] = status["id"] if status else code
        yield [*found.values()] == ["a1", "tide", "tide", 404, 404], f"{when} the loss: {found}"
        again = cluster.ask(tokens["ada"], "jobs", "POST", {"id": "old", "job_file": text}, timeout=60)[0]
        yield again == 409, f"the deleted id is refused with {again}"
        if when == "before":
            lose(cluster, "s0", "a1")
            for id in "a1", "a2", "tide":
                cluster.until(f"id:{id}", lambda status: status["state"] == "done")
    for key in "balance.capacity_scope", "optimizer.rate":
        command = [cluster.pool / "trimtab", "submit", cluster.folder / "job.toml", f"--set={key}=1"]
        done = subprocess.run([*command, f"--dir={cluster.dir}"], capture_output=True, text=True)
        yield done.returncode == 2 and key.split(".")[1] in done.stderr, f"{key} is refused by name"


SCENARIOS = [
    job_and_fork_are_plain_transformers,
    sigmoid_job_is_plain_transformers,
    muon_job_is_plain_transformers,
    new_mixtures_skip_no_sequence,
    changed_weights_are_never_started_from,
    prepared_tokens_are_the_documents,
    megatron_files_give_their_tokens,
    changed_data_is_never_trained_on,
    later_tokens_change_no_drop,
    names_mean_the_same_after_a_lost_store,
]
