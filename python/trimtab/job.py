"""One job in a pool. All that it shows is of saved steps."""

from __future__ import annotations

import contextlib
import dataclasses
import itertools
import os
import sys
import tempfile
import time
import warnings
from collections.abc import Iterator, Mapping, Sequence
from typing import TYPE_CHECKING, Any, Literal, Self, TypedDict

from ._folders import lasting_folder
from ._job_file import settings
from ._program import Path, TrimtabError, TrimtabWarning, options

if TYPE_CHECKING:
    import pandas as pd
    from transformers import PreTrainedModel, PreTrainedTokenizerBase

    from .pool import Pool

# Following a job from here prints nothing, and ends when the job does.
_PAST_EVERY_STEP = 2**32
_DROP_FIELDS = ("step", "layer", "token", "expert", "reason")
# Rows become a table this many at a time, since as dictionaries they take ten times the memory.
_ROWS_AT_ONCE = 20_000
_PROGRESS_EVERY_S = 2.0


class Parent(TypedDict):
    """The job that a fork branched off, and the last step that they share."""

    id: str
    step: int


class Computing(TypedDict):
    """The unsaved step that a job's hosts are at, and the share of it that they have computed."""

    step: int
    share_done: float


class Spike(TypedDict):
    """Steps whose loss was far above the usual, and a step from before them that `Job.fork` accepts."""

    first_step: int
    last_step: int | None
    usual_loss: float
    peak_loss: float
    kept_step: int | None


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
    generation: int = 0
    computing: Computing | None = None
    archived_step: int | None = None
    archived_at: float | None = None
    seconds_left: float | None = None
    reserved_hosts: int = 0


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

    def spike(self) -> Spike | None:
        """The latest spike of the training loss, if there was one."""
        line = self._run("status")[0]
        if line["saved_step"] and not line.get("recent"):
            raise TrimtabError(f"the newest steps of {line['name']} cannot be read")
        spike: Spike | None = line["recent"]["spike"] if line["saved_step"] else None
        return spike

    def wait(self, timeout: float | None = None) -> Self:
        """Returns once the last step is saved. Raises `JobFailed`, or `TimeoutError` after `timeout` seconds.

        It reads no step, so it takes no memory however long the job is.
        """
        # Following a job that fails is an error too, but its status says more.
        with contextlib.suppress(TrimtabError):
            self._run("steps", "--follow", f"--from={_PAST_EVERY_STEP}", timeout=timeout)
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
        skip_damaged: bool = False,
    ) -> Job:
        """Queues a job that goes on from a saved step of this one, by default the newest, and returns at once.

        It has this job's weights, optimizer state, controller and data position. `set` changes keys such as
        `steps` or `optimizer.lr` from the next step on. With an `id`, forking twice makes one job.
        `skip_damaged` forks even if no host has that step's records or drops, which the fork then lacks.
        """
        flags = [*options(step=step, hosts=hosts, id=id), *(f"--set={it}" for it in settings(set or {}))]
        flags += ["--skip-damaged"] if skip_damaged else []
        return Job(self.pool, self._run("fork", "--no-wait", *flags)[0]["id"])

    def steps(
        self, first: int = 1, last: int | None = None, *, fields: Sequence[str] | None = None
    ) -> pd.DataFrame:
        """The record of each saved step from `first` to `last`, indexed by step.

        Beside the record's own keys it has `dropped`, `dropped_share` and `rerouted_share` over all layers, and
        `busiest_host`: the most that a host processed in all layers, over the mean.

        For a long job, name the `fields`, such as `["loss"]`. Those other than `layers`, `host_speed` and
        `sources` are read without the rest of the record. `hottest_expert` and `hosts` can be named too.
        """
        records = self.iter_steps(first, last, fields=fields)
        if fields is None:
            records = (record | _balance(record["layers"]) for record in records)
            fields = ["loss", "heldout_loss", "tokens", "dropped", "dropped_share", "busiest_host"]
        frame = _long_table(records, index="step", first_columns=_names(fields))
        return frame.astype({"heldout_loss": float}) if "heldout_loss" in frame else frame

    def iter_steps(
        self, first: int = 1, last: int | None = None, *, fields: Sequence[str] | None = None
    ) -> Iterator[dict[str, Any]]:
        """The same steps one at a time, as `trimtab steps --json` prints them. None is kept."""
        names = None if fields is None else ",".join(["step", *_names(fields)])
        return self.pool._stream("steps", self._by_id, f"--from={first}", *options(to=last, fields=names))

    def drops(
        self,
        step: int | None = None,
        *,
        first: int | None = None,
        last: int | None = None,
        fields: Sequence[str] = _DROP_FIELDS,
    ) -> pd.DataFrame:
        """One row for each dropped assignment: of one step, of those from `first` to `last`, or of all."""
        names = None if fields == _DROP_FIELDS else ",".join(_names(fields))
        flags = options(step=step, to=last, fields=names, **{"from": first})
        return _long_table(self.pool._stream("drops", self._by_id, *flags), first_columns=_names(fields))

    def rerouted(self, step: int | None = None) -> pd.DataFrame:
        """One row for each assignment that went `to` another expert, of one step or of all."""
        columns = ["step", "layer", "token", "expert", "to"]
        return table(self._run("drops", "--rerouted", *options(step=step)), first_columns=columns)

    def logs(self) -> pd.DataFrame:
        """What has happened to the job lately: starts, faults, waits and changes of hosts."""
        return table(self._run("logs"), index="number", first_columns=["at", "level", "message"])

    def export(
        self,
        out: Path,
        step: int | None = None,
        *,
        dtype: str = "f32",
        adapter: bool = False,
        max_shard_size: int | str | None = None,
    ) -> int:
        """Writes a saved step, by default the newest, as a folder that transformers loads. Returns the step.

        `dtype` is `"f32"` or `"bf16"`. With `adapter`, the folder has only the job's adapters, for PEFT.
        A model above `max_shard_size`, by default `"50GB"`, is written in shards.
        """
        flags = options(step=step, dtype=dtype, max_shard_size=max_shard_size) + ["--adapter"] * adapter
        return int(self._run("export", out, *flags)[0]["step"])

    def load(self, step: int | None = None) -> tuple[PreTrainedModel, PreTrainedTokenizerBase]:
        """A saved step as a transformers model in eval mode, with its tokenizer.

        For a job with `model.code`, this runs that code and returns its model.
        """
        from transformers import AutoModelForCausalLM, PreTrainedTokenizerFast

        with tempfile.TemporaryDirectory() as folder:
            with warnings.catch_warnings():
                # The bias is loaded below, and no other program gets this folder.
                warnings.filterwarnings("ignore", ".*Loaded by transformers alone|vLLM", TrimtabWarning)
                self.export(folder, step)
            if not os.path.exists(os.path.join(folder, "tokenizer.json")):
                raise TrimtabError("the tokenizer is kept with the job's data; put that back, or export")
            tokenizer = PreTrainedTokenizerFast.from_pretrained(folder)
            load: Any = AutoModelForCausalLM.from_pretrained
            if not os.path.isdir(os.path.join(folder, "code")):
                # The grouped product of transformers takes only widths that are multiples of 4.
                return load(folder, experts_implementation="eager"), tokenizer
            from .torch import from_pretrained as load

            # Any later pass may open a file from `__file__`, so the code stays until the process ends.
            kept = lasting_folder(sys)
            os.rename(os.path.join(folder, "code"), kept / "code")
            for file in os.scandir(folder):
                os.symlink(os.path.abspath(file), kept / file.name)
            return load(kept), tokenizer

    @property
    def _by_id(self) -> str:
        """A bare id would mean another job to a user who has one of that name."""
        return f"id:{self.id}"

    def _run(self, command: str, *arguments: Path, timeout: float | None = None) -> list[Any]:
        return self.pool._run(command, self._by_id, *arguments, timeout=timeout)


