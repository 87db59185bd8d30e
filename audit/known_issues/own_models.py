"""Cases about users' own models and the Python package. A case raises `Broken` with what it saw.

Most train one model.py as a job that neither steers, drops, clips nor rounds, and again in a plain loop. Such a case
holds if the two agree, or if the job is refused when it is submitted. Where the behaviour begins after the trial, it
also holds if the job stops with a plain message and has saved no wrong step.
"""

import contextlib
import copy
import functools
import json
import random
import re
import subprocess
import sys
import tempfile
import textwrap
import warnings
from pathlib import Path

import torch
import torch.nn.functional as F
import transformers
from safetensors.torch import load_file

import trimtab
import trimtab.torch
from known_issues.support import PROGRAM, racy
from trimtab.torch._model import import_code

CLEANUP = contextlib.ExitStack()
ROOT = Path(CLEANUP.enter_context(tempfile.TemporaryDirectory(prefix="trimtab-y-")))
VOCAB, INF = 256, float("inf")
STEERED = {
    "steps": 12, "hosts": 2, "tokens_per_step": 256, "eval.tokens": 512, "model.seq_len": 32,
    "data.path": ROOT / "data", "exchange.precision": "f32", "optimizer.schedule": "constant",
    "optimizer.warmup_steps": 0, "optimizer.lr": 0.01, "optimizer.eps": 1e-4, "optimizer.weight_decay": 0.0,
    "optimizer.clip_norm": INF,
}  # fmt: skip
PLAIN = STEERED | {"balance.controller": "none", "balance.capacity_factor": INF}

# Every model.py begins with this. `fill` gives weights that do not depend on the job's seed.
BASE = """
import math, zlib
import numpy, torch, torch.nn.functional as F
from torch import nn
from trimtab.torch import Experts, add_loss, current_step, log_metric

@torch.no_grad()
def fill(net):
    for name, weight in net.named_parameters():
        if weight.ndim > 1:
            generator = torch.Generator().manual_seed(zlib.crc32(name.encode()))
            weight.copy_(0.2 * torch.randn(weight.shape, generator=generator))
    return net

def token_losses(logits, targets):
    return F.cross_entropy(logits.float().mT, targets, reduction="none")

class Expert(nn.Module):
    def __init__(self):
        super().__init__()
        self.up, self.down = nn.Linear(32, 32, bias=False), nn.Linear(32, 32, bias=False)

    def forward(self, rows):
        return self.down(F.gelu(self.up(rows)))

class Block(nn.Module):
    def __init__(self, make=Expert):
        super().__init__()
        self.norm, self.router = nn.RMSNorm(32), nn.Linear(32, 4, bias=False)
        self.experts = Experts(make, count=4, top_k=2)

    def scores(self, rows):
        return self.router(rows).sigmoid()

    def choose(self, scores):
        return self.experts.choose(scores)

    def forward(self, x):
        rows = self.norm(x)
        scores = self.scores(rows)
        chosen = self.choose(scores)
        return x + self.experts(rows, chosen, scores.gather(-1, chosen))

class Net(nn.Module):
    def __init__(self, vocab):
        super().__init__()
        self.embedding, self.head = nn.Embedding(vocab, 32), nn.Linear(32, vocab, bias=False)
        self.blocks = nn.Sequential(MyBlock(), MyBlock())

    def forward(self, tokens):
        return self.head(self.blocks(self.embedding(tokens)))

MyBlock, MyNet = Block, Net

def model(vocab):
    return fill(MyNet(vocab))

def qwen(vocab):
    import transformers
    sizes = dict(hidden_size=32, num_hidden_layers=2, num_attention_heads=2, num_key_value_heads=2, num_experts=4,
                 num_experts_per_tok=2, moe_intermediate_size=32)
    return fill(transformers.Qwen3MoeForCausalLM(transformers.Qwen3MoeConfig(vocab_size=vocab, **sizes)))
"""


class Broken(Exception):
    pass


class Refused(Exception):
    """A refusal at submission, which keeps the promise."""


def expect(holds, seen):
    if not holds:
        raise Broken(seen)


@functools.cache
def data():
    draw = random.Random(1)
    words = ["".join(draw.choices("etaoinshrdlucmfwyp", k=draw.randint(2, 8))) for _ in range(300)]
    (ROOT / "text").mkdir()
    (ROOT / "text" / "a.txt").write_text(
        " ".join(draw.choices(words, [1 / (1 + n) for n in range(300)], k=40_000))
    )
    trimtab.prepare(ROOT / "data", {"text": ROOT / "text"}, vocab=VOCAB)


