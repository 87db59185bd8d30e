"""At the default precision, a researcher's model trains as in plain PyTorch, or is stopped with its true cause.

Unlike in test_plain_pytorch.py, the job rounds its weights and what it exchanges, so a few tokens go to other experts.
"""

import copy
import re
import textwrap

import pytest
import torch
from research_models import ARCHITECTURES, COMMON
from test_plain_pytorch import VOCAB, prepare_data

import trimtab
from trimtab.torch import _reporting, from_pretrained, set_current_step
from trimtab.torch._model import import_code

STEPS, RATE, EPS = 8, 3e-3, 1e-3
LOSS_TOLERANCE = 0.02
# Of the distance that a tensor moved in the plain loop.
WEIGHT_TOLERANCE = 0.3
KEYS = {
    "steps": STEPS,
    "hosts": 2,
    "tokens_per_step": 256,
    "eval.tokens": 512,
    "balance": {"controller": "none", "capacity_factor": float("inf")},
    "model.seq_len": 32,
    "optimizer": dict(
        schedule="constant", warmup_steps=0, lr=RATE, eps=EPS, weight_decay=0.0, clip_norm=float("inf")
    ),
}


@pytest.fixture(scope="module")
def root(tmp_path_factory):
    root = tmp_path_factory.mktemp("research_models")
    prepare_data(root)
    return root


@pytest.fixture(scope="module")
def pool(root):
    with trimtab.Cluster(root / "cluster", hosts=2, data_roots=[root]) as cluster:
        yield cluster
    _reporting._Now.step_outside = None


def mean_loss(code, net, sequences):
    tokens = torch.from_numpy(sequences.tokens)
    if hasattr(code, "loss"):
        return code.loss(net, tokens[:, :-1], tokens[:, 1:]).mean()
    output = net(tokens[:, :-1])
    return code.token_losses(getattr(output, "logits", output), tokens[:, 1:]).mean()


def train_plainly(code, net, batches):
    """Each step's loss, and then the held-out loss."""
    if hasattr(code, "optimizer"):
        optimizers = code.optimizer(list(net.named_parameters()))
    else:
        optimizers = torch.optim.AdamW(net.parameters(), RATE, (0.9, 0.95), EPS, weight_decay=0)
    losses = []
    for step in range(1, STEPS + 1):
        set_current_step(step)
        (loss := mean_loss(code, net.train(), batches.train(step))).backward()
        for optimizer in optimizers if isinstance(optimizers, list) else [optimizers]:
            optimizer.step()
        net.zero_grad()
        losses.append(loss.item())
    with torch.no_grad():
        return [*losses, mean_loss(code, net.eval(), batches.heldout()).item()]


def assert_matches_or_is_stopped(case, folder, root, pool):
    (folder / "code").mkdir()
    (folder / "code" / "model.py").write_text(COMMON + textwrap.dedent(case.code))
    code, keys = import_code(folder / "code"), KEYS | {"data.path": root / "data"}
    net, batches = code.model(VOCAB), trimtab.Batches(keys)
    before = copy.deepcopy(net.state_dict())
    expected = train_plainly(code, net, batches)
    try:
        job = pool.submit(keys | {"model.code": folder / "code"})
        steps = job.wait().steps()
    except trimtab.BadInput as refusal:
        assert case.cause and re.search(case.cause, str(refusal)), refusal
        return
    except trimtab.JobFailed as failure:
        assert case.cause and re.search(case.cause, failure.status.reason), failure
        # A step's loss comes before its update, so the losses alone would not show that a wrong update was saved.
        if step := re.search(r"in step (\d+)", failure.status.reason):
            assert failure.status.saved_step < int(step[1])
        saved = list(job.steps().loss) if failure.status.saved_step else []
        assert saved == pytest.approx(expected[: len(saved)], abs=LOSS_TOLERANCE)
        return
    job.export(folder / "export")
    exported = from_pretrained(folder / "export")
    set_current_step(STEPS)
    with torch.no_grad():
        loss = mean_loss(code, exported.eval(), batches.heldout()).item()
    found = exported.state_dict()
    assert not case.cause
    losses = [*steps.loss, steps.heldout_loss[STEPS], loss]
    assert losses == pytest.approx([*expected, expected[-1]], abs=LOSS_TOLERANCE)
    for key, wanted in net.state_dict().items():
        moved = (wanted - before[key]).float().norm()
        assert (found[key] - wanted).float().norm() <= WEIGHT_TOLERANCE * moved + 1e-6, key


@pytest.mark.parametrize("name", ARCHITECTURES)
def test_an_architecture_matches_plain_pytorch(name, tmp_path, root, pool):
    assert_matches_or_is_stopped(ARCHITECTURES[name], tmp_path, root, pool)
