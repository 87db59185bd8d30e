"""Tests find the program by `TRIMTAB_BIN`, or where `pip install .` put it."""

import os
import sys
from pathlib import Path

import pytest
import torch

from trimtab._program import find_program

# Without a GPU, Triton's interpreter runs the kernels. Triton reads this when it is first imported.
if not torch.cuda.is_available():
    os.environ["TRITON_INTERPRET"] = "1"


@pytest.fixture
def shell_env():
    """An environment in which `trimtab` and `python` are the ones under test."""
    folders = [Path(find_program()).absolute().parent, Path(sys.executable).parent]
    return {**os.environ, "PATH": os.pathsep.join([*map(str, folders), os.environ["PATH"]])}