@functools.cache
def pool(threads):
    data()
    place = [f"--dir={ROOT / f'pool{threads}'}"]
    CLEANUP.callback(subprocess.run, [PROGRAM, "cluster", "down", *place], capture_output=True)
    up = [PROGRAM, "cluster", "up", *place, "--hosts=3", f"--threads={threads}", f"--data-root={ROOT}"]
    subprocess.run(up, check=True, capture_output=True)
    return trimtab.Pool(ROOT / f"pool{threads}")


def written(code, **beside):
    folder = Path(tempfile.mkdtemp(dir=ROOT))
    (folder / "model.py").write_text(BASE + textwrap.dedent(code))
    for name, text in beside.items():
        (folder / f"{name}.py").write_text(textwrap.dedent(text))
    return folder


def submit(folder, keys, threads=2, may_refuse=True):
    try:
        return pool(threads).submit(keys | {"model.code": folder})
    except trimtab.BadInput as error:
        if "Traceback" in str(error) or "model.code" not in str(error):
            raise
        raise (Refused if may_refuse else Broken)(f"refused: {error}") from None


def finished(job):
    try:
        return job.wait(600)
    except trimtab.JobFailed as error:
        raise Broken(summary(error)) from None


def summary(error):
    return f"accepted, and failed after step {error.status.saved_step}: {error.status.reason.splitlines()[0]:.150}"


def exported(job):
    job.export(folder := Path(tempfile.mkdtemp(dir=ROOT)) / "export")
    return folder


def losses_of(code, net, sequences):
    tokens = torch.from_numpy(sequences.tokens)
    if hasattr(code, "loss"):
        return code.loss(net, tokens[:, :-1], tokens[:, 1:])
    output = net(tokens[:, :-1])
    return F.cross_entropy(getattr(output, "logits", output).mT, tokens[:, 1:], reduction="none")


def train_plainly(folder, keys):
    """Each step's loss and then the held-out loss, and the tensors before and after."""
    code, batches, losses = import_code(folder), trimtab.Batches(keys | {"model.code": folder}), []
    net = code.model(VOCAB).train()
    before = copy.deepcopy(net.state_dict())
    if make := getattr(code, "optimizer", None) or getattr(code, "as_documented", None):
        optimizers = make(list(net.named_parameters()))
    else:
        optimizers = torch.optim.AdamW(
            net.parameters(), 0.01, (0.9, 0.95), 1e-4, keys["optimizer.weight_decay"]
        )
    for step in range(1, keys["steps"] + 1):
        trimtab.torch.set_current_step(step)
        (loss := losses_of(code, net, batches.train(step)).mean()).backward()
        for optimizer in optimizers if isinstance(optimizers, list) else [optimizers]:
            optimizer.step()
        net.zero_grad()
        losses.append(loss.item())
    after = copy.deepcopy(net.state_dict())
    with torch.no_grad():
        return [*losses, losses_of(code, net.eval(), batches.heldout()).mean().item()], before, after


def as_plain(code, keys={}, *, may_stop=False, may_refuse=True, on_three=False, tolerance=0.02, **beside):
    """`tolerance` is a share of the distance that a tensor moved in the plain loop."""
    folder, keys = written(code, **beside), PLAIN | keys
    job = submit(folder, keys, may_refuse=may_refuse)
    wanted, before, after = train_plainly(folder, keys)
    try:
        steps = job.wait(600).steps()
    except trimtab.JobFailed as error:
        is_right = all(abs(a - b) < 1e-3 for a, b in zip(job.steps().loss, wanted))
        is_plain = not re.search(
            "segmentation|not reproducible|of its own|two gradients", error.status.reason
        )
        expect(may_stop and is_right and is_plain, summary(error))
        return
    found, tensors = (
        [*steps.loss, steps.heldout_loss.iloc[-1]],
        load_file(exported(job) / "model.safetensors"),
    )
    errors = {
        name: float((tensors[name] - it).norm() / ((it - before[name]).norm() + 1e-5))
        for name, it in after.items()
        if name in tensors
    }
    worst, seen = max(errors, key=errors.get), []
    if errors[worst] > tolerance or max(abs(a - b) for a, b in zip(found, wanted)) > tolerance / 20:
        seen.append(
            f"done without an error; held-out loss {found[-1]:.4f} against {wanted[-1]:.4f} in plain PyTorch, and "
            f"{worst} is off by {errors[worst]:.0%} of its move"
        )
    if on_three and seen:
        try:
            if submit(folder, keys | {"hosts": 3}).wait(600).status().digest != job.status().digest:
                seen.append("three hosts end with another digest than two")
        except trimtab.JobFailed as error:
            seen.append(f"on three hosts it was {summary(error)}")
    expect(not seen, "; ".join(seen))


def heldout_loss(net):
    with torch.no_grad():
        return losses_of(None, net, trimtab.Batches(STEERED).heldout()).mean().item()


