"""Parts of promises about data and answers that earlier audits left out: S3, tickets, the held-out sample, a step that
all hosts computed wrongly, who may fork what, the thresholds of the warnings, and `recover-etcd` beside a majority.
"""

import itertools
import os
import random
import re
import shutil
import signal
import sqlite3
import subprocess
import sys
import time
import urllib.request
from contextlib import closing, contextmanager, suppress
from unittest import mock

from bucket import Bucket

from . import limits
from .cluster import HOSTS, brief, one_host, paused_at
from .damage import finished, lies, readings, refusals
from .full_disks import as_one_host, small_disks
from .guards import share, trained, warnings
from .odd_hosts import ROUND_UP
from .own_models import MODEL, as_user, new_user, submit, wait, write_job
from .saves import LOGGED, is_repaired, saves

TINY = (
    "tokens_per_step = 1024",
    "model = { hidden = 16, layers = 1, seq_len = 16, experts = 8, expert_width = 16 }",
)


@contextmanager
def on_s3(cluster):
    """Starts the cluster again with a bucket. It changes the environment, so no other scenario may run beside it."""
    bucket = Bucket()
    variables = bucket.variables | {"TRIMTAB_DATA_CACHE": str(cluster.folder / "cache")}
    with mock.patch.dict(os.environ, variables):
        cluster("cluster", "down")
        cluster.flags = [it for it in cluster.flags if not it.startswith("--archive")]
        cluster.flags += ["--archive=s3://lab/archive", "--data-root=s3://lab/data"]
        assert cluster("archive", "init", "s3://lab/archive")[0] == 0
        cluster.up(5)
        yield bucket
    bucket.server.shutdown()


def spoiled(content):
    return bytes(byte ^ (index % 64 == 0) for index, byte in enumerate(content))


def data_on_s3_is_the_same_data(cluster):
    def prepare(target, source):
        command = [cluster.pool / "trimtab", "data", "prepare", target, "--vocab=300", f"--source=a={source}"]
        return subprocess.run(command, capture_output=True, timeout=600).returncode

    def digests():
        return [step["digest"] for step in cluster("steps", "job")[1]]

    with on_s3(cluster) as bucket:
        words, raw, local = random.Random(2), cluster.folder / "raw", cluster.folder / "local"
        raw.mkdir()
        for number in range(60):
            text = " ".join(f"w{words.randrange(500)}" for _ in range(4000))
            (raw / f"{number:02}.txt").write_text(text)
        bucket.put({f"raw/{path.name}": path.read_bytes() for path in raw.iterdir()})
        bucket.share = 0.2
        assert prepare(local, raw) == 0
        code, made = prepare("s3://lab/data/a", "s3://lab/raw"), bucket.objects("data/a/")
        tokens = {
            key: content for key, content in made.items() if key.endswith((".tokens", "tokenizer.json"))
        }
        is_same = all(
            content == (local / key.removeprefix("data/a/")).read_bytes() for key, content in tokens.items()
        )
        yield (
            code == 0 and len(tokens) >= 2 and is_same,
            f"after {bucket.failures} failed requests, {len(tokens)} prepared files equal those from a folder",
        )
        settings = "steps=5000", "tokens_per_step=1024"
        assert cluster.submit("job", *settings, "data.path=s3://lab/data/a") == 0
        assert saves(cluster, 5)
        cached = [path for path in (cluster.folder / "cache").rglob("*") if path.is_file()]
        cached = [path for path in cached if path.stat().st_size > 50_000]
        cluster.kill(*HOSTS)
        for path in cached:
            path.write_bytes(spoiled(path.read_bytes()))
        cluster.start(*HOSTS)
        yield (
            bool(cached) and saves(cluster, 5),
            f"the job goes on after {len(cached)} cached files were damaged",
        )

        step = cluster("pause", "job")[1][0]["saved_step"]
        cluster.kill(*HOSTS)
        shutil.rmtree(cluster.folder / "cache")
        bucket.put({key: spoiled(content) for key, content in tokens.items() if key.endswith(".tokens")})
        cluster.start(*HOSTS)
        cluster("resume", "job")
        status = cluster.until("job", lambda status: status["saved_step"] > step)
        yield (
            status["saved_step"] == step and bool(status["reason"]),
            f"with changed objects it is {status['state']} at step {status['saved_step']} of {step}: {status['reason']}",
        )
        bucket.put(tokens)
        cluster("resume", "job")
        yield saves(cluster, 5), "it goes on once they are put back"
        cluster("pause", "job")
        found = digests()
        yield (
            found == one_host(cluster, len(found), *settings, f"data.path={local}"),
            f"{len(found)} digests equal one host's on a folder",
        )


