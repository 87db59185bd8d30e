"""Tests find the program by `TRIMTAB_BIN`, or where `pip install .` put it."""

import os
import sys
from pathlib import Path

import pytest

from trimtab._program import find_program


@pytest.fixture
def shell_env():
    """An environment in which `trimtab` and `python` are the ones under test."""
    folders = [Path(find_program()).absolute().parent, Path(sys.executable).parent]
    return {**os.environ, "PATH": os.pathsep.join([*map(str, folders), os.environ["PATH"]])}