def Y1():
    """DeepSeek-V2's own routing: the best 3 of 8 groups, and then the best 6 experts."""
    code = """
    import transformers

    def model(vocab):
        net = transformers.DeepseekV2ForCausalLM(transformers.DeepseekV2Config(
            vocab_size=vocab, hidden_size=32, num_hidden_layers=2, num_attention_heads=2, num_key_value_heads=2,
            kv_lora_rank=16, q_lora_rank=16, qk_nope_head_dim=8, qk_rope_head_dim=8, v_head_dim=16,
            moe_intermediate_size=24, n_shared_experts=1, first_k_dense_replace=0, n_routed_experts=32,
            num_experts_per_tok=6, topk_method="group_limited_greedy", n_group=8, topk_group=3))
        for layer in net.model.layers:
            layer.mlp.gate.register_forward_hook(lambda _, args, output: log_metric("zero", (output[1] == 0).float()))
        return net
    """
    keys = {"steps": 40, "hosts": 2, "tokens_per_step": 2048, "model.seq_len": 32, "data.path": ROOT / "data"}
    steps = finished(submit(written(code), keys)).steps()
    zero = steps.metrics.map(lambda it: it["zero"])
    expect(
        (zero <= steps.dropped_share + 1e-9).all(),
        f"{zero.mean():.0%} of all assignments had a gate of exactly 0, and {zero.max():.0%} in the worst step; "
        f"the job published {steps.dropped.sum()} drops",
    )


def rope(extra):
    """A job with the default precision, whose attention keeps RoPE's frequencies in a buffer, as most do."""
    code = f"""
    FREQUENCIES = 10000 ** -(torch.arange(0, 32, 2) / 32)

    class Attention(nn.Module):
        def __init__(self):
            super().__init__()
            self.qkv, self.out = nn.Linear(32, 96, bias=False), nn.Linear(32, 32, bias=False)
            self.register_buffer("inv_freq", FREQUENCIES.clone())
            self.register_buffer("mask", torch.full((64, 64), -1e9).triu(1), {extra})

        def forward(self, x):
            log_metric("zeros", (self.inv_freq == 0).sum())
            log_metric("error", (self.inv_freq - FREQUENCIES).abs().max())
            length = x.shape[1]
            turns = torch.polar(torch.ones(()), torch.arange(length)[:, None] * self.inv_freq)
            turned = lambda it: torch.view_as_real(torch.complex(*it.chunk(2, -1)) * turns).flatten(-2)
            q, k, v = self.qkv(F.rms_norm(x, [32])).chunk(3, -1)
            return x + self.out((turned(q) @ turned(k).mT / 32**0.5 + self.mask[:length, :length]).softmax(-1) @ v)

    MyBlock = lambda: nn.Sequential(Attention(), Block())
    """
    keys = {
        "steps": 100,
        "hosts": 2,
        "tokens_per_step": 1024,
        "model.seq_len": 64,
        "data.path": ROOT / "data",
    }
    job = finished(submit(written(code), keys | {"eval.tokens": 4096}, may_refuse=False))
    steps, heldout = job.steps(), trimtab.Batches(keys | {"eval.tokens": 4096}).heldout()
    seen, loaded = steps.metrics[1], losses_of(None, job.load()[0], heldout).mean()
    expect(
        seen["error"] == 0,
        f"the job computes with {seen['zeros']:.0f} of 16 frequencies at 0, and with errors up to {seen['error']:.1e}; "
        f"its held-out loss is {steps.heldout_loss[100]:.4f}, and its export's {loaded:.4f}",
    )


def Y2a():
    rope("persistent=True")


def Y2b():
    rope("persistent=False")


HASHED = """
class MyNet(Net):
    def __init__(self, vocab):
        super().__init__(vocab)
        self.register_buffer("table", {})

    def forward(self, tokens):
        return super().forward(self.table[tokens])
"""


def Y3a():
    job = finished(
        submit(written(HASHED.format("torch.from_numpy(numpy.random.permutation(vocab))")), STEERED)
    )
    folder, wanted = exported(job), job.steps().heldout_loss.iloc[-1]
    found, has = (
        heldout_loss(trimtab.torch.from_pretrained(folder)),
        "table" in load_file(folder / "model.safetensors"),
    )
    expect(
        abs(found - wanted) < 1e-3,
        f"the job's held-out loss is {wanted:.4f}, and from_pretrained's {found:.4f}; the export has the buffer: {has}",
    )