def archive_on_s3_restores_the_job(cluster):
    with on_s3(cluster) as bucket:
        bucket.share = 0.2
        finished(cluster, "job")
        truth = readings(cluster, "job")
        assert not refusals(truth) and cluster("archive", "job", timeout=300)[0] == 0
        # Only what the pool still has can be mended.
        bucket.share = 0
        assert cluster("archive", "prune")[0] == 0
        bucket.share = 0.2
        whole = bucket.objects("archive/job/")
        harmed = sorted(whole)[::3]
        bucket.put({key: spoiled(whole[key]) for key in harmed[::2]})
        for key in harmed[1::2]:
            bucket.client.delete_object(Bucket="lab", Key=key)
        code = cluster("archive", "job", timeout=300)[0]
        mended = bucket.objects("archive/job/")
        wrong = [key for key in whole if mended.get(key) != whole[key]]
        yield (
            code == 0 and not wrong,
            f"{len(harmed)} harmed objects of {len(whole)} are replaced, but for {wrong}",
        )

        bucket.share = 1
        code = cluster("delete", "job", timeout=400)[0]
        yield code == 1 and cluster("status", "job")[0] == 0, f"while S3 is down, `delete` gives {code}"
        bucket.share = 0.2
        assert cluster("delete", "job", timeout=300)[0] == 0
        assert cluster("restore", "job", "--id=again", timeout=300)[0] == 0
        found = readings(cluster, "again")
        yield (
            not lies(found, truth) and not refusals(found) and cluster("verify", "again")[0] == 0,
            f"the restored job has the same steps, drops and exports, after {bucket.failures} failed requests",
        )
        shard = max((key for key in whole if key.endswith(".shard")), key=lambda key: len(whole[key]))
        bucket.put({shard: spoiled(whole[shard])})
        code = cluster("restore", "job", "--id=harmed", timeout=300)[0]
        wrong = lies(readings(cluster, "harmed"), truth)
        yield not wrong, f"with a damaged shard `restore` gives {code}, and wrong readings are {wrong}"


def tickets_give_their_own_results(cluster):
    """A fork without an id shows whether its ticket was kept, since it would otherwise be made again."""

    def task(path, body=None):
        while True:
            code, answer = cluster.ask(cluster.layout["token"], path, "POST", body, timeout=60)
            if code not in (0, 429, 503) and (
                code != 200 or answer and ("history" in answer or "id" in answer)
            ):
                return answer if code == 200 else code
            time.sleep(0.05)

    def fork():
        return task("jobs/job/fork?ticket=fork", {"set": ["priority=1"]})["id"]

    def verify(number):
        return task(f"jobs/job/verify?ticket=t{number}&from_step={number}&to_step={number + 1}")["history"]

    trained(cluster, "job", "steps = 70", *TINY)
    trained(cluster, "other", "steps = 3", *TINY)
    forks, wrong = {fork()}, []
    for newest in range(1, 64):
        wrong += [number for number in range(1, newest + 1) if verify(number) != [number, number + 1]]
        forks.add(fork())
    yield not wrong, f"63 tickets give their own ranges, but for {wrong}"
    began = time.time()
    for number in range(1, 64):
        verify(number)
    time.sleep(max(0, began + 27 - time.time()))
    forks.add(fork())
    yield (
        len(forks) == 1,
        f"the oldest of 64 tickets gives {len(forks)} fork after {time.time() - began:.0f} s",
    )
    task("jobs/job/verify?ticket=shared")
    answer = task("jobs/other/verify?ticket=shared")
    yield isinstance(answer, int) or answer["step"] == 3, f"a ticket of another job's task gives {answer}"
    answer = task("jobs/job/verify?ticket=shared&from_step=5&to_step=6")
    yield (
        isinstance(answer, int) or answer["history"] in ([5, 6], [1, 70]),
        f"and with another range it gives {answer}",
    )
    code = cluster.ask(new_user(cluster, "eve"), "jobs/job/verify?ticket=shared", "POST")[0]
    yield code == 403, f"a stranger who has the ticket gets {code}"


