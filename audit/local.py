"""Records a whole audit on one machine: hosts, three servers and three etcd members, under a fixed timetable.

Lost hosts and cut links stay so for over 30 s, so that recovery cannot wait for the healing.
The timetable never destroys a last copy. Where it takes away more than a pool can run without, it notes an outage.
This one is for the workloads `short` and `second`; targeted.py has the others.
"""

import itertools
import subprocess
import sys
import time
from pathlib import Path

import testbed
from ailments import build_slow_disk
from targeted import TIMETABLES
from common import AILMENTS, TARGETED, HOST_COUNT, WORKLOAD, Log
from power import AilingMachine, PoweredMachine
from prepare import prepare

CONTROLS, HOSTS = testbed.addresses(10, 3), testbed.addresses(100, HOST_COUNT)


def build(folder, address):
    if AILMENTS:
        return AilingMachine(folder, address, 600)
    if TARGETED:
        return PoweredMachine(folder, address, 400 if WORKLOAD == "large" and address in HOSTS else 600)
    return testbed.LocalMachine(folder, address, 600)


def timetable(controls, hosts, log):
    """Acts, and yields the second at which to go on."""

    def each(machines, *actions):
        for action in actions:
            for machine in machines:
                machine.do(*action.split(":"))

    def cut(senders, receivers):
        log.note("action", action="cut", machine=[machine.address for machine in senders], role="link")
        testbed.cut(itertools.product(senders, receivers))

    def isolate(machine):
        others = [other for other in controls + hosts if other is not machine]
        cut([machine], others)
        cut(others, [machine])

    def heal():
        log.note("action", action="heal", machine="all", role="link")
        for machine in controls + hosts:
            machine.heal()

    def census():
        each(hosts, "freeze", "census", "thaw")

    # One line for each moment of the timetable.
    # fmt: off
    if WORKLOAD == "short":
        yield 10; census(); each(controls, "snapshot:etcd")
        yield 14; log.note("pair-fails", hosts=["h1", "h2"]); each(hosts[1:2], "kill"); each(controls, "freeze:leader")
        yield 20; log.note("pair-away"); isolate(hosts[2])
        yield 52; heal(); each(hosts[1:2], "start"); each(controls, "thaw:server"); log.note("pair-back")
        yield 62; census(); each(controls[:1], "wipe:etcd", "start:etcd")
        yield 68; log.note("outage"); each(hosts + controls, "kill"); each(hosts, "census"); each(controls, "roll_back:etcd")
        yield 71; each(hosts + controls, "start"); each(controls[:1], "recover:etcd"); log.note("outage-over")
        yield 105
        return
    yield 10; census()
    yield 14; each(hosts[1:2], "kill")
    yield 24; each(hosts[4:5], "freeze")
    yield 32; each(controls, "kill:leader")
    yield 44; cut(hosts[6:7], hosts[7:] + hosts[:4])
    yield 47; each(hosts[1:2], "start"); each(controls, "start")
    yield 57; each(hosts[4:5], "thaw"); each(controls, "freeze:leader")
    yield 62; each(controls[:1], "wipe:etcd", "start:etcd")
    yield 69; each(controls, "thaw:server")
    yield 77; heal()
    yield 80; isolate(next((machine for machine in controls if machine.leads()), controls[0]))
    yield 94; isolate(hosts[2]); each(hosts[3:4], "snapshot")
    yield 126; heal(); each(controls[1:2], "snapshot:etcd")
    yield 130; census()
    yield 137; log.note("outage"); each(hosts + controls, "kill"); each(hosts, "census")
    yield 140; each(hosts + controls, "start"); log.note("outage-over")
    yield 155; each(hosts[:1], "wipe", "start")
    yield 162; each(hosts[5:6], "fill"); each(controls[1:2], "roll_back:etcd", "start:etcd")
    yield 174; log.note("outage"); each(controls[::2], "freeze:etcd")
    yield 181; each(controls[::2], "thaw:etcd"); log.note("outage-over")
    yield 195; each(hosts[5:6], "unfill"); census()
    yield 198; each(hosts[3:4], "roll_back", "start")
    yield 212; log.note("outage"); each(controls, "wipe:etcd", "start:etcd"); log.note("outage-over")
    yield 235; each(hosts[7:8], "corrupt", "kill", "start")
    yield 255
    each(controls, "snapshot:etcd")
    yield 270; log.note("outage"); each(controls, "roll_back:etcd", "start:etcd"); each(controls[:1], "recover:etcd"); log.note("outage-over")
    yield 290; each(controls, "snapshot:etcd"); each(hosts[8:9], "kill")
    yield 305; log.note("outage"); each(hosts + controls, "kill"); each(hosts, "census"); each(controls, "roll_back:etcd")
    yield 308; each(controls + hosts[8:11], "start"); each(controls[:1], "recover:etcd")
    yield 328; each(hosts, "start"); log.note("outage-over")
    yield 350; each(hosts[9:10], "corrupt", "kill", "start")
    yield 370
    # fmt: on


def record(folder, program):
    prepare(folder / "pool", program, CONTROLS, HOSTS)
    if TARGETED:
        testbed.shell(
            f"set -e; mount --make-rshared /; mkdir {folder}/images; mount -t tmpfs images {folder}/images"
        )
    if AILMENTS:
        build_slow_disk(folder)
    controls, hosts = ([build(folder, address) for address in group] for group in (CONTROLS, HOSTS))
    for machine in controls + hosts:
        machine.do("start")
    while not any(machine.leads() for machine in controls):
        time.sleep(0.5)
    load = subprocess.Popen(
        [sys.executable, Path(__file__).with_name("record.py"), folder / "pool", folder / "record"]
    )
    began = time.time()
    for second in TIMETABLES.get(WORKLOAD, timetable)(controls, hosts, Log(folder / "record", "timetable")):
        time.sleep(max(0, began + second - time.time()))
    load.terminate()
    load.wait()
    for machine in hosts:
        machine.do("census")


if __name__ == "__main__":
    options = testbed.begin(__doc__)
    record(options.folder, options.program)
