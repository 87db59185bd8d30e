"""Records are sealed as Parquet and spread over the pool while hosts die, and then disks are lost and sealed files damaged.

Hosts with little memory seal sooner, and thousands of tiny experts make each record large. It needs pyarrow.
"""

import json
import random
import subprocess
import threading
import time
from collections import defaultdict
from contextlib import suppress

from disks import HARMS, flip

from .cluster import HOSTS
from .limits import restart_with
from .saves import files, is_repaired, saves

WORDY = """name = "wordy"
steps = 50000
tokens_per_step = 66
hosts = 2
model = { layers = 1, hidden = 4, heads = 1, seq_len = 22, experts = 2903, top_k = 2, expert_width = 1 }
balance = { controller = "sign", capacity_factor = 4, slices = 1 }
save = { every = 10 }
eval = { tokens = 88 }
"""
SEALED_FILES, SEALING_SECONDS = 3, 300


def sealed(cluster):
    found = defaultdict(list)
    for path in (path for host in HOSTS for path in files(cluster, host, "records")):
        with suppress(FileNotFoundError), path.open("rb") as file:
            if path.name.startswith("job.") and file.read(4) == b"PAR1":
                found[path.name].append(path)
    return found


def command(cluster, *arguments):
    return [cluster.pool / "trimtab", *arguments, f"--dir={cluster.dir}", "--json"]


def lines(cluster, *arguments):
    """The exit status, and the output byte for byte."""
    done = subprocess.run(command(cluster, *arguments), capture_output=True, timeout=120)
    return done.returncode, done.stdout.splitlines()


def grow(cluster):
    """Kills a host of the job, or the server, every eight seconds. Returns the records as they were first shown."""
    for host in HOSTS:
        argv = cluster.processes[host]["argv"]
        argv[argv.index("--memory-mib") + 1] = "76"
    restart_with(cluster)
    (cluster.folder / "job.toml").write_text(f'{WORDY}data.path = "{cluster.pool}/data"')
    assert cluster("submit", cluster.folder / "job.toml", "--id=job", "--no-wait")[0] == 0
    follower = subprocess.Popen(
        command(cluster, "steps", "job", "--follow"), stdout=subprocess.PIPE, stderr=subprocess.DEVNULL
    )
    rng, shown, deadline = random.Random(9612), [], time.time() + SEALING_SECONDS
    threading.Thread(
        target=lambda: [shown.append(it.rstrip()) for it in follower.stdout], daemon=True
    ).start()
    while len(sealed(cluster)) < SEALED_FILES and time.time() < deadline:
        time.sleep(8)
        victim = rng.choice(["s0", *cluster("status", "job")[1][0]["hosts"]])
        cluster.kill(victim)
        cluster.start(victim)
    saved = cluster("pause", "job")[1][0]["saved_step"]
    while len(shown) < saved and time.time() < deadline + 30:
        time.sleep(0.3)
    follower.terminate()
    return shown


def other_forms_agree(cluster, shown):
    import pyarrow.parquet

    records = list(map(json.loads, shown))
    middle = len(shown) // 3
    yield (
        lines(cluster, "steps", "job", f"--from={middle}", f"--to={2 * middle}")
        == (0, shown[middle - 1 : 2 * middle]),
        "so is a range",
    )
    due = [
        (it["step"], it["loss"], it["digest"], sum(layer["dropped"] for layer in it["layers"]))
        for it in records
    ]
    fields = cluster("steps", "job", "--fields=loss,digest,dropped")[1]
    yield [(it["step"], it["loss"], it["digest"], it["dropped"]) for it in fields] == due, "`--fields` agrees"
    cluster("steps", "job", f"--parquet={cluster.folder}/table")
    rows = pyarrow.parquet.read_table(
        cluster.folder / "table", columns=["step", "loss", "layers.demand"]
    ).to_pylist()
    due = [
        [it["step"], it["loss"], [count for layer in it["layers"] for count in layer["demand"]]]
        for it in records
    ]
    yield [list(row.values()) for row in rows] == due, "`--parquet` agrees, as pyarrow reads it"


def sealed_history_outlives_each_disk(cluster):
    shown = grow(cluster)
    yield len(sealed(cluster)) >= SEALED_FILES, f"{len(shown)} steps, in {len(sealed(cluster))} sealed files"
    whole = (0, shown)
    yield lines(cluster, "steps", "job") == whole, "the records are byte for byte those that were first shown"
    yield from other_forms_agree(cluster, shown)
    yield is_repaired(cluster), "verify passes"
    holders = {path.parent.name for paths in sealed(cluster).values() for path in paths}
    yield len(holders) > 2, f"the sealed files are spread over {sorted(holders)}"

    moved = lines(cluster, "drops", "job", "--rerouted")
    for host in HOSTS:
        cluster.kill(host, "s0")
        cluster.replace_disk(host)
        cluster.start("s0")
        same = (
            lines(cluster, "steps", "job") == whole and lines(cluster, "drops", "job", "--rerouted") == moved
        )
        cluster.start(host)
        yield same and is_repaired(cluster), f"records and {len(moved[1])} reroutings outlive {host}'s disk"

    cluster.kill(*HOSTS, "s0")
    for harm, paths in zip(HARMS, sealed(cluster).values()):
        harm(paths[0])
    cluster.start(*HOSTS, "s0")
    yield lines(cluster, "steps", "job") == whole, "and a removed, a torn and a flipped copy"
    yield is_repaired(cluster), "which are replaced"

    cluster.kill(*HOSTS, "s0")
    for path in sorted(sealed(cluster).items())[1][1]:
        flip(path)
    cluster.start(*HOSTS, "s0")
    code, listed = lines(cluster, "steps", "job")
    yield (
        set(listed) <= set(shown) and (code != 0 or listed == shown),
        f"with every copy of one file damaged, `steps` exits with {code} after {len(listed)} true records",
    )
    yield cluster("verify", "job")[0] == 1, "verify fails"
    cluster("resume", "job")
    yield saves(cluster, 10), "the job trains on"
    status = cluster.until("job", lambda status: status["copies"]["lost"])
    yield bool(status["copies"]["lost"]), f"and says what is gone: {status['copies']['lost']}"
    cluster("cancel", "job")


SCENARIOS = [sealed_history_outlives_each_disk]