def Y3b():
    folder = written(HASHED.format("torch.randperm(vocab)"))
    parent = finished(submit(folder, STEERED))
    keys = {
        "steps": 1,
        "seed": 2,
        "optimizer.lr": 0.0,
        "balance.controller": "none",
        "init.path": exported(parent),
    }
    try:
        child = pool(2).submit(STEERED | keys | {"model.code": folder})
    except trimtab.BadInput as error:
        if "table" in str(error):
            return
        raise
    found, wanted = (finished(it).steps().heldout_loss.iloc[-1] for it in (child, parent))
    expect(
        abs(found - wanted) < 1e-3,
        f"held-out loss {wanted:.4f}, and {found:.4f} after init.path with seed 2 and lr 0",
    )


@racy
def Y4a():
    """An EMA teacher, updated as in MoCo."""
    as_plain(on_three=True, may_stop=True, code="""
    def model(vocab):
        net = fill(Net(vocab))
        net.teacher = nn.Linear(32, vocab, bias=False).requires_grad_(False)
        net.teacher.load_state_dict(net.head.state_dict())
        return net

    def loss(model, inputs, targets):
        x = model.blocks(model.embedding(inputs))
        if model.training:
            model.teacher.weight.data = model.teacher.weight.data.lerp(model.head.weight.data, 0.05)
        logits = model.head(x)
        return token_losses(logits, targets) + (logits - model.teacher(x).detach()).square().mean(-1)
    """)  # fmt: skip


def Y4b():
    """A learnt temperature, clamped as in CLIP."""
    as_plain(may_stop=True, code="""
    class MyNet(Net):
        def __init__(self, vocab):
            super().__init__(vocab)
            self.logit_scale = nn.Parameter(torch.zeros(()))

        def forward(self, tokens):
            self.logit_scale.data = self.logit_scale.data.clamp(-0.05, 0.05)
            return super().forward(tokens) * self.logit_scale.exp()
    """)  # fmt: skip


def Y4c():
    """A pruning mask that is renewed every five steps."""
    as_plain(may_stop=True, code="""
    class MyBlock(Block):
        def __init__(self):
            super().__init__()
            self.register_buffer("mask", torch.ones(4, 32))

        def scores(self, rows):
            if self.training and current_step() % 5 == 0:
                sizes = self.router.weight.detach().abs()
                self.mask = (sizes > sizes.median()).float()
            return F.linear(rows, self.router.weight * self.mask).sigmoid()
    """)  # fmt: skip


def Y4d():
    """The block hands a schedule to its experts, which may not call current_step themselves."""
    as_plain(may_stop=True, code="""
    class MyExpert(Expert):
        slope = 1.0

        def forward(self, rows):
            return self.down(F.leaky_relu(self.up(rows), self.slope))

    class MyBlock(Block):
        def __init__(self):
            super().__init__(MyExpert)

        def forward(self, x):
            for expert in self.experts:
                expert.slope = min(1.0, max(0.0, 1.5 - current_step() / 6))
            return super().forward(x)
    """)  # fmt: skip


@racy
def Y4e():
    """An attribute that counts passes, of a class from a file beside model.py."""
    as_plain(keys={"steps": 30}, on_three=True, may_stop=True, code="""
    from annealing import Annealer

    class MyBlock(Block):
        def __init__(self):
            super().__init__()
            self.temperature = Annealer()

        def scores(self, rows):
            return (self.router(rows) / self.temperature.step()).sigmoid()
    """, annealing="""
    class Annealer:
        def __init__(self):
            self.calls = 0

        def step(self):
            self.calls += 1
            return 1.0 if self.calls < 20 else 0.5
    """)  # fmt: skip


def Y4f():
    """A switch that is thrown once."""
    as_plain(may_stop=True, code="""
    class MyNet(Net):
        scale = 1.0

        def forward(self, tokens):
            if current_step() == 5:
                self.scale = 0.5
            return super().forward(tokens) * self.scale
    """)  # fmt: skip


def Y4g():
    """LoRA that merges its weights for evaluation, as loralib does."""
    as_plain("""
    class Lora(nn.Linear):
        def __init__(self, inputs, outputs):
            super().__init__(inputs, outputs, bias=False)
            self.a, self.b = nn.Parameter(torch.zeros(4, inputs)), nn.Parameter(torch.zeros(outputs, 4))
            self.weight.requires_grad, self.merged = False, False

        def train(self, mode=True):
            if mode == self.merged:
                self.weight.data += (-1 if mode else 1) * self.b @ self.a
                self.merged = not mode
            return super().train(mode)

        def forward(self, x):
            return super().forward(x) + (0 if self.merged else x @ self.a.T @ self.b.T)

    def model(vocab):
        net = Net(vocab)
        net.head = Lora(32, vocab)
        nn.init.zeros_(fill(net).head.b)
        return net
    """)


