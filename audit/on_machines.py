"""One of many separate machines: its part of a timetable, and its notes before and after its power is cut.

Each machine follows the timetable by its own clock, and acts only on itself, so the machines' clocks must agree within a fraction
of a second. Power, links and disks' speeds belong to whoever runs the machines, who notes those faults with `fault`.
"""

import argparse
import os
import tarfile
import time
import uuid
from pathlib import Path

from machine import Machine

KILLS, KILL_PERIOD_SECONDS, RESTART_SECONDS = 10, 60, 10
LEADER, CONTROLS, FIRST_CONTROL = "leader", "controls", "first control"


def timetable():
    """Lines of (second, a host's index or who else acts, actions). Hosts whose indices differ by 8 share a rack, and so no file."""
    yield 0, FIRST_CONTROL, ["note:kills-begin"]
    for turn in range(KILLS):
        second, host = 15 + turn * KILL_PERIOD_SECONDS, turn * 13
        yield second, host, ["lone_fault:{} is killed", "kill"]
        yield second + RESTART_SECONDS, host, ["fault:{} returns", "start"]
    yield 600, FIRST_CONTROL, ["note:kills-end"]
    yield 645, FIRST_CONTROL, ["note:quiet-ends"]
    yield 646, 28, ["lone_fault:{} is frozen", "freeze"]
    yield 661, LEADER, ["fault:while it is, the leader {} is killed", "kill:server"]
    yield 692, 28, ["fault:{} thaws, and that server returns", "thaw"]
    yield 692, CONTROLS, ["start"]
    yield 700, 42, ["fault:{} is frozen while its disk is copied", "snapshot"]
    yield 712, 42, ["fault:{} has that old disk, another host and a member empty ones", "roll_back", "start"]
    yield 712, 50, ["wipe", "start"]
    yield 712, FIRST_CONTROL, ["wipe:etcd", "start:etcd"]
    yield 740, LEADER, ["fault:the leader {} is frozen, and a host killed", "freeze:server"]
    yield 740, 70, ["kill"]
    yield 772, CONTROLS, ["thaw:server"]
    yield 772, 70, ["fault:both return", "start"]


class SeparateMachine(Machine):
    def act(self, action):
        """ACTION[:ROLE] as in machine.py, or one of the methods below with its argument."""
        name, _, argument = action.partition(":")
        if name in vars(SeparateMachine):
            getattr(self, name)(argument)
        else:
            self.do(*action.split(":"))

    def note(self, kind):
        self.log.note(kind)

    def fault(self, what, single_host=False):
        name = f"s{self.servers.index(self.address)}" if "server" in self.roles else getattr(self, "name", "")
        self.log.note("fault", what=what.format(name), single_host=single_host)

    def lone_fault(self, what):
        self.fault(what, single_host=True)

    def plant_canaries(self, _):
        """Just before a power cut. Only the synced one may outlive it."""
        (self.record / f"{self.address}.canary").write_text(canary := uuid.uuid4().hex)
        with open(self.disk / "synced", "w") as file:
            print(canary, end="", file=file, flush=True)
            os.fsync(file.fileno())
        folder = os.open(self.disk, os.O_RDONLY)
        os.fsync(folder)
        os.close(folder)
        (self.disk / f"unsynced-{canary}").write_text(canary)

    def read_canaries(self, _):
        canary = (self.record / f"{self.address}.canary").read_text()
        paths = {"synced": self.disk / "synced", "unsynced": self.disk / f"unsynced-{canary}"}
        kept = {name: path.exists() and path.read_text() == canary for name, path in paths.items()}
        self.log.note("power-cut", machine=self.address, **kept)

    def keep_disk(self, cut):
        """Packs what a power cut left of a host's folder, as rebuild.py wants it."""
        if "host" in self.roles:
            with tarfile.open(self.record / f"{self.name}.{cut}.tar", "w") as archive:
                archive.add(self.disk / "host", f"kept-disks/{cut}/{self.name}")

    def follow(self, began_at):
        """The timetable, from that Unix time on."""
        mine = [LEADER, CONTROLS] * ("server" in self.roles) + [FIRST_CONTROL] * (
            self.address == self.servers[0]
        )
        for second, who, actions in timetable():
            if who in mine or isinstance(who, int) and self.hosts[who % len(self.hosts)] == self.address:
                time.sleep(max(0, float(began_at) + second - time.time()))
                for action in actions if who != LEADER or self.leads() else []:
                    self.act(action)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ("pool", "disk", "record"):
        parser.add_argument(f"--{name}", type=Path, required=True)
    parser.add_argument("--address", required=True)
    parser.add_argument("actions", nargs="+", metavar="ACTION[:ARGUMENT]")
    options = parser.parse_args()
    machine = SeparateMachine(options.pool, options.address, options.disk, options.record)
    for action in options.actions:
        machine.act(action)
