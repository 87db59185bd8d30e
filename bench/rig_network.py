"""The rig's network: a namespace for each machine, joined by a bridge in one more.

The real machine's own network is never touched. A link is limited both ways, and a pair where it leaves its sender.
A process of ours adds the delay, since many kernels for VMs lack `netem`.
"""

import collections
import ctypes
import fcntl
import os
import select
import struct
import subprocess
import time
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

MTU = 60_000
SWITCH_ADDRESS = "10.42.0.1"
BURST = "192kb"
QUEUE_S = 0.2
TUNSETIFF, IFF_TAP, IFF_NO_PI = 0x400454CA, 0x2, 0x1000


@dataclass(frozen=True)
class Limits:
    """Zero is no limit."""

    link_mb_s: float
    pair_mb_s: float
    round_trip_ms: float


class Network:
    """All that it makes is removed when `stack` is left."""

    def __init__(self, stack: ExitStack, machines: int, limits: Limits) -> None:
        self.stack, self.limits = stack, limits
        # Where there is a delay, the two ends of each link, between which `delay` must pass the frames.
        self.taps: list[tuple[int, int]] = []
        self.switch = self.namespace("switch")
        run(f"ip -n {self.switch} link add hub mtu {MTU} type bridge")
        run(f"ip -n {self.switch} address add {SWITCH_ADDRESS}/16 dev hub")
        run(f"ip -n {self.switch} link set hub address 02:00:00:00:00:01 up")
        self.machines = [self.namespace(f"m{machine}") for machine in range(machines)]
        for machine in range(machines):
            self.plug_in(machine)
            self.limit(machine)

    def namespace(self, name: str) -> str:
        name = f"rig{os.getpid()}-{name}"
        run(f"ip netns add {name}")
        self.stack.callback(run, f"ip netns delete {name}")
        run(f"ip -n {name} link set lo up")
        return name

    def tap(self, namespace: str, name: str) -> int:
        own, other = (os.open(it, os.O_RDONLY) for it in ("/proc/self/ns/net", f"/run/netns/{namespace}"))
        try:
            enter(other)
            tap = os.open("/dev/net/tun", os.O_RDWR)
        finally:
            enter(own)
        self.stack.callback(os.close, tap)
        fcntl.ioctl(tap, TUNSETIFF, struct.pack("16sH22x", name.encode(), IFF_TAP | IFF_NO_PI))
        return tap

    def plug_in(self, machine: int) -> None:
        own, port = self.machines[machine], f"v{machine}"
        if self.limits.round_trip_ms:
            self.taps.append((self.tap(own, "eth0"), self.tap(self.switch, port)))
        else:
            run(f"ip -n {self.switch} link add {port} type veth peer name eth0 netns {own}")
        run(f"ip -n {self.switch} link set {port} mtu {MTU} master hub up")
        run(f"ip -n {own} address add {address(machine)}/16 dev eth0")
        run(f"ip -n {own} link set eth0 mtu {MTU} address {mac(machine)} up")
        # All namespaces share one ARP table of usually 1,024 learned entries, which 32 machines would fill.
        known = (f"neigh add {address(it)} lladdr {mac(it)} dev eth0" for it in self.peers(machine))
        run(f"ip -n {own} -batch -", *known)

    def peers(self, machine: int) -> list[int]:
        return [peer for peer in range(len(self.machines)) if peer != machine]

    def limit(self, machine: int) -> None:
        link_mb_s, pair_mb_s = self.limits.link_mb_s, self.limits.pair_mb_s
        parent, orders = "root", []
        if link_mb_s:
            bucket = f"tbf rate {8 * link_mb_s}mbit burst {BURST} latency {QUEUE_S}s"
            run(f"tc -n {self.switch} qdisc add dev v{machine} root {bucket}")
            parent, orders = "parent 1:1", [f"qdisc add dev eth0 root handle 1: {bucket}"]
        if pair_mb_s:
            orders.append(f"qdisc add dev eth0 {parent} handle 2: htb")
            for peer in self.peers(machine):
                pair, rate = f"2:{peer + 1:x}", f"rate {8 * pair_mb_s}mbit burst {BURST} cburst {BURST}"
                orders += [
                    f"class add dev eth0 parent 2: classid {pair} htb {rate} quantum {MTU}",
                    f"filter add dev eth0 parent 2: prio 1 u32 match ip dst {address(peer)} flowid {pair}",
                ]
        run(f"tc -n {self.machines[machine]} -batch -", *orders)


def delay(inner: int, outer: int, round_trip_ms: float) -> None:
    """Passes frames between the ends of a link for ever. Those that leave the machine wait half a round trip."""
    held: collections.deque[tuple[float, bytes]] = collections.deque()
    while True:
        wait_s = max(0, held[0][0] - time.monotonic()) if held else None
        for end in select.select([inner, outer], [], [], wait_s)[0]:
            frame = os.read(end, 1 << 16)
            if end == inner:
                held.append((time.monotonic() + round_trip_ms / 2e3, frame))
            else:
                os.write(inner, frame)
        while held and held[0][0] <= time.monotonic():
            os.write(outer, held.popleft()[1])


def traffic(pid: int) -> tuple[float, float]:
    """The bytes and the packets of a process's link, as the mean of both ways."""
    lines = Path(f"/proc/{pid}/net/dev").read_text().splitlines()
    counts = next(line.split(":")[1].split() for line in lines if "eth0:" in line)
    return (int(counts[0]) + int(counts[8])) / 2, (int(counts[1]) + int(counts[9])) / 2


def enter(namespace: int) -> None:
    """Moves this thread into an open network namespace, and closes that."""
    failed = ctypes.CDLL(None, use_errno=True).setns(namespace, 0)
    os.close(namespace)
    if failed:
        raise OSError(ctypes.get_errno(), "cannot enter a network namespace")


def run(command: str, *lines: str) -> None:
    subprocess.run(command.split(), input="".join(f"{line}\n" for line in lines), text=True, check=True)


def address(machine: int) -> str:
    return f"10.42.{1 + machine // 250}.{1 + machine % 250}"


def mac(machine: int) -> str:
    return f"02:00:00:01:{machine // 256:02x}:{machine % 256:02x}"