def Y5():
    code = """
    from layers import activation

    class MyExpert(Expert):
        def forward(self, rows):
            return self.down(activation(self.up(rows)))

    MyBlock = lambda: Block(MyExpert)
    """
    sys.modules.pop("layers", None)
    for name in ("gelu", "tanh"):
        job = finished(
            submit(written(code, layers=f"from torch.nn.functional import {name} as activation"), STEERED)
        )
        found, wanted = heldout_loss(job.load()[0]), job.steps().heldout_loss.iloc[-1]
        expect(
            abs(found - wanted) < 1e-3,
            f"the {name} job has a held-out loss of {wanted:.4f}, and its load() {found:.4f}",
        )


def Y6a():
    as_plain("""
    def optimizer(named):
        made = torch.optim.AdamW([it for _, it in named], lr=0.01, eps=1e-4)
        warm_up = torch.optim.lr_scheduler.LinearLR(made, start_factor=0.01, total_iters=5)
        made.register_step_post_hook(lambda *_: warm_up.step())
        return made
    """)


def Y6b():
    as_plain("""
    class Decaying(torch.optim.AdamW):
        def step(self):
            super().step()
            for group in self.param_groups:
                group["lr"] *= 0.7

    def optimizer(named):
        return Decaying([it for _, it in named], lr=0.01, eps=1e-4)
    """)


def Y7():
    """Muon's five rounds in bfloat16 allow only a loose comparison."""
    as_plain(keys={"steps": 1, "optimizer.kind": "muon"}, may_refuse=False, tolerance=0.2, code="""
    def as_documented(named):
        takes_muon = lambda name, it: name.startswith("blocks.") and it.ndim == 2
        matrices, others = ([it for name, it in named if takes_muon(name, it) == kind] for kind in (True, False))
        return [torch.optim.Muon(matrices, 0.01, 0.0, 0.95, adjust_lr_fn="match_rms_adamw"),
                torch.optim.AdamW(others, 0.01, (0.9, 0.95), 1e-4, 0.0)]
    """)  # fmt: skip


def skewed(seed):
    return (torch.rand(8, 32, generator=torch.Generator().manual_seed(seed)) ** 4 * VOCAB).long()


def stock(family, **changes):
    kind = getattr(transformers, f"{family}ForCausalLM")
    sizes = dict(
        vocab_size=VOCAB, hidden_size=32, num_hidden_layers=2, num_attention_heads=2, num_key_value_heads=2, head_dim=16,
        intermediate_size=32, moe_intermediate_size=32, num_experts=16, n_routed_experts=16, num_experts_per_tok=2,
        first_k_dense_replace=0, initializer_range=0.1, pad_token_id=0, bos_token_id=0, eos_token_id=0,
    )  # fmt: skip
    torch.manual_seed(0)
    return kind(kind.config_class(**sizes | changes)).train()


def steered(family, changes={}, **options):
    trimtab.torch.steer(net := stock(family, **changes), **options)
    return net


def Y8():
    def gradient(checkpoints):
        net, tokens = steered("Qwen3Moe"), skewed(0)
        if checkpoints:
            net.activation_checkpointing_enable({"use_reentrant": False})
        loss = net(tokens, labels=tokens).loss
        with torch.no_grad():
            net(tokens)
        loss.backward()
        return torch.cat([it.grad.flatten() for it in net.parameters()])

    wanted, found = gradient(False), gradient(True)
    error = float((found - wanted).norm() / wanted.norm())
    expect(error < 1e-5, f"activation checkpointing changes the whole gradient by {error:.1%}")


def Y9a():
    """SGD that applies the gradient of three steps ago, once it has one."""
    as_plain(may_refuse=False, code="""
    class Stale(torch.optim.Optimizer):
        @torch.no_grad()
        def step(self):
            for it in self.param_groups[0]["params"]:
                state = self.state[it]
                if not state:
                    state.update(step=0, past=[torch.zeros_like(it) for _ in range(4)])
                state["step"] += 1
                state["past"] = [it.grad.clone(), *state["past"][:-1]]
                it -= self.param_groups[0]["lr"] * state["past"][-1 if state["step"] >= 4 else 0]

    def optimizer(named):
        return Stale([it for _, it in named], {"lr": 0.2})
    """)  # fmt: skip


def Y9b():
    """Third-order Adams-Bashforth."""
    as_plain(may_refuse=False, code="""
    class Bashforth(torch.optim.Optimizer):
        @torch.no_grad()
        def step(self):
            for it in self.param_groups[0]["params"]:
                state = self.state[it]
                if not state:
                    state.update(last=torch.zeros_like(it), older=torch.zeros_like(it))
                it -= self.param_groups[0]["lr"] * (23 * it.grad - 16 * state["last"] + 5 * state["older"]) / 12
                state["older"], state["last"] = state["last"], it.grad.clone()

    def optimizer(named):
        return Bashforth([it for _, it in named], {"lr": 0.2})
    """)  # fmt: skip


