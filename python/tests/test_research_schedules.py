"""As test_research_models.py, for models that keep values or follow a schedule. Files run side by side."""

import pytest
from research_models import SCHEDULES
from test_research_models import assert_matches_or_is_stopped, pool, root  # noqa: F401


@pytest.mark.parametrize("name", SCHEDULES)
def test_a_schedule_matches_plain_pytorch_or_is_stopped_with_its_cause(name, tmp_path, root, pool):
    assert_matches_or_is_stopped(SCHEDULES[name], tmp_path, root, pool)
