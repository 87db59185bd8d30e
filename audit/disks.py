"""Reads and harms a host's disk without the program's help.

A file is named `JOB.STEP.GENERATION.SIZE.HASH.KIND`. A manifest names a file by the same fields: the job's id after
its length, four variable-length integers, and 32 bytes of hash. Nothing else of its format is assumed.
"""

import os
import re
from contextlib import suppress

from common import fingerprint

NAME = re.compile(
    r"([^.]+)\.(\d+)(?:_after_\d+)?\.\d+\.(\d+)\.([0-9a-f]{64})\.(shard|gradients|manifest|records|ledgers|card)"
)
INTEGER = rb"[\x80-\xff]*[\x00-\x7f]"


def named_by(manifest, job):
    """The hashes of the files that a manifest names."""
    label = re.escape(bytes([len(job)]) + job.encode())
    pattern = label + INTEGER * 2 + rb"[\x00-\x04\x06]" + INTEGER + rb"(.{32})"
    return [found.hex() for found in re.findall(pattern, manifest, re.DOTALL)]


def inventory(folder):
    """Whole files only, each as [job, step, kind, hash in its name, fingerprint of its content]."""
    files, manifests = [], {}
    for path in folder.iterdir():
        with suppress(FileNotFoundError):
            if (name := NAME.fullmatch(path.name)) and len(content := path.read_bytes()) == int(name[3]):
                job, step, _, digest, kind = name.groups()
                files.append([job, int(step), kind, digest, fingerprint(content)])
                if kind == "manifest":
                    manifests[fingerprint(content)] = named_by(content, job)
    return {"files": files, "manifests": manifests}


def remove(path):
    path.unlink()


def tear(path):
    os.truncate(path, path.stat().st_size // 2)


def flip(path):
    """One bit, which leaves the file's size and times as they were."""
    before = path.stat()
    with path.open("r+b") as file:
        middle = before.st_size // 2
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, middle)[0] ^ 1]), middle)
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))


HARMS = (remove, tear, flip)
