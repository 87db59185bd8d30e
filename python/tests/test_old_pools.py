"""The pools that earlier releases stored open whole. make_old_pool.py says what is in them."""

import json
import os
import shutil
import subprocess
import tempfile
import urllib.error
import urllib.request
from contextlib import suppress
from pathlib import Path

import pytest
from make_old_pool import (
    FURTHER_STEPS,
    HERE,
    KEPT_STEP,
    RAMP,
    RULE_JOBS,
    SPLIT_BOUNDS,
    SWEEP,
    Pool,
    go_on_with_rule_job,
    home_of,
    torch_platform,
    write_job,
    write_rule_job,
)

from trimtab._program import find_program

# A job of other arithmetic never resumes, and goes on as a fork.
HAS_TODAYS_ARITHMETIC = {"4fcd48e": False, "14289529": True, "1e2aad9c": True, "79db17ff": True}
# These go on only with `torch.allow_weaker_guard`.
NEEDS_CONSENT = {("4fcd48e", "torch")}
# What CHANGELOG.md asks of the first start.
UPGRADE_FLAGS = {"4fcd48e": [], "14289529": [], "1e2aad9c": [], "79db17ff": []}
# One of its three spot hosts does not come back.
POOL_FLAGS = {"1e2aad9c": ["--spot=2"], "79db17ff": ["--spot=2"]}

each_release = pytest.mark.parametrize("release", HAS_TODAYS_ARITHMETIC)


def unpack(release, folder):
    """Returns the stopped pool, and what the release answered."""
    subprocess.run(["tar", "-xf", HERE / f"old_pools/{release}.tar.xz"], cwd=folder, check=True)
    home = home_of(release)
    with tempfile.TemporaryDirectory(dir=home.parent) as staged:
        shutil.copytree(folder / "data", f"{staged}/home/data")
        # This fails if another test has put the same data there.
        with suppress(OSError):
            Path(staged, "home").rename(home)
    # A moved pool keeps etcd's ports, and tests run side by side.
    layout = folder / "cluster/control/layout.json"
    layout.write_text(json.dumps(json.loads(layout.read_text()) | {"ports": {}}))
    pool = Pool(
        Path(find_program()).absolute(),
        folder,
        home / "data",
        *UPGRADE_FLAGS[release],
        *POOL_FLAGS.get(release, []),
    )
    return pool, json.loads((folder / "answers.json").read_text())


def lose_the_store(folder):
    for name in "etcd", "servers":
        shutil.rmtree(folder / "cluster" / name)


def without_new_fields(now, then):
    if isinstance(now, dict) and isinstance(then, dict):
        return {key: without_new_fields(value, then[key]) for key, value in now.items() if key in then}
    if isinstance(now, list) and isinstance(then, list) and len(now) == len(then):
        return list(map(without_new_fields, now, then))
    return now


def assert_includes(now, then):
    assert without_new_fields(now, then) == then


def has_the_old_bits(release, answers, job):
    is_portable = not job.startswith("torch") or answers["torch platform"] == torch_platform()
    return HAS_TODAYS_ARITHMETIC[release] and is_portable


def assert_reads_as_before(pool, release, answers, job):
    assert_includes(pool.view(job), answers["views"][job])
    if has_the_old_bits(release, answers, job):
        (verified,) = pool("verify", job)
        if release == "1e2aad9c" and job in SPLIT_BOUNDS:
            assert "other bits on several hosts than on one" in verified["not_recomputed"], job
        else:
            assert verified["recomputed"], job
    else:
        # Only the newest step would be computed again.
        (verified,) = pool("verify", job, f"--to={answers['views'][job]['saved_step'] - 1}")
    assert verified["problems"] == []


def status_for(pool, token):
    url = json.loads((pool.folder / "cluster/cluster.json").read_text())["url"]
    request = urllib.request.Request(f"{url}/v1/jobs", headers={"Authorization": f"Bearer {token}"})
    try:
        return urllib.request.urlopen(request).status
    except urllib.error.HTTPError as error:
        return error.code


def assert_is_whole(pool, release, answers):
    for job, state in answers["states"].items():
        assert_reads_as_before(pool, release, answers, job)
        assert pool("status", job)[0]["state"] == state
    listed = [*answers["states"], *answers.get("rule steps", ()), *answers.keys() & {"logged"}]
    assert [job["id"] for job in pool("queue")] == listed
    assert_includes(pool("user", "list"), answers["users"])
    assert [status_for(pool, answers["tokens"][user]) for user in ("kept", "revoked")] == [200, 401]
    stable = [host for host in pool("hosts") if not host["spot"]]
    assert [host["state"].startswith("drain") for host in stable] == [False, False, False, True]


