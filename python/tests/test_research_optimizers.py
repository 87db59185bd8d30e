"""As test_research_models.py, for optimizers."""

import pytest
from research_models import OPTIMIZERS
from test_research_models import assert_matches_or_is_stopped, pool, root  # noqa: F401


@pytest.mark.parametrize("name", OPTIMIZERS)
def test_an_optimizer_matches_plain_pytorch_or_is_stopped_with_its_cause(name, tmp_path, root, pool):
    assert_matches_or_is_stopped(OPTIMIZERS[name], tmp_path, root, pool)
