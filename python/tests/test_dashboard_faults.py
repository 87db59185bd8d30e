"""What a job's page says of its faults, and of the step that would outlast its pool."""

import os
import signal

import pytest
from playwright.sync_api import expect
from test_monitoring import Pool, eventually, page  # noqa: F401


@pytest.fixture
def pool(tmp_path):
    pool = Pool(tmp_path)
    yield pool
    pool.ask("cluster", "down")


def test_a_fault_between_two_saves_is_listed_once_with_its_cause(pool, page):  # noqa: F811
    pool.submit("sparse", "--no-wait", "--set=save.every=20", "--set=min_hosts=2", "--set=model.experts=4")
    eventually(lambda: pool.ask("status", "sparse")[0]["saved_step"])
    os.kill(next(it["pid"] for it in pool.listing["processes"] if it["id"] == "h2"), signal.SIGKILL)
    eventually(lambda: pool.ask("status", "sparse")[0].get("recoveries"))
    page.goto(f"{pool.url}/#/jobs/sparse&token={pool.token}")
    expect(page.get_by_role("row", name="h2 left")).to_contain_text("host h2 was lost")
    expect(page.get_by_role("row", name="h2")).to_have_count(1)


def test_a_jobs_page_has_its_archived_step(pool, page):  # noqa: F811
    pool.run("archive", "init", pool.folder / "archive")
    pool.ask("cluster", "up", "--hosts=3", "--archive", pool.folder / "archive")
    pool.submit("short", "--set=steps=3", "--set=model.experts=4")
    page.goto(f"{pool.url}/#/jobs/short&token={pool.token}")
    tile = page.locator(".tile", has_text="Archived step")
    expect(tile).to_contain_text("step3")
    expect(tile).to_contain_text(" s ago")
