"""The steering router for models that train in PyTorch, and what a job's own model needs.

`Router` is the router by itself, and `steer(model)` puts it into a transformers model. The modules `torchtitan` and
`megatron` do so for those trainers.
"""

from ._experts import Experts, UnsupportedModel
from ._export import from_pretrained
from ._mixing import UnmixedBatchesWarning
from ._projection import project_routers
from ._reporting import add_loss, current_step, log_metric, set_current_step
from ._router import Router
from ._steer import steer

__all__ = [
    "Experts",
    "Router",
    "UnmixedBatchesWarning",
    "UnsupportedModel",
    "add_loss",
    "current_step",
    "from_pretrained",
    "log_metric",
    "project_routers",
    "set_current_step",
    "steer",
]
