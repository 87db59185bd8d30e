"""The dashboard shows no old figure as current, and none under another step's or layer's name."""

import os
import re
import signal
import subprocess

import pytest
from playwright.sync_api import expect
from test_monitoring import PROGRAM, Pool, eventually, page  # noqa: F401

SMALL = ["--set=model.experts=4", "--set=tokens_per_step=64", "--hosts=1"]


@pytest.fixture(scope="module")
def pool(tmp_path_factory):
    """The job `long` has several steps to a point, and has not ended."""
    pool = Pool(tmp_path_factory.mktemp("dashboard"))
    try:
        sources = [f"--source={name}={__file__}" for name in "ab"]
        pool.run("data", "prepare", pool.folder / "two", *sources, "--vocab=256")
        pool.submit("short", *SMALL, "--set=steps=24")
        pool.submit("long", *SMALL, "--set=eval.every=400", "--id=long", "--no-wait")
        while not (saved_step(pool, "long") > 500 and saved_step(pool, "long") % 400 > 100):
            pool.ask("resume", "long")
            while not ((step := saved_step(pool, "long")) > 500 and step % 400 > 100):
                eventually(lambda step=step: saved_step(pool, "long") > step)
            pool.ask("pause", "long")
        yield pool
    finally:
        pool.ask("cluster", "down")


@pytest.fixture
def visit(pool, page):  # noqa: F811
    def visit(address, token=pool.token):
        page.goto(f"{pool.url}/#/{address}&token={token}")
        return page

    return visit


def saved_step(pool, job):
    return pool.ask("status", job)[0]["saved_step"]


def pid_of(pool, name):
    return next(process["pid"] for process in pool.listing["processes"] if process["id"] == name)


def printed(pool, *words):
    command = [PROGRAM, *words, "--dir", pool.folder / "cluster"]
    return subprocess.run(command, check=True, capture_output=True, text=True).stdout


def drag(tab, start, end):
    area = tab.locator(".plot .u-over").first.bounding_box()
    tab.mouse.move(area["x"] + start * area["width"], area["y"] + 20)
    tab.mouse.down()
    tab.mouse.move(area["x"] + end * area["width"], area["y"] + 20, steps=4)
    tab.mouse.up()


def test_a_paused_job_has_no_goodput_and_its_figures_say_what_they_cover(pool, visit):
    tab = visit("jobs/long")
    expect(tab.locator(".tile", has_text="Goodput")).to_contain_text("none now")
    assert "tokens/s when it last ran" in printed(pool, "status", "long")
    heldout = [it["heldout_loss"] for it in pool.ask("steps", "long") if it["heldout_loss"]][-1]
    expect(tab.locator(".tile", has_text="Loss")).to_contain_text(f"held-out {heldout:.3f}")
    dropped = pool.ask("status", "long")[0]["recent"]["dropped"]
    expect(tab.locator(".tile", has_text="Dropped")).to_contain_text(f"{dropped:,} assignment")
    tab.locator(".plot .u-over").first.hover()
    expect(tab.locator(".plot").first).to_contain_text("mean of steps")


def test_a_comparison_names_the_steps_of_a_figure_that_covers_others(visit):
    tab = visit("compare/long,short")
    plot = tab.locator(".plot").first
    expect(plot).to_contain_text("(step 24)")
    plot.locator(".u-over").hover(position={"x": 2, "y": 20})
    expect(plot.locator(".legend")).to_contain_text(re.compile(r"\(steps? \d\b"))


def test_a_comparison_follows_a_change_of_keys_and_leaves_out_a_forks_own(pool, visit):
    pool.ask("fork", "short", "--id=fork", "--set=steps=26", f"--set=data.path={pool.folder / 'two'}")
    tab = visit("compare/short,fork,long")
    expect(tab.get_by_role("columnheader", name="data.path", exact=True)).to_be_visible()
    assert "position" in pool.ask("status", "fork")[0]["job_file"]
    expect(tab.get_by_role("columnheader", name="data.position")).to_have_count(0)
    waiting = ["waiting", "--id=waiting", "--hosts=9", "--set=min_hosts=9", "--no-wait"]
    pool.submit(*waiting)
    tab = visit("compare/short,waiting")
    expect(tab.get_by_role("columnheader", name="min_hosts")).to_be_visible()
    pool.submit(*waiting, "--set=priority=7")
    expect(tab.get_by_role("columnheader", name="priority")).to_be_visible()
    pool.ask("cancel", "waiting")


