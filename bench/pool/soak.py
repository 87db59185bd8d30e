"""One small job for 100,000 steps: memory, files, store and restart time must stay flat.

    python3 bench/pool/soak.py /tmp/soak

It measures at each tenth of the way. Early and at the end it also kills every process, and times the restart.
"""

import argparse
import time
from pathlib import Path

from cluster import JOB, Cluster, kill, prepare_data, wait_until

MEASUREMENTS = 10


def resident_mib(process):
    """With that of its job's process, if it has one."""
    pid = process["pid"]
    pids = [pid, *Path(f"/proc/{pid}/task/{pid}/children").read_text().split()]
    sizes = (Path(f"/proc/{pid}/status").read_text().partition("RssAnon:")[2].split() for pid in pids)
    return sum(int(words[0]) for words in sizes if words) / 1024


def sizes(processes):
    """The size of each file in the processes' folders, logs aside. Files come and go meanwhile."""
    found = {}
    for process in processes:
        for path in Path(process["dir"]).rglob("*"):
            try:
                if path.is_file() and ".log" not in path.name:
                    found[path] = path.stat().st_size
            except FileNotFoundError:
                pass
    return found


def measure(cluster):
    hosts, servers = cluster.processes("host"), cluster.processes("server")
    files = sizes(hosts)
    history = sum(size for path, size in files.items() if path.suffix in (".records", ".ledgers"))
    return [
        max(map(resident_mib, hosts)),
        max(map(resident_mib, servers)),
        len(files),
        sum(sizes(servers).values()) / 2**20,
        history / 2**20,
        (sum(files.values()) - history) / 2**20,
    ]


def restart_seconds(cluster, job):
    since = time.time()
    kill(cluster.processes("host", "server"))
    step = cluster.command("status", job)[0]["saved_step"]
    wait_until(lambda: cluster.command("status", job)[0]["saved_step"] > step)
    return time.time() - since


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path, help="a new folder to work in")
    parser.add_argument("--steps", type=int, default=100_000)
    arguments = parser.parse_args()
    folder = arguments.folder.resolve()
    folder.mkdir(parents=True)
    data = prepare_data(folder / "data")
    # The spare steps leave something to restart into after the last measurement.
    (folder / "job.toml").write_text(JOB.format(steps=arguments.steps + 2000, seed=1, tokens=128, experts=8, data=data))

    print("| step | host MiB | server MiB | files | store MiB | history MiB | other files MiB | restart s |")
    print("|---:" * 8 + "|")
    with Cluster(folder / "pool", "--hosts", 3) as cluster:
        job = cluster.command("submit", folder / "job.toml", "--hosts", 3, "--no-wait")[0]["id"]
        for count in range(1, MEASUREMENTS + 1):
            step = arguments.steps * count // MEASUREMENTS
            wait_until(lambda: cluster.command("status", job)[0]["saved_step"] >= step, interval=1)
            row = measure(cluster)
            # A restart would hide a leak, so the middle of the run goes without.
            restart = f"{restart_seconds(cluster, job):.2f}" if count in (1, 2, MEASUREMENTS) else ""
            print(f"| {step} | {' | '.join(f'{figure:.4g}' for figure in row)} | {restart} |", flush=True)


if __name__ == "__main__":
    main()
