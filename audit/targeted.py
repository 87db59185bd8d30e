"""The timetables of the pools that have replica groups and power switches. Each acts, and yields the second at which to go on.

Victims are chosen by the part that `trimtab hosts` gives them at that moment. Each `fault` in the record names the hosts that
must be found `silent`, and those that must be `spared`. As in local.py, what may take every copy away is an outage.
"""

import time
from contextlib import ExitStack

import ailments
from client import Client
from power import at_once, keep_disks, power_off, power_on
from testbed import cut, cut_both_ways, shell


class Injector:
    def __init__(self, controls, hosts, log):
        self.controls, self.hosts, self.log = controls, hosts, log
        self.client, self.named = Client(hosts[0].pool, hosts[0].record), {host.name: host for host in hosts}

    def live_hosts(self):
        code, hosts = self.client.insist("admin", "GET", "hosts", watching=True)
        return [host for host in hosts if host["state"] != "down"] if code == 200 else []

    def host(self):
        """A live host, in `wide` if there is one."""
        return self.named[max(self.live_hosts(), key=lambda host: host["job"] == "wide")["id"]]

    def host_and_peers(self):
        """Such a host, and four other live ones from across the pool."""
        host = self.host()
        others = [self.named[other["id"]] for other in self.live_hosts() if other["id"] != host.name]
        return host, others[len(others) // 5 :: len(others) // 5][:4]

    def hosts_in(self, job):
        """Waits up to 10 s for a paused job to be resumed. Other live hosts follow those of the job."""
        deadline = time.time() + 10
        while time.time() < deadline and job not in (host["job"] for host in self.live_hosts()):
            time.sleep(0.3)
        live = sorted(self.live_hosts(), key=lambda host: host["job"] != job)
        return [self.named[host["id"]] for host in live]

    def leader(self):
        self.live_hosts()
        return next(machine for machine in self.controls if machine.leads())

    def fault(self, what, silent=(), spared=()):
        self.log.note(
            "fault", what=what, silent=[host.name for host in silent], spared=[host.name for host in spared]
        )

    def each(self, machines, *actions):
        for action in actions:
            for machine in machines:
                machine.do(*action.split(":"))

    def heal(self):
        at_once(lambda machine: machine.heal(), self.controls + self.hosts)

    def plug(self, machines, switch):
        shell(
            "ip -batch - <<END\n"
            + "".join(f"link set {machine.port} master {switch}\n" for machine in machines)
            + "END"
        )

    def black_out(self, what, machines):
        self.log.note("outage")
        self.fault(what)
        power_off(machines)
        if self.hosts[0] in machines:
            self.each(self.hosts, "census")

    def restore(self, machines):
        power_on(machines)
        self.log.note("outage-over")


def third(controls, hosts, log):
    injector, pool = Injector(controls, hosts, log), controls + hosts
    each, fault = injector.each, injector.fault
    # One line for each moment of the timetable.
    # fmt: off
    yield 10; each(hosts, "freeze", "census", "thaw")
    yield 18; frozen, peers = injector.host_and_peers(); each([frozen], "freeze"); fault("a host freezes", [frozen], peers)
    yield 31; dark, peers = injector.host_and_peers(); power_off([dark]); fault("a host loses power", [dark], peers)
    yield 44; host, peers = injector.host_and_peers(); cut_both_ways(host, peers); fault("a host is cut from four peers", [], [host, *peers])
    yield 64; each([frozen], "thaw"); power_on([dark])
    yield 77; injector.heal()
    yield 84; host, peers = injector.host_and_peers(); cut_both_ways(host, [injector.leader()]); fault("a host is cut from the leader", [host], peers)
    yield 98; host = injector.host(); cut_both_ways(host, [injector.leader()]); fault("another is cut from the leader", [host])
    yield 131; injector.heal()
    yield 138; each(hosts, "freeze", "census", "thaw")
    yield 146; host, peers = injector.host_and_peers(); group = [host, *peers]; others = [injector.named[host["id"]] for host in injector.live_hosts()]
    log.note("outage"); each(group, "freeze"); fault("a host freezes with four peers", group, [host for host in others if host not in group])
    yield 158; each(group, "thaw"); log.note("outage-over")
    yield 172; dark, _ = injector.host_and_peers(); each([injector.leader()], "freeze:server"); power_off([dark]); fault("the leader freezes and a host loses power")
    yield 205; each(controls, "thaw:server"); power_on([dark])
    yield 212; leader = injector.leader(); power_off([leader]); fault("the leader's machine loses power")
    yield 226; dark = injector.host(); power_off([dark]); fault("another host loses power", [dark])
    yield 244; power_on([leader])
    yield 258; power_on([dark])
    yield 266; injector.black_out("all hosts lose power", hosts)
    yield 272; injector.restore(hosts)
    yield 292; injector.black_out("the whole pool loses power", pool)
    yield 298; injector.restore(pool)
    yield 320; dark, peers = injector.host_and_peers(); power_off([dark]); dark.replace_disk(); fault("a host is destroyed", [dark], peers)
    yield 334; injector.black_out("all servers and etcd members lose power", controls)
    yield 338; injector.restore(controls)
    yield 356; power_on([dark])
    yield 366; injector.black_out("the whole pool loses power again", pool)
    yield 372; injector.restore(pool)
    yield 405
    # fmt: on


def fourth(controls, hosts, log):
    """Faults of hosts, links, servers and etcd members overlap. Hosts that are lost together share a rack, and so no file."""
    injector, pool = Injector(controls, hosts, log), controls + hosts
    each, fault = injector.each, injector.fault

    def rack_of(host):
        return [host, *(other for other in hosts if other.rack == host.rack and other is not host)]

    def in_wide():
        return [
            injector.named[host["id"]]
            for host in sorted(injector.live_hosts(), key=lambda host: host["job"] != "wide")
        ]

    def snapshot(machines, role):
        each(machines, f"snapshot:{role}")
        shell("sync -f " + " ".join(str(machine.disk) for machine in machines))

    # One line for each moment of the timetable.
    # fmt: off
    yield 12; each(hosts, "freeze", "census", "thaw")
    yield 18; frozen, peers = injector.host_and_peers(); each([frozen], "freeze"); fault("a host freezes", [frozen], peers)
    yield 30; dark = rack_of(frozen)[1]; each([injector.leader()], "kill:server"); power_off([dark]); fault("its neighbour loses power, the leader dies")
    yield 40; one, *others = in_wide(); cut_both_ways(one, others[:1]); each(controls, "start"); fault("a link dies as well")
    yield 54; each([frozen], "thaw"); snapshot(controls[1:2], "etcd")
    yield 63; power_on([dark])
    yield 72; injector.heal()
    yield 78; one, *others = in_wide(); cut((one, other) for other in others[:3]); fault("a one-way cut, a frozen leader, an empty member")
    yield 81; each([injector.leader()], "freeze:server"); each(controls[:1], "wipe:etcd", "start:etcd")
    yield 95; old, empty = rack_of(others[3]); snapshot([old], "host")
    yield 111; injector.heal(); each(controls, "thaw:server")
    yield 116; each(hosts, "freeze", "census", "thaw")
    yield 122; leader = injector.leader(); each([old], "roll_back"); each([empty], "wipe"); each([leader], "kill:server"); fault("an old and an empty disk, an old member, no leader")
    each(controls[1:2], "roll_back:etcd"); each([old, empty, *controls], "start")
    yield 146; leader, dark = injector.leader(), injector.host(); cut_both_ways(leader, pool); power_off([dark]); fault("the leader is cut off, a host loses power")
    yield 166; at_once(lambda machine: machine.heal(), [machine for machine in pool if machine is not dark])
    yield 172; snapshot(controls, "etcd")
    yield 180; power_on([dark])
    yield 188; injector.black_out("the pool loses power, and etcd goes back", pool); each(controls, "roll_back:etcd")
    yield 193; power_on(pool); each(controls[:1], "recover:etcd"); log.note("outage-over")
    yield 222; corrupt, full = rack_of(injector.host()); each([corrupt], "corrupt", "kill", "start"); each([full], "fill"); fault("a corrupt and a full disk")
    yield 254; each([full], "unfill")
    yield 262
    # fmt: on


def fifth(controls, hosts, log):
    """Packets are lost, links stay partly dead, and a PyTorch job loses workers and hosts."""
    injector, pool = Injector(controls, hosts, log), controls + hosts
    each, fault, hosts_in = injector.each, injector.fault, injector.hosts_in

    def lose_packets(machines, share):
        at_once(lambda machine: machine.lose_packets(share), machines)

    # One line for each moment of the timetable.
    # fmt: off
    yield 40; each(hosts, "freeze", "census", "thaw")
    yield 46; dark, peers = injector.host_and_peers(); power_off([dark]); fault("a host loses power", [dark], peers)
    yield 58; each(hosts_in("lossy")[:1], "kill_worker"); fault("a PyTorch worker is killed")
    yield 70; power_on([dark]); each(hosts_in("lossy")[:3], "kill_sandbox"); fault("every sandbox of the job is killed")
    yield 92; lose_packets(pool, 0.02); fault("every machine loses 2% of its packets")
    yield 104; wiped = hosts_in("lossy")[0]; each([wiped], "wipe"); each([injector.leader()], "kill:server"); fault("then a PyTorch host is erased, the leader dies")
    yield 130; each([wiped, *controls], "start")
    yield 138; lose_packets(pool, 0); flaky = hosts_in("wide")[0]; lose_packets([flaky], 0.25); fault("one host loses a quarter of its packets")
    yield 174; lose_packets([flaky], 0); rack = [host for host in hosts if host.rack == flaky.rack]; others = [machine for machine in pool if machine not in rack]
    for host in rack: cut_both_ways(host, others)
    fault("a rack is cut off")
    yield 194; injector.heal(); far = [host for host in hosts_in("wide") if host not in rack]; cut([(rack[0], far[0]), (far[1], rack[0]), (far[0], rack[1])]); cut_both_ways(rack[2], far[2:4]); fault("it returns, with five links that stay dead")
    yield 222; frozen, other, *_ = hosts_in("lossy"); each([frozen], "freeze"); each([other], "kill_worker"); each([injector.leader()], "freeze:server"); fault("a PyTorch host and the leader freeze, a worker dies")
    yield 255; each([frozen], "thaw"); each(controls, "thaw:server")
    yield 266; each(hosts, "freeze", "census", "thaw")
    yield 272; injector.black_out("the whole pool loses power", pool)
    yield 277; injector.restore(pool)
    yield 305; dark = hosts_in("lossy")[0]; power_off([dark]); dark.replace_disk(); fault("a PyTorch host is destroyed")
    yield 325; power_on([dark])
    yield 345
    # fmt: on


def sixth(controls, hosts, log):
    """Slow faults overlap with crashes, and gradient logs are harmed. No two disks lose files within 25 s of each other."""
    injector, pool, ailing = Injector(controls, hosts, log), controls + hosts, ExitStack()
    each, fault, hosts_in = injector.each, injector.fault, injector.hosts_in

    def sicken(machine, ailment):
        ailing.enter_context(ailments.begin(machine, ailment))

    # One line for each moment of the timetable.
    # fmt: off
    yield 36; each(hosts, "freeze", "census", "thaw")
    yield 41; dark, peers = injector.host_and_peers(); power_off([dark]); fault("a host loses power", [dark], peers)
    yield 53; slow, other, *_ = hosts_in("wide"); sicken(slow, {"SlowDisk": {"sync_ms": 2000}}); fault("a disk takes 2 s to sync")
    yield 57; each([other], "kill_job_process"); power_on([dark])
    yield 68; sicken(injector.leader(), "Stutter"); fault("the leader stutters as well")
    yield 90; ailing.close(); narrow, old, *_ = hosts_in("wide"); each([old], "snapshot"); sicken(narrow, {"NarrowLink": {"kbit_per_s": 400}}); fault("a link narrows to 400 kbit/s")
    yield 98; dark = hosts_in("triple")[0]; power_off([dark]); fault("and another job's host loses power")
    yield 123; ailing.close(); power_on([dark])
    yield 130; spoiled, other, *_ = hosts_in("wide"); each([spoiled], "spoil_log"); each([other], "freeze_job_process"); fault("a log is spoiled, a job's process freezes")
    yield 156; leader = injector.leader(); each([old], "roll_back", "start"); each([leader], "kill:server"); fault("an old disk, and the leader dies")
    yield 170; each(controls, "start")
    yield 180; slow, other, *_ = hosts_in("lossy"); sicken(slow, {"SlowProcessor": {"times": 10}}); each([other], "kill_sandbox"); fault("a PyTorch host is throttled, a sandbox dies")
    yield 190; sicken(hosts_in("wide")[0], {"LossyLink": {"percent": 20}}); fault("a host also loses a fifth of its packets")
    yield 223; ailing.close()
    yield 230; full, hung, *_ = hosts_in("wide"); each([full], "fill"); sicken(hung, "HungReads"); fault("one disk is full, another's reads hang")
    yield 262; ailing.close(); each([full], "unfill")
    yield 274; injector.black_out("the whole pool loses power", pool); keep_disks(hosts, hosts[0].record.with_name("kept-disks") / "0"); log.note("disks-kept")
    yield 279; injector.restore(pool)
    yield 305; dark, other, *_ = hosts_in("wide"); sicken(other, "Stutter"); power_off([dark]); dark.replace_disk(); fault("a host is destroyed, another stutters")
    yield 337; ailing.close(); power_on([dark])
    yield 345
    # fmt: on


def seventh(controls, hosts, log):
    """Two slow faults at once, folders that are restored without a sync, and a store that is lost while a disk is old and a host is away.

    No two disks of different racks lose files within 25 s of each other.
    """
    injector, pool, ailing = Injector(controls, hosts, log), controls + hosts, ExitStack()
    each, fault, hosts_in = injector.each, injector.fault, injector.hosts_in

    def sicken(machine, ailment):
        ailing.enter_context(ailments.begin(machine, ailment))

    def mate_of(host):
        return next(other for other in hosts if other.rack == host.rack and other is not host)

    # One line for each moment of the timetable.
    # fmt: off
    yield 34; each(hosts, "freeze", "census", "thaw")
    yield 39; frozen, peers = injector.host_and_peers(); each([frozen], "freeze"); fault("a host freezes", [frozen], peers)
    yield 52; each(hosts_in("lossy")[:1], "kill_worker"); each([injector.leader()], "freeze:server"); fault("then a PyTorch worker dies, the leader freezes")
    yield 72; each([frozen], "thaw"); each(controls, "thaw:server")
    yield 80; narrow, slow, *_ = hosts_in("wide"); sicken(narrow, {"NarrowLink": {"kbit_per_s": 700}}); sicken(slow, {"SlowDisk": {"sync_ms": 1200}}); fault("a narrow link and a slow disk at once")
    yield 116; ailing.close()
    yield 124; old = hosts_in("wide")[0]; away = mate_of(old); each([old], "snapshot")
    yield 125; log.note("outage"); each(controls, "wipe:etcd", "kill:server"); power_off([away]); each([old], "roll_back", "start"); each(controls, "start"); log.note("outage-over"); fault("no store, an old disk, a host away")
    yield 160; power_on([away])
    yield 170; one, *others = hosts_in("triple"); cut((other, one) for other in others[:3]); each(hosts_in("wide")[:1], "spoil_log"); fault("a one-way cut, and a spoiled log")
    yield 203; injector.heal()
    yield 210; full = hosts_in("lossy")[0]; each([full], "fill"); each([mate_of(full)], "corrupt", "kill", "start"); sicken(injector.leader(), "Stutter"); fault("a full and a corrupt disk, a slow leader")
    yield 243; ailing.close(); each([full], "unfill")
    yield 262; each(hosts_in("triple")[:1] + hosts_in("wide")[:2], "copy_back", "start"); fault("three folders are restored without a sync")
    yield 272; injector.black_out("the whole pool loses power", pool); keep_disks(hosts, hosts[0].record.with_name("kept-disks") / "0"); log.note("disks-kept")
    yield 276; injector.restore(pool)
    yield 302; dark, other, *_ = hosts_in("lossy"); power_off([dark]); dark.replace_disk(); sicken(other, "HungReads"); fault("a PyTorch host is destroyed, reads hang")
    log.note("copies-unreadable", hosts=[dark.name, other.name])
    yield 335; ailing.close(); log.note("copies-readable"); power_on([dark])
    yield 345
    # fmt: on


def large(controls, hosts, log):
    injector, pool = Injector(controls, hosts, log), controls + hosts
    each, fault = injector.each, injector.fault
    rack = [host for host in hosts if host.rack == "r1"]
    # One line for each moment of the timetable.
    # fmt: off
    yield 40; gone, peers = injector.host_and_peers(); power_off([gone]); gone.replace_disk(); fault("a host is destroyed", [gone], peers)
    yield 75; dark = injector.host(); power_off([dark]); fault("another host loses power", [dark])
    yield 108; power_on([dark, gone]); fault("both come back, one with an empty disk")
    yield 135; shell("ip link add island up type bridge"); injector.plug(rack, "island"); fault(f"a rack of {len(rack)} is cut off", rack)
    yield 170; injector.plug(rack, "switch"); fault("the rack comes back")
    yield 205; each([injector.leader()], "freeze:server"); fault("the leader freezes")
    yield 240; each(controls, "thaw:server"); fault("it thaws")
    yield 255; frozen, peers = injector.host_and_peers(); each([frozen], "freeze"); fault("a host freezes", [frozen], peers)
    yield 288; each([frozen], "thaw"); fault("it thaws")
    yield 305; injector.black_out("the whole pool loses power", pool)
    yield 315; injector.restore(pool)
    yield 375
    # fmt: on


TIMETABLES = {it.__name__: it for it in (third, fourth, fifth, sixth, seventh, large)}
