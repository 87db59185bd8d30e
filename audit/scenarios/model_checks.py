"""A user's model is held against plain PyTorch that shares no code with trimtab, and models that cannot be trained are refused.

They need torch in the Python that runs them, and on the PATH.
"""

from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from .own_models import as_user, ended, hosts_of, new_user, submit, wait, write_job

SEQ_LEN, SEQUENCES, EXPERTS, TOP_K, STEPS = 20, 48, 7, 2, 40
# It ignores its tokens, so the audit can train it too without knowing the batches.
WEIGHTS = f"""
import torch
def weights(number, *shape):
    return torch.randn(*shape, generator=torch.Generator().manual_seed(number)) / shape[-1] ** 0.5
POSITIONS, ROUTER, WANTED = 3 * weights(1, {SEQ_LEN}, 12), weights(2, {EXPERTS}, 12), 3 * weights(3, {SEQ_LEN}, 12)
EXPERTS = [weights(10 + expert, 12, 12) for expert in range({EXPERTS})]
def optimizer(named_parameters):
    return torch.optim.SGD([it for _, it in named_parameters], lr=0.3, momentum=0.5)
"""
MODEL = f"""{WEIGHTS}
from torch import nn
from trimtab.torch import Experts, current_step, log_metric

class Expert(nn.Module):
    def __init__(self):
        super().__init__()
        self.weight = nn.Parameter(torch.zeros(12, 12))
    def forward(self, rows):
        return (rows @ self.weight).tanh()

class Model(nn.Module):
    def __init__(self):
        super().__init__()
        self.positions, self.router = nn.Parameter(POSITIONS.clone()), nn.Parameter(ROUTER.clone())
        self.experts = Experts(Expert, count={EXPERTS}, top_k={TOP_K})
        with torch.no_grad():
            for expert, weight in enumerate(EXPERTS):
                self.experts[expert].weight.copy_(weight)
    def forward(self, inputs):
        rows = self.positions[: inputs.shape[1]].expand(len(inputs), -1, -1).contiguous()
        scores = (rows @ self.router.T).softmax(-1)
        chosen = self.experts.choose(scores)
        routed = self.experts(rows, chosen, scores.gather(-1, chosen))
        log_metric("step", current_step())
        log_metric("routed", routed.square())
        return routed

def model(vocab):
    return Model()

def loss(model, inputs, targets):
    return (model(inputs) - WANTED[: inputs.shape[1]]).square().mean(-1) * (targets != -100)
"""
EXACT = (
    f"steps={STEPS}",
    "hosts=3",
    "balance.controller=none",
    "balance.capacity_factor=0.95",
    "exchange.precision=f32",
    "optimizer.warmup_steps=1",
    "optimizer.clip_norm=inf",
)
TOLERANCE = 2e-5


