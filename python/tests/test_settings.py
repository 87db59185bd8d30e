"""Dictionaries say what the same tables say in a job file or in `--set`."""

import subprocess
import tomllib

import pytest

import trimtab
from trimtab._job_file import settings
from trimtab._program import find_program

MODEL = {"layers": 1, "hidden": 16, "heads": 1, "seq_len": 16, "experts": 4, "expert_width": 16}


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "text.txt").write_text(" ".join(str(number * number) for number in range(20_000)))
    trimtab.prepare(tmp_path / "data", {"text": tmp_path / "text.txt"})
    with trimtab.Cluster(dir=tmp_path / "pool", hosts=2) as cluster:
        yield cluster


def job_with(**keys):
    return {"steps": 2, "tokens_per_step": 256, "model": MODEL, "data": {"path": "data"}, **keys}


def keys_of(job):
    return tomllib.loads(job.wait()._run("status")[0]["job_file"])


def test_an_empty_lora_section_trains_adapters(cluster):
    cluster.submit(job_with()).wait().export("base")
    assert "lora" in keys_of(cluster.submit(job_with(model={"seq_len": 16}, init={"path": "base"}, lora={})))
    whole = job_with(model={"seq_len": 16}, init={"path": "base"})
    cluster.submit(whole, id="whole")
    with pytest.raises(trimtab.BadInput, match="another job"):
        cluster.submit(whole | {"lora": {}}, id="whole")


def test_a_fork_is_rid_of_its_sets_and_its_skipping_by_empty_tables_and_of_nothing_else(cluster):
    parent = job_with(spikes={"skip_above": 6}, eval={"sets": {"other": "data"}}, optimizer={"lr": 0.25})
    emptied = {"steps": 3, "spikes": {}, "eval": {"sets": {}}, "optimizer": {}}
    keys = keys_of(cluster.submit(parent).wait().fork(set=emptied))
    assert (keys.get("spikes"), keys["eval"].get("sets"), keys["optimizer"]["lr"]) == (None, None, 0.25)


def test_a_fork_finds_a_relative_path_within_a_table(cluster, tmp_path):
    cluster.submit(job_with(), id="parent").wait()
    flags = ["--id=child", "--set=steps=3", '--set=eval.sets={ other = "data" }', "--dir=pool"]
    subprocess.run([find_program(), "fork", "parent", *flags], check=True)
    assert keys_of(cluster.job("child"))["eval"]["sets"] == {"other": str(tmp_path / "data")}


def test_empty_arguments_of_a_model_replace_those_of_the_file():
    assert list(settings({"model.args": {}})) == list(settings({"model": {"args": {}}})) == ["model.args={}"]


def test_a_job_file_without_hosts_keeps_those_of_its_job(cluster):
    assert keys_of(cluster.submit(job_with(), hosts=3, id="job"))["hosts"] == 3
    assert keys_of(cluster.submit(job_with(), id="job"))["hosts"] == 3
