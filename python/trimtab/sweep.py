"""A group of jobs that differ in some keys. The pool stops those that diverge or fall far behind."""

from __future__ import annotations

import dataclasses
from typing import TYPE_CHECKING, Any, Self

from ._program import TrimtabError
from .job import Job, table

if TYPE_CHECKING:
    import pandas as pd

    from .pool import Pool

_COLUMNS = ("state", "saved_step", "loss", "heldout_loss", "reason", "name")


@dataclasses.dataclass(frozen=True)
class Sweep:
    """Get one from `Pool.sweep`, or as `Sweep(pool, name)` if it is in the pool already."""

    pool: Pool = dataclasses.field(repr=False)
    name: str

    def wait(self, timeout: float | None = None) -> Self:
        """Returns once all jobs have ended. Raises `TrimtabError` if none is done, or `TimeoutError`."""
        self.pool._run("sweep", "show", self.name, "--follow", timeout=timeout)
        if any(run["state"] not in ("done", "failed", "cancelled") for run in self._runs()):
            raise TrimtabError(f"{self.name} has not ended, but cannot be followed; is the cluster up?")
        return self

    def cancel(self) -> None:
        """Cancels every job that has not ended."""
        self.pool._run("sweep", "cancel", self.name)

    def jobs(self) -> list[Job]:
        """Its jobs, oldest first."""
        return [Job(self.pool, run["id"]) for run in self._runs()]

    def table(self) -> pd.DataFrame:
        """One row for each job, by id: the keys that vary, its newest losses, and why it was stopped."""
        rows = [
            {"id": run["id"], **run["values"], **{column: run.get(column) for column in _COLUMNS}}
            for run in self._runs()
        ]
        return table(rows, index="id")

    def losses(self) -> pd.DataFrame:
        """Held-out losses by step, with a column for each job's id. A job has up to 400 of them here."""
        steps: dict[int, dict[str, float]] = {}
        for run in self._runs():
            for it in run["evaluations"]:
                steps.setdefault(it["step"], {"step": it["step"]})[run["id"]] = it["heldout_loss"]
        return table(list(steps.values()), index="step").sort_index()

    def _runs(self) -> list[Any]:
        return self.pool._run("sweep", "show", self.name)