def table(rows: list[Any], index: str | None = None, first_columns: Sequence[str] = ()) -> pd.DataFrame:
    """A table that has its index and first columns even when it has no rows."""
    # Imported here because it takes a second, which users of `trimtab.torch` need not pay.
    import pandas as pd

    columns = dict.fromkeys(
        [*([index] if index else []), *first_columns, *(key for row in rows for key in row)]
    )
    frame = pd.DataFrame(rows, columns=list(columns))
    return frame.set_index(index) if index else frame


def _long_table(
    rows: Iterator[Any], index: str | None = None, first_columns: Sequence[str] = ()
) -> pd.DataFrame:
    """Like `table`, for any number of rows. In a terminal or a notebook, a long read shows how far it is."""
    import pandas as pd

    is_watched = sys.stderr.isatty() or "ipykernel" in sys.modules
    rows = _with_progress(rows) if is_watched else rows
    runs = iter(lambda: list(itertools.islice(rows, _ROWS_AT_ONCE)), [])
    frames = [table(run, index, first_columns) for run in runs] or [table([], index, first_columns)]
    if len(frames) == 1:
        return frames[0]
    # A column with no value in some run has no type there.
    whole = pd.concat([frame.dropna(axis="columns", how="all") for frame in frames], ignore_index=not index)
    return whole.reindex(columns=list(dict.fromkeys(name for frame in frames for name in frame)))


def _with_progress(rows: Iterator[Any]) -> Iterator[Any]:
    due, shown = time.monotonic() + _PROGRESS_EVERY_S, ""
    for count, row in enumerate(rows, 1):
        if time.monotonic() >= due:
            due, shown = time.monotonic() + _PROGRESS_EVERY_S, f"\rtrimtab: read {count:,} rows"
            print(shown, end="", file=sys.stderr, flush=True)
        yield row
    if shown:
        print("\r".ljust(len(shown)), end="\r", file=sys.stderr, flush=True)


def _names(fields: Sequence[str]) -> list[str]:
    return [fields] if isinstance(fields, str) else list(fields)


def _balance(layers: list[Any]) -> dict[str, float]:
    dropped = sum(layer["dropped"] for layer in layers)
    assignments = sum(sum(layer["demand"]) for layer in layers)
    loads = [sum(layer["host_load"][host] for layer in layers) for host in layers[0]["host_load"]]
    return {
        "dropped": dropped,
        "dropped_share": dropped / assignments,
        "rerouted_share": sum(layer["rerouted"] for layer in layers) / assignments,
        "busiest_host": max(loads) * len(loads) / max(sum(loads), 1),
    }
