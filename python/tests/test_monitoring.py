"""The dashboard in a real browser, /metrics under promtool, and event files in TensorBoard's own reader."""

import json
import os
import re
import shutil
import signal
import subprocess
import time
import urllib.error
import urllib.request
from pathlib import Path

import pytest
from playwright.sync_api import expect, sync_playwright
from tensorboard.backend.event_processing.event_accumulator import EventAccumulator

ROOT = Path(__file__).parents[2]
PROGRAM = os.environ.get("TRIMTAB_BIN", "trimtab")
PATIENCE_S = 120
STEPS = 24
JOB = """
steps = 1_000_000
tokens_per_step = 512
hosts = 3
model = { layers = 2, hidden = 8, heads = 1, seq_len = 16, experts = 512, expert_width = 4 }
eval = { every = 8, tokens = 512 }
"""


class Pool:
    def __init__(self, folder, *flags):
        self.folder = folder
        self.run("data", "prepare", folder / "data", f"--source=code={ROOT / 'crates/pool'}", "--vocab=256")
        (folder / "job.toml").write_text(f"{JOB}\ndata.path = '{folder / 'data'}'")
        self.ask("cluster", "up", "--hosts=3", "--no-restart", *flags)
        self.listing = json.loads((folder / "cluster/cluster.json").read_text())
        self.url, self.token = self.listing["url"], self.listing["token"]

    def run(self, *arguments):
        done = subprocess.run(
            [PROGRAM, *arguments, "--json"], check=False, capture_output=True, text=True, timeout=PATIENCE_S
        )
        assert done.returncode == 0, done.stderr
        return [json.loads(line) for line in done.stdout.splitlines()]

    def ask(self, *arguments):
        return self.run(*arguments, "--dir", self.folder / "cluster")

    def submit(self, name, *flags):
        return self.ask("submit", self.folder / "job.toml", f"--set=name='{name}'", *flags)

    def get(self, path, token):
        request = urllib.request.Request(self.url + path, headers={"Authorization": f"Bearer {token}"})
        try:
            return 200, urllib.request.urlopen(request, timeout=PATIENCE_S).read().decode()
        except urllib.error.HTTPError as refusal:
            return refusal.code, refusal.read().decode()


@pytest.fixture(scope="module")
def pool(tmp_path_factory):
    """A finished job, one that cannot start, and a user who owns neither."""
    pool = Pool(tmp_path_factory.mktemp("monitoring"))
    try:
        pool.records = pool.submit("finished", f"--set=steps={STEPS}")
        pool.submit("large", "--hosts=9", "--set=min_hosts=9", "--no-wait")
        pool.other_token = pool.ask("user", "add", "ada")[0]["token"]
        yield pool
    finally:
        pool.ask("cluster", "down")


@pytest.fixture
def running(pool):
    """The id of a job that has saved a step and goes on."""
    job = pool.submit("endless", "--no-wait")[0]["id"]
    eventually(lambda: pool.ask("status", job)[0]["saved_step"] > 0)
    yield job
    pool.ask("cancel", job)


@pytest.fixture
def page():
    """A browser tab in which any script error or breach of the content policy fails the test."""
    expect.set_options(timeout=PATIENCE_S * 1000)
    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=installed("chromium")).new_page()
        problems = []
        page.on("pageerror", lambda error: problems.append(error))
        page.on("console", lambda line: "Failed to load resource" in line.text or problems.append(line.text))
        yield page
        assert problems == []


def eventually(condition):
    deadline = time.monotonic() + PATIENCE_S
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.1)


def installed(program):
    return shutil.which(program) or pytest.skip(f"{program} is not installed")


def test_the_dashboard_asks_for_a_token_and_respects_it(pool, page):
    page.goto(pool.url)
    for token in ["wrong", pool.other_token]:
        expect(page.locator("table")).to_have_count(0)
        page.get_by_label("Token").fill(token)
        page.keyboard.press("Enter")
        expect(page.locator(".notice.bad" if token == "wrong" else "table").first).to_be_visible()
    expect(page.get_by_role("row", name="large")).to_contain_text("9 hosts")
    page.get_by_role("link", name="finished").click()
    expect(page.locator(".notice.bad")).to_be_visible()
    assert pool.get("/v1/jobs/finished/timeline", pool.other_token)[0] == 403
    assert pool.get("/v1/jobs/finished/timeline", "wrong")[0] == 401