def test_a_comparison_goes_on_without_a_deleted_job(pool, visit):
    pool.submit("doomed", *SMALL, "--set=steps=2", "--id=doomed")
    tab = visit("compare/short,doomed,long")
    expect(tab.get_by_role("row", name="doomed")).to_be_visible()
    pool.ask("delete", "doomed")
    expect(tab.locator(".notice.warn")).to_contain_text("doomed is left out")
    expect(tab.locator(".plot").first.locator(".legend")).to_contain_text(re.compile("short.*long"))
    assert "doomed" not in tab.locator(".plots").inner_text()


def test_a_traceback_keeps_its_lines_and_neither_it_nor_a_long_name_crowds_the_queue(pool, visit, page):  # noqa: F811
    failed = {
        "state": "failed",
        "name": "W" * 64,
        "reason": "it raised:\n" + "  a frame\n" * 40 + "ValueError: no",
    }
    job = pool.ask("queue")[0] | failed
    page.route("**/v1/jobs?", lambda route: route.fulfill(json=[job]))
    page.route("**/v1/jobs/*?", lambda route: route.fulfill(json=job))
    tab = visit("")
    expect(tab.get_by_role("cell", name="it raised: … ValueError: no")).to_be_in_viewport(ratio=0.99)
    tab.get_by_role("link", name="WWW").click()
    expect(tab.locator(".notice.bad")).to_be_visible()
    assert tab.locator(".notice.bad").inner_text() == job["reason"]


def test_a_tab_that_comes_back_on_a_phone_says_at_once_that_its_figures_are_old(visit):
    tab = visit("hosts")
    tab.set_viewport_size({"width": 360, "height": 640})
    expect(tab.locator("#connection")).to_contain_text("live")
    tab.route("**/v1/**", lambda route: None)
    come_back = """() => {
        const now = Date.now;
        Date.now = () => now() + 60_000;
        document.dispatchEvent(new Event("visibilitychange"));
        return [document.querySelector("#connection").textContent, document.querySelector("header").offsetHeight];
    }"""
    words, header_pixels = tab.evaluate(come_back)
    assert "the figures are from" in words and header_pixels < 110


def test_a_comparison_tells_the_phases_of_a_mixture_apart(pool, visit):
    for first, second in "ab", "ba":
        phases = f"[{{from_step=1, weights={{{first}=1}}}}, {{from_step=2, weights={{{second}=1}}}}]"
        keys = [f"data.path={pool.folder / 'two'}", f"data.mixture={phases}", "steps=2", "eval.tokens=32"]
        pool.submit(first + second, *SMALL, *(f"--set={key}" for key in keys))
    expect(visit("compare/ab,ba").get_by_role("columnheader", name="data.mixture[2]").first).to_be_visible()


def test_an_experts_share_does_not_outlast_its_layer(visit):
    tab = visit("jobs/short")
    tab.locator(".shares canvas").hover(position={"x": 5, "y": 5})
    expect(tab.locator(".whole")).to_contain_text("expert 0 gets")
    tab.mouse.move(0, 0)
    tab.get_by_label("Layer").select_option(index=1)
    expect(tab.locator(".whole")).to_contain_text("in layer 1")
    assert "gets" not in tab.locator(".whole").inner_text()


def test_a_zoom_limits_what_is_said_of_recoveries(visit):
    tab = visit("jobs/short")

    # A busy machine can make any step look like a pause.
    def without_pauses(route):
        route.fulfill(json=route.fetch().json() | {"recoveries": []})

    expect(tab.get_by_text("Saved steps 1–24.")).to_be_visible()
    tab.route("**/timeline?*", without_pauses)
    drag(tab, 7.5 / 24, 14.5 / 24)
    expect(tab.get_by_text("None within steps 8–15.")).to_be_visible()


