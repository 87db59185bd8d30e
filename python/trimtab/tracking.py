"""Live metrics in W&B or MLflow, through their own clients.

    python -m trimtab.tracking wandb JOB [--dir DIR] [--project NAME]
    python -m trimtab.tracking mlflow JOB [--dir DIR] [--experiment NAME]

Each follows the job until it ends, so a tracker shows saved steps only and never slows training down. A job has one
run in the tracker. Starting again goes on from the last step that the run has.
"""

from __future__ import annotations

import argparse
import itertools
import os
import re
import sys
import tomllib
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any

from ._program import BadInput, TrimtabError
from .job import Job
from .pool import Pool

_MLFLOW_KEY_TAG = "trimtab.job"
# MLflow never lets a parameter change, so the present value of a key such as `hosts` goes into a tag.
_MLFLOW_CHANGED_TAG = "trimtab.now."
_MLFLOW_ENDINGS = {"done": "FINISHED", "failed": "FAILED", "cancelled": "KILLED"}
# Every step has it, so its newest step is the run's.
_PROGRESS_METRIC = "loss/train"


def to_wandb(job: Job, **init: Any) -> str:
    """Logs a job to Weights & Biases until it ends, and returns the run's id. `init` goes to `wandb.init`."""
    import wandb

    key, name, config = _describe(job)
    # W&B would otherwise hand back any run that this process has open.
    defaults = {"id": key, "name": name, "config": config, "resume": "allow", "reinit": "create_new"}
    run = wandb.init(**{**defaults, **init})
    is_done = False
    try:
        for step in _follow(job, first_step=max(run.step, 1)):
            run.log(step["scalars"], step=step["step"], commit=True)
        is_done = job.status().state == "done"
    finally:
        run.finish(exit_code=0 if is_done else 1)
    return str(run.id)


def to_mlflow(job: Job, experiment: str = "trimtab", tracking_uri: str | None = None) -> str:
    """Logs a job to MLflow until it ends, and returns the run's id. The server is `MLFLOW_TRACKING_URI` by default."""
    from mlflow import MlflowClient
    from mlflow.entities import Metric, Param, RunTag

    key, name, config = _describe(job)
    client = MlflowClient(tracking_uri)
    found = client.get_experiment_by_name(experiment)
    experiment_id = found.experiment_id if found else client.create_experiment(experiment)
    earlier = client.search_runs([experiment_id], f"tags.`{_MLFLOW_KEY_TAG}` = '{key}'")
    run = (
        earlier[0]
        if earlier
        else client.create_run(experiment_id, tags={_MLFLOW_KEY_TAG: key}, run_name=name)
    )
    run_id = str(run.info.run_id)
    client.update_run(run_id, status="RUNNING")
    params, tags = [], []
    for name, value in _flatten(config):
        name = _mlflow_name(name)
        tag = _MLFLOW_CHANGED_TAG + name
        if name not in run.data.params:
            params.append(Param(name, str(value)))
        elif run.data.tags.get(tag, run.data.params[name]) != str(value):
            tags.append(RunTag(tag, str(value)))
    client.log_batch(run_id, params=params, tags=tags)

    # The last step is sent again, in case only a part of it arrived. MLflow ignores exact repeats.
    logged = (metric.step for metric in client.get_metric_history(run_id, _PROGRESS_METRIC))
    for step in _follow(job, first_step=max(logged, default=1)):
        at_ms = int(1000 * step["saved_at"])
        scalars = ((_mlflow_name(name), it) for name, it in step["scalars"].items() if it is not None)
        client.log_batch(
            run_id, metrics=[Metric(name, value, at_ms, step["step"]) for name, value in scalars]
        )
    if ending := _MLFLOW_ENDINGS.get(job.status().state):
        client.set_terminated(run_id, ending)
    return run_id


def _mlflow_name(name: str) -> str:
    """MLflow takes only plain paths. A colon marks what had to change, so that names stay distinct."""
    parts = re.sub(r"[^\w./ -]", lambda found: f":{ord(found[0]):x}:", name).split("/")
    return "/".join(f":{it}" if it in ("", ".") or it.startswith("..") else it for it in parts)


def _describe(job: Job) -> tuple[str, str, dict[str, Any]]:
    """A key that no other job has, even after this one is deleted; the job's name; and its job file."""
    status = job._run("status")[0]
    key = f"{status['id']}-{int(status['submitted_at'])}"
    return key, status["name"], tomllib.loads(status.get("job_file", ""))


def _follow(job: Job, first_step: int) -> Iterator[Any]:
    try:
        yield from job.pool._stream("steps", job._by_id, "--follow", "--scalars", f"--from={first_step}")
    except TrimtabError:
        # Following a job that fails is an error too, but all its steps have arrived.
        if job.status().state != "failed":
            raise


def _flatten(table: Mapping[str, Any], prefix: str = "") -> Iterator[tuple[str, Any]]:
    return itertools.chain.from_iterable(
        _flatten(value, f"{prefix}{key}.") if isinstance(value, dict) else [(prefix + key, value)]
        for key, value in table.items()
    )


def main() -> None:
    parser = argparse.ArgumentParser(
        prog="python -m trimtab.tracking", description="Logs a job as it trains."
    )
    parser.add_argument("tracker", choices=["wandb", "mlflow"])
    parser.add_argument("job", help="the job's id, or its name if only one job has it")
    parser.add_argument(
        "--dir", help="a local cluster [default: TRIMTAB_URL and TRIMTAB_TOKEN, or else runs/JOB]"
    )
    parser.add_argument("--project", "--experiment", help="W&B's project, or MLflow's experiment")
    args = parser.parse_args()
    try:
        # The program finds `runs/NAME` by the name alone, and later commands give the id.
        default = Path("runs", args.job)
        is_default = args.dir is None and not os.environ.get("TRIMTAB_URL") and default.is_dir()
        job = Pool(default if is_default else args.dir).job(args.job)
        if args.tracker == "wandb":
            print(to_wandb(job, project=args.project))
        else:
            print(to_mlflow(job, args.project or "trimtab"))
    except ModuleNotFoundError as error:
        parser.exit(2, f"error: {error}; run `pip install {args.tracker}`\n")
    except TrimtabError as error:
        print(f"error: {error}", file=sys.stderr)
        sys.exit(2 if isinstance(error, BadInput) else 1)


if __name__ == "__main__":
    main()
