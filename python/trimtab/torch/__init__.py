"""The steering router for models that train in PyTorch, and what a job's own model needs.

`Router` is the router by itself, and `steer(model)` puts it into a transformers model.
"""

from ._experts import Experts, UnsupportedModel
from ._export import from_pretrained
from ._mixing import UnmixedBatchesWarning
from ._router import Router
from ._steer import steer

__all__ = ["Experts", "Router", "UnmixedBatchesWarning", "UnsupportedModel", "from_pretrained", "steer"]
