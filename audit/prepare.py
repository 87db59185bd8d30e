"""Makes the folder that every machine of an audit needs, at the same path: program, data, keys and `pool.json`.

The sources are repetitive, unlike each other, and used by no other test.
"""

import argparse
import json
import secrets
import shutil
import subprocess
from pathlib import Path

from common import WORKLOAD

VOCABULARY = 256 if WORKLOAD == "first" else 320
SOURCES = {
    "first": ["charmap=/usr/share/i18n/charmaps/GB18030.gz", "locales=/usr/share/i18n/locales", "tcl=/usr/share/tcltk"],
    "second": [
        "unicode=/usr/share/perl/5.36.0/unicore", "mime=/usr/share/mime/application",
        "keyboards=/usr/share/X11/xkb/symbols", "certificates=/usr/share/ca-certificates",
    ],
}["first" if WORKLOAD == "first" else "second"]


def prepare(folder, program, controls, hosts):
    """Each of `controls` runs a server and an etcd member. Each of `hosts` runs a host."""
    folder.mkdir(parents=True)
    shutil.copy(program, folder / "trimtab")
    for name in ("etcd", "etcdctl"):
        shutil.copy(shutil.which(name), folder / name)
    sources = [f"--source={source}" for source in SOURCES]
    certify = Path(__file__).parent.parent / "examples/make-certificates.sh"
    for command in (
        [folder / "trimtab", "data", "prepare", folder / "data", f"--vocab={VOCABULARY}", *sources],
        [certify, folder, ",".join(["pool", *controls])],
    ):
        subprocess.run(command, check=True, capture_output=True)
    for name in ("secret", "token"):
        (folder / name).write_text(secrets.token_hex(32))
    (folder / "pool.json").write_text(json.dumps({"controls": controls, "hosts": hosts}))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--program", required=True)
    parser.add_argument("--controls", nargs=3, required=True, metavar="ADDRESS")
    parser.add_argument("--hosts", nargs="+", required=True, metavar="ADDRESS")
    prepare(**vars(parser.parse_args()))
