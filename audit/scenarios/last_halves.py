"""More halves of promises that had held only in part: altered packets, the pool's secret, and a PyTorch job's forks and optimizer state."""

import random
import signal
import socket
import threading
import time
from contextlib import suppress
from pathlib import Path

from . import limits
from .cluster import HOSTS, one_host
from .hosts import ENDLESS
from .other_halves import moments
from .own_models import MODEL, digests, ended, goes_on, submit, write_job
from .own_models import one_host as own_model_on_one_host
from .saves import is_repaired, saves


class Tamperer:
    """A proxy that now and then flips a bit of what it carries, repeats it, or leaves it out."""

    def __init__(self, target):
        self.listener, self.share, self.count = socket.create_server(("127.0.0.1", 0)), 0, 0
        self.address, (host, port) = f"127.0.0.1:{self.listener.getsockname()[1]}", target.split(":")
        threading.Thread(target=self.serve, args=[(host, int(port))], daemon=True).start()

    def serve(self, target):
        while True:
            near = self.listener.accept()[0]
            with suppress(OSError):
                far = socket.create_connection(target)
                for ends in (near, far), (far, near):
                    ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    threading.Thread(target=self.carry, args=ends, daemon=True).start()

    def carry(self, source, sink):
        with suppress(OSError):
            while data := bytearray(source.recv(2**16)):
                if random.random() < self.share:
                    self.count += 1
                    if self.count % 4 < 2:
                        data[random.randrange(len(data))] ^= 1 << random.randrange(8)
                    else:
                        data *= 2 * (self.count % 2)
                sink.sendall(data)
        for end in source, sink:
            with suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)


def altered_packets_change_nothing(cluster):
    """With `--encrypt`, between all hosts and between each and the server, for a minute."""
    cluster.flags.append("--encrypt")
    cluster.up(len(HOSTS))
    cluster.kill(*HOSTS)
    proxies = []
    for host in HOSTS:
        argv = cluster.processes[host]["argv"]
        proxies += [Tamperer(argv[argv.index(flag) + 1]) for flag in ("--listen", "--servers")]
        argv[argv.index("--servers") + 1] = proxies[-1].address
        cluster.start(host, flags=[f"--advertise={proxies[-2].address}"])
    cluster.submit("job", *ENDLESS)
    yield saves(cluster, 10), "it trains through the proxies"
    for share in 0.0005, 0.003, 0:
        for proxy in proxies:
            proxy.share = share
        time.sleep(30 * bool(share))
    count = sum(proxy.count for proxy in proxies)
    yield count >= 8 and saves(cluster, 10), f"it goes on after {count} alterations"
    cluster("cancel", "job")
    saved, states = digests(cluster, "job"), {host["state"] for host in cluster("hosts")[1]}
    yield saved == one_host(cluster, len(saved), *ENDLESS), f"{len(saved)} digests equal one host's"
    yield is_repaired(cluster) and "quarantined" not in states, f"`verify` passes, and the hosts are {states}"


def secret_of_the_pool_stays_private(cluster):
    """Every process logs all that it can, and a PyTorch job trains."""
    file = cluster.dir / "control/secret"
    cluster.kill("s0", *HOSTS)
    cluster.start("s0", *HOSTS, enter=["env", "TRIMTAB_LOG=trace"])
    submit(cluster, cluster.layout["token"], write_job(cluster, "job"), "--set=steps=100000")
    yield goes_on(cluster, "job") and cluster("archive", "job")[0] == 0, "a job trains, and is archived"
    pids = [pid for name in ("s0", *HOSTS) for pid in cluster.pids(name)]
    paths = [Path(f"/proc/{pid}/{part}") for pid in pids for part in ("cmdline", "environ")]
    paths += [path for path in cluster.folder.rglob("*") if path.is_file()]
    secret, found = file.read_text().strip(), []
    forms = [secret.encode(), str(list(secret.encode()[:12]))[1:-1].encode()]
    for path in paths:
        with suppress(OSError):
            found += [path] * any(form in path.read_bytes() for form in forms)
    is_closed = not file.stat().st_mode & 0o077
    yield (
        found == [file] and is_closed,
        f"of {len(paths)} files, arguments and environments, {[path.name for path in found]} has it, closed to others",
    )


def every_key_of_a_torch_fork_is_as_documented(cluster):
    file = write_job(cluster, "job")
    submit(cluster, cluster.layout["token"], file, "--set=steps=4")
    yield ended(cluster, "job")["state"] == "done", "the parent is done"
    other = write_job(cluster, "other", MODEL.replace("0.05", "0.06")).parent / "model"
    fixed = [f"model.code={other}", "model.args.hidden=24", "model.args.top_k=1", "model.seq_len=10"]
    fixed += ["torch.kernels=portable", "torch.compile=true", "torch.chunk_tokens=20", "seed=5"]
    codes = {it: cluster("fork", "job", "--set=steps=8", f"--set={it}", "--no-wait")[0] for it in fixed}
    taken = {it: code for it, code in codes.items() if code != 2}
    yield not taken, f"{len(fixed)} fixed keys are refused, but for {taken}"
    free = ["steps=8", "hosts=3", "torch.timeout_seconds=500", "torch.memory_mib=4000", "save.every=3"]
    cluster("fork", "job", "--id=fork", "--no-wait", *(f"--set={it}" for it in free))
    ended(cluster, "fork")
    found = digests(cluster, "fork")
    yield len(found) == 8 and found == own_model_on_one_host(cluster, file, 8), f"{free} change no digest"


def torch_optimizer_state_flips_in_memory(cluster):
    """With a rate of 0 only RMSprop's state changes. The bits flip in the job's process on one host."""
    file = write_job(cluster, "job", MODEL.replace("momentum=0.5", "lr=0, momentum=0.5"), more="save.snapshot_every = 1")
    submit(cluster, cluster.layout["token"], file, "--set=steps=50000")
    yield goes_on(cluster, "job"), "it trains"
    assert cluster("export", "job", cluster.folder / "model")[0] == 0
    weights, places = (cluster.folder / "model/model.safetensors").read_bytes(), []
    victim = cluster("status", "job")[1][0]["hosts"][0]
    for _ in range(6):
        if victim not in cluster("status", "job")[1][0]["hosts"]:
            break
        cluster.signal_whole(signal.SIGSTOP, *HOSTS)
        try:
            wanted, pids = moments(cluster, weights), cluster.pids(victim)
            places += [limits.flip(pid, wanted, ("rw-p", "rw-s")) for pid in pids[1:2]]
        finally:
            cluster.signal_whole(signal.SIGCONT, *HOSTS)
        if not goes_on(cluster, "job"):
            break
    told = [it for it in (cluster.dir / "logs/s0.log").read_text().splitlines() if "checksum" in it or "memory" in it]
    yield any(places) and bool(told), f"bits flipped in {places} places, and the server's log tells of {len(told)}"
    yield goes_on(cluster, "job"), "it goes on"
    cluster("cancel", "job")
    saved = digests(cluster, "job")
    yield saved == own_model_on_one_host(cluster, file, len(saved)), f"{len(saved)} digests equal one host's"


SCENARIOS = [
    altered_packets_change_nothing,
    secret_of_the_pool_stays_private,
    every_key_of_a_torch_fork_is_as_documented,
    torch_optimizer_state_flips_in_memory,
]
