"""A job trains a user's model as plain PyTorch would, or is refused with the cause.

Each case trains one small `model.py` twice: as a job, and in a plain loop on the same batches. The job neither steers,
drops, clips nor rounds, so the two must agree. Both start from the plain model's weights, which the job gets through
`init.path`, unless the case is about the weights that `model()` itself sets.
"""

import shutil
import textwrap
from pathlib import Path

import pytest
import torch
import transformers
from own_model_cases import CASES, COMMON
from safetensors.torch import load_file, save_file

import trimtab
from trimtab.torch._model import import_code

VOCAB, STEPS, RATE, EPS = 256, 4, 0.01, 1e-4
# Of the distance that a tensor moved in the plain loop.
WEIGHT_TOLERANCE = 0.02
KEYS = {
    "steps": STEPS,
    "hosts": 2,
    "tokens_per_step": 256,
    "eval.tokens": 512,
    "exchange.precision": "f32",
    "balance": {"controller": "none", "capacity_factor": float("inf")},
    "model.seq_len": 32,
    "optimizer": dict(
        schedule="constant", warmup_steps=0, lr=RATE, eps=EPS, weight_decay=0.0, clip_norm=float("inf")
    ),
}


def prepare_data(root):
    """From a text that never changes, since other tokens could bring a router within rounding of a tie."""
    (root / "text").mkdir()
    shutil.copy(Path(__file__).parents[2] / "LICENSE", root / "text" / "license.txt")
    return trimtab.prepare(root / "data", {"text": root / "text"}, vocab=VOCAB)["path"]


@pytest.fixture(scope="module")
def root(tmp_path_factory):
    root = tmp_path_factory.mktemp("plain_pytorch")
    prepare_data(root)
    return root


@pytest.fixture(scope="module")
def pool(root):
    with trimtab.Cluster(root / "cluster", hosts=2, data_roots=[root]) as cluster:
        yield cluster


def save(net, folder):
    """Writes the model as its users would publish it, and returns the tensors."""
    tensors = {name: it.detach().clone() for name, it in net.state_dict().items()}
    if isinstance(net, transformers.PreTrainedModel):
        if net.config.tie_word_embeddings:
            del tensors["lm_head.weight"]
        net.save_pretrained(folder, state_dict=tensors)
    else:
        folder.mkdir()
        save_file(tensors, folder / "model.safetensors")
    return load_file(folder / "model.safetensors")


def train_plainly(code, net, batches):
    """Each step's loss, and then the held-out loss."""

    def losses(tokens):
        inputs, targets = tokens[:, :-1], tokens[:, 1:]
        if hasattr(code, "loss"):
            return code.loss(net, inputs, targets), 0
        output = net(inputs)
        aux = getattr(output, "aux_loss", None)
        extra = 0 if aux is None else net.router_aux_loss_coef * aux
        return code.token_losses(getattr(output, "logits", output), targets), extra

    if hasattr(code, "optimizer"):
        optimizer = code.optimizer(list(net.named_parameters()))
    else:
        optimizer = torch.optim.AdamW(net.parameters(), RATE, (0.9, 0.95), EPS, weight_decay=0)
    found = []
    net.train()
    for step in range(1, STEPS + 1):
        terms, extra = losses(torch.from_numpy(batches.train(step).tokens))
        (terms.mean() + extra).backward()
        optimizer.step()
        optimizer.zero_grad()
        found.append(terms.mean().item())
    net.eval()
    tokens, sources = map(torch.from_numpy, batches.heldout())
    with torch.no_grad():
        terms, _ = losses(tokens)
    shares = enumerate(batches.mixture(STEPS).values())
    return [*found, sum(share * terms[sources == index].mean().item() for index, share in shares)]


@pytest.mark.parametrize("name", CASES)
def test_a_job_matches_plain_pytorch_or_is_refused(name, root, pool):
    case, folder = CASES[name], root / name
    (folder / "code").mkdir(parents=True)
    (folder / "code" / "model.py").write_text(COMMON + case.base + textwrap.dedent(case.code))
    code = import_code(folder / "code")
    if hasattr(code, "prepare"):
        code.prepare(VOCAB, folder / "code")
    torch.manual_seed(0)
    net = getattr(code, "published", code.model)(VOCAB)
    before = save(net, folder / "start")
    batches = trimtab.Batches(KEYS | {"data.path": root / "data"})
    keys = KEYS | {"data.path": root / "data", "model.code": folder / "code"}
    keys |= {"init.path": folder / "start"} if case.uses_init_path else {}
    if case.refusal:
        with pytest.raises(trimtab.BadInput, match=case.refusal) as refusal:
            pool.submit(keys)
        assert "Traceback" not in str(refusal.value)
        return

    job = pool.submit(keys)
    expected, after = train_plainly(code, net, batches), save(net, folder / "plain")
    steps = job.wait().steps()
    assert [*steps.loss, steps.heldout_loss[STEPS]] == pytest.approx(expected, abs=1e-4)
    job.export(folder / "export")
    exported = load_file(folder / "export" / "model.safetensors")
    for key, wanted in after.items():
        assert (exported[key] - wanted).norm() <= WEIGHT_TOLERANCE * (wanted - before[key]).norm() + 1e-6, key
