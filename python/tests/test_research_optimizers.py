"""As test_research_models.py, for optimizers, and for what neither the trial nor the guard can see."""

import pytest
from research_models import OPTIMIZERS, UNSEEN, Case
from test_research_models import assert_matches_or_is_stopped, pool, root  # noqa: F401


@pytest.mark.parametrize("name", OPTIMIZERS)
def test_an_optimizer_matches_plain_pytorch_or_is_stopped_with_its_cause(name, tmp_path, root, pool):
    assert_matches_or_is_stopped(OPTIMIZERS[name], tmp_path, root, pool)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="N155 in the README's known issues")
@pytest.mark.parametrize("name", UNSEEN)
def test_what_the_trial_does_not_reach_matches_plain_pytorch(name, tmp_path, root, pool):
    assert_matches_or_is_stopped(Case(UNSEEN[name]), tmp_path, root, pool)
