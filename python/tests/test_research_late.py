"""As test_research_models.py, for what the trial does not reach."""

import pytest
from research_models import GLOBAL_MODULE, LATE, UNREAD, UNSEEN, Case
from test_research_models import assert_matches_or_is_stopped, pool, root  # noqa: F401


@pytest.mark.parametrize("name", LATE)
def test_what_the_trial_does_not_reach_matches_plain_pytorch_or_is_stopped(name, tmp_path, root, pool):
    assert_matches_or_is_stopped(LATE[name], tmp_path, root, pool)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see docs/known-issues.md")
@pytest.mark.parametrize("name", UNSEEN)
def test_what_neither_the_trial_nor_the_guard_sees_matches_plain_pytorch(name, tmp_path, root, pool):
    assert_matches_or_is_stopped(Case(UNSEEN[name]), tmp_path, root, pool)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see docs/known-issues.md")
@pytest.mark.parametrize("name", UNREAD)
def test_a_change_that_no_later_pass_reads_does_not_fail_the_job(name, tmp_path, root, pool):
    assert_matches_or_is_stopped(UNREAD[name], tmp_path, root, pool)


def test_a_change_within_a_global_module_is_stopped(tmp_path, root, pool):
    assert_matches_or_is_stopped(GLOBAL_MODULE, tmp_path, root, pool)