def assert_resumes(pool, release, answers, job):
    digests = answers["later digests"][job]
    if has_the_old_bits(release, answers, job):
        pool("resume", job)
        pool.stop_after(job, len(digests))
        assert pool.digests_until(job, len(digests)) == digests
    elif (release, job) in NEEDS_CONSENT:
        pool("resume", job)
        status = pool.await_status(job, lambda status: status["state"] == "failed")
        assert (
            "allow_weaker_guard" in status["reason"] and status["digest"] == answers["views"][job]["digest"]
        )
    elif not HAS_TODAYS_ARITHMETIC[release]:
        pool("resume", job)
        status = pool.await_status(job, lambda status: "trimtab fork" in (status.get("reason") or ""))
        assert (status["state"], status["digest"]) == ("stalled", answers["views"][job]["digest"])
        pool("pause", job)


def assert_forks(pool, release, answers, job):
    needs_consent = (release, job) in NEEDS_CONSENT
    fork = pool.fork(job, *["--set=torch.allow_weaker_guard=true"] * needs_consent)
    records = pool("steps", fork)
    assert len(records) == KEPT_STEP + FURTHER_STEPS
    assert_includes(records[:KEPT_STEP], answers["views"][job]["steps"][:KEPT_STEP])
    assert pool.weights(fork, f"--step={KEPT_STEP}") == answers["views"][job]["kept weights"]
    if has_the_old_bits(release, answers, job):
        assert pool.digests_until(fork, len(records)) == answers["later digests"][fork]


@each_release
def test_it_opens_whole_and_its_jobs_go_on(release, tmp_path):
    pool, answers = unpack(release, tmp_path)
    # Its members' disks are copies now, and have no vote.
    pool("recover-etcd", "--no-wait")
    with pool:
        assert_is_whole(pool, release, answers)
        for job, lines in answers["logs"].items():
            assert lines
            assert_includes(pool("logs", job)[: len(lines)], lines)
        for job in "paused", "cancelled", "torch":
            assert_forks(pool, release, answers, job)
        for job in "paused", "torch":
            assert_resumes(pool, release, answers, job)
        assert pool.attempt("status", "id:archived").returncode == 2
        pool("restore", "archived", "--id=again")
        assert_includes(pool.view("again"), answers["views"]["archived"])


@pytest.mark.parametrize("is_restored", [False, True])
def test_jobs_that_had_a_key_for_each_rule_go_on_from_their_job_files(is_restored, tmp_path):
    release = "79db17ff"
    pool, answers = unpack(release, tmp_path)
    results = answers["rule results"]
    common = min(
        answers["rule steps"][job] for job in ("rules", "no-tiny", "no-quotas", "no-skips", "no-groups")
    )
    assert len({it[common - 1][0] for job, it in results.items() if job.startswith(("rules", "no-"))}) == 5
    if is_restored:
        shutil.rmtree(tmp_path / "cluster")
    else:
        lose_the_store(tmp_path)
    with pool:
        for job in RULE_JOBS:
            if is_restored:
                pool("restore", job)
            else:
                pool("submit", write_rule_job(job, tmp_path, home_of(release)), f"--id={job}", "--no-wait")
            if has_the_old_bits(release, answers, job):
                assert go_on_with_rule_job(pool, job, answers["rule steps"][job]) == results[job], job


@pytest.mark.parametrize("release", ["1e2aad9c", "79db17ff"])
def test_its_adapters_and_its_sweep_go_on_and_their_job_files_change_nothing(release, tmp_path):
    pool, answers = unpack(release, tmp_path)
    lose_the_store(tmp_path)
    with pool:
        assert pool.adapter("adapters", answers["views"]["adapters"]["saved_step"]) == answers["adapter"]
        pool("sweep", write_job("done", tmp_path, home_of(release)), *SWEEP)
        for job in "adapters", "spot", *SPLIT_BOUNDS:
            pool("submit", write_job(job, tmp_path, home_of(release)), f"--id={job}", "--no-wait")
        assert_includes(pool("sweep", "show", "rates"), answers["sweep"])
        states = {job["id"]: job["state"] for job in pool("queue") if job["id"] not in ("logged", *RULE_JOBS)}
        assert states == answers["states"]
        assert_resumes(pool, release, answers, "adapters")


def test_steps_whose_bounds_were_split_are_not_called_wrong_though_new_jobs_get_other_bits(tmp_path):
    release = "1e2aad9c"
    pool, answers = unpack(release, tmp_path)
    lose_the_store(tmp_path)
    with pool:
        for job in SPLIT_BOUNDS:
            pool("submit", write_job(job, tmp_path, home_of(release)), f"--id={job}-again")
            assert pool("status", f"{job}-again")[0]["digest"] != answers["views"][job]["digest"]
            assert_reads_as_before(pool, release, answers, job)
        assert_forks(pool, release, answers, "split")