def test_a_sweeps_zoom_can_be_undone(pool, visit):
    keys = ["--set=name=pair", "--set=steps=24", "--set=sweep.stop=false"]
    pool.ask("sweep", pool.folder / "job.toml", "--vary=seed=1,2", *SMALL, *keys)
    tab = visit("sweeps/admin/pair")
    expect(tab.locator(".plot .legend b")).to_have_count(2)
    drag(tab, 0.2, 0.8)
    expect(tab.locator(".plot")).to_contain_text("step 16")
    tab.get_by_role("button", name="Show all steps").click()
    expect(tab.locator(".plot")).to_contain_text("step 24")


def test_a_mistyped_address_or_token_is_explained(pool, visit):
    expect(visit("jobs/100%").locator(".notice.bad")).to_contain_text("100%")
    tab = visit("hosts", pool.ask("user", "add", "ada")[0]["token"])
    expect(tab).to_have_title("Hosts · trimtab")
    pool.ask("user", "revoke", "ada")
    expect(tab).to_have_title("trimtab")
    tab.get_by_label("Token").fill(f"“{pool.token}”")
    tab.keyboard.press("Enter")
    expect(tab.locator(".notice.bad")).to_contain_text("without quotes")


def test_a_frozen_server_and_a_lost_host_are_shown_as_such(pool, visit):
    pool.submit("whole", "--set=model.experts=4", "--set=min_hosts=3", "--id=whole", "--no-wait")
    tab = visit("jobs/whole")
    expect(tab.get_by_text("Saved steps 1–")).to_be_visible()
    expect(tab.locator("#connection")).to_contain_text("live")
    tab.get_by_text("Job file", exact=True).scroll_into_view_if_needed()
    logs = [pool.folder / f"cluster/logs/h{number}.log" for number in range(3)]
    os.kill(pid_of(pool, "s0"), signal.SIGSTOP)
    try:
        expect(tab.locator("main.stale")).to_be_visible()
        expect(tab.locator("#connection")).to_contain_text("the figures are from")
        expect(tab.locator("#connection")).to_be_in_viewport()
        eventually(lambda: all("lost the leading server" in log.read_text() for log in logs))
    finally:
        os.kill(pid_of(pool, "s0"), signal.SIGCONT)
    expect(tab.get_by_role("cell", name="the leading server")).to_be_visible()
    # It may also have given up its term. Either way no host is to blame.
    assert not any("lost" in it["cause"] for it in pool.ask("status", "whole")[0]["recoveries"])
    expect(tab.locator("main.stale")).to_have_count(0)

    os.kill(pid_of(pool, "h2"), signal.SIGKILL)
    expect(tab.locator(".notice", has_text="No step has been saved since")).to_contain_text("h2")
    expect(tab.locator(".tile", has_text="Goodput")).to_contain_text("none now")


def test_an_open_page_follows_a_new_leader_which_knows_nothing_of_an_absent_disk(tmp_path, page):  # noqa: F811
    pool, successor = Pool(tmp_path), None
    try:
        page.goto(f"{pool.url}/#/hosts&token={pool.token}")
        expect(page.locator("#connection")).to_contain_text("live")
        # A failed request is expected here.
        page.evaluate("console.warn = () => {}")
        for name in "s0", "h2":
            os.kill(pid_of(pool, name), signal.SIGKILL)
        expect(page.locator("main.stale")).to_be_visible()
        successor = subprocess.Popen(next(it["argv"] for it in pool.listing["processes"] if it["id"] == "s0"))
        row = page.get_by_role("row", name="h2")
        expect(row).to_contain_text("down")
        expect(page.locator("main.stale")).to_have_count(0)
        assert "0 B" not in row.inner_text() and not re.search(r"h2 .* 0 B", printed(pool, "hosts"))
    finally:
        if successor:
            successor.kill()
        pool.ask("cluster", "down")
