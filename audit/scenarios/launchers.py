"""Slurm and Ray place the hosts, the program is replaced under a running job, and two versions meet.

They need Munge, Ray, and Slurm, which wants an address besides loopback. `AUDIT_EARLIER_PROGRAM` names a build with another protocol.
"""

import os
import secrets
import shutil
import signal
import socket
import subprocess
import time
from contextlib import ExitStack, contextmanager

from .cluster import HOSTS
from .hosts import ENDLESS, unharmed, until_hosts
from .odd_hosts import saved_step, trainers
from .saves import saves


def output(*command):
    return subprocess.run(command, capture_output=True, text=True).stdout


def eventually(holds):
    deadline = time.time() + 120
    while not holds() and time.time() < deadline:
        time.sleep(1)
    return holds()


@contextmanager
def daemon(*command):
    process = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, process_group=0)
    try:
        yield
    finally:
        os.killpg(process.pid, signal.SIGKILL)
        process.wait()


def trains_on(cluster, launcher, placed, harm):
    """`placed` counts the hosts that the launcher says it runs, and `harm` ends one of them by the launcher's means."""
    cluster("cluster", "down")
    shutil.rmtree(cluster.dir)
    cluster.flags.remove("--no-restart")
    cluster.flags += [f"--on={launcher}", f"--host-disks={cluster.folder}/disks"]
    cluster.up(3)
    try:
        cluster.submit("job", *ENDLESS)
        yield (
            until_hosts(cluster, HOSTS[:3], 60) and eventually(lambda: placed() == 3),
            f"{launcher} runs three hosts, which train",
        )
        harm()
        time.sleep(3)
        yield until_hosts(cluster, HOSTS[:3], 120), "one that is ended is placed again, and trains"
        cluster.up(4)
        yield until_hosts(cluster, HOSTS[:4], 60) and eventually(lambda: placed() == 4), "a fourth is added"
        yield from unharmed(cluster, *ENDLESS)
    finally:
        cluster("cluster", "down")
    yield eventually(lambda: placed() == 0), "`cluster down` leaves none"


def slurm_runs_a_small_pool(cluster):
    (root := cluster.folder / "slurm").mkdir()
    machine = socket.gethostname().split(".")[0]
    settings = f"""ClusterName=audit SlurmctldHost={machine}(127.0.0.1) SlurmUser=root AuthInfo=socket={root}/munge
        CommunicationParameters=NoInAddrAny,NoCtldInAddrAny StateSaveLocation={root} SlurmdSpoolDir={root}
        SlurmctldPidFile={root}/controller.pid SlurmdPidFile={root}/node.pid ProctrackType=proctrack/linuxproc
        TaskPlugin=task/none MpiDefault=none SelectType=select/cons_tres SelectTypeParameters=CR_CPU
        SlurmdParameters=config_overrides""".split()
    settings += [f"NodeName={machine} NodeAddr=127.0.0.1 CPUs=6", "PartitionName=all Nodes=ALL Default=YES"]
    (root / "slurm.conf").write_text("\n".join(settings) + "\n")
    os.environ["SLURM_CONF"] = str(root / "slurm.conf")
    output("mungekey", "--create", f"--keyfile={root}/key")
    files = [f"--{name}-file={root}/{name}" for name in ("key", "pid", "seed")]

    def jobs():
        return output("squeue", "--noheader", "--format=%i").split()

    with ExitStack() as daemons:
        daemons.enter_context(daemon("munged", "--foreground", "--force", f"--socket={root}/munge", *files))
        assert eventually((root / "munge").exists)
        for program in "slurmctld", "slurmd":
            daemons.enter_context(daemon(program, "-D"))
        assert eventually(lambda: output("sinfo", "--noheader", "--format=%T").strip() == "idle")
        yield from trains_on(cluster, "slurm", lambda: len(jobs()), lambda: output("scancel", jobs()[0]))


def ray_runs_a_small_pool(cluster):
    os.environ |= {"RAY_ADDRESS": "127.0.0.1:6399", "RAY_AUTH_TOKEN": secrets.token_hex(32)}
    os.environ["RAY_ENABLE_WINDOWS_OR_OSX_CLUSTER"] = "0"
    flags = "--head --block --node-ip-address=127.0.0.1 --port=6399 --num-cpus=4 --include-dashboard=false"
    flags += f" --disable-usage-stats --object-store-memory=100000000 --temp-dir={cluster.folder}/r"

    def cores():
        lines = (line for line in output("ray", "status").splitlines() if line.endswith("/4.0 CPU"))
        return next((float(line.split("/")[0]) for line in lines), None)

    with daemon("ray", "start", *flags.split()):
        assert eventually(lambda: cores() == 0)
        yield from trains_on(cluster, "ray", cores, lambda: cluster.kill("h1"))


def other_version_is_refused(cluster):
    """Each process is first restarted in turn on a new copy of the program, as in an upgrade that changes no version."""
    cluster.submit("job", *ENDLESS)
    shutil.copy(cluster.pool / "trimtab", program := cluster.folder / "trimtab")

    def restart(name, program):
        cluster.kill(name)
        cluster.processes[name]["argv"][0] = program
        cluster.start(name)

    def says_why(name):
        return eventually(lambda: "speaks protocol" in (cluster.dir / f"logs/{name}.log").read_text()[-3000:])

    for name in "s0", *HOSTS:
        assert until_hosts(cluster, HOSTS, 90)
        restart(name, program)
    yield until_hosts(cluster, HOSTS, 90), "a job trains through a rolling restart"
    restart("h4", os.environ["AUDIT_EARLIER_PROGRAM"])
    since = saved_step(cluster)
    yield says_why("h4") and says_why("s0"), "an earlier version's host and the server say that they differ"
    time.sleep(10)
    yield saves(cluster, 5) and "h4" not in trainers(cluster, since + 1), "the job goes on without it"
    restart("h4", program)
    yield until_hosts(cluster, HOSTS, 90), "and takes it back once it is upgraded"
    yield from unharmed(cluster, *ENDLESS)


SCENARIOS = [other_version_is_refused]
ALONE = [slurm_runs_a_small_pool, ray_runs_a_small_pool]
