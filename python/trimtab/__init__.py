"""Train sparse mixture-of-experts models on many hosts. docs/guide/python.md is the guide.

`trimtab.torch`, the steering router for PyTorch, is imported on its own, so torch stays optional.
"""

from ._program import BadInput, TrimtabError, TrimtabWarning
from .data import Batches, DataSummary, Sequences, prepare
from .job import Job, JobFailed, Status
from .models import ModelSummary, upcycle
from .pool import Cluster, Pool
from .sweep import Sweep

__all__ = [
    "BadInput",
    "Batches",
    "Cluster",
    "DataSummary",
    "Job",
    "JobFailed",
    "ModelSummary",
    "Pool",
    "Sequences",
    "Status",
    "Sweep",
    "TrimtabError",
    "TrimtabWarning",
    "prepare",
    "upcycle",
]
