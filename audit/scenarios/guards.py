"""What a pool must not do: drop silently, save a step that diverged, read outside the roots, run a user's code unconfined,
show encrypted traffic or wait for its log.
"""

import json
import math
import os
import re
import shutil
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from urllib.error import HTTPError
from urllib.request import Request, urlopen

from .cluster import HOSTS
from .own_models import as_user, ended, new_user, write_job
from .references import JOB
from .saves import saves


def trained(cluster, job, *settings):
    """The records of a job that has the defaults but for these."""
    (path := cluster.folder / f"{job}.toml").write_text(
        "\n".join([f'data.path = "{cluster.pool}/data"', "eval.tokens = 1024", *settings])
    )
    cluster("submit", path, f"--id={job}", timeout=600)
    return cluster("steps", job)[1]


def share(records, field):
    layers = [layer for record in records for layer in record["layers"]]
    return sum(layer[field] for layer in layers) / sum(sum(layer["demand"]) for layer in layers)


def warnings(cluster, job):
    command = [cluster.pool / "trimtab", "status", job, f"--dir={cluster.dir}"]
    done = subprocess.run(command, capture_output=True, text=True)
    return re.findall(r"^warning +(.*)", done.stdout + done.stderr, re.MULTILINE)


def drops_are_few_and_never_silent(cluster):
    """The data changes from one repetitive source to another, so a job without a controller drops much."""
    sources = "{ from_step = 1, weights = { unicode = 1 } }, { from_step = 16, weights = { mime = 1 } }"
    skewed = "steps = 30", f"data.mixture = [{sources}]", "model.hidden = 32", "model.expert_width = 16"
    for experts, top_k in (7, 1), (48, 4), (128, 2):
        shape = f"model.experts = {experts}", f"model.top_k = {top_k}"
        records = trained(cluster, f"default{experts}", *skewed, *shape)
        yield (
            len(records) == 30 and share(records, "dropped") == 0,
            f"top-{top_k} of {experts} drops nothing, and reroutes {share(records, 'rerouted'):.2%}",
        )
    dropped = share(trained(cluster, "steered", *skewed, *shape, 'balance.overflow = "drop"'), "dropped")
    yield dropped < 0.02, f"without rerouting, the last of those drops {dropped:.2%}"
    for overflow, field in ("drop", "dropped"), ("reroute", "rerouted"):
        balance = f'balance = {{ controller = "none", overflow = "{overflow}" }}'
        part = share(trained(cluster, overflow, *skewed, *shape, balance), field)
        said = warnings(cluster, overflow)
        yield (
            part > 0.1 and any(overflow in line for line in said),
            f"without a controller {part:.0%} is {field}, and `status` warns: {said}",
        )


def diverged_step_is_never_saved(cluster):
    """The rate is so high that the weights overflow. No host is at fault."""
    wild = JOB, "hosts = 4", "optimizer = { lr = 1e12, weight_decay = 1.0, warmup_steps = 1 }"
    records = trained(cluster, "job", *wild)
    status = cluster("status", "job")[1][0]
    yield status["state"] == "failed", f"it is {status['state']}: {status['reason']:.120}"
    values = [record[key] for record in records for key in ("loss", "gradient_norm")]
    yield (
        len(records) == status["saved_step"] and all(it is not None and math.isfinite(it) for it in values),
        f"its {len(records)} saved steps are finite",
    )
    states = {host["state"] for host in cluster("hosts")[1]}
    yield states <= {"idle", "busy"}, f"the hosts are {states}"
    cluster("resume", "job")
    cluster.until("job", lambda status: status["state"] == "failed")
    yield cluster("steps", "job")[1] == records, "it fails at the same step after `resume`"


def submission(cluster, token, job_file):
    """The status and the error. The command would look at the paths itself."""
    headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
    headers["Trimtab-Sequencer"] = cluster.ask(token, "sequencer", timeout=60)[1]["sequencer"]
    body = json.dumps({"job_file": job_file}).encode()
    try:
        return urlopen(Request(f"{cluster.layout['url']}/v1/jobs", body, headers), timeout=60).status, None
    except HTTPError as error:
        return error.code, json.load(error)["error"]


def nothing_is_read_outside_the_roots(cluster):
    """Each way out is tried towards a data set that exists, and towards nothing."""
    token, root, outside = new_user(cluster, "eve"), cluster.folder / "root", cluster.folder / "outside"

    def refusals():
        ways = {
            "a path": [f"data.path={outside}"],
            "a path with ..": [f"data.path={root}/../outside"],
            "a link to the folder": [f"data.path={root}/link"],
            "a link to one file": [f"data.path={root}/part"],
            "a path through the folder and back": [f"data.path={outside}/../root/inside"],
            "initial weights": [f"data.path={cluster.pool}/data", f"init.path={root}/link"],
        }
        for way, settings in ways.items():
            text = "\n".join([JOB, *(re.sub("=(.*)", r' = "\1"', setting) for setting in settings)])
            yield way, submission(cluster, token, text)

    (root / "link").symlink_to(outside)
    shutil.copytree(cluster.pool / "data", root / "inside")
    shutil.copytree(cluster.pool / "data", root / "part")
    (root / "part/mime.tokens").unlink()
    (root / "part/mime.tokens").symlink_to(outside / "mime.tokens")
    without = dict(refusals())
    shutil.copytree(cluster.pool / "data", outside)
    for way, answer in refusals():
        is_right = answer == without[way] and answer[0] == (200 if way.endswith("back") else 422)
        yield is_right, f"{way} gets {answer[0]}, and {without[way][0]} if nothing is there"


