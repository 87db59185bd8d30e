"""As test_research_models.py, for optimizers."""

import pytest
from research_models import COMMON, OPTIMIZERS
from test_plain_pytorch import VOCAB
from test_research_models import KEYS, assert_matches_or_is_stopped, pool, root, train_plainly  # noqa: F401

import trimtab
from trimtab.torch import from_pretrained
from trimtab.torch._model import import_code


@pytest.mark.parametrize("name", OPTIMIZERS)
def test_an_optimizer_matches_plain_pytorch_or_is_stopped_with_its_cause(name, tmp_path, root, pool):
    assert_matches_or_is_stopped(OPTIMIZERS[name], tmp_path, root, pool)


# But for rounding, `SCALE` changes nothing.
MUON_IN_BFLOAT16 = """
SCALE = 1

class Muon(torch.optim.Optimizer):
    @torch.no_grad()
    def step(self):
        for weight in self.param_groups[0]["params"]:
            average = self.state[weight].setdefault("average", torch.zeros_like(weight))
            x = (SCALE * weight.grad.lerp(average.lerp_(weight.grad, 0.1), 0.9)).bfloat16()
            x = x / (x.norm() + 1e-7)
            for _ in range(5):
                gram = x @ x.mT
                x = 3.4445 * x + (-4.775 * gram + 2.0315 * gram @ gram) @ x
            weight.add_(x, alpha=-self.param_groups[0]["lr"])

def optimizer(named):
    is_matrix = lambda name, it: "blocks" in name and it.ndim == 2
    return [Muon([it for name, it in named if is_matrix(name, it)], dict(lr=0.01)),
            torch.optim.Adam([it for name, it in named if not is_matrix(name, it)], 3e-3, eps=1e-3)]
"""


def test_muon_in_bfloat16_moves_a_router_as_far_from_plain_pytorch_as_that_is_from_itself(
    tmp_path, root, pool
):
    """The rows of a softmax router's gradient add up to zero, so Muon moves their mean by its own rounding alone."""
    (tmp_path / "code").mkdir()
    (tmp_path / "code" / "model.py").write_text(COMMON + MUON_IN_BFLOAT16)
    code, keys = import_code(tmp_path / "code"), KEYS | {"data.path": root / "data"}
    job = pool.submit(keys | {"model.code": tmp_path / "code"})
    start, plain, rescaled = (code.model(VOCAB) for _ in range(3))
    for code.SCALE, net in [(1, plain), (3, rescaled)]:
        train_plainly(code, net, trimtab.Batches(keys))
    job.wait().export(tmp_path / "export")
    for routers in zip(*(it.blocks for it in (start, plain, rescaled, from_pretrained(tmp_path / "export")))):
        before, wanted, theirs, ours = (it.moe.router.weight for it in routers)
        assert (ours - wanted).norm() < 3 * (theirs - wanted).norm()
        # A softmax does not see that mean.
        assert (ours - wanted - (ours - wanted).mean(0)).norm() < 0.1 * (wanted - before).norm()
