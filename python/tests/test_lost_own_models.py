"""A job that an earlier version began, and of which only the steps are left, goes on as it began."""

import json
import re
import shutil
import time
import tomllib
import urllib.request

import pytest
from research_models import COMMON
from test_plain_pytorch import prepare_data
from test_research_models import KEYS
from test_trial import JOB

import trimtab
from trimtab import _program
from trimtab._job_file import settings
from trimtab.torch._worker.probe import describe
from trimtab.torch._worker.worker import Worker, build


def call(pool, path, body=None):
    with open(f"{pool.dir}/cluster.json") as file:
        cluster = json.load(file)
    headers = {"Authorization": f"Bearer {cluster['token']}", "Content-Type": "application/json"}
    if body is not None:
        headers["Trimtab-Sequencer"] = json.loads(call(pool, "sequencer"))["sequencer"]
    with urllib.request.urlopen(urllib.request.Request(f"{cluster['url']}/v1/{path}", body, headers)) as response:
        return response.read().decode()


def model_of(pool):
    return tomllib.loads(json.loads(call(pool, "jobs/old/report"))["job_file"])["model"]


def lose_and_submit_again(tmp_path, keys, digests):
    """Destroys the record of the job "old", which must then go on to the same `digests`. Returns its `[model]`."""
    shutil.rmtree(tmp_path / "pool" / "servers")
    for card in (tmp_path / "pool" / "hosts").glob("*/old.*.card"):
        card.unlink()
    with trimtab.Cluster(tmp_path / "pool", hosts=2, data_roots=[tmp_path]) as pool:
        assert list(pool.job("old").wait().steps().digest) == digests
        with pytest.raises(trimtab.BadInput, match="belongs to another job"):
            pool.submit(keys | {"seed": 99}, id="old")
        assert list(pool.submit(keys, id="old").wait().steps().digest) == digests
        return model_of(pool)


@pytest.mark.parametrize("version", ["4fcd48e", "27ee6b40"])
def test_a_lost_job_of_an_earlier_version_goes_on_once_it_is_submitted_again(version, tmp_path, monkeypatch):
    prepare_data(tmp_path)
    (tmp_path / "code").mkdir()
    # Its norms end within a block, so a new job with Muon has other chunks.
    (tmp_path / "code" / "model.py").write_text(COMMON)
    keys = KEYS | {"steps": 2, "data.path": tmp_path / "data", "model.code": tmp_path / "code"}
    keys |= {"optimizer.kind": "muon", "torch.allow_weaker_guard": version == "4fcd48e"}
    with trimtab.Cluster(tmp_path / "pool", hosts=2, data_roots=[tmp_path]) as pool:
        unaligned = pool.submit(keys | {"numerics.tiny_gradients": False}).wait()
        bound = json.loads(call(pool, f"jobs/{unaligned.id}/report"))["job_file"]
        probe = tomllib.loads(bound)["torch"]["probe"]
        del probe["has_long_expert_chunks"]
        if version == "4fcd48e":
            monkeypatch.setenv("TRIMTAB_CODE", str(tmp_path / "code"))
            job = JOB | {"is_trial": False, "optimizer": JOB["optimizer"] | dict(kind="muon", muon_momentum=0.95)}
            old = describe(Worker(build(job), job))["ok"]["probe"]
            checkpoint = json.loads(probe["checkpoint"])
            del probe["observed"], checkpoint["config"]["trimtab"]["unsaved"]
            probe |= {key: old[key] for key in ("chunks", "expert_optimizer_values")}
            probe["checkpoint"] = json.dumps(checkpoint, separators=(",", ":"))
        sections = (it for it in re.split(r"(?m)^(?=\[)", bound) if not re.match(r"\[+torch\.probe", it))
        body = {"id": "old", "job_file": re.sub(r"(?m)^digest = .*", "", "".join(sections)), "probe": probe}
        call(pool, "jobs", json.dumps(body | {"code": call(pool, f"jobs/{unaligned.id}/export/code")}).encode())
        digests = list(pool.job("old").wait().steps().digest)
    lose_and_submit_again(tmp_path, keys | {"numerics.tiny_gradients": False}, digests)


EMPTY_TABLE = {"model.args.table": {}}
# Its trial is refused only if the job's bias moves, as `balance` says.
LOGS_BIAS = """
class MyMoe(Moe):
    def forward(self, rows):
        log_metric("bias", self.experts.selection_bias.std())
        return super().forward(rows)

def model(vocab, table=None):
    return fill(MyNet(vocab))
"""


