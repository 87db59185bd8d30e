"""What the dashboard says of faults, departures and the time left, and of the step that would outlast its pool."""

import json
import os
import re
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


def kill(pool, name, how=signal.SIGKILL):
    listing = json.loads((pool.folder / "cluster/cluster.json").read_text())
    os.kill(next(it["pid"] for it in listing["processes"] if it["id"] == name), how)


def test_a_notice_and_a_loss_each_have_a_row_with_their_cost_and_stay_among_the_departures(pool, page):  # noqa: F811
    pool.ask("cluster", "up", "--hosts=3", "--spot=1", "--no-restart")
    pool.submit("long", "--no-wait", "--hosts=4", "--set=save.every=50", "--set=model.experts=4")

    def status():
        return pool.ask("status", "long")[0]

    eventually(lambda: (now := status())["saved_step"] and now["seconds_left"] and len(now["hosts"]) == 4)
    page.goto(f"{pool.url}/#/jobs/long&token={pool.token}")
    expect(page.locator(".tile", has_text="Time left")).to_contain_text("until")
    expect(page.locator(".tile", has_text="Copies")).to_contain_text("2 of 2")
    kill(pool, "p0", signal.SIGTERM)
    expect(page.get_by_role("row", name="p0 left")).to_contain_text("p0 had been given notice")

    # The kill falls anywhere between two saves, so the row is checked against the record.
    eventually(lambda: status().get("computing"))
    kill(pool, "h2")
    row = page.get_by_role("row", name="h2 left")
    expect(row).to_contain_text("host h2 was lost")
    changes = json.loads(pool.get("/v1/jobs/long/timeline", pool.token)[1])["recoveries"]
    (change,) = [it for it in changes if it["left"] == ["h2"]]
    (recovery,) = [it for it in status()["recoveries"] if "h2" in it["cause"]]
    again = max(0, recovery["interrupted_step"] - change["first_step"])
    assert (change["step"], change["gap_seconds"]) == (recovery["step"], recovery["seconds"])
    assert change["recomputed_steps"] == again and 0 <= change["lost_seconds"] <= change["gap_seconds"]
    expect(row).to_contain_text(f"{again} step" if again else "–")
    zoomed = pool.get(
        f"/v1/jobs/long/timeline?from_step={change['step']}&to_step={change['step']}", pool.token
    )
    assert change in json.loads(zoomed[1])["recoveries"]
    expect(page.get_by_text(re.compile(r"\d+ changes cost .* in all"))).to_be_visible()

    page.get_by_role("link", name="Queue").click()
    expect(
        page.get_by_role("row", name="long").get_by_role("cell", name=re.compile(r"^[\d.]+ (s|min|h|d)$"))
    ).to_be_visible()
    page.get_by_role("link", name="Hosts").click()
    expect(page.get_by_text("spot host p0 left after a notice")).to_be_visible()
    expect(page.get_by_text("stable host h2 left without warning")).to_be_visible()


class CauseIsMissing(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=CauseIsMissing, reason="a recovery names only its first fault")
def test_two_faults_between_two_saves_are_both_on_record(pool):
    pool.ask("cluster", "up", "--hosts=4", "--no-restart")
    keys = ["save.every=300", "min_hosts=2", "model.experts=4"]
    pool.submit("long", "--no-wait", "--hosts=4", *(f"--set={key}" for key in keys))

    def status():
        return pool.ask("status", "long")[0]

    def computes_on(count):
        now = status()
        return len(now["hosts"]) == count and now.get("computing")

    for count in 4, 3:
        eventually(lambda count=count: computes_on(count))
        kill(pool, f"h{count - 1}")
    eventually(lambda: computes_on(2))
    eventually(lambda: status().get("recoveries"))
    recoveries = status()["recoveries"]
    if not all(host in recoveries[0]["cause"] for host in ("h2", "h3")):
        raise CauseIsMissing(recoveries)


def test_a_pause_is_no_cost_of_changes(pool, page):  # noqa: F811
    pool.submit("short", "--set=steps=3", "--set=model.experts=4")
    row = {"step": 2, "first_step": 2, "saved_at": 0, "gap_seconds": 9, "hosts": 3, "left": [], "joined": []}
    rows = [row | {"cause": "host h2 was lost", "lost_seconds": 2}, row | {"cause": None, "lost_seconds": 7}]
    page.route("**/timeline?*", lambda route: route.fulfill(json=route.fetch().json() | {"recoveries": rows}))
    page.goto(f"{pool.url}/#/jobs/short&token={pool.token}")
    total = re.compile(r"1 change cost 2(\.0+)? s in all\. 1 stop with no fault on record took 7(\.0+)? s\.")
    expect(page.get_by_text(total)).to_be_visible()


def test_a_page_over_https_follows_a_failover_between_two_servers(tmp_path, page):  # noqa: F811
    pool = Pool(tmp_path, "--store=etcd")
    try:
        pool.submit("long", "--no-wait", "--set=model.experts=4")
        eventually(lambda: pool.ask("status", "long")[0]["saved_step"])
        servers = {it["id"]: it["address"] for it in pool.listing["processes"] if it["role"] == "server"}
        tab = page.context.browser.new_page(ignore_https_errors=True)

        def role(name):
            return tab.request.get(f"https://{servers[name]}/v1/health").json()["role"]

        eventually(lambda: sorted(map(role, servers)) == ["following", "leading"])
        standby, leader = sorted(servers, key=role)
        tab.goto(f"https://{servers[standby]}/#/jobs/long&token={pool.token}")
        kill(pool, "h2")
        expect(tab.get_by_role("row", name="h2 left")).to_contain_text("host h2 was lost")
        kill(pool, leader)
        eventually(lambda: role(standby) == "leading")
        saved = pool.ask("status", "long")[0]["saved_step"]
        figure = tab.locator(".tile", has_text="Saved step").locator(".value")
        eventually(lambda: int(figure.inner_text().replace(",", "")) > saved)
        expect(tab.locator("#connection")).to_contain_text("live")
        expect(tab.get_by_role("row", name="h2 left")).to_contain_text("host h2 was lost")
        tab.get_by_role("link", name="Hosts").click()
        expect(tab.get_by_text("stable host h2 left without warning")).to_be_visible()
    finally:
        pool.ask("cluster", "down")
