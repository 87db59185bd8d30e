"""Files are damaged beyond repair, on the hosts and in the archive. A reader gets the right answer or none, and `verify` notices."""

import shutil
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from common import fingerprint
from disks import NAME, flip

from .cluster import HOSTS
from .saves import copies, saves

# It drops and reroutes, and keeps a gradient log.
SHAPE = (
    "steps=14",
    "tokens_per_step=1024",
    "parallelism.microbatch_tokens=512",
    "eval.tokens=256",
    "balance.capacity_factor=0.9",
    "optimizer.schedule=constant",
    "save.keep_every=5",
    "save.snapshot_every=4",
)
READERS = ["steps", "steps --fields=loss,digest,dropped", "drops", "drops --rerouted"]
READERS += [f"export --step={step}" for step in (5, 10, 14)]


def finished(cluster, job, *settings):
    assert cluster.submit(job, *SHAPE, *settings) == 0
    assert cluster.until(job, lambda status: status["state"] == "done")["state"] == "done"


def readings(cluster, job):
    """Each reader's exit status, and what it gave. They run side by side, since one that is refused may go on trying for a minute."""

    def read(words):
        if not words.startswith("export"):
            return cluster(*words.split(), job, timeout=100)
        with tempfile.TemporaryDirectory(dir=cluster.folder) as folder:
            code = cluster(*words.split(), job, folder, timeout=100)[0]
            return code, [fingerprint(path.read_bytes()) for path in Path(folder).glob("*.safetensors")]

    with ThreadPoolExecutor(len(READERS)) as threads:
        return dict(zip(READERS, threads.map(read, READERS), strict=True))


def lies(found, truth):
    """A reader that fails may have given a part of the truth first. One that succeeds must have given all of it."""
    return [
        reader
        for reader, (code, lines) in found.items()
        if (lines != truth[reader][1] if code == 0 else any(it not in truth[reader][1] for it in lines))
    ]


def refusals(found):
    return [reader for reader, (code, _) in found.items() if code != 0]


def every_copy_is_damaged(cluster, kind, step=None):
    """One file has the same bit flipped in all its copies, under running hosts. Later one copy is put back."""
    finished(cluster, "job")
    truth = readings(cluster, "job")
    yield not refusals(truth) and cluster("verify", "job")[0] == 0, "the whole job is read and verified"
    time.sleep(5)
    files = copies(cluster, kind)
    paths = files[max(name for name in files if step in (None, int(NAME.fullmatch(name)[2])))]
    content = paths[0].read_bytes()
    for path in paths:
        flip(path)
    found = readings(cluster, "job")
    yield not lies(found, truth), f"wrong answers: {lies(found, truth)}; refusals: {refusals(found)}"
    code = cluster("verify", "job", timeout=100)[0]
    # The leader may have mended the file from its memory, and then all must be readable without that.
    cluster.kill("s0", *HOSTS)
    cluster.start("s0", *HOSTS)
    found = readings(cluster, "job")
    yield code == 1 or not refusals(found), f"verify exits with {code}"
    yield (
        not lies(found, truth),
        f"after a restart, wrong answers: {lies(found, truth)}; refusals: {refusals(found)}",
    )
    cluster.kill(*HOSTS)
    paths[0].write_bytes(content)
    cluster.start(*HOSTS)
    deadline = time.time() + 60
    while (code := cluster("verify", "job")[0]) != 0 and time.time() < deadline:
        time.sleep(1)
    yield code == 0 and readings(cluster, "job") == truth, "with one good copy back, all is as before"


def newest_shard_is_damaged(cluster):
    return every_copy_is_damaged(cluster, "shard", 14)


def kept_shard_is_damaged(cluster):
    return every_copy_is_damaged(cluster, "shard", 5)


def newest_manifest_is_damaged(cluster):
    return every_copy_is_damaged(cluster, "manifest", 14)


def kept_manifest_is_damaged(cluster):
    return every_copy_is_damaged(cluster, "manifest", 5)


def records_are_damaged(cluster):
    return every_copy_is_damaged(cluster, "records")


def drop_log_is_damaged(cluster):
    return every_copy_is_damaged(cluster, "ledgers")


def archived(cluster):
    return sorted(path for path in (cluster.folder / "archive/job").rglob("*") if path.is_file())


def damaged_archive_restores_nothing_wrong(cluster):
    """The job is deleted, so nothing can mend its archive. One file of each kind and step is damaged in turn."""
    finished(cluster, "job")
    truth = readings(cluster, "job")
    assert cluster("delete", "job")[0] == 0
    chosen = {
        (name[2], name[5]) if (name := NAME.fullmatch(path.name)) else path.name: path
        for path in archived(cluster)
    }
    for number, (kind, path) in enumerate(chosen.items()):
        flip(path)
        code = cluster("restore", "job", f"--id=copy{number}", timeout=100)[0]
        is_right = readings(cluster, f"copy{number}") == truth if code == 0 else code is not None
        is_listed = f"copy{number}" in [status["id"] for status in cluster("queue")[1]]
        yield is_right and is_listed == (code == 0), f"with {kind} damaged, `restore` exits with {code}"
        flip(path)
    code = cluster("restore", "job", "--id=whole")[0]
    yield code == 0 and readings(cluster, "whole") == truth, "the undamaged archive gives everything back"


