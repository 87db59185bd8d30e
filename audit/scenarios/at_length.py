"""As much of the requirements' size as one machine has room for: forty users, 512 experts, and a very long history."""

import json
import os
import random
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from .cluster import HOSTS, one_host
from .hostile_user import job_file
from .shares import add_users

WIDE = (
    "model = { layers = 1, hidden = 8, heads = 1, seq_len = 32, experts = 512, top_k = 2, expert_width = 4 }"
)


def forty_users_share_the_pool(cluster):
    """Each has a job with a seed of their own, while a host or the server is killed every five seconds.

    The last has 512 experts, top-2 and 4,194,304 tokens a step, and runs through one more lost host when the rest are done.
    """
    tokens, draw = add_users(cluster, *(f"user{n}" for n in range(40))), random.Random(14)
    texts = [job_file(cluster.pool / "data", f"seed = {n}", "eval.tokens = 256", steps=40) for n in range(39)]
    texts.append(
        job_file(cluster.pool / "data", "eval.tokens = 256", model=WIDE, tokens=2**22, steps=3, hosts=4)
    )

    def submit(n):
        assert (
            cluster.ask(tokens[n], "jobs", "POST", {"id": f"j{n}", "job_file": texts[n]}, timeout=60)[0]
            == 200
        )

    def is_right(n):
        (path := cluster.folder / f"j{n}.toml").write_text(texts[n].replace("min_hosts", "# min_hosts"))
        digests = [step["digest"] for step in cluster("steps", f"j{n}", "--follow", timeout=1800)[1]]
        return len(digests) == (3 if n == 39 else 40) and digests == one_host(
            cluster, len(digests), file=path
        )

    with ThreadPoolExecutor(8) as threads:
        list(threads.map(submit, range(39)))
    kills, deadline = 0, time.time() + 600
    while any(job["state"] != "done" for job in cluster("queue")[1]) and time.time() < deadline:
        cluster.kill(victim := draw.choice(["s0", *HOSTS]))
        cluster.start(victim)
        kills += 1
        time.sleep(5)
    wrong = [n for n in range(39) if not is_right(n)]
    yield not wrong, f"39 users' jobs have the digests of one host after {kills} kills, but for {wrong}"
    submit(39)
    cluster.kill(cluster.until("j39", lambda status: status["saved_step"] >= 1)["hosts"][0])
    yield is_right(39), "so has the job of 512 experts and 4,194,304 tokens a step"
    layers = [step["layers"][0] for step in cluster("steps", "j39")[1]]
    busiest = max(max(it["host_load"].values()) * len(it["host_load"]) / 2**23 for it in layers)
    yield (
        all(sum(it["demand"]) == 2**23 == sum(it["host_load"].values()) for it in layers) and busiest <= 1.3,
        f"it drops nothing, and its busiest host has {busiest:.2f} times the mean",
    )


def long_history_is_quick_to_read_in_a_small_pool(cluster):
    """`AUDIT_LONG_HISTORY` names the example `long_history` of `trimtab-host`, which makes up all records but the first few.

    They are of 128 hosts and four experts, since those of 512 experts would take 65 GB. The limits are the journal's goals.
    Making up a million takes ten minutes, and `AUDIT_STEPS` asks for another number.
    """
    last = int(os.environ.get("AUDIT_STEPS", 1_000_000))
    (path := cluster.folder / "job.toml").write_text(
        job_file(cluster.pool / "data", "eval = { tokens = 64, every = 0 }", "save.snapshot_every = 1")
    )
    cluster.flags = [flag for flag in cluster.flags if not flag.startswith("--archive")] + ["--no-archive"]
    assert cluster("submit", path, "--id=job", "--no-wait")[0] == 0
    cluster.until("job", lambda status: status["saved_step"] >= 3)
    paused_at = cluster("pause", "job")[1][0]["saved_step"]
    real = cluster("steps", "job")[1]
    cluster("cluster", "down")
    disks = [cluster.dir / "hosts" / host for host in HOSTS[:2]]
    for file in (file for disk in disks for file in disk.glob("job.*") if file.suffix != ".card"):
        if int(file.name.split(".")[1]) > paused_at:
            file.unlink()

    subprocess.run([os.environ["AUDIT_LONG_HISTORY"], "job", str(last), "0", *disks], check=True, capture_output=True)
    cluster.up(2)
    assert cluster.until("job", lambda status: status.get("saved_step") == last)["saved_step"] == last

    def timed(read):
        start = time.time()
        return read(), time.time() - start

    middle = last // 2
    (_, page), seconds = timed(lambda: cluster("steps", "job", f"--from={middle}", f"--to={middle + 99}"))
    yield (
        [it["step"] for it in page] == [*range(middle, middle + 100)] and seconds < 1,
        f"100 records take {seconds:.2f} s",
    )
    (code, _), seconds = timed(lambda: cluster.ask(cluster.layout["token"], "jobs/job/timeline", timeout=60))
    yield code == 200 and seconds < 3, f"the timeline of {last} steps takes {seconds:.2f} s"
    (code, _), seconds = timed(lambda: cluster("status", "job"))
    yield code == 0 and seconds < 1, f"`status` takes {seconds:.2f} s"
    command = [cluster.pool / "trimtab", "steps", "job", "--fields=loss", "--json", f"--dir={cluster.dir}"]
    output, seconds = timed(lambda: subprocess.check_output(command))
    losses = {it["step"]: it["loss"] for it in map(json.loads, output.splitlines())}
    is_whole = [*losses] == [*range(1, last + 1)] and all(
        losses[it["step"]] == it["loss"] for it in real + page
    )
    yield (
        is_whole and seconds < 15e-6 * max(last, 200_000),
        f"every step's loss takes {seconds:.1f} s, and agrees with the records",
    )


SCENARIOS = [forty_users_share_the_pool]
ALONE = [long_history_is_quick_to_read_in_a_small_pool]