def train_plainly(drops, rerouted):
    """Each step's loss, metric and demand, and the reroutings that passed over a better expert which never filled."""
    import torch

    torch.set_num_threads(1)
    exec(WEIGHTS, code := {})
    positions, router, *experts = leaves = [
        it.clone().requires_grad_() for it in (code["POSITIONS"], code["ROUTER"], *code["EXPERTS"])
    ]
    optimizer, found, passed_over = code["optimizer"]([("", it) for it in leaves]), [], 0
    capacity = -(-95 * SEQ_LEN * SEQUENCES * TOP_K // (100 * EXPERTS))
    for step in range(1, STEPS + 1):
        rows = positions.repeat(SEQUENCES, 1)
        scores = (rows @ router.T).softmax(-1)
        chosen = torch.zeros_like(scores).scatter(1, scores.topk(TOP_K).indices, 1)
        taken, moves = chosen.clone(), [it for it in rerouted if it["step"] == step]
        for refusal in [*moves, *(it for it in drops if it["step"] == step)]:
            taken[refusal["token"], refusal["expert"]] -= 1
        for move in moves:
            taken[move["token"], move["to"]] += 1
        assert set(taken.unique().tolist()) <= {0, 1} and taken.sum(0).max() <= capacity, f"step {step}"
        has_room = taken.sum(0) < capacity
        for move in moves:
            token = move["token"]
            passed_over += bool(
                (has_room & (taken[token] == 0) & (scores[token] > scores[token, move["to"]])).any()
            )
        routed = sum((taken * scores)[:, [index]] * (rows @ it).tanh() for index, it in enumerate(experts))
        loss = (routed - code["WANTED"].repeat(SEQUENCES, 1)).square().mean()
        found.append((loss.item(), routed.square().mean().item(), chosen.sum(0).int().tolist()))
        optimizer.zero_grad()
        loss.backward()
        optimizer.step()
    return found, passed_over


def worst_error(steps, found):
    pairs = [
        pair
        for step, (loss, routed, _) in zip(steps, found, strict=True)
        for pair in ((step["loss"], loss), (step["metrics"]["routed"], routed))
    ]
    return max(abs(theirs / ours - 1) for theirs, ours in pairs)


def torch_job_is_plain_pytorch_with_its_drop_log(cluster):
    """Plain PyTorch applies the published drops and reroutings, and must get the job's losses. A host dies on the way."""
    job_file = write_job(cluster, "job", MODEL, "")
    submit(cluster, new_user(cluster, "ada"), job_file, *(f"--set={setting}" for setting in EXACT))
    wait(cluster, "job", lambda status: status["saved_step"] >= 2)
    cluster.kill(*hosts_of(cluster, "job")[:1])
    status = ended(cluster, "job")
    yield status["state"] == "done", f"it is {status['state']}, after {len(status['recoveries'])} recoveries"
    steps, drops, rerouted = (
        cluster(*order, "job")[1] for order in (["steps"], ["drops"], ["drops", "--rerouted"])
    )
    found, passed_over = train_plainly(drops, rerouted)
    yield (
        bool(drops and rerouted) and (error := worst_error(steps, found)) < TOLERANCE,
        f"with {len(drops)} drops and {len(rerouted)} reroutings, losses and metrics differ by {error:.1e}",
    )
    yield [step["layers"][0]["demand"] for step in steps] == [it[2] for it in found], "the demand is the same"
    yield not passed_over, "no rerouting passed over a better expert that had room"
    yield all(abs(step["metrics"]["step"] - step["step"]) < 1e-4 for step in steps), "`current_step` is right"
    first = Counter(it["step"] for it in rerouted)[1]
    spoiled = train_plainly([*drops, rerouted[first - 1]], rerouted[: first - 1] + rerouted[first:])[0]
    yield (
        (error := worst_error(steps, spoiled)) > TOLERANCE,
        f"one lost assignment would show, by {error:.1e}",
    )


def changed(old, new):
    """The model also gets to see its tokens. While all sequences are alike, no mixing of them changes anything."""
    assert MODEL.count(old) == 1, old
    alike = ".expand(len(inputs), -1, -1).contiguous()"
    return MODEL.replace(alike, " + (inputs[..., None] * torch.arange(12)).sin()").replace(old, new)


ROUTED = '        log_metric("step"'
MISTAKES = {
    "an expert mixes its rows": changed("(rows @ self.weight)", "((rows - rows.mean(0) / 9) @ self.weight)"),
    "a layer mixes sequences": changed(
        ROUTED, f"        routed = routed * (1 + inputs.float().mean() / 300)\n{ROUTED}"
    ),
    "an attribute counts passes": changed(
        ROUTED,
        f"        self.passes = getattr(self, 'passes', 0) + 1\n        routed = routed / self.passes\n{ROUTED}",
    ),
    "the layer is called twice": changed(
        ROUTED, f"        routed = self.experts(routed, chosen, scores.gather(-1, chosen))\n{ROUTED}"
    ),
    "a gradient hook is not linear": changed(
        "        with torch.no_grad():",
        "        self.router.register_hook(lambda it: it.sign())\n        with torch.no_grad():",
    ),
    "the optimizer couples tensors": f"""{MODEL}
class Normalized(torch.optim.SGD):
    def step(self):
        torch.nn.utils.clip_grad_norm_(self.param_groups[0]["params"], 1e-3)
        super().step()
def optimizer(named_parameters):
    return Normalized([it for _, it in named_parameters], lr=30.0)
""",
}


def torch_mistakes_are_refused(cluster):
    """Each is one change to the model that the scenario above trains."""
    token = new_user(cluster, "ada")

    def attempt(numbered):
        number, (mistake, code) = numbered
        done = as_user(cluster, token, "submit", write_job(cluster, f"bad{number}", code, ""), "--no-wait")
        return done.returncode == 2, f"{mistake}: exit {done.returncode}, {done.stderr.strip()[:130]!r}"

    with ThreadPoolExecutor(2) as workers:
        yield from workers.map(attempt, enumerate(MISTAKES.items()))
    yield cluster("queue")[1] == [], "none was queued"
    sound = as_user(
        cluster, token, "submit", write_job(cluster, "sound", changed(ROUTED, ROUTED), ""), "--dry-run"
    )
    yield sound.returncode == 0, "without a mistake it is accepted"


SCENARIOS = [torch_job_is_plain_pytorch_with_its_drop_log, torch_mistakes_are_refused]