@pytest.mark.parametrize("name", ["refused_now", "empty_table"])
def test_a_job_of_b61307be_can_be_submitted_again_whether_or_not_it_is_lost(name, tmp_path):
    prepare_data(tmp_path)
    (tmp_path / "code").mkdir()
    (tmp_path / "code" / "model.py").write_text(COMMON + LOGS_BIAS)
    keys = KEYS | {"steps": 2, "data.path": tmp_path / "data", "model.code": tmp_path / "code"}
    with trimtab.Cluster(tmp_path / "pool", hosts=2, data_roots=[tmp_path]) as pool:
        if name == "empty_table":
            # That version's package left it out.
            old, keys = pool.submit(keys, id="old"), keys | EMPTY_TABLE
        else:
            unsteered, keys = pool.submit(keys).wait(), keys | {"balance.controller": "steer"}
            with pytest.raises(trimtab.BadInput, match="selection bias"):
                pool.submit(keys, id="old")
            bound = json.loads(call(pool, f"jobs/{unsteered.id}/report"))["job_file"]
            sections = (it for it in re.split(r"(?m)^(?=\[)", bound) if not re.match(r"\[+torch\.probe", it))
            text = re.sub(r"(?m)^digest = .*", "", "".join(sections)).replace('controller = "none"', 'controller = "steer"')
            body = {"id": "old", "job_file": text, "probe": tomllib.loads(bound)["torch"]["probe"]}
            call(pool, "jobs", json.dumps(body | {"code": call(pool, f"jobs/{unsteered.id}/export/code")}).encode())
            old = pool.job("old")
        digests = list(old.wait().steps().digest)
        begun = model_of(pool)
        assert pool.submit(keys, id="old").id == "old"
        assert model_of(pool) == begun
    assert lose_and_submit_again(tmp_path, keys, digests) == begun


def test_run_goes_on_with_a_folders_job_that_the_trial_now_refuses(tmp_path):
    prepare_data(tmp_path)
    (tmp_path / "code").mkdir()
    (tmp_path / "code" / "model.py").write_text(COMMON + LOGS_BIAS)
    (tmp_path / "job.toml").touch()
    keys = KEYS | {"steps": 2, "data.path": tmp_path / "data", "model.code": tmp_path / "code", "hosts": 1}

    def run(folder, changes):
        sets = (f"--set={it}" for it in settings(keys | changes))
        return _program.run("run", tmp_path / "job.toml", "--dir", tmp_path / folder, *sets)

    run("unsteered", {})
    steered = {"balance.controller": "steer"}
    with pytest.raises(trimtab.BadInput, match="selection bias"):
        run("old", steered)
    # As an earlier version has recorded it.
    recorded = json.loads((tmp_path / "unsteered/control/job.json").read_text())
    recorded["spec"] = recorded["spec"].replace('controller = "none"', 'controller = "steer"')
    (tmp_path / "old/control").mkdir(0o700, parents=True)
    (tmp_path / "old/control/job.json").write_text(json.dumps(recorded))
    with pytest.raises(trimtab.BadInput, match="selection bias"):
        run("old", steered | {"seed": 99})
    assert run("old", steered)[-1]["step"] == 2


# Every digest, and a host's self-test, depends on whether the function is compiled.
COMPILES_ITSELF = """
@torch.compile(backend="eager")
def scaled(it):
    return it * (1.5 if torch.compiler.is_compiling() else 1.0)

class MyNet(Net):
    def forward(self, tokens):
        return scaled(super().forward(tokens))
"""


def keys_of_a_model_that_compiles_itself(tmp_path):
    prepare_data(tmp_path)
    (tmp_path / "code").mkdir()
    (tmp_path / "code" / "model.py").write_text(COMMON + COMPILES_ITSELF)
    return KEYS | {"steps": 2, "data.path": tmp_path / "data", "model.code": tmp_path / "code"}


def as_of_70367e43(text):
    old, found = re.subn(r',\\?"runs_as_written\\?":true', "", text)
    assert found == 1
    return old


def submit_as_70367e43(pool, keys):
    """Submits the job "old"."""
    new = pool.submit(keys).wait()
    bound = as_of_70367e43(json.loads(call(pool, f"jobs/{new.id}/report"))["job_file"])
    sections = (it for it in re.split(r"(?m)^(?=\[)", bound) if not re.match(r"\[+torch\.probe", it))
    text, probe = re.sub(r"(?m)^digest = .*", "", "".join(sections)), tomllib.loads(bound)["torch"]["probe"]
    body = {"id": "old", "job_file": text, "probe": probe, "code": call(pool, f"jobs/{new.id}/export/code")}
    call(pool, "jobs", json.dumps(body).encode())
    return pool.job("old")


def probe_of(pool):
    return tomllib.loads(json.loads(call(pool, "jobs/old/report"))["job_file"])["torch"]["probe"]