def test_a_job_page_plots_the_saved_steps_and_zooms(pool, page):
    page.goto(f"{pool.url}/#/jobs/finished&token={pool.token}")
    expect(page.get_by_text(f"Saved steps 1–{STEPS}.")).to_be_visible()
    assert pool.token not in page.url
    expect(page.locator(".plot canvas")).to_have_count(11)

    loss = page.locator(".plot").first
    area = loss.locator(".u-over").bounding_box()

    def point_at(step):
        page.mouse.move(area["x"] + area["width"] * (step - 0.5) / STEPS, area["y"] + 20, steps=4)

    point_at(8)
    expect(loss).to_contain_text(f"held-out {round(pool.records[7]['heldout_loss'], 3):g}")
    page.mouse.down()
    point_at(15)
    page.mouse.up()
    expect(page.get_by_text("Saved steps 8–15.")).to_be_visible()
    page.get_by_role("button", name="Show all steps").click()
    expect(page.get_by_text(f"Saved steps 1–{STEPS}.")).to_be_visible()

    heat_map = page.locator(".plot.wide canvas").first
    before = heat_map.evaluate("canvas => canvas.toDataURL()")
    page.get_by_label("Layer").select_option(index=1)
    eventually(lambda: heat_map.evaluate("canvas => canvas.toDataURL()") != before)


def test_a_sweep_has_a_page_and_its_jobs_show_their_sets_spikes_and_shares(pool, page):
    keys = [
        "name=group",
        "steps=24",
        "model.experts=4",
        "sweep.stop=false",
        f"eval.sets.same={pool.folder}/data",
    ]
    sets = [f"--set={key}" for key in keys]
    _, wild = pool.ask("sweep", pool.folder / "job.toml", "--vary=optimizer.lr=0.01,9", *sets)
    page.goto(f"{pool.url}/#/&token={pool.token}")
    page.get_by_role("link", name="sweep group").first.click()
    expect(page.locator(".plot .legend b")).to_have_count(2)
    expect(page.get_by_role("row").last).to_contain_text(f"{wild['heldout_loss']:.3f}")

    page.get_by_role("link", name="group,lr=9").click()
    expect(page.locator(".notice", has_text="the loss spiked")).to_be_visible()
    expect(page.locator(".plot", has_text="Held-out loss by set")).to_contain_text("same")
    demand = pool.ask("steps", wild["id"])[-1]["layers"][0]["demand_by_source"]["code"]
    page.locator(".shares canvas").hover(position={"x": 5, "y": 5})
    shown = re.search(r"expert 0 gets ([\d.]+)% of code", page.locator(".whole").inner_text())
    assert float(shown[1]) == pytest.approx(100 * demand[0] / sum(demand), rel=0.05)


def test_two_runs_are_overlaid_with_the_keys_in_which_they_differ(pool, page):
    # So long that each of its points covers two steps, and none lies where the other job has one.
    longer = pool.submit("longer", "--set=steps=402", "--set=optimizer.lr=0.0002", "--set=model.experts=4")
    page.goto(f"{pool.url}/#/&token={pool.token}")
    expect(page.get_by_role("row", name="finished")).to_contain_text(f"{pool.records[-1]['loss']:.3f}")
    for name in ("finished", "longer"):
        page.get_by_label("Filter").fill(name)
        expect(page.get_by_role("checkbox")).to_have_count(1)
        page.get_by_label(f"Compare {name}").check()
    page.get_by_role("button", name="Compare").click()
    expect(page.get_by_text("Saved steps 1–402.")).to_be_visible()
    headings = ["Job", "State", "Saved step", "steps", "model.experts", "optimizer.lr"]
    assert sorted(page.get_by_role("columnheader").all_inner_texts()) == sorted(headings)

    def plot(title):
        return page.locator(".plot").filter(has=page.get_by_role("heading", name=title, exact=True))

    def point_at(step, steps):
        area = plot("Training loss").locator(".u-over").bounding_box()
        page.mouse.move(area["x"] + area["width"] * (step - 0.5) / steps, area["y"] + 20, steps=4)

    def shown(title):
        return [float(figure) for figure in plot(title).locator(".legend b").all_inner_texts()]

    def has_a_line_for_each(title):
        return (
            plot(title)
            .locator("canvas")
            .evaluate("""canvas => {
            const { data } = canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height);
            const has = (r, g, b) => data.some((_, at) => at % 4 == 0 && [r, g, b].every((c, i) => Math.abs(data[at + i] - c) < 4));
            return has(0x0f, 0x7e, 0xa3) && has(0xe0, 0x8a, 0x1e);
        }""")
        )

    eventually(lambda: has_a_line_for_each("Training loss"))
    point_at(1, 402)
    page.mouse.down()
    point_at(40, 402)
    page.mouse.up()
    expect(page.get_by_role("button", name="Show all steps")).to_be_visible()
    first, last = map(int, re.findall(r"\d+", page.get_by_text(re.compile("^Saved steps")).inner_text()))
    point_at(16 - first + 1, last - first + 1)
    expect(plot("Gradient norm")).to_contain_text("step 16")
    at_16 = [pool.records[15], longer[15]]
    for title, key in [
        ("Training loss", "loss"),
        ("Gradient norm", "gradient_norm"),
        ("Learning rate", "learning_rate"),
    ]:
        assert shown(title) == pytest.approx([record[key] for record in at_16], rel=0.006)
    assert shown("Held-out loss on code") == pytest.approx(
        [it["heldout_by_source"]["code"] for it in at_16], abs=0.001
    )

    canvas = plot("Gradient norm").locator("canvas")
    linear = canvas.evaluate("canvas => canvas.toDataURL()")
    plot("Gradient norm").get_by_role("button", name="log").click()
    eventually(lambda: canvas.evaluate("canvas => canvas.toDataURL()") != linear)
    assert has_a_line_for_each("Gradient norm")
    pool.ask("delete", "longer")


