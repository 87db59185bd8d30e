"""The text that tests train on: `journal/`, `README.md` and `CONTRIBUTING.md` as they were at commit 4fcd48e.

It is a packed copy, so that editing a document never changes a test's workload. It was made with
`git archive 4fcd48e journal README.md CONTRIBUTING.md | xz -9e`.
"""

import atexit
import functools
import shutil
import tempfile
from pathlib import Path


@functools.cache
def _unpacked():
    folder = tempfile.mkdtemp(prefix="fixed-text-")
    atexit.register(shutil.rmtree, folder, ignore_errors=True)
    shutil.unpack_archive(Path(__file__).with_suffix(".tar.xz"), folder)
    return Path(folder)


def fixed_text(name="journal"):
    """The path of that folder or file, which lasts as long as this process."""
    return _unpacked() / name