def held_out_sample_is_fixed(cluster):
    """The jobs start from one export and leave its weights as they are, so only the sample could change their loss."""
    trained(cluster, "start", "steps = 20", *TINY)
    assert cluster("export", "start", cluster.folder / "root/start")[0] == 0
    still = f'init.path = "{cluster.folder}/root/start"', "steps = 1", "optimizer.lr = 1e-30"
    still += ('balance.controller = "none"',)
    changes = "seed = 1", "seed = 2", 'data.order = "sequential"', "balance.capacity_factor = 0.5"
    steps = [trained(cluster, f"job{n}", *still, TINY[0], change)[0] for n, change in enumerate(changes)]
    losses, held_out = ({step[key] for step in steps} for key in ("loss", "heldout_loss"))
    yield (
        len(losses) == len(changes) and len(held_out) == 1 and held_out != {None},
        f"{len(losses)} training losses, and the held-out losses {held_out}",
    )
    # The loss is weighted by the mixture, so with fixed samples it is linear in that.
    one, other, *_ = steps[0]["sources"]
    mixtures = f"{one} = 1", f"{other} = 1", f"{one} = 1, {other} = 3"
    lines = [f"data.mixture = [{{ from_step = 1, weights = {{ {it} }} }}]" for it in mixtures]
    first, second, both = (
        trained(cluster, f"mixed{n}", *still, TINY[0], line)[0]["heldout_loss"]
        for n, line in enumerate(lines)
    )
    yield (
        first != second and abs(both - (first + 3 * second) / 4) < 1e-9,
        f"two sources give {first} and {second}, and {both} at one to three",
    )


def verify_finds_a_step_that_all_computed_wrongly(cluster):
    library = cluster.folder / "round_up.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-o", library, "-", "-lm"], input=ROUND_UP, text=True)
    sound = trained(cluster, "sound", "steps = 4", *TINY)
    cluster.kill(*HOSTS)
    cluster.start(*HOSTS, enter=["env", f"LD_PRELOAD={library}"])
    odd = trained(cluster, "odd", "steps = 4", *TINY)
    assert len(odd) == 4 and odd[-1]["digest"] != sound[-1]["digest"]
    cluster.kill(*HOSTS)
    cluster.start(*HOSTS)
    cluster.until("sound", lambda _: all(host["state"] == "idle" for host in cluster("hosts")[1]))
    code, (report,) = cluster("verify", "sound")
    yield code == 0 and report["recomputed"], "a sound job is recomputed, and passes"
    code, (report,) = cluster("verify", "odd")
    yield code == 1 and bool(report["problems"]), f"the other gives {code}: {report['problems']}"


