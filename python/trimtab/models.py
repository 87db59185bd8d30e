"""Making the folders that jobs start from."""

from typing import TypedDict, cast

from ._program import Path, options, run


class ModelSummary(TypedDict):
    """A model's folder. `family` is its `model_type` in transformers."""

    path: str
    family: str
    experts: int
    top_k: int
    parameters: int


def upcycle(
    dense: Path, out: Path, *, experts: int, top_k: int | None = None, seed: int | None = None
) -> ModelSummary:
    """Gives a Llama or Qwen model experts without changing what it computes, as `trimtab upcycle` does."""
    return cast(
        ModelSummary, run("upcycle", dense, out, *options(experts=experts, top_k=top_k, seed=seed))[0]
    )
