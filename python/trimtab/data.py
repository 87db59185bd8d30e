"""Preparing a data set, and reading the very sequences that a job sees."""

from collections.abc import Mapping
from typing import Any, NamedTuple, TypedDict, cast

import numpy as np
from numpy.typing import NDArray

from . import _native
from ._job_file import JobFile, file_and_overrides
from ._program import BadInput, Path, options, run


class DataSummary(TypedDict):
    """A prepared data set. Each source has `train_tokens` and `heldout_tokens`."""

    path: str
    digest: str
    vocab: int
    end_of_text: int | None
    sources: dict[str, dict[str, int]]


def prepare(
    out: Path,
    sources: Mapping[str, Path],
    *,
    vocab: int | None = None,
    tokenizer: Path | None = None,
    field: str | None = None,
    split: str | None = None,
    separator: str | None = None,
    chat_template: Path | None = None,
    from_: Path | None = None,
) -> DataSummary:
    """Makes a data set from text, conversations or token files, as `trimtab data prepare` does.

    With `from_`, it also has the sources and the tokenizer of that data set.
    """
    named = [f"--source={name}={folder}" for name, folder in sources.items()]
    flags = options(
        vocab=vocab, tokenizer=tokenizer, field=field, separator=separator, chat_template=chat_template
    )
    flags += options(split=split, **{"from": from_})
    return cast(DataSummary, run("data", "prepare", out, *named, *flags)[0])


class Sequences(NamedTuple):
    """Inputs are `tokens[:, :-1]`, and targets `tokens[:, 1:]`. For chat data, see `Batches.targets`."""

    tokens: NDArray[np.int64]
    """`[sequences, seq_len + 1]`."""
    sources: NDArray[np.int64]
    """Each sequence's index into `Batches.sources`."""


class Batches:
    """A job's data, token for token as its hosts read it. No cluster is needed."""

    def __init__(self, job: JobFile, set: Mapping[str, Any] | None = None) -> None:
        try:
            self._native = _native.Batches(*file_and_overrides(job, set))
        except ValueError as error:
            raise BadInput(str(error)) from None
        self.sources = self._native.sources
        self.vocab = self._native.vocab

    def train(self, step: int) -> Sequences:
        """The global batch of a step. Steps count from 1."""
        return Sequences(*self._native.train(step))

    def heldout(self) -> Sequences:
        """The sample on which `heldout_loss` is measured."""
        return Sequences(*self._native.heldout())

    def targets(self, step: int) -> NDArray[np.int64]:
        """`train(step).tokens[:, 1:]`, with -100 (PyTorch's `ignore_index`) where chat data has no loss."""
        return self._native.targets(step)

    def heldout_targets(self) -> NDArray[np.int64]:
        """The same for `heldout()`."""
        return self._native.targets(None)

    def document_starts(self, step: int | None = None) -> NDArray[np.int64]:
        """For each input of a step, or else of `heldout()`, where its document or conversation starts.

        Under `model.document_mask`, a position attends to nothing before that.
        """
        return self._native.document_starts(step)

    def mixture(self, step: int) -> dict[str, float]:
        """Each source's share at a step. `heldout_loss` weighs the sources' losses by these.

        It leaves out a source whose held-out sample is all masked, and scales up the other shares.
        """
        return dict(zip(self.sources, self._native.weights(step), strict=True))
