"""What the commands refuse, and what their results may not depend on."""

import itertools
import json
import os
import re
import shlex
import shutil
import signal
import subprocess
import time
from pathlib import Path

from common import JOB_FILES
from machine import descendants

from .cluster import one_host


def bad_input(cluster):
    cluster.submit("job", "steps=2")
    cluster.until("job", lambda status: status["state"] == "done")
    shutil.copytree(cluster.pool / "data", cluster.folder / "outside")
    for setting in ("typo=1", "save.copies=1", "tokens_per_step=33", f"data.path={cluster.folder}/outside"):
        yield cluster.submit("bad", setting) == 2, f"{setting} exits with 2"
    yield cluster.submit("job", "steps=2", "seed=5") == 2, "an id is not reused for another result"
    for order in (
        ("status", "nobody"),
        ("drops", "job", "--step=3"),
        ("export", "job", cluster.folder / "model", "--step=3"),
    ):
        yield cluster(*order)[0] == 2, f"`{order[0]}` of what does not exist exits with 2"
    layout = cluster.dir / "cluster.json"
    yield layout.stat().st_mode & 0o077 == 0, "cluster.json is its owner's alone"
    public = json.dumps(cluster.processes) + "".join(
        path.read_text() for path in (cluster.dir / "logs").iterdir()
    )
    yield json.loads(layout.read_text())["token"] not in public, "the token is in no log or argument"
    pids = [pid for name in cluster.processes for pid in cluster.pids(name)]
    cluster("cluster", "down")
    yield (
        not any(Path(f"/proc/{pid}/exe").exists() for pid in pids),
        "`down` leaves no process",
    )
    yield len(cluster("steps", "job")[1]) == 2, "a stopped cluster answers"


def same_bits(cluster):
    """`run` is killed in mid-job, and resumed with other hosts, threads, arithmetic and exchange."""

    def run(name, *flags, **environment):
        settings = [
            f"--set=data.path={cluster.pool}/data",
            "--set=steps=30",
            f"--dir={cluster.folder / name}",
            "--json",
        ]
        command = [cluster.pool / "trimtab", "run", JOB_FILES["wide"], *settings, *flags]
        return subprocess.Popen(
            command, env=os.environ | environment, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL
        )

    clean = [json.loads(line)["digest"] for line in run("clean", "--hosts=1", "--threads=1").stdout]
    first = run("mixed", "--hosts=3", "--threads=1", TRIMTAB_SIMD="portable")
    shown = [json.loads(first.stdout.readline()) for _ in range(8)]
    processes = json.loads((cluster.folder / "mixed/cluster.json").read_text())["processes"]
    pids = [pid for process in processes for pid in (process["pid"], *descendants(process["pid"]))]
    first.kill()
    time.sleep(3)
    yield (
        not any(Path(f"/proc/{pid}/exe").exists() for pid in pids),
        "a killed `run` leaves no process",
    )
    second = run("mixed", "--hosts=5", "--threads=2", "--set=balance.spill=false", TRIMTAB_SIMD="avx2")
    steps = [json.loads(line) for line in second.stdout]
    yield steps[:8] == shown, "it prints the same records again, from step 1"
    yield (
        [step["digest"] for step in steps] == clean and len(clean) == 30,
        "and ends with the digests of one host",
    )


def digests_of_run(cluster, settings, hosts, harm=None, **environment):
    """`harm` is called after each record, with the step and the run's processes."""
    folder, digests = cluster.folder / "run", []
    flags = [f"--set={setting}" for setting in (f"data.path={cluster.pool}/data", *settings)]
    command = [
        cluster.pool / "trimtab",
        "run",
        JOB_FILES["wide"],
        *flags,
        f"--hosts={hosts}",
        f"--dir={folder}",
        "--json",
    ]
    with subprocess.Popen(
        command, env=os.environ | environment, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL
    ) as process:
        for step in map(json.loads, process.stdout):
            digests.append(step["digest"])
            if harm:
                harm(step["step"], json.loads((folder / "cluster.json").read_text())["processes"])
    shutil.rmtree(folder)
    return digests


def every_arithmetic(cluster):
    """Every pairing of rows and factors, with microbatches, hosts and vector widths taken in turn."""
    simds = itertools.cycle(["portable", "avx2", "avx512", "avx512vnni", "avx512bf16"])
    turns = zip(itertools.cycle([1, 2, 3, 4]), itertools.cycle([2, 7, 3]), simds)
    for (rows, factors), (microbatches, hosts, simd) in zip(
        itertools.product(["bf16", "int8", "f32"], ["int16", "bf16", "f32"]), turns
    ):
        settings = [
            "steps=6",
            "tokens_per_step=24576",
            f"exchange.precision={rows}",
            f"numerics.factors={factors}",
            f"parallelism.microbatch_tokens={24576 // microbatches}",
        ]
        digests = digests_of_run(cluster, settings, hosts, TRIMTAB_SIMD=simd)
        held = len(digests) == 6 and digests == one_host(cluster, 6, *settings, job="wide")
        yield (
            held,
            f"{rows} rows, {factors} factors, {microbatches} microbatches, on {hosts} hosts with {simd}",
        )