def new_leader_mends_the_archive(cluster):
    """Every archived file has a bit flipped, the index too, and nobody asks for `archive`."""
    finished(cluster, "job")
    truth = readings(cluster, "job")
    assert cluster("archive", "job")[0] == 0
    # Only what the pool still has can be mended.
    assert cluster("archive", "prune")[0] == 0
    cluster.kill("s0")
    before = {path: path.read_bytes() for path in archived(cluster) if NAME.fullmatch(path.name)}
    for path in archived(cluster):
        flip(path)
    cluster.start("s0")
    deadline = time.time() + 90
    while time.time() < deadline and (
        harmed := [path for path in before if not path.exists() or path.read_bytes() != before[path]]
    ):
        time.sleep(1)
    yield not harmed, f"{len(harmed)} of {len(before)} files are still damaged"
    time.sleep(3)
    codes = [cluster("delete", "job", "--force")[0], cluster("restore", "job", "--id=again")[0]]
    yield codes == [0, 0] and readings(cluster, "again") == truth, f"it is restored: {codes}"


def other_pool_leaves_the_archive_alone(cluster):
    """A new pool with the same archive runs another job under the same id."""
    finished(cluster, "job")
    truth = readings(cluster, "job")
    assert cluster("archive", "job")[0] == 0
    cluster("cluster", "down")
    before = {path: path.read_bytes() for path in archived(cluster)}
    shutil.rmtree(cluster.dir)
    cluster.up(len(HOSTS))
    finished(cluster, "job", "seed=5", "steps=20")
    codes = [cluster(order, "job")[0] for order in ("archive", "delete")]
    yield 0 not in codes and None not in codes, f"`archive` and `delete` are refused: {codes}"
    yield {path: path.read_bytes() for path in archived(cluster)} == before, "no archived byte has changed"
    code = cluster("restore", "job")[0]
    steps = cluster("steps", "job")[1]
    yield code != 0 and len(steps) == 20, f"restoring it over the other job exits with {code}"
    code = cluster("restore", "job", "--id=first")[0]
    yield code == 0 and readings(cluster, "first") == truth, "the first job is restored under another id"


def archive_makes_up_for_every_copy(cluster):
    """All of a finished job's state, records and drops are gone from the hosts, and `restore` puts them back.

    It then exits with 2, as the documents say, because the step before the last is in no archive.
    """
    finished(cluster, "job")
    truth = readings(cluster, "job")
    assert cluster("archive", "job")[0] == 0
    cluster.kill("s0", *HOSTS)
    for paths in copies(cluster, "shard", "gradients", "records", "ledgers", "manifest").values():
        for path in paths:
            path.unlink()
    cluster.start("s0", *HOSTS)
    before = {path: path.read_bytes() for path in archived(cluster)}
    codes = [cluster("archive", "job", timeout=100)[0]]
    time.sleep(10)
    yield {path: path.read_bytes() for path in archived(cluster)} == before, "the archive is left as it was"
    codes.append(cluster("restore", "job", timeout=100)[0])
    found = readings(cluster, "job")
    yield codes[1] == 2 and found == truth, f"all is read as before: {codes}, refusals: {refusals(found)}"
    codes = [cluster("restore", "job", "--id=again", timeout=100)[0], cluster("verify", "again")[0]]
    yield codes == [0, 0] and readings(cluster, "again") == truth, f"under another id it is whole: {codes}"


def deleted_job_is_archived_when_its_hosts_return(cluster):
    """The archive is behind and cannot be brought up to date when the job is deleted. Then the store is lost."""
    cluster.submit("job", *SHAPE, "steps=50000", "save.keep_every=0", "hosts=2")
    holders = cluster.until("job", lambda status: status["saved_step"] >= 3)["hosts"]
    assert cluster("archive", "job")[0] == 0 and saves(cluster, 10) and cluster("pause", "job")[0] == 0
    steps = cluster("steps", "job")[1]
    time.sleep(5)
    cluster.kill(*holders)
    codes = [cluster(order, "job", timeout=100)[0] for order in ("cancel", "delete")]
    cluster.kill("s0")
    cluster.replace_disk("s0")
    cluster.start("s0", *holders)
    deadline = time.time() + 90
    while (left := copies(cluster, "shard")) and time.time() < deadline:
        time.sleep(1)
    yield codes == [0, 0] and not left, f"it is deleted, and {len(left)} shards are left: {codes}"
    code = cluster("restore", "job", "--id=again")[0]
    yield code == 0 and cluster("steps", "again")[1] == steps, f"the archive has all {len(steps)} steps"


SCENARIOS = [
    newest_shard_is_damaged,
    kept_shard_is_damaged,
    newest_manifest_is_damaged,
    kept_manifest_is_damaged,
    records_are_damaged,
    drop_log_is_damaged,
    damaged_archive_restores_nothing_wrong,
    new_leader_mends_the_archive,
    other_pool_leaves_the_archive_alone,
    archive_makes_up_for_every_copy,
    deleted_job_is_archived_when_its_hosts_return,
]
