"""Cases of an etcd that an operator runs for the pool."""

import subprocess
import tempfile
from collections.abc import Callable
from pathlib import Path

from known_issues.support import racy


@racy
def N1301(folder: Path) -> str:
    """It is killed as soon as its first log exists, and started again."""
    argv = ["etcd", f"--data-dir={folder}"]
    with subprocess.Popen(argv, stderr=subprocess.DEVNULL) as first:
        while first.poll() is None and not (folder / "member/wal").exists():
            pass
        first.kill()
    with subprocess.Popen(argv, stderr=subprocess.DEVNULL) as second:
        status = subprocess.call(["etcdctl", "--dial-timeout=10s", "--command-timeout=10s", "put", "a", "b"])
        second.kill()
    return "it takes no write" if status else ""


def run(case: Callable[[Path], str]) -> str:
    with tempfile.TemporaryDirectory() as folder:
        return case(Path(folder))
