"""A job's history in pandas: a range, a choice of fields, and Parquet files."""

import pandas as pd
import pytest
from fixed_text import fixed_text

import trimtab
import trimtab.job

MODEL = {"layers": 2, "hidden": 8, "heads": 1, "seq_len": 16, "experts": 4, "expert_width": 4}


@pytest.fixture(scope="module")
def job(tmp_path_factory):
    folder = tmp_path_factory.mktemp("history")
    data = trimtab.prepare(folder / "data", {"prose": fixed_text()})
    keys = {"steps": 12, "tokens_per_step": 256, "model": MODEL, "data": {"path": data["path"]}}
    keys |= {"eval": {"every": 10, "tokens": 256}, "balance": {"capacity_factor": 0.9}}
    with trimtab.Cluster(folder / "cluster", hosts=2) as cluster:
        yield cluster.submit(keys).wait(timeout=600)


def test_a_range_and_some_fields_are_a_part_of_the_whole(job, monkeypatch):
    whole, fields = job.steps(), ["loss", "heldout_loss", "dropped"]
    monkeypatch.setattr(trimtab.job, "_ROWS_AT_ONCE", 3)
    pd.testing.assert_frame_equal(job.steps(4, 11, fields=fields), whole.loc[4:11, fields])
    assert [step["digest"] for step in job.iter_steps(11)] == list(whole.digest.loc[11:])
    assert job.steps(13, fields=["loss"]).empty
    drops = job.drops(first=2, last=3, fields=["step", "expert"])
    assert list(drops) == ["step", "expert"] and len(drops) == whole.dropped.loc[2:3].sum() > 0
    with pytest.raises(trimtab.BadInput, match="hottest_expert"):
        job.steps(fields=["los"])


def test_pandas_reads_the_parquet_files(job, tmp_path):
    job._run("steps", f"--parquet={tmp_path}")
    table, whole = pd.read_parquet(tmp_path).set_index("step"), job.steps()
    pd.testing.assert_frame_equal(table[["loss", "heldout_loss"]], whole[["loss", "heldout_loss"]])
    assert list(table["layers.demand"][7]) == [count for layer in whole.layers[7] for count in layer["demand"]]
