"""A job that began from an earlier release's export takes that export if today's release makes it again."""

import pytest
import torch
from families import FAMILIES
from safetensors.torch import load_file, save_file
from test_starting_points import cluster, keys, root  # noqa: F401

import trimtab


@pytest.mark.parametrize("engine", ["built-in", "pytorch"])
def test_a_job_goes_on_from_the_weights_that_it_began_with(cluster, root, keys, engine):  # noqa: F811
    code, args = FAMILIES["Mixtral"]
    own = {"model.code": code, "model.args": args, "balance.controller": "none"}
    plain, base = keys | {"steps": 1} | (own if engine == "pytorch" else {}), root / engine
    cluster.submit(plain).wait(timeout=600).export(base, dtype="bf16")

    def write(tensors):
        save_file(tensors, base / "model.safetensors", metadata={"format": "pt"})

    today = {name: it.clone() for name, it in load_file(base / "model.safetensors").items()}
    routers = [name for name in today if name.endswith(".gate.weight")]
    earlier = today | {name: today[name].bfloat16() for name in routers}
    if engine == "pytorch":
        earlier |= {
            name.replace(".weight", ".steering.bias"): torch.zeros(len(today[name])) for name in routers
        }
    write(earlier)
    tuning = plain | {"init.path": base}
    digest = cluster.submit(tuning, id=engine).wait(timeout=600).status().digest

    write(today)
    assert cluster.submit(tuning, id=engine).wait(timeout=600).status().digest == digest
    # The first step is computed again from the folder.
    (verified,) = cluster._run("verify", engine)
    assert verified["recomputed"] and not verified["problems"]
    write(today | {routers[0]: today[routers[0]] * 2})
    with pytest.raises(trimtab.TrimtabError):
        cluster.submit(tuning, id=engine)