def large_vocabulary(cluster):
    data = cluster.folder / "words"
    prepare = [
        cluster.pool / "trimtab",
        "data",
        "prepare",
        data,
        "--vocab=5003",
        "--separator=\n",
        "--source=mime=/usr/share/mime/application",
    ]
    subprocess.run(prepare, check=True, capture_output=True)
    settings = [
        "steps=4",
        "model.hidden=72",
        f"data.path={data}",
        "data.mixture=[{from_step=1,weights={mime=1}}]",
    ]
    digests = digests_of_run(cluster, settings, 6, TRIMTAB_SIMD="avx2")
    yield (
        len(digests) == 4 and digests == one_host(cluster, 4, *settings, job="wide"),
        "5,003 words give the digests of one host",
    )


def run_restarts(cluster):
    """Every process of `run` is killed in turn."""

    def harm(step, processes):
        if step % 8 == 0 and step // 8 <= len(processes):
            os.kill(processes[step // 8 - 1]["pid"], signal.SIGKILL)

    digests = digests_of_run(cluster, ["steps=50"], 4, harm)
    yield (
        len(digests) == 50 and digests == one_host(cluster, 50, "steps=50", job="wide"),
        "it ends with the digests of one host",
    )


def run_is_forked_in_its_folder(cluster):
    """`run` refuses a longer job and prints a command, which must give the longer job's digests though it is killed once."""
    settings = ["optimizer.schedule=constant", "tokens_per_step=1024", "parallelism.microbatch_tokens=512"]
    flags = [f"--set={it}" for it in (f"data.path={cluster.pool}/data", *settings)]
    program, folder = cluster.pool / "trimtab", f"--dir={cluster.folder}/run"
    run = [program, "run", JOB_FILES["short"], *flags, folder]
    subprocess.run([*run, "--set=steps=10"], check=True, capture_output=True)
    refusal = subprocess.run([*run, "--set=steps=80"], capture_output=True, text=True)
    advice = re.search(r"trimtab (fork [^`\n]*)", refusal.stderr)
    yield refusal.returncode == 2 and bool(advice), f"it exits with {refusal.returncode}, and names a fork"
    fork = [program, *shlex.split(advice[1]), "--json"]
    with subprocess.Popen(fork, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as first:
        next(line for line in first.stdout if json.loads(line).get("step", 0) >= 20)
        first.kill()
    time.sleep(3)
    subprocess.run(fork, check=True, capture_output=True)
    jobs = subprocess.check_output(
        [program, "queue", folder, "--json"], stderr=subprocess.DEVNULL
    ).splitlines()
    digests = {job["saved_step"]: job["digest"] for job in map(json.loads, jobs)}
    clean = one_host(cluster, 80, "steps=80", *settings)
    yield (
        len(jobs) == 2 and digests == {10: clean[9], 80: clean[79]},
        "the folder has the parent and one fork, with the digests of the longer job",
    )


def intruders(cluster):
    token, argv = cluster.layout["token"], cluster.processes["h0"]["argv"]
    (secret := cluster.folder / "guess").write_text("0" * 64)
    servers = next(
        argument.partition("=")[2] or after
        for argument, after in itertools.pairwise(argv)
        if argument.startswith("--servers")
    )
    for name, key in (("intruder", secret), ("guest", None)):
        key = key or next(
            argument.partition("=")[2] or after
            for argument, after in itertools.pairwise([*argv, ""])
            if argument.startswith("--secret-file")
        )
        flags = [
            f"--id={name}",
            f"--dir={cluster.folder / name}",
            f"--servers={servers}",
            f"--secret-file={key}",
        ]
        with subprocess.Popen([argv[0], "host", *flags], stderr=subprocess.DEVNULL) as host:
            time.sleep(4)
            listed = name in [host["id"] for host in cluster("hosts")[1]]
            host.kill()
        yield (
            listed == (name == "guest"),
            f"a host with the {'right' if name == 'guest' else 'wrong'} secret is listed: {listed}",
        )
    flags = [
        f"--dir={cluster.folder}/open",
        f"--secret-file={secret}",
        f"--token-file={secret}",
        "--api=0.0.0.0:0",
        "--expect-hosts=1",
        "--listen=127.0.0.1:0",
    ]
    yield (
        subprocess.run([argv[0], "server", *flags], capture_output=True, timeout=20).returncode == 2,
        "no plain HTTP beyond loopback",
    )
    shutil.copytree(cluster.pool / "data", cluster.folder / "outside")
    (link := cluster.folder / "root/link").symlink_to(cluster.folder / "outside")
    yield cluster.submit("linked", f"data.path={link}") == 2, "a link cannot leave the data root"
    code = cluster.ask(token, "jobs", "POST", {"job_file": "#" * (2**21 + 1)})[0]
    yield (
        code in (0, 413) and cluster.ask(token, "jobs") == (200, []),
        f"a body over 2 MiB is refused: {code}",
    )


SCENARIOS = [
    bad_input,
    intruders,
    same_bits,
    every_arithmetic,
    large_vocabulary,
    run_restarts,
    run_is_forked_in_its_folder,
]
