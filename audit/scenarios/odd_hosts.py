"""One host computes wrongly, has another Python or is a little slow, and hosts leave and join a running job."""

import itertools
import signal
import statistics
import subprocess
import sys
import sysconfig
import time
from pathlib import Path

from . import own_models
from .cluster import HOSTS
from .hosts import ENDLESS, unharmed, until_hosts
from .saves import saves

# Threads inherit the rounding mode, so nearly every result of the process is a little off.
ROUND_UP = """
#include <fenv.h>
__attribute__((constructor)) static void round_up(void) { fesetround(FE_UPWARD); }
"""


def restart(cluster, host, *variables):
    cluster.kill(host)
    cluster.start(host, enter=["env", *variables])


def state_of(cluster, host):
    """As it is shown once the queue answers."""
    cluster("queue")
    return {line["id"]: line["state"] for line in cluster("hosts")[1]}.get(host)


def comes_to_be(cluster, host, *states):
    deadline = time.time() + 60
    while state_of(cluster, host) not in states and time.time() < deadline:
        time.sleep(0.3)
    return state_of(cluster, host) in states


def trainers(cluster, after, job="job"):
    steps = cluster("steps", job, f"--from={after + 1}")[1]
    return {host for step in steps for layer in step["layers"] for host in layer["host_load"]}


def saved_step(cluster, job="job"):
    return cluster.until(job, lambda status: "saved_step" in status)["saved_step"]


def quarantine_lasts(cluster):
    """The host is sound again as soon as it has been found out, so only the quarantine keeps it from training."""
    library = cluster.folder / "round_up.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-o", library, "-", "-lm"], input=ROUND_UP, text=True)
    cluster.submit("before", "steps=4")
    cluster.until("before", lambda status: status["state"] == "done")
    cluster.submit("job", *ENDLESS)
    assert until_hosts(cluster, HOSTS, 60)
    cluster.kill("s0")
    cluster.snapshot("s0")
    cluster.start("s0")
    restart(cluster, "h3", f"LD_PRELOAD={library}")
    yield comes_to_be(cluster, "h3", "quarantined"), "a host that rounds upwards is quarantined"
    restart(cluster, "h3")
    found_at = saved_step(cluster)

    def marks():
        return [[it["host"] for it in cluster("status", job)[1][0]["suspect"]] for job in ("before", "job")]

    for fault, dead, lost in (
        ("its restart", ["h3"], []),
        ("a new leader", ["s0"], []),
        ("a store from before it", ["s0"], ["s0"]),
        ("its empty disk", ["h3"], ["h3"]),
        ("a restart of all", ["s0", *HOSTS], []),
        ("an empty store and its empty disk at once", ["s0", "h3"], ["s0", "h3"]),
    ):
        cluster.kill(*dead)
        for name in lost:
            cluster.replace_disk(name)
        cluster.start(*dead)
        goes_on = saved_step(cluster) and saves(cluster, 5)
        time.sleep(4)
        shown = state_of(cluster, "h3"), marks()
        yield (
            goes_on and shown == ("quarantined", [["h3"]] * 2),
            f"the quarantine and both jobs' marks outlive {fault}: {shown}",
        )
    yield "h3" not in trainers(cluster, found_at), "it has trained nothing since"
    code = cluster("readmit", "h3")[0]
    cluster.kill("s0")
    cluster.replace_disk("s0")
    cluster.start("s0")
    saved_step(cluster)
    yield (
        code == 0 and until_hosts(cluster, HOSTS, 60),
        "`readmit` outlives the store too, and it trains again",
    )
    yield (
        marks() == [["h3"]] * 2 and cluster("verify", "before")[0] == 1,
        "the marks stay, and `verify` fails",
    )
    yield from unharmed(cluster, *ENDLESS)


def other_python(cluster, name, change):
    """An environment with this one's packages, which runs `change` before the job's code."""
    folder = cluster.folder / name
    subprocess.run([sys.executable, "-m", "venv", "--without-pip", folder], check=True)
    packages = Path(sysconfig.get_path("purelib", vars={"base": folder}))
    for path in filter(lambda path: path.endswith("site-packages"), sys.path):
        for entry in Path(path).iterdir():
            if not (packages / entry.name).exists() and entry.suffix != ".pth":
                (packages / entry.name).symlink_to(entry)
    paths = [path for path in sys.path if path.endswith("site-packages")]
    (packages / "other.pth").write_text("\n".join([*paths, f"import torch; {change}"]))
    return f"--python=default={folder}/bin/python3"