def forks_belong_to_their_makers(cluster):
    ada, eve = new_user(cluster, "ada"), new_user(cluster, "eve")
    (path := cluster.folder / "job.toml").write_text(
        "\n".join([f'data.path = "{cluster.pool}/data"', "steps = 3", *TINY])
    )
    assert as_user(cluster, ada, "submit", path, "--id=job").returncode == 0
    assert cluster("fork", "job", "--id=admins")[0] == 0
    assert as_user(cluster, ada, "fork", "job", "--id=adas").returncode == 0
    codes = [
        cluster.ask(token, f"jobs/{job}/fork", "POST", {"id": "no"})[0]
        for token, job in ((eve, "job"), (ada, "admins"))
    ]
    owners = {status["id"]: status["user"] for status in cluster("queue")[1]}
    yield codes == [403, 403], f"a stranger, and the parent's owner on an administrator's fork, get {codes}"
    yield owners == {"job": "ada", "admins": "admin", "adas": "ada"}, f"the owners are {owners}"
    fixed = "seed=2 optimizer.kind=muon balance.controller=pid data.order=sequential model.hidden=32 model.layers=2"
    fixed += " model.seq_len=32 model.experts=9 model.top_k=3 model.expert_width=32 model.shared_experts=3 model.init_std=0.5"
    taken = [it for it in fixed.split() if cluster("fork", "job", "--set=steps=5", f"--set={it}")[0] != 2]
    yield not taken, f"{len(fixed.split())} fixed keys are refused, but for {taken}"
    free = "optimizer.lr=0.1 optimizer.weight_decay=0.5 tokens_per_step=512 balance.capacity_factor=2 balance.overflow=drop"
    free += " parallelism.microbatch_tokens=256 exchange.precision=bf16 numerics.factors=f32 save.copies=3 eval.tokens=512"
    refused = [it for it in free.split() if cluster("fork", "job", "--set=steps=5", f"--set={it}")[0] != 0]
    yield not refused, f"{len(free.split())} others train, but for {refused}"


def warnings_begin_at_their_thresholds(cluster):
    """Each job has one step, so every window of recent steps gives the same share."""
    for overflow, field, limit in ("drop", "dropped", 0.01), ("reroute", "rerouted", 0.05):
        seen = []
        for number, factor in enumerate((1.0, 1.05, 1.1, 1.15, 1.2, 1.3, 1.4, 1.5, 1.7, 2.0, 2.5)):
            job = f"{overflow}{number}"
            balance = (
                f'balance = {{ controller = "none", overflow = "{overflow}", capacity_factor = {factor} }}'
            )
            part = share(trained(cluster, job, "steps = 1", *TINY, balance), field)
            seen.append((part, any(overflow in line for line in warnings(cluster, job))))
        silent, warned = ([part for part, warns in seen if warns == it] for it in (False, True))
        yield (
            max(silent) <= limit < min(warned),
            f"`status` is silent up to {max(silent):.2%} {field}, and warns from {min(warned):.2%}",
        )


def recover_etcd_leaves_a_majority_alone(cluster):
    """With all three members, and with two."""

    def identity():
        return {
            name: os.stat(f"{cluster.processes[name]['dir']}").st_ino for name in ("e0", "e1")
        }, cluster.pids("e0")

    cluster.submit("job", "steps=5000")
    queue, before = brief([paused_at(cluster, "job", 3)]), identity()
    for members in 3, 2:
        log = cluster("logs", "job")[1]
        code = cluster("recover-etcd", timeout=150)[0]
        time.sleep(5)
        is_same = brief(cluster("queue")[1]) == queue and cluster("logs", "job")[1][: len(log)] == log
        yield (
            is_same and identity() == before,
            f"with {members} members it gives {code}, restarts no etcd, and leaves the queue and the job's log",
        )
        if members == 3:
            cluster.signal_whole(signal.SIGKILL, "e2")


