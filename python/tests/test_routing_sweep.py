"""A few jobs of bench/routing_sweep.py, whose shapes once overflowed their experts."""

import sys
import sysconfig
from pathlib import Path

import pytest

import trimtab
from trimtab._program import find_program

sys.path.append(str(Path(__file__).parents[2] / "bench"))
import routing_sweep
from balance import shapes


@pytest.fixture(autouse=True)
def scratch(tmp_path, monkeypatch):
    monkeypatch.setenv("BENCH_SCRATCH", str(tmp_path))


def shares(name, changes, data):
    result = routing_sweep.train(shapes.job(name), changes, find_program(), data, threads=2)
    assert "failure" not in result, result["failure"]
    return routing_sweep.percent(result, "dropped"), routing_sweep.percent(result, "rerouted")


def test_the_bias_alone_balances_a_wide_model_with_long_sequences(tmp_path):
    code = Path(sysconfig.get_path("stdlib")) / "asyncio"
    trimtab.prepare(tmp_path / "data", {"code": code}, vocab=1024)
    changes = ["steps=4", "balance.overflow=drop", "data.mixture=[]", "eval.tokens=512"]
    dropped, rerouted = shares("R", changes, tmp_path / "data")
    assert dropped < 0.2 and rerouted == 0


@pytest.mark.parametrize("name", ["1037", "1238"])
def test_repetitive_text_is_not_dropped_and_little_of_it_is_rerouted(name, tmp_path):
    """The first has top-1 of 256 experts and sequences of 4,096, and the second has late counts."""
    data = routing_sweep.prepared(find_program(), tmp_path, "repetitive")
    dropped, rerouted = shares(name, ["steps=12", "model.layers=2", "eval.tokens=4096"], data)
    assert dropped == 0 and 0 < rerouted < 5
