"""A pool to submit jobs to, and a local cluster that lasts for a `with` block."""

from __future__ import annotations

import contextlib
import os
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import TYPE_CHECKING, Any, Self

from ._job_file import JobFile, axis, file_and_overrides, has_other_keys
from ._program import BadInput, Path, TrimtabError, TrimtabWarning, options, run, stream
from .job import Job, table
from .sweep import Sweep

if TYPE_CHECKING:
    import pandas as pd


class Pool:
    """A pool, found by the `dir` of a local cluster (running or not), or by `url` and `token`.

    What is left out comes from `TRIMTAB_URL`, `TRIMTAB_TOKEN` and `TRIMTAB_CA`.
    """

    def __init__(
        self,
        dir: Path | None = None,
        *,
        url: str | None = None,
        token: str | None = None,
        authority: Path | None = None,
    ) -> None:
        self.dir = None if dir is None else os.path.abspath(dir)
        given = {"TRIMTAB_URL": url, "TRIMTAB_TOKEN": token, "TRIMTAB_CA": authority}
        self._env = {name: os.fspath(value) for name, value in given.items() if value is not None}

    def submit(
        self,
        job: JobFile,
        *,
        hosts: int | None = None,
        set: Mapping[str, Any] | None = None,
        id: str | None = None,
    ) -> Job:
        """Queues a job and returns at once. With an `id`, submitting twice queues one job."""
        path, overrides = file_and_overrides(job, set)
        flags = [*options(hosts=hosts, id=id), *["--other-keys"] * has_other_keys([job, set])]

        def submit(overrides: list[str]) -> Job:
            sets = (f"--set={override}" for override in overrides)
            return Job(self, self._run("submit", path, "--no-wait", *flags, *sets)[0]["id"])

        try:
            return submit(overrides)
        except BadInput:
            # An earlier version may have begun the job. The pool accepts no other under its id.
            earlier = file_and_overrides(job, set, keeps_tables=False)[1]
            if id and earlier != overrides and self._has_admitted(id):
                with contextlib.suppress(BadInput):
                    return submit(earlier)
            raise

    def estimate(
        self, job: JobFile, *, hosts: int | None = None, set: Mapping[str, Any] | None = None
    ) -> dict[str, Any]:
        """What a job would need here, its `plan` and the `alternatives` that lost. Queues nothing."""
        return dict(self._run("submit", *_job_arguments(job, hosts, set), "--dry-run")[0])

    def sweep(
        self,
        job: JobFile,
        vary: Mapping[str, Iterable[Any]],
        *,
        hosts: int | None = None,
        set: Mapping[str, Any] | None = None,
    ) -> Sweep:
        """Queues a job for each combination of `vary`, such as `{"optimizer.lr": [1e-3, 3e-3]}`, and returns."""
        axes = (f"--vary={axis(key, values)}" for key, values in vary.items())
        return Sweep(
            self, self._run("sweep", *_job_arguments(job, hosts, set), *axes, "--no-wait")[0]["sweep"]
        )

    def _has_admitted(self, id: str) -> bool:
        """As `is_admitted` in crates/cli/src/commands/client/submit.rs."""
        try:
            return bool(self._run("status", f"id:{id}"))
        except TrimtabError as error:
            return "The disks still have steps" in str(error)

    def job(self, id_or_name: str) -> Job:
        """A job that is already in the pool."""
        return Job(self, self._run("status", id_or_name)[0]["id"])

    def queue(self) -> pd.DataFrame:
        """One row for each job, with its state and the reason for it."""
        return table(self._run("queue"), index="id")

    def hosts(self) -> pd.DataFrame:
        """One row for each host."""
        return table(self._run("hosts"), index="id")

    def _run(self, *arguments: Path, timeout: float | None = None) -> list[Any]:
        return run(*arguments, *options(dir=self.dir), env=self._env, timeout=timeout)

    def _stream(self, *arguments: Path) -> Iterator[Any]:
        return stream(*arguments, *options(dir=self.dir), env=self._env)


def _job_arguments(job: JobFile, hosts: int | None, set: Mapping[str, Any] | None) -> list[Path]:
    path, overrides = file_and_overrides(job, set)
    flags = [*options(hosts=hosts), *["--other-keys"] * has_other_keys([job, set])]
    return [path, *flags, *(f"--set={override}" for override in overrides)]


class Cluster(Pool):
    """A cluster on this machine, which runs inside a `with` block.

    Its jobs stay in `dir`. They can be read after the block, and unfinished ones go on in the next.
    `spot` adds so many spot hosts. By default the pool keeps those that it had.
    `allow_unconfined_code` lets your own model run where no sandbox works, and the pool keeps that too.
    """

    def __init__(
        self,
        dir: Path,
        hosts: int = 4,
        *,
        spot: int | None = None,
        data_roots: Sequence[Path] = (),
        allow_unconfined_code: bool = False,
    ) -> None:
        super().__init__(dir)
        self._flags = [*options(hosts=hosts, spot=spot), *(f"--data-root={root}" for root in data_roots)]
        if allow_unconfined_code:
            self._flags.append("--allow-unconfined-code")

    def __enter__(self) -> Self:
        try:
            self._run("cluster", "up", *self._flags)
        except TrimtabWarning:
            # Warnings are errors here. The cluster has started, and Python will not call `__exit__`.
            self.__exit__()
            raise
        return self

    def __exit__(self, *exception: object) -> None:
        self._run("cluster", "down")