def Y10a():
    """The router is frozen after step 5, as in StableMoE."""
    as_plain(keys={"optimizer.weight_decay": 0.1}, code="""
    class MyBlock(Block):
        def scores(self, rows):
            weight = self.router.weight if current_step() <= 5 else self.router.weight.detach()
            return F.linear(rows, weight).sigmoid()
    """)  # fmt: skip


def Y10b():
    as_plain(may_stop=True, code="""
    class MyBlock(Block):
        def forward(self, x):
            self.experts.requires_grad_(current_step() <= 5)
            return super().forward(x)
    """)  # fmt: skip


def Y11():
    """A z-loss that is injected as in DeepSeek's and Megatron's code. Without it, the error is 0.2%."""
    as_plain(keys={"steps": 1}, code="""
    class AddAuxiliaryLoss(torch.autograd.Function):
        @staticmethod
        def forward(ctx, x, loss):
            return x.clone()

        @staticmethod
        def backward(ctx, gradient):
            return gradient, torch.ones(())

    class MyBlock(Block):
        def scores(self, rows):
            logits = self.router(rows)
            return AddAuxiliaryLoss.apply(logits.sigmoid(), 5e-3 * logits.logsumexp(-1).square().mean())

    def loss(model, inputs, targets):
        x = model.blocks(model.embedding(inputs))
        with torch.autocast("cpu", torch.bfloat16):
            return token_losses(model.head(x), targets)

    def optimizer(named):
        return torch.optim.SGD([it for _, it in named], lr=0.01)
    """)  # fmt: skip


def Y12a():
    code = """
    def model(vocab):
        net = qwen(vocab)

        def logit_lens(_, args, hidden):
            if current_step() % 5 == 0:
                log_metric("found", net.lm_head(hidden).softmax(-1).amax(-1))
                log_metric("wanted", F.linear(hidden, net.lm_head.weight).softmax(-1).amax(-1))

        net.model.layers[0].register_forward_hook(logit_lens)
        return net
    """
    it = finished(submit(written(code), PLAIN | {"steps": 10}, may_refuse=False)).steps().metrics[10]
    expect(
        abs(it["found"] - it["wanted"]) < 1e-5,
        f"lm_head(x) gives the metric {it['found']:.4f}, not {it['wanted']:.4f}",
    )


def Y12b():
    code = """
    def model(vocab):
        net = qwen(vocab)

        def early_exit(_, args, hidden):
            if current_step() > 6:
                add_loss("early", 0.01 * F.linear(hidden, net.lm_head.weight).logsumexp(-1).square())

        net.model.layers[0].register_forward_hook(early_exit)
        return net
    """
    finished(submit(written(code), PLAIN, may_refuse=False))


def Y13a():
    """Every fifth step explores other experts."""
    as_plain(may_stop=True, code="""
    class MyBlock(Block):
        def choose(self, scores):
            chosen = super().choose(scores)
            return (chosen + 1) % 4 if self.training and current_step() % 5 == 0 else chosen
    """)  # fmt: skip


def Y13b():
    """Segments after the first are centred over the batch, which mixes sequences."""
    as_plain(keys={"model.seq_len": 128, "tokens_per_step": 1024}, code="""
    class MyNet(Net):
        def forward(self, tokens):
            first, *later = self.embedding(tokens).split(64, 1)
            return self.head(self.blocks(torch.cat([first, *(it - 0.5 * it.mean(0) for it in later)], 1)))
    """)  # fmt: skip


def Y13c():
    as_plain(keys={"torch.compile": True, "steps": 8}, may_stop=True, code="""
    class MyNet(Net):
        def forward(self, tokens):
            return super().forward(tokens) * {4: 0.5, 5: 0.5, 6: 0.5}.get(current_step(), 1.0)
    """)  # fmt: skip


def Y13d():
    """Weight averaging that begins at step 8."""
    as_plain("""
    class Averaging(torch.optim.AdamW):
        def step(self):
            super().step()
            for it in self.param_groups[0]["params"]:
                if self.state[it]["step"] >= 8:
                    self.state[it].setdefault("average", it.detach().clone()).lerp_(it.detach(), 0.1)

    def optimizer(named):
        return Averaging([it for _, it in named], lr=0.01, eps=1e-4)
    """)


@racy
def Y14():
    keys = {"steps": 2, "tokens_per_step": 8192, "torch.timeout_seconds": 60}
    job = submit(written("torch.set_num_threads(2)"), PLAIN | keys)
    try:
        for _ in range(40):
            with contextlib.suppress(TimeoutError, trimtab.JobFailed):
                job.wait(5)
                return
            if hung := [it for it in job.logs().message if "did not return" in it]:
                raise Broken(f"at step {job.status().saved_step}, {hung[0]}")
        raise RuntimeError(f"the job neither ended nor timed out: {job.status()}")
    finally:
        with contextlib.suppress(trimtab.TrimtabError):
            job.cancel()


