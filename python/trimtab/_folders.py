"""Temporary folders that outlive the call that made them."""

from __future__ import annotations

import os
import shutil
import tempfile
import weakref
from pathlib import Path


def lasting_folder(owner: object) -> Path:
    """A new folder that is removed when `owner` is collected or this process ends, and never by a forked child."""
    folder, maker = Path(tempfile.mkdtemp(prefix="trimtab-")).absolute(), os.getpid()

    def remove() -> None:
        if os.getpid() == maker:
            shutil.rmtree(folder, ignore_errors=True)

    weakref.finalize(owner, remove)
    return folder