def test_a_job_that_is_submitted_again_keeps_its_probe(tmp_path):
    keys = keys_of_a_model_that_compiles_itself(tmp_path)
    with trimtab.Cluster(tmp_path / "pool", hosts=2, data_roots=[tmp_path]) as pool:
        old, begun = submit_as_70367e43(pool, keys), probe_of(pool)
        pool.submit(keys | {"torch.timeout_seconds": 1234}, id="old")
        assert probe_of(pool) == begun
        assert "timeout_seconds = 1234" in call(pool, "jobs/old/report")
        old.wait()


def test_run_keeps_the_probe_of_a_folders_job(tmp_path):
    keys = keys_of_a_model_that_compiles_itself(tmp_path) | {"hosts": 1}
    (tmp_path / "job.toml").touch()

    def run(folder):
        _program.run("run", tmp_path / "job.toml", "--dir", tmp_path / folder, *(f"--set={it}" for it in settings(keys)))
        return json.loads((tmp_path / folder / "control/job.json").read_text())

    begun = run("new")
    begun["spec"] = as_of_70367e43(begun["spec"])
    (tmp_path / "old/control").mkdir(0o700, parents=True)
    (tmp_path / "old/control/job.json").write_text(json.dumps(begun))
    assert tomllib.loads(run("old")["spec"])["torch"]["probe"] == tomllib.loads(begun["spec"])["torch"]["probe"]


def test_only_the_server_that_admits_a_job_decides_that_its_code_runs_as_written(tmp_path, monkeypatch):
    keys = keys_of_a_model_that_compiles_itself(tmp_path)
    monkeypatch.setenv("TRIMTAB_CODE", str(tmp_path / "code"))
    # A server of 70367e43 records this as it is, and its workers compile whatever it says.
    assert "runs_as_written" not in describe(Worker(build(JOB), JOB))["ok"]["probe"]["observed"]
    with trimtab.Cluster(tmp_path / "pool", hosts=2, data_roots=[tmp_path]) as pool:
        pool.submit(keys, id="old").wait()
        assert json.loads(probe_of(pool)["observed"])["runs_as_written"]


def test_a_lost_job_of_70367e43_still_compiles_what_its_code_compiles(tmp_path):
    keys = keys_of_a_model_that_compiles_itself(tmp_path)
    with trimtab.Cluster(tmp_path / "pool", hosts=2, data_roots=[tmp_path]) as pool:
        digests, begun = list(submit_as_70367e43(pool, keys).wait().steps().digest), probe_of(pool)
    lose_and_submit_again(tmp_path, keys, digests)
    with trimtab.Cluster(tmp_path / "pool", hosts=2, data_roots=[tmp_path]) as pool:
        pool.job("old").wait()
        assert ("runs_as_written" in probe_of(pool)["observed"]) == ("runs_as_written" in begun["observed"])


def test_a_job_with_a_weaker_guard_goes_on_only_with_consent_and_with_its_tables_sorted(tmp_path):
    prepare_data(tmp_path)
    (tmp_path / "code").mkdir()
    code = "def model(vocab, table):\n    torch.manual_seed(next(iter(table.values())))\n    return fill(Net(vocab))\n"
    (tmp_path / "code" / "model.py").write_text(COMMON + code)
    keys = KEYS | {"steps": 2, "data.path": tmp_path / "data", "model.code": tmp_path / "code"}
    with trimtab.Cluster(tmp_path / "pool", hosts=2, data_roots=[tmp_path]) as pool:
        new = pool.submit(keys | {"model.args.table": {"a": 1, "b": 2}}).wait()
        bound = json.loads(call(pool, f"jobs/{new.id}/report"))["job_file"]
        probe = tomllib.loads(bound)["torch"]["probe"]
        probe["observed"] = probe["observed"].replace('"sees_methods":true,', "")
        sections = (it for it in re.split(r"(?m)^(?=\[)", bound) if not re.match(r"\[+torch\.probe", it))
        body = {"id": "old", "job_file": re.sub(r"(?m)^(digest|key_order) = .*", "", "".join(sections)), "probe": probe}
        call(pool, "jobs", json.dumps(body | {"code": call(pool, f"jobs/{new.id}/export/code")}).encode())
        with pytest.raises(trimtab.JobFailed, match="torch.allow_weaker_guard=true") as failure:
            pool.job("old").wait()
        assert failure.value.status.saved_step == 0
        old = pool.submit(keys | {"model.args.table": {"b": 2, "a": 1}, "torch.allow_weaker_guard": True}, id="old")
        old.resume()
        assert list(old.wait().steps().digest) == list(new.steps().digest)
