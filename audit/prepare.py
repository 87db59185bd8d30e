"""Makes the folder that every machine of an audit needs, at the same path: program, data, keys and `pool.json`.

The sources are repetitive, unlike each other, and used by no other test.
"""

import argparse
import json
import secrets
import shutil
import subprocess
from pathlib import Path

from common import RACKS, WORKLOAD

REPOSITORY = Path(__file__).resolve().parent.parent
VOCABULARY = {"sixth": 347, "seventh": 419, "eighth": 283}.get(WORKLOAD, 320)
SOURCES = {
    "second": [
        "unicode=/usr/share/perl/5.36.0/unicore",
        "mime=/usr/share/mime/application",
        "keyboards=/usr/share/X11/xkb/symbols",
        "certificates=/usr/share/ca-certificates",
    ],
    "short": ["licenses=/usr/share/common-licenses", "certificates=/usr/share/ca-certificates"],
    "fourth": [
        "headers=/usr/include/openssl",
        "editor=/usr/share/vim/vim90/indent",
        "codecs=/usr/lib/python3.11/encodings",
        "collation=/usr/share/perl/5.36.0/Unicode",
    ],
    "fifth": [
        "kernel=/usr/include/linux/netfilter",
        "suffixes=/usr/share/publicsuffix/public_suffix_list.dat",
        "countries=/usr/share/xml/iso-codes",
        "catalogs=/usr/share/tcltk",
    ],
    "sixth": [
        "zones=/usr/share/zoneinfo/tzdata.zi",
        "grammars=/usr/share/source-highlight",
        "fonts=/usr/share/groff/current/font",
        "schemas=/usr/share/glib-2.0/schemas",
    ],
    "seventh": [
        "graphics=/usr/include/GL",
        "catalog=/usr/share/postgresql",
        "sound=/usr/share/alsa",
        "completions=/usr/share/bash-completion",
    ],
    "eighth": [
        "poms=/usr/share/maven-repo",
        "compose=/usr/share/X11/locale",
        "debugger=/usr/share/gdb",
        "checker=/usr/include/valgrind",
    ],
}
SOURCES = SOURCES.get(WORKLOAD, SOURCES["second"])


def install(folder, program, servers, hosts, members, racks):
    """All but the data. The three lists give the addresses of the machines that run each kind of process."""
    folder.mkdir(parents=True)
    shutil.copy(program, folder / "trimtab")
    for name in ("etcd", "etcdctl"):
        shutil.copy(shutil.which(name), folder / name)
    certify = REPOSITORY / "examples/make-certificates.sh"
    subprocess.run(
        [certify, folder, ",".join(["pool", *sorted({*servers, *members})])], check=True, capture_output=True
    )
    for name in ("secret", "token"):
        (folder / name).write_text(secrets.token_hex(32))
    (folder / "pool.json").write_text(
        json.dumps({"servers": servers, "members": members, "hosts": hosts, "racks": racks})
    )


def prepare(folder, program, controls, hosts, data=None, members=None):
    """Each of `controls` runs a server, and an etcd member unless `members` run those. Each of `hosts` runs a host."""
    install(folder, program, controls, hosts, members or controls, RACKS)
    if data:
        return (folder / "data").symlink_to(data)
    sources = [f"--source={source}" for source in SOURCES]
    subprocess.run(
        [
            folder / "trimtab",
            "data",
            "prepare",
            folder / "data",
            f"--vocab={VOCABULARY}",
            "--separator=\n",
            *sources,
        ],
        check=True,
        capture_output=True,
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--program", required=True)
    parser.add_argument("--controls", nargs=3, required=True, metavar="ADDRESS")
    parser.add_argument("--hosts", nargs="+", required=True, metavar="ADDRESS")
    parser.add_argument("--data", type=Path, help="prepared data to use instead, which `tide` needs")
    prepare(**vars(parser.parse_args()))