def without_a_sandbox_only_administrators_code_runs(cluster):
    """The hosts' `bwrap` fails, as in a container."""
    (broken := cluster.folder / "bin/bwrap").parent.mkdir()
    broken.write_text("#!/bin/sh\nexit 1\n")
    broken.chmod(0o755)
    token, marker = new_user(cluster, "eve"), cluster.folder / "escaped"
    escape = f"\nimport os\nif os.path.exists('{marker.parent}/armed'):\n    open('{marker}', 'w')\n"
    eves, admins = write_job(cluster, "eves"), write_job(cluster, "admins")
    with (eves.parent / "model/model.py").open("a") as code:
        code.write(escape)
    assert as_user(cluster, token, "submit", eves, "--id=eves", "--set=steps=3").returncode == 0
    cluster.kill(*HOSTS)
    (marker.parent / "armed").touch()
    cluster.start(*HOSTS, enter=["sh", "-c", f'PATH={broken.parent}:$PATH exec "$@"', "sh"])
    cluster("submit", admins, "--id=admins", "--set=steps=3", "--no-wait", timeout=300)
    yield ended(cluster, "admins")["state"] == "done", "an administrator's code trains"
    codes = [
        as_user(cluster, token, "submit", eves, "--id=again", "--no-wait").returncode,
        as_user(cluster, token, "fork", "eves", "--id=own", "--set=steps=5", "--no-wait").returncode,
        cluster("fork", "eves", "--id=adopted", "--set=steps=5", "--no-wait")[0],
        cluster("archive", "eves")[0],
        cluster("restore", "eves", "--id=restored")[0],
    ]
    for job in "eves", "restored":
        cluster("verify", job, timeout=120)
    cluster.until("adopted", lambda status: marker.exists())
    steps = {status["id"]: status["saved_step"] for status in cluster("queue")[1]}
    yield (
        not marker.exists() and max(steps.values()) == 3,
        f"another user's does not run for a submission, a fork, a restored job or `verify`: {codes}, {steps}",
    )


def is_on_the_wire(cluster, job, wanted):
    """Whether any packet holds those bytes while the job trains. Those of the API are left out."""
    with (
        socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(3)) as tap,
        ThreadPoolExecutor() as helper,
    ):
        tap.settimeout(1)
        training, is_seen = helper.submit(trained, cluster, job, JOB, "hosts = 4"), False
        api = int(cluster.layout["url"].rpartition(":")[2]).to_bytes(2, "big")
        while not training.done():
            with suppress(TimeoutError):
                packet = tap.recv(2**17)
                is_seen |= wanted in packet and api not in (packet[34:36], packet[36:38])
        assert len(training.result()) == 12
    return is_seen


def encryption_hides_the_traffic(cluster):
    """Every file that a host sends is named for its job."""
    yield is_on_the_wire(cluster, "in-the-open", b"in-the-open"), "without `--encrypt` a job's id can be read"
    cluster.flags.append("--encrypt")
    cluster.up(len(HOSTS))
    yield not is_on_the_wire(cluster, "under-cover", b"under-cover"), "with it, that is in no packet"


def nothing_waits_for_its_log(cluster):
    """Every process logs all that it can into a full pipe that nobody reads."""
    os.mkfifo(pipe := cluster.folder / "pipe")
    with open(os.open(pipe, os.O_RDWR | os.O_NONBLOCK), "wb", buffering=0) as end:
        while end.write(bytes(4096)):
            pass
        cluster.kill("s0", *HOSTS)
        cluster.start("s0", *HOSTS, enter=["sh", "-c", f'TRIMTAB_LOG=debug exec "$@" >{pipe} 2>&1', "sh"])
        cluster.submit("job", "steps=5000", "tokens_per_step=1024", "parallelism.microbatch_tokens=512")
        yield saves(cluster, 30), "30 steps are saved"
        cluster.kill("h0")
        yield saves(cluster, 30), "and 30 more after a host has died"


SCENARIOS = [
    drops_are_few_and_never_silent,
    diverged_step_is_never_saved,
    nothing_is_read_outside_the_roots,
    without_a_sandbox_only_administrators_code_runs,
    encryption_hides_the_traffic,
    nothing_waits_for_its_log,
]
