"""What a pool keeps without being asked: its flags, its archive, marks, and a lost job's identity."""

import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

from spot_pool import within

from .cluster import HOSTS, Cluster, paused_at
from .odd_hosts import ROUND_UP


def contents(archive: Path) -> dict[Path, bytes]:
    return {path: path.read_bytes() for path in archive.rglob("*") if path.is_file()}


def flags_are_remembered(cluster: Cluster) -> Iterator[tuple[bool, str]]:
    cluster("cluster", "down")
    cluster.flags = []
    cluster.up(6)
    words = " ".join(cluster.processes["s0"]["argv"])
    yield f"{cluster.folder}/root" in words, "a start without flags keeps the data roots"
    assert cluster.submit("job", "steps=5000") == 0
    paused_at(cluster, "job", 3)
    yield cluster("archive", "job")[0] == 0, "and the archive"


def archive_only_grows_until_it_is_pruned(cluster: Cluster) -> Iterator[tuple[bool, str]]:
    archive, earlier = cluster.folder / "archive", {}
    assert cluster.submit("job", "steps=5000") == 0
    status = {"saved_step": 0}
    for _ in range(3):
        cluster("resume", "job")
        status = paused_at(cluster, "job", status["saved_step"] + 5)
        assert cluster("archive", "job")[0] == 0
        later = contents(archive)
        yield earlier.items() < later.items(), f"{len(earlier)} files stay as they were, among {len(later)}"
        earlier = later
    yield (
        cluster("archive", "prune", "--dry-run")[0] == 0 and contents(archive) == earlier,
        "so after --dry-run",
    )
    yield cluster("archive", "prune")[0] == 0 and len(contents(archive)) < len(earlier), "a prune frees some"
    restored = cluster("restore", "job", "--id=copy")[0] == 0 and cluster("status", "copy")[1][0]["digest"]
    yield (
        restored == status["digest"] and cluster("verify", "copy")[0] == 0,
        "the newest step comes back whole",
    )

    archive.rename(archive.with_name("unmounted"))
    archive.mkdir()
    cluster("cancel", "job")
    codes = [cluster(command, "job", timeout=100)[0] for command in ("archive", "delete")]
    yield (
        all(codes) and not any(archive.iterdir()),
        f"a bare mount point is refused, and stays empty: {codes}",
    )
    yield cluster("verify", "job")[0] == 0, "the job is still whole"


def lost_job_and_its_namesake_stay_apart(cluster: Cluster) -> Iterator[tuple[bool, str]]:
    def finish(seed: int) -> str:
        assert cluster.submit("x", "steps=12", f"seed={seed}") == 0
        return str(cluster.until("x", lambda status: status["state"] == "done")["digest"])

    first, away = finish(1), {}
    cluster("cluster", "down")
    cluster.replace_disk("s0")
    for host in HOSTS:
        for path in Path(cluster.processes[host]["dir"]).glob("x.*"):
            away[path] = path.read_bytes()
            path.unlink()
    cluster.up(len(HOSTS))
    time.sleep(3)
    code = cluster.ask(cluster.layout["token"], "jobs/x", timeout=30)[0]
    yield code == 410, f"a job without its record and its files is called lost: {code}"
    second = finish(2)
    cluster("cluster", "down")
    cluster.replace_disk("s0")
    for path, content in away.items():
        path.write_bytes(content)
    cluster.up(len(HOSTS))
    for job, digest in ("x~1", first), ("x~2", second):
        shown = cluster.until(job, lambda status: status["state"] == "done").get("digest")
        yield shown == digest and cluster("verify", job)[0] == 0, f"once its files are back, {job} is whole"
    yield cluster("status", "x")[0] == 2, "the bare id is refused"


def marks_outlive_a_faulty_spot_host(cluster: Cluster) -> Iterator[tuple[bool, str]]:
    """The host helps with one job and is forgotten. It returns faulty, is found out, and goes for good."""

    def marks(*jobs: str) -> list[list[str]]:
        return [[it["host"] for it in cluster("status", job)[1][0]["suspect"]] for job in jobs]

    def state() -> str | None:
        return {it["id"]: it["state"] for it in cluster("hosts")[1]}.get("p0")

    library = cluster.folder / "round_up.so"
    compiler = ["cc", "-shared", "-fPIC", "-xc", "-o", str(library), "-", "-lm"]
    subprocess.run(compiler, input=ROUND_UP, text=True, check=True)
    cluster.flags.append("--spot=1")
    cluster.up(len(HOSTS))
    assert cluster.submit("before", "steps=4", "hosts=6") == 0
    cluster.until("before", lambda status: status["state"] == "done")
    cluster.kill("p0")
    cluster.replace_disk("p0")
    yield within(90, lambda: state() is None), "a departed spot host is forgotten"
    cluster.start("p0", enter=["env", f"LD_PRELOAD={library}"])
    assert cluster.submit("job", "steps=5000", "hosts=6") == 0
    yield within(60, lambda: state() == "quarantined"), "it returns faulty, and is quarantined"
    yield (shown := marks("before")) == [["p0"]], f"the job of its earlier stay is marked: {shown}"
    cluster.kill("p0", "s0")
    cluster.replace_disk("s0")
    cluster.start("s0")
    time.sleep(70)
    assert cluster("fork", "before", "--id=fork", "--set=steps=6", "--no-wait")[0] == 0
    assert cluster("restore", "before", "--id=copy")[0] == 0
    shown = marks("before", "fork", "copy")
    yield shown == [["p0"]] * 3, f"the mark outlives the host and the store, and passes on: {shown}"


SCENARIOS = [
    marks_outlive_a_faulty_spot_host,
    flags_are_remembered,
    archive_only_grows_until_it_is_pruned,
    lost_job_and_its_namesake_stay_apart,
]