@racy
def Y15():
    code = """
    class MyBlock(Block):
        def __init__(self):
            super().__init__()
            self.statistics = {}

        def forward(self, x):
            self.statistics["square"] = x.detach().square().mean()
            return super().forward(x)

    def loss(model, inputs, targets):
        losses = token_losses(model(inputs), targets)
        log_metric("square", model.blocks[0].statistics["square"])
        return losses
    """
    folder, keys = written(code), PLAIN | {"steps": 2, "tokens_per_step": 1024}
    one, two = (finished(submit(folder, keys, threads)).steps().metrics[2]["square"] for threads in (1, 2))
    expect(one == two, f"the metric is {one:.6f} on hosts of one thread, and {two:.6f} on hosts of two")


def goes_on_exactly(family, **changes):
    net = steered(family, changes)
    for step in range(3):
        net(skewed(step), use_cache=False)
    net.save_pretrained(folder := tempfile.mkdtemp(dir=ROOT))
    routers = trimtab.torch.steer(loaded := type(net).from_pretrained(folder))
    gaps = [
        float((net.train(mode)(skewed(9), use_cache=False).logits - loaded.train(mode)(skewed(9), use_cache=False).logits).abs().max())
        for mode in (False, True)
    ]  # fmt: skip
    expect(
        max(gaps) < 1e-4,
        f"{family}'s logits differ by {gaps[0]:.2f} in evaluation and {gaps[1]:.2f} in training; the loaded router "
        f"has {routers[0].steps} steps, not 4",
    )


def Y16a():
    goes_on_exactly("HYV3")


def Y16b():
    goes_on_exactly("Zaya", num_experts_per_tok=1, router_hidden_size=16)


def Y16c():
    """The last window of an epoch has one pass instead of two."""

    def train(net, steps):
        optimizer = torch.optim.SGD(net.parameters(), 0.1)
        for step in steps:
            for tokens in (skewed(10 * step + it) for it in range(1 if step == 1 else 2)):
                net(tokens, labels=tokens).loss.backward()
            optimizer.step()
            optimizer.zero_grad()
        return net

    net, resumed = train(steered("Qwen3Moe", micro_batches=2), range(3)), steered("Qwen3Moe", micro_batches=2)
    resumed.load_state_dict(net.state_dict())
    pairs = zip(train(net, [3, 4]).parameters(), train(resumed, [3, 4]).parameters())
    gap = max(float((a - b).abs().max()) for a, b in pairs)
    expect(
        gap == 0,
        f"a run that was resumed between two of the optimizer's steps differs by {gap:.1e} in a weight",
    )


def Y17a():
    def trained(with_closure):
        net = stock("Qwen3Moe")
        trimtab.torch.project_routers(net, optimizer := torch.optim.AdamW(net.parameters(), 0.01))
        for tokens in map(skewed, range(3)):
            closure = lambda: (optimizer.zero_grad(), net(tokens, labels=tokens).loss.backward())[1]
            optimizer.step(closure) if with_closure else (closure(), optimizer.step())
        return net.model.layers[0].mlp.gate.weight

    wanted, found, start = trained(False), trained(True), stock("Qwen3Moe").model.layers[0].mlp.gate.weight
    error = float((found - wanted).norm() / (wanted - start).norm())
    expect(error < 1e-4, f"with optimizer.step(closure), the router is off by {error:.0%} of its move")


def Y17b():
    sizes = dict(
        enable_moe_block=True,
        top_k_experts=2,
        hidden_size_per_layer_input=8,
        vocab_size_per_layer_input=VOCAB,
    )
    net, inputs = stock("Gemma4", global_head_dim=16, **sizes), []
    try:
        trimtab.torch.project_routers(net, optimizer := torch.optim.AdamW(net.parameters(), 0.01))
    except ValueError:
        return
    matrix = net.model.layers[0].router.proj
    matrix.register_forward_pre_hook(lambda _, args: inputs.append(args[0].detach().flatten(0, -2).mean(0)))
    before = matrix.weight.detach().clone()
    net(skewed(0), labels=skewed(0)).loss.backward()
    optimizer.step()
    left = float((matrix.weight @ inputs[0]).norm() / (before @ inputs[0]).norm())
    expect(left < 1e-3, f"Gemma 4's router keeps {left:.0%} of its response to the mean of its input")


