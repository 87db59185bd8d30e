"""One job in a pool. All that it shows is of saved steps."""

from __future__ import annotations

import contextlib
import dataclasses
import os
import tempfile
from collections.abc import Mapping, Sequence
from typing import TYPE_CHECKING, Any, Literal, Self, TypedDict

from ._job_file import settings
from ._program import Path, TrimtabError, options

if TYPE_CHECKING:
    import pandas as pd
    from transformers import PreTrainedModel, PreTrainedTokenizerBase

    from .pool import Pool


class Parent(TypedDict):
    """The job that a fork branched off, and the last step that they share."""

    id: str
    step: int


@dataclasses.dataclass(frozen=True)
class Status:
    """Where a job is, and why."""

    id: str
    name: str
    user: str
    state: Literal["queued", "running", "stalled", "paused", "done", "failed", "cancelled"]
    reason: str | None
    saved_step: int
    digest: str | None
    parent: Parent | None = None


class JobFailed(TrimtabError):
    """A job failed or was cancelled before its last step. Its saved steps remain."""

    def __init__(self, status: Status) -> None:
        ending = f"{status.name} ({status.id}) is {status.state} after step {status.saved_step}"
        super().__init__(f"{ending}: {status.reason}" if status.reason else ending)
        self.status = status


@dataclasses.dataclass(frozen=True)
class Job:
    """Get one from `Pool.submit`, `Pool.job` or `Job.fork`."""

    pool: Pool = dataclasses.field(repr=False)
    id: str

    def status(self) -> Status:
        """The job's line in the queue."""
        line = self._run("status")[0]
        return Status(**{field.name: line.get(field.name) for field in dataclasses.fields(Status)})

    def wait(self, timeout: float | None = None) -> Self:
        """Returns once the last step is saved. Raises `JobFailed`, or `TimeoutError` after `timeout` seconds."""
        # Following a job that fails is an error too, but its status says more.
        with contextlib.suppress(TrimtabError):
            self._run("steps", "--follow", timeout=timeout)
        status = self.status()
        if status.state in ("failed", "cancelled"):
            raise JobFailed(status)
        if status.state != "done":
            raise TrimtabError(f"{status.name} is {status.state}, but cannot be followed; is the cluster up?")
        return self

    def pause(self) -> None:
        """Holds the job at its saved step, and frees its hosts."""
        self._run("pause")

    def resume(self) -> None:
        """Queues a paused job again."""
        self._run("resume")

    def cancel(self) -> None:
        """Stops the job for good. Its saved steps remain."""
        self._run("cancel")

    def fork(
        self,
        step: int | None = None,
        *,
        hosts: int | None = None,
        set: Mapping[str, Any] | None = None,
        id: str | None = None,
    ) -> Job:
        """Queues a job that goes on from a saved step of this one, by default the newest, and returns at once.

        It has this job's weights, optimizer state, controller and data position. `set` changes keys such as
        `steps` or `optimizer.lr` from the next step on. With an `id`, forking twice makes one job.
        """
        flags = [*options(step=step, hosts=hosts, id=id), *(f"--set={it}" for it in settings(set or {}))]
        return Job(self.pool, self._run("fork", "--no-wait", *flags)[0]["id"])

    def steps(self) -> pd.DataFrame:
        """The record of each saved step, indexed by step.

        Beside the record's own keys it has `dropped`, `dropped_share` and `rerouted_share` over all layers, and
        `busiest_host`: the most that a host processed in any layer, over the mean.
        """
        records = [record | _balance(record["layers"]) for record in self._run("steps")]
        columns = ["step", "loss", "heldout_loss", "tokens", "dropped", "dropped_share", "busiest_host"]
        return table(records, index="step", first_columns=columns).astype({"heldout_loss": float})

    def drops(self, step: int | None = None) -> pd.DataFrame:
        """One row for each dropped assignment, of one step or of all."""
        columns = ["step", "layer", "token", "expert", "reason"]
        return table(self._run("drops", *options(step=step)), first_columns=columns)

    def rerouted(self, step: int | None = None) -> pd.DataFrame:
        """One row for each assignment that went `to` another expert, of one step or of all."""
        columns = ["step", "layer", "token", "expert", "to"]
        return table(self._run("drops", "--rerouted", *options(step=step)), first_columns=columns)

    def logs(self) -> pd.DataFrame:
        """What has happened to the job lately: starts, faults, waits and changes of hosts."""
        return table(self._run("logs"), index="number", first_columns=["at", "level", "message"])

    def export(self, out: Path, step: int | None = None) -> int:
        """Writes a saved step, by default the newest, as a folder that transformers loads. Returns the step."""
        return int(self._run("export", out, *options(step=step))[0]["step"])

    def load(self, step: int | None = None) -> tuple[PreTrainedModel, PreTrainedTokenizerBase]:
        """A saved step as a transformers model in eval mode, with its tokenizer.

        For a job with `model.code`, this runs that code and returns its model.
        """
        from transformers import AutoModelForCausalLM, AutoTokenizer

        with tempfile.TemporaryDirectory() as folder:
            self.export(folder, step)
            load: Any = AutoModelForCausalLM.from_pretrained
            if os.path.isdir(os.path.join(folder, "code")):
                from .torch import from_pretrained as load
            return load(folder), AutoTokenizer.from_pretrained(folder)

    def _run(self, command: str, *arguments: Path, timeout: float | None = None) -> list[Any]:
        return self.pool._run(command, self.id, *arguments, timeout=timeout)


def table(rows: list[Any], index: str | None = None, first_columns: Sequence[str] = ()) -> pd.DataFrame:
    """A table that has its index and first columns even when it has no rows."""
    # Imported here because it takes a second, which users of `trimtab.torch` need not pay.
    import pandas as pd

    columns = dict.fromkeys([*([index] if index else []), *first_columns, *(rows[0] if rows else [])])
    frame = pd.DataFrame(rows, columns=list(columns))
    return frame.set_index(index) if index else frame


def _balance(layers: list[Any]) -> dict[str, float]:
    dropped = sum(layer["dropped"] for layer in layers)
    assignments = sum(sum(layer["demand"]) for layer in layers)
    loads = [list(layer["host_load"].values()) for layer in layers]
    return {
        "dropped": dropped,
        "dropped_share": dropped / assignments,
        "rerouted_share": sum(layer["rerouted"] for layer in layers) / assignments,
        "busiest_host": max(max(load) * len(load) / max(sum(load), 1) for load in loads),
    }
