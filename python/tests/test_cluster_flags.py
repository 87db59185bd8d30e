"""A `Cluster` changes only what it names."""

from pathlib import Path

import pytest

import trimtab


def test_a_block_that_names_no_spot_hosts_keeps_those_of_the_pool(tmp_path):
    for keys, trains in [({"spot": 1}, True), ({}, True), ({"spot": 0}, False)]:
        with trimtab.Cluster(tmp_path / "pool", hosts=1, data_roots=[tmp_path], **keys) as pool:
            assert list(pool.hosts().index) == ["h0", "p0"]
            assert ("--storage-only" not in (tmp_path / "pool/cluster.json").read_text()) == trains


def test_waiting_for_a_sweep_of_a_stopped_pool_is_an_error(tmp_path):
    trimtab.prepare(tmp_path / "data", {"text": Path(__file__).parents[2] / "LICENSE"}, vocab=256)
    keys = {"data.path": tmp_path / "data", "steps": 1_000_000, "tokens_per_step": 256, "model.seq_len": 16}
    with trimtab.Cluster(tmp_path / "pool", hosts=2, data_roots=[tmp_path]) as pool:
        sweep = pool.sweep(keys | {"eval.tokens": 16}, vary={"optimizer.lr": [0.001, 0.002]})
    with pytest.raises(trimtab.TrimtabError, match="cannot be followed"):
        sweep.wait(timeout=300)