def host_that_differs_is_left_out(cluster):
    """Later most hosts differ alike and the store is lost, which must not give the job a new reference."""
    other_sums = other_python(
        cluster, "sums", "F = torch.nn.functional; F.glu = (lambda glu: lambda x: glu(x) * 1.000001)(F.glu)"
    )
    job_file = own_models.write_job(cluster, "job")
    job_file.write_text(job_file.read_text().replace("tokens_per_step = 960", "tokens_per_step = 4800"))
    flags = "--hosts=5", "--set=steps=100000"
    own_models.submit(cluster, own_models.new_user(cluster, "ada"), job_file, *flags)
    assert own_models.goes_on(cluster, "job") and until_hosts(cluster, HOSTS, 120)

    def restart_with(flag, *hosts):
        cluster.kill(*hosts)
        cluster.start(*hosts, flags=[flag])
        return saved_step(cluster)

    def is_left_out(host):
        deadline = time.time() + 120
        while time.time() < deadline:
            if f"host {host} is left out" in str(cluster("status", "job")[1]):
                return True
            time.sleep(1)
        return False

    since = restart_with(other_sums, "h4")
    yield is_left_out("h4"), "a host whose PyTorch is off by a millionth is left out, and `status` says so"
    yield (
        own_models.goes_on(cluster, "job") and "h4" not in trainers(cluster, since),
        "the job goes on without it",
    )
    cluster("pause", "job")
    cluster.submit("plain", "steps=3", "min_hosts=5")
    done = cluster.until("plain", lambda status: status["state"] == "done")
    yield done["state"] == "done" and "h4" in trainers(cluster, 0, "plain"), "another job uses it"
    cluster.kill("s0")
    cluster.replace_disk("s0")
    cluster.start("s0")
    since = restart_with(other_sums, "h0", "h1")
    cluster("resume", "job")
    goes_on = own_models.goes_on(cluster, "job")
    used = trainers(cluster, since)
    yield (
        goes_on and used == {"h2", "h3"},
        f"with three such hosts of five and a lost store, it runs on {used}",
    )
    cluster("cancel", "job")
    digests = own_models.digests(cluster, "job")
    clean = own_models.one_host(cluster, job_file, len(digests))
    yield digests == clean, f"{len(digests)} digests equal one host's"


def slower_host_gets_less_work(cluster):
    """One host is stopped for 3 ms in every 10, and then another is. Each host is a group of its own."""
    shape = "tokens_per_step=65536", "parallelism.microbatch_tokens=1024", "parallelism.partition_tokens=1024"
    settings = *ENDLESS, *shape, "balance.controller=steer", "balance.count_lag=0", "hosts=3"
    cluster.submit("job", *settings, "parallelism.expert_parallel_size=1")
    hosts = cluster.until("job", lambda status: status["saved_step"] >= 3)["hosts"]
    for slow in hosts[:2]:
        first, deadline = saved_step(cluster), time.time() + 25
        while time.time() < deadline:
            for number, seconds in (signal.SIGSTOP, 0.003), (signal.SIGCONT, 0.007):
                cluster.signal_whole(number, slow)
                time.sleep(seconds)
        steps = cluster("steps", "job", f"--from={first}")[1]
        steps = [step for step in steps if slow in step["host_speed"]]
        steps = steps[len(steps) // 2 :]
        loads = [step["layers"][0]["host_load"] for step in steps]
        share = statistics.mean(load[slow] / statistics.mean(load.values()) for load in loads)
        speed = statistics.mean(step["host_speed"][slow] for step in steps)
        yield (
            share < 0.97,
            f"in {len(steps)} steps {slow} had {speed:.2f} of the speed, and {share:.2f} of the load",
        )
    yield from unharmed(cluster, *settings)


def hosts_are_replaced_and_taken_at_once(cluster):
    """A job on four hosts of five loses one. It then asks for all, while one returns and two are added."""
    settings = *ENDLESS, "tokens_per_step=4096", "parallelism.microbatch_tokens=512"

    def seconds_until(wanted, change, argument):
        start = time.time()
        change(argument)
        return time.time() - start if until_hosts(cluster, wanted, 60) else float("inf")

    cluster.submit("job", *settings, "hosts=4")
    lost = cluster.until("job", lambda status: status["saved_step"] >= 3)["hosts"][0]
    for _ in range(3):
        seconds = seconds_until(set(HOSTS) - {lost}, cluster.kill, lost)
        yield seconds < 10, f"a step is saved with the spare {seconds:.1f} s after {lost} was lost"
        cluster.start(lost)
        assert comes_to_be(cluster, lost, "idle")
        time.sleep(3)
        lost = cluster("status", "job")[1][0]["hosts"][0]
    cluster.submit("job", *settings, "hosts=7")
    assert until_hosts(cluster, HOSTS, 60)
    for count in 6, 7:
        seconds = seconds_until([f"h{n}" for n in range(count)], cluster.up, count)
        yield seconds < 10, f"and with a new host {seconds:.1f} s after `cluster up`"
    for lost in "h1", "h5":
        cluster.kill(lost)
        assert saves(cluster, 3)
        seconds = seconds_until([f"h{n}" for n in range(7)], cluster.start, lost)
        yield seconds < 10, f"and with {lost} {seconds:.1f} s after its start"

    first, deadline = saved_step(cluster), time.time() + 20
    for number in itertools.takewhile(lambda _: time.time() < deadline, itertools.count()):
        cluster.submit(f"rival{number}", *settings, "hosts=3", "priority=9")
        time.sleep(0.5)
        cluster("cancel", f"rival{number}")
    steps = cluster("steps", "job", f"--from={first}")[1]
    counts = [count for count, _ in itertools.groupby(len(step["layers"][0]["host_load"]) for step in steps)]
    yield (
        len(steps) > 10 and len(counts) <= 2 * (20 // 3 + 1),
        f"while {number + 1} rivals come and go in 20 s, it saves {len(steps)} steps on {counts} hosts",
    )
    yield from unharmed(cluster, *settings)


SCENARIOS = [quarantine_lasts, host_that_differs_is_left_out, hosts_are_replaced_and_taken_at_once]
ALONE = [slower_host_gets_less_work]