def torch_weights_flip_in_memory(cluster):
    """As `weights_flip_in_memory`, in turn in a job's own process and in the memory that it shares with its workers."""
    file = write_job(cluster, "job", MODEL.replace("def optimizer(", "def unused("))
    settings = "steps=50000", "optimizer.lr=0", "optimizer.weight_decay=0"
    submit(cluster, cluster.layout["token"], file, *(f"--set={it}" for it in settings))
    wait(cluster, "job", lambda status: status["saved_step"] >= 3)
    cluster("pause", "job")
    assert cluster("export", "job", cluster.folder / "model")[0] == 0
    cluster("resume", "job")
    wanted, places, victims = limits.fragments(cluster.folder / "model"), [], set()
    for turn in range(5):
        saved = cluster("status", "job")[1][0]["saved_step"]
        status = wait(cluster, "job", lambda status, saved=saved: status["saved_step"] > saved + 6)
        if turn == 4 or status["state"] == "failed":
            break
        victims.add(status["hosts"][0])
        victim = cluster.pids(status["hosts"][0])[1]
        os.kill(victim, signal.SIGSTOP)
        modes = ("rw-s",) if turn % 2 else ("rw-p",)
        places.append(sum(limits.flip(victim, [it], modes) for it in wanted[turn // 2 :: 6]))
        os.kill(victim, signal.SIGCONT)
    told = [
        line
        for line in (cluster.dir / "logs/s0.log").read_text().splitlines()
        if "memory" in line or "checksum" in line
    ]
    yield (
        all(places) and bool(told),
        f"bits flipped in {places} places, and the server's log tells of {len(told)}",
    )
    assert cluster("export", "job", cluster.folder / "later")[0] == 0
    yield limits.fragments(cluster.folder / "later") == wanted, "the weights have stood still"
    # docs/operations/integrity.md lets such a job fail as not reproducible once a second host has differed, and for no
    # other reason.
    blamed = re.match(
        r"on (\w+), [^;]+ failed its checksum; the model is probably not reproducible", status["reason"] or ""
    )
    may_fail = len(victims) > 1 and blamed is not None and blamed[1] in victims
    yield (
        status["state"] == "running" or (status["state"] == "failed" and may_fail),
        f"after flips on {sorted(victims)} it is {status['state']}: {status['reason']}",
    )
    cluster("cancel", "job")
    found = [(step["digest"], step["loss"]) for step in cluster("steps", "job")[1]]
    last = f"--set=steps={len(found)}"
    cluster("submit", file, "--id=calm", *(f"--set={it}" for it in settings), last, timeout=400)
    calm = [(step["digest"], step["loss"]) for step in cluster("steps", "calm")[1]]
    yield found == calm, f"{len(found)} digests and losses equal those of a job without flips"


def mlflow_has_each_saved_step_once(cluster):
    """The follower is killed and started again, and the pool loses a host and its store."""
    variables = {
        "TRIMTAB_URL": cluster.layout["url"],
        "TRIMTAB_TOKEN": cluster.layout["token"],
        "TRIMTAB_BIN": str(cluster.pool / "trimtab"),
        "MLFLOW_TRACKING_URI": f"sqlite:///{cluster.folder}/mlflow.db",
        "MLFLOW_DISABLE_TELEMETRY": "true",
    }

    def follow():
        command = [sys.executable, "-m", "trimtab.tracking", "mlflow", "job", "--experiment=audit"]
        return subprocess.Popen(command, env=os.environ | variables, cwd=cluster.folder, stdout=sys.stderr)

    def logged():
        with suppress(sqlite3.Error), closing(sqlite3.connect(cluster.folder / "mlflow.db")) as database:
            return sorted(database.execute("select step, value from metrics where key = 'loss/train'"))
        return []

    def moves_on():
        before, deadline = len(logged()), time.time() + 120
        while len(logged()) <= before + 3 and time.time() < deadline:
            time.sleep(0.5)
        return len(logged()) > before + 3

    cluster.submit("job", "steps=50000")
    follower = follow()
    for name in "h1", "s0":
        assert moves_on()
        cluster.kill(name)
        cluster.replace_disk(name)
        cluster.start(name)
    assert moves_on()
    follower.kill()
    follower = follow()
    assert moves_on()
    cluster("cancel", "job")
    follower.wait(120)
    steps = [(step["step"], step["loss"]) for step in cluster("steps", "job")[1]]
    yield logged() == steps, f"MLflow has {len(logged())} losses, and the job has {len(steps)} steps"


def log_outlives_the_store_and_each_disk(cluster):
    """Each loss follows an order at once. The store is lost with each host's disk in turn, and at last put back."""

    def log():
        return cluster("logs", "job")[1]

    cluster.submit("job", *LOGGED)
    paused_at(cluster, "job", 3)
    cluster.kill("s0")
    shutil.copytree(cluster.processes["s0"]["dir"], cluster.folder / "backup")
    cluster.start("s0")
    for pauses, lost in enumerate([*(["s0", host] for host in HOSTS), ["s0"]], 2):
        assert is_repaired(cluster) and cluster("resume", "job")[0] == 0 and saves(cluster, 2)
        before = log()
        assert cluster("pause", "job")[0] == 0
        cluster.kill(*lost)
        if lost == ["s0"]:
            (cluster.folder / "backup").rename(cluster.folder / "s0")
        for name in lost:
            cluster.replace_disk(name)
        cluster.start(*lost)
        after = log()
        found = sum("asked to pause by=admin" in line["message"] for line in after)
        yield (
            before and after[: len(before)] == before and found == pauses,
            f"without {lost} the {len(before)} lines are now {len(after)}, with {found} of {pauses} pauses",
        )


def download_of_a_logged_step_goes_on(cluster):
    """Each part comes in a new connection, several steps later, and after another host has restarted."""

    def weights(query="", **headers):
        url = f"{cluster.layout['url']}/v1/jobs/job/export/model.safetensors{query}"
        headers["Authorization"] = f"Bearer {cluster.layout['token']}"
        return urllib.request.urlopen(urllib.request.Request(url, headers=headers), timeout=60)

    cluster.submit("job", *LOGGED)
    saves(cluster, 3)
    with weights() as answer:
        tag, whole = answer.headers["ETag"], answer.read()
    for host, first in zip(HOSTS[:3], (9, len(whole) // 2, len(whole) - 1)):
        cluster.kill(host)
        cluster.start(host)
        assert saves(cluster, 25)
        with weights(**{"Range": f"bytes={first}-", "If-Range": tag}) as answer:
            yield (
                answer.status == 206 and answer.read() == whole[first:],
                f"from byte {first} of {len(whole)} it gets {answer.status}, and must get the same bytes",
            )


def disks_run_out_of_inodes(cluster):
    """Such a disk takes not even the smallest file. The server restarts each time, under a job that was running."""
    with small_disks(cluster, 96) as disks:
        for disk in disks:
            subprocess.run(["mount", "-o", "remount,nr_inodes=8000", disk], check=True)
        cluster.submit("job", *LOGGED)
        names = itertools.count()

        def fill():
            for disk in disks:
                (disk / "filler").mkdir(exist_ok=True)
            for disk in disks:
                with suppress(OSError):
                    while True:
                        (disk / "filler" / str(next(names))).touch()

        for turn in range(4):
            assert saves(cluster, 5)
            for _ in range(25):
                fill()
                time.sleep(0.4)
            before = cluster("status", "job")[1][0]
            cluster.kill("s0")
            cluster.start("s0")
            after = cluster.until("job", lambda status: fill() or status["state"] == "stalled")
            code = cluster("export", "job", cluster.folder / f"model-{turn}", timeout=90)[0]
            yield (
                after.get("state") == "stalled" and after["saved_step"] >= before["saved_step"] and code == 0,
                f"{before['state']} at step {before['saved_step']}, it is {after.get('state')} after a restart, and `export` gives {code}",
            )
            for disk in disks:
                shutil.rmtree(disk / "filler")
        yield saves(cluster, 2), "it goes on by itself once there is room"
        yield as_one_host(cluster)


SCENARIOS = [
    log_outlives_the_store_and_each_disk,
    download_of_a_logged_step_goes_on,
    disks_run_out_of_inodes,
    torch_weights_flip_in_memory,
    mlflow_has_each_saved_step_once,
    tickets_give_their_own_results,
    held_out_sample_is_fixed,
    verify_finds_a_step_that_all_computed_wrongly,
    forks_belong_to_their_makers,
    warnings_begin_at_their_thresholds,
    recover_etcd_leaves_a_majority_alone,
]
ALONE = [data_on_s3_is_the_same_data, archive_on_s3_restores_the_job]