def test_a_gradient_log_with_a_step_whose_bounds_were_split_is_replayed(tmp_path):
    release = "1e2aad9c"
    pool, answers = unpack(release, tmp_path)
    lose_the_store(tmp_path)
    answers["views"]["logged"] = answers["logged"]
    with pool:
        assert_reads_as_before(pool, release, answers, "logged")
        changes = [f"--set={it}" for it in (f"tokens_per_step={RAMP}", "hosts=2", "min_hosts=2")]
        pool("submit", write_job("logged", tmp_path, home_of(release)), *changes, "--id=again", "--no-wait")
        pool.stop_after("again", 3, "cancel")
        again, stored = pool.digests_until("again", 2), pool.digests_until("logged", 2)
        assert again[0] == stored[0] and again[1] != stored[1]


@each_release
def test_it_opens_whole_without_its_store(release, tmp_path):
    pool, answers = unpack(release, tmp_path)
    lose_the_store(tmp_path)
    with pool:
        assert_is_whole(pool, release, answers)
        assert_resumes(pool, release, answers, "paused")


@each_release
def test_a_new_pool_restores_every_job_from_its_archive(release, tmp_path):
    pool, answers = unpack(release, tmp_path)
    shutil.rmtree(tmp_path / "cluster")
    with pool:
        for job in answers["views"]:
            pool("restore", job)
            if job == "split":
                # It has saved only once, so there is no earlier step to compute it from.
                assert_includes(pool.view(job), answers["views"][job])
                assert pool("verify", job)[0]["problems"] == []
            else:
                assert_reads_as_before(pool, release, answers, job)
        assert_forks(pool, release, answers, "paused")
        assert_resumes(pool, release, answers, "paused")


@each_release
def test_its_archive_takes_later_steps_and_is_whole_after_a_prune(release, tmp_path):
    pool, answers = unpack(release, tmp_path)
    shutil.rmtree(tmp_path / "cluster")
    with pool:
        pool("restore", "paused")
        is_marked = (tmp_path / "archive/.trimtab-archive").exists()
        assert pool.attempt("archive", "paused").returncode == (0 if is_marked else 2)
        pool("archive", "init", tmp_path / "archive")
        assert_resumes(pool, release, answers, "paused")
        (archived,) = pool("archive", "paused")
        pool("archive", "prune")
        assert pool("restore", "paused", "--id=later")[0]["saved_step"] >= archived["step"]
        for job in answers["views"].keys() - {"paused"}:
            pool("restore", job)
            assert_includes(pool.view(job), answers["views"][job])


@pytest.mark.parametrize("release", ["4fcd48e", "14289529"])
def test_steps_that_hold_no_job_file_get_their_job_back_when_it_is_submitted_again(release, tmp_path):
    pool, answers = unpack(release, tmp_path)
    lose_the_store(tmp_path)
    for job in "paused", "torch":
        for submission in tmp_path.glob(f"cluster/hosts/*/{job}.*.card"):
            submission.unlink()
    with pool:
        # Only the archive still has the code.
        pool("restore", "torch", "--id=copy")
        pool("export", "copy", "exported")
        (tmp_path / "exported/code").rename(tmp_path / "code")
        for job in "paused", "torch":
            submit = ["submit", write_job(job, tmp_path, home_of(release)), f"--id={job}", "--no-wait"]
            assert "submit it again under that id" in pool.attempt("status", f"id:{job}").stderr
            if job == "paused":
                assert "steps of another job" in pool.attempt(*submit, "--set=seed=99").stderr
            pool(*submit)
            assert_includes(pool.view(job), answers["views"][job])
        assert_resumes(pool, release, answers, "paused")
        # Its probe is lost, and with it the promise of equal bits.
        status = pool("status", "torch")[0]
        assert status["state"] == "failed" and "trimtab fork" in status["reason"]


@pytest.mark.parametrize(
    "lost, refusal", [([], "that job is "), (["*.register", "*.jobs"], "does not know who owned it")]
)
def test_no_other_user_gets_steps_that_hold_no_job_file(lost, refusal, tmp_path):
    pool, answers = unpack("14289529", tmp_path)
    lose_the_store(tmp_path)
    for pattern in ["paused.*.card", *lost]:
        for file in tmp_path.glob(f"cluster/hosts/*/{pattern}"):
            file.unlink()
    submit = ["submit", write_job("paused", tmp_path, home_of("14289529")), "--no-wait"]
    with pool:
        url = json.loads((tmp_path / "cluster/cluster.json").read_text())["url"]
        env = os.environ | {"TRIMTAB_URL": url, "TRIMTAB_TOKEN": pool("user", "add", "bob")[0]["token"]}

        def as_bob(*words):
            command = [pool.program, *map(str, words)]
            return subprocess.run(command, check=False, capture_output=True, text=True, timeout=300, env=env)

        own = as_bob(*submit[:2], "--id=own", "--set=steps=1")
        assert own.returncode == 0, own.stderr
        for words in submit, ["fork", "own", "--no-wait"]:
            assert refusal in as_bob(*words, "--id=paused").stderr
        pool(*submit, "--id=paused")
        assert pool("status", "paused")[0]["saved_step"] >= answers["views"]["paused"]["saved_step"]
