"""Machines on one computer, each with its own network namespace and disk, joined by a bridge.

Everything runs inside namespaces of its own, so no packet, mount or process outlives a run. Clients are at
10.9.0.1, and no cut separates them from a server.
"""

import argparse
import os
import subprocess
import sys
from collections import Counter
from pathlib import Path

from machine import Machine

NOBODY = "02:00:00:00:00:01"


def shell(commands):
    subprocess.run(commands, shell=True, check=True)


def isolate():
    """Starts this program again as the first process of new namespaces, and makes the bridge there."""
    if os.getpid() != 1:
        as_root = ["--map-root-user"] if os.geteuid() else []
        os.execvp(
            "unshare",
            [
                "unshare",
                *as_root,
                "--net",
                "--pid",
                "--mount-proc",
                "--kill-child",
                sys.executable,
                *sys.argv,
            ],
        )
    shell("""set -e; mount -t tmpfs run /run; ip link set lo up
        ip link add switch type bridge; ip addr add 10.9.0.1/24 dev switch; ip link set switch up""")


def begin(description, **arguments):
    """Reads the command line, which may have further `arguments`, and enters the namespaces."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("folder", type=lambda path: Path(path).resolve(), help="a new folder")
    parser.add_argument("--program", default="target/release/trimtab")
    for name, keys in arguments.items():
        parser.add_argument(f"--{name}" if "default" in keys else name, **keys)
    options = parser.parse_args()
    isolate()
    return options


def addresses(first, count):
    return [f"10.9.0.{first + index}" for index in range(count)]


def hardware_address(address):
    return f"02:00:00:00:01:{int(address.split('.')[-1]):02x}"


class LocalMachine(Machine):
    """Its disk is a small tmpfs, which really fills up but never loses an unsynced write. See power.py for one that does."""

    def __init__(self, folder, address, disk_mib, enter=()):
        super().__init__(
            folder / "pool",
            address,
            folder / "disks" / address,
            folder / "record",
            ["ip", "netns", "exec", address, *enter],
        )
        self.port, self.disk_mib, self.cuts = "port" + address.split(".")[-1], disk_mib, Counter()
        self.disk.mkdir(parents=True)
        self.format()
        self.boot()

    def format(self):
        shell(f"mount -t tmpfs -o size={self.disk_mib}m disk {self.disk}")

    def boot(self):
        address = self.address
        shell(f"""set -e; ip netns add {address}
            ip link add {self.port} type veth peer name eth0 address {hardware_address(address)} netns {address}
            ip link set {self.port} master switch up""")
        self.configure([f"addr add {address}/24 dev eth0", "link set eth0 up", "link set lo up"])
        self.heal()

    def configure(self, commands):
        subprocess.run(
            ["ip", "-n", self.address, "-batch", "-"], input="\n".join(commands), text=True, check=True
        )

    def heal(self):
        """Ends every cut of what this machine sends."""
        self.cuts.clear()
        self.route(self.everyone)

    def lose_packets(self, share):
        """Drops that share of the packets that arrive, at random. A share of 0 ends it."""
        iptables = f"ip netns exec {self.address} iptables -w"
        shell(f"{iptables} -F INPUT")
        if share:
            shell(f"{iptables} -A INPUT -i eth0 -m statistic --mode random --probability {share} -j DROP")

    def route(self, peers):
        """There is no ARP, so nothing tells a sender that a machine is off. Packets over a cut link go to an address that nobody has."""
        self.configure(
            f"neigh replace {peer} lladdr {NOBODY if self.cuts[peer] else hardware_address(peer)} dev eth0"
            for peer in peers
        )


def cut(pairs, times=1):
    """Silently drops what each first machine sends to each second. Cuts add up, and `times=-1` undoes one."""
    receivers = {}
    for sender, receiver in pairs:
        if sender is not receiver:
            sender.cuts[receiver.address] += times
            receivers.setdefault(sender, []).append(receiver.address)
    for sender, peers in receivers.items():
        sender.route(peers)


def cut_both_ways(machine, others):
    cut([pair for other in others for pair in ((machine, other), (other, machine))])