def Y18a():
    code = """
    def model(vocab, window=4):
        net = fill(Net(vocab))
        net.register_forward_hook(lambda *_: log_metric("window", window or 0))
        return net
    """
    try:
        job = pool(2).submit(
            PLAIN | {"steps": 1, "model.code": written(code), "model.args": {"window": None}}
        )
    except (trimtab.BadInput, TypeError) as error:
        if "None" in str(error):
            return
        raise
    window = finished(job).steps().metrics[1]["window"]
    expect(window == 0, f"model.args has window=None, and the model was built with window={window:.0f}")


def Y18b():
    code = "def model(vocab, cap):\n    return fill(Net(vocab))"
    try:
        finished(submit(written(code), PLAIN | {"steps": 1, "model.args": {"cap": INF}}))
    except Refused as error:
        expect("cap" in str(error), f"model.args.cap = inf is {error}")


def Y18c():
    data()
    small = {"steps": 2, "tokens_per_step": 256, "model.seq_len": 32, "data.path": ROOT / "data", "hosts": 2}
    finished(finished(pool(2).submit(small)).fork(set={"steps": 3}))
    lost = {key for row in pool(2)._run("queue") for key in row} - {"id", *pool(2).queue().columns}
    expect(not lost, f"Pool.queue() lacks {sorted(lost)}, which `trimtab queue --json` has")


def Y19():
    from trimtab.torch import _deferred, _model

    folder = written("""
    @torch.no_grad()
    def model(vocab):
        net = fill(Net(vocab))
        torch._foreach_mul_(list(net.blocks[0].experts.parameters()), 0.5)
        return net
    """)

    def norm(eager_values):
        """A limit of 0 stands for a model with more than 2^25 values in its experts."""
        limit, _deferred.EAGER_VALUES_MAX = _deferred.EAGER_VALUES_MAX, eager_values
        try:
            built = _model.Model(folder, VOCAB, {}, 1)
        except trimtab.torch.UnsupportedModel as error:
            raise Refused(str(error)) from None
        finally:
            _deferred.EAGER_VALUES_MAX = limit
        return float(built.initial(built.layers[0].weights(0)[0]).norm())

    wanted, found = norm(1 << 25), norm(0)
    expect(
        abs(found - wanted) < 1e-4,
        f"a large model's expert starts with the norm {found:.2f}, not {wanted:.2f}",
    )


def Y20():
    draw, folder = random.Random(1), Path(tempfile.mkdtemp(dir=ROOT))
    words = ["".join(draw.choices("etaoinshrdlu", k=draw.randint(2, 8))) for _ in range(300)]
    turn = lambda role, most: {
        "role": role,
        "content": " ".join(draw.choices(words, k=draw.randint(1, most))),
    }
    lines = (json.dumps({"messages": [turn("user", 40), turn("assistant", 10)]}) for _ in range(2000))
    (folder / "chat.jsonl").write_text("\n".join(lines))
    (folder / "chat.jinja").write_text(
        "{% for it in messages %}{{ it.role + ': ' }}{% if it.role == 'assistant' %}{% generation %}{{ it.content }}"
        "{{ eos_token }}{% endgeneration %}{% else %}{{ it.content }}{% endif %}{% endfor %}"
    )
    made = trimtab.prepare(
        folder / "data", {"chat": folder / "chat.jsonl"}, vocab=300, chat_template=folder / "chat.jinja"
    )
    source = written("""
    def term(model, inputs):
        return 0.1 * model.blocks[0].router(model.embedding(inputs)).logsumexp(-1).square()

    def loss(model, inputs, targets):
        add_loss("z", term(model, inputs))
        return token_losses(model(inputs), targets)

    def optimizer(named):
        return torch.optim.SGD([it for _, it in named], lr=1.0)
    """)
    keys = PLAIN | {"steps": 1, "tokens_per_step": 512, "data.path": folder / "data"}
    found = load_file(exported(finished(submit(source, keys, may_refuse=False))) / "model.safetensors")
    net, batches = (code := import_code(source)).model(made["vocab"]), trimtab.Batches(keys)
    inputs, targets = torch.from_numpy(batches.train(1).tokens[:, :-1]), torch.from_numpy(batches.targets(1))
    (
        code.loss(net, inputs, targets).sum() / (targets != -100).sum() + code.term(net, inputs).mean()
    ).backward()
    router = net.blocks[0].router.weight
    error = float((router - router.grad - found["blocks.0.router.weight"]).norm() / router.grad.norm())
    expect(error < 1e-3, f"on chat data, add_loss gives the router a gradient that is off by {error:.1%}")


def run(case):
    transformers.logging.set_verbosity_error()
    transformers.logging.disable_progress_bar()
    warnings.simplefilter("ignore")
    with CLEANUP:
        try:
            case()
        except Refused:
            return None
        except Broken as seen:
            return str(seen)