def test_losses_and_logs_are_shown_to_the_owner_alone(pool):
    for token, is_shown in [(pool.token, True), (pool.other_token, False)]:
        assert ('"loss":' in pool.get("/v1/jobs", token)[1]) == is_shown
        assert pool.get("/v1/jobs/finished/logs", token)[0] == (200 if is_shown else 403)


def test_metrics_pass_promtool_and_show_only_what_the_caller_may_read(pool, running):
    alerts = ROOT / "examples/prometheus/alerts.yml"
    for name in re.findall(r"trimtab_\w+", alerts.read_text()):
        series = f'{name}{{id="{running}"' if name.startswith("trimtab_job_") else f"{name}{{"
        eventually(lambda series=series: series in pool.get("/metrics", pool.token)[1])
    text = pool.get("/metrics", pool.token)[1]
    done = [job["state"] for job in pool.ask("queue", "--all")].count("done")
    assert done > 0 and f'trimtab_jobs{{state="done"}} {done}' in text
    assert running not in pool.get("/metrics", pool.other_token)[1]
    assert pool.get("/metrics", "wrong")[0] == 401
    subprocess.run([installed("promtool"), "check", "metrics"], input=text, text=True, check=True)
    subprocess.run([installed("promtool"), "test", "rules", alerts.with_suffix(".test.yml")], check=True)


def test_tensorboard_reads_each_step_once_however_often_it_is_written(pool, tmp_path):
    for _ in range(2):
        path = Path(pool.ask("tensorboard", "finished", tmp_path)[0]["path"])
    events = EventAccumulator(str(path.parent)).Reload()
    for tag, key in [("loss/train", "loss"), ("loss/heldout", "heldout_loss")]:
        expected = [(r["step"], r["saved_at"], pytest.approx(r[key])) for r in pool.records if r[key]]
        assert [(event.step, event.wall_time, event.value) for event in events.Scalars(tag)] == expected
    dropped = [record["layers"][1]["dropped"] / 1024 for record in pool.records]
    assert [event.value for event in events.Scalars("layer1/dropped_share")] == dropped


def test_a_lost_host_shows_without_reloading(pool, running, page):
    page.goto(f"{pool.url}/#/jobs/{running}&token={pool.token}")
    expect(page.get_by_text("Saved steps 1–")).to_be_visible()
    os.kill(
        next(process["pid"] for process in pool.listing["processes"] if process["id"] == "h2"), signal.SIGKILL
    )
    expect(page.get_by_role("cell", name="h2 left")).to_be_visible()
    page.get_by_text("Log", exact=True).click()
    expect(page.locator(".log .warn").filter(has_text="h2").first).to_be_visible()
    page.get_by_role("link", name="Hosts").click()
    # The job's page, whose rows also name the host, stays until the browser has followed the link.
    expect(page.get_by_role("cell", name="h2 left")).to_have_count(0)
    expect(page.get_by_role("row", name="h2")).to_contain_text("down")


def test_a_fork_shows_its_parent(pool, page):
    fork = pool.ask("fork", "finished", f"--set=steps={STEPS + 4}", "--id=longer")
    page.goto(f"{pool.url}/#/jobs/longer&token={pool.token}")
    expect(page.get_by_text(f"Saved steps 1–{len(fork)}.")).to_be_visible()
    page.get_by_text(f"at step {STEPS}").get_by_role("link").click()
    expect(page.get_by_role("heading", name="finished", exact=True)).to_be_visible()
    pool.ask("delete", "longer")


def test_a_job_without_a_metric_has_no_value_for_it_whatever_its_name(pool, page):
    page.goto(pool.url)
    script = """async (address) => {
        const { metricPlots } = await import(new URL("plots.js", address));
        const points = JSON.parse('[{"metrics": {"constructor": 1, "__proto__": 2}}, {"metrics": {}}]');
        return metricPlots(points).map((plot) => points.map((point) => String(plot.value(point))));
    }"""
    address = page.locator("script[type=module]").evaluate("script => script.src")
    assert page.evaluate(script, address) == [["2", "undefined"], ["1", "undefined"]]


def test_a_job_that_is_trained_again_is_a_run_of_its_own_in_tensorboard(pool, tmp_path):
    path = Path(pool.ask("tensorboard", "finished", tmp_path)[0]["path"])
    # As if an earlier job with this name and id had written it.
    path.rename(path.with_name("events.out.tfevents.1.trimtab"))
    for _ in range(2):
        pool.ask("tensorboard", "finished", tmp_path)
    runs = [EventAccumulator(str(it)).Reload().Scalars("loss/train") for it in tmp_path.iterdir()]
    assert [len(it) for it in runs] == [STEPS, STEPS]
