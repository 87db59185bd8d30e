"""Jobs that bring their own PyTorch model: workers die and hang, and other users' code attacks the pool.

They need a `python3` with torch and transformers on the PATH, and bubblewrap.
"""

import json
import os
import signal
import socket
import subprocess
import time
from pathlib import Path

from machine import descendants
from promises import BUSIEST_HOST, busiest_hosts

from .cluster import HOSTS
from .hosts import file_server, restart_seeing

REPOSITORY = Path(__file__).resolve().parents[2]
MODEL = (REPOSITORY / "audit/jobs/fifth/model/model.py").read_text()
STOCK = (REPOSITORY / "examples/models/stock/model.py").read_text()
ARGUMENTS = "layers = 2, hidden = 16, experts = 7, top_k = 2"
MIXTRAL = """family = "Mixtral", hidden_size = 24, num_hidden_layers = 2, num_attention_heads = 3, num_key_value_heads = 1, \
num_local_experts = 9, num_experts_per_tok = 3, intermediate_size = 20"""
# The attack begins once the loss has fallen, so it passes the client's check and the self-test, and is met again at every retry.
ATTACK = """
import os, sys, time
honest_loss = loss
def loss(model, inputs, targets):
    losses = honest_loss(model, inputs, targets)
    if losses[targets != -100].mean() < 5:
{}
    return losses
"""


def write_job(cluster, job, code=MODEL, arguments=ARGUMENTS, more=""):
    folder = cluster.folder / f"job-{job}"
    (folder / "model").mkdir(parents=True)
    (folder / "model/model.py").write_text(code)
    (folder / "job.toml").write_text(f"""
        name = "{job}"
        steps = 60
        tokens_per_step = 960
        hosts = 2
        model = {{ code = "model", seq_len = 20, args = {{ {arguments} }} }}
        balance.capacity_factor = 1.02
        optimizer.schedule = "constant"
        eval.tokens = 400
        data.path = "{cluster.pool}/data"
        {more}""")
    return folder / "job.toml"


def as_user(cluster, token, *arguments):
    environment = {**os.environ, "TRIMTAB_URL": cluster.layout["url"], "TRIMTAB_TOKEN": token}
    command = [cluster.pool / "trimtab", *arguments, "--json"]
    return subprocess.run(command, env=environment, capture_output=True, text=True)


def submit(cluster, token, job_file, *flags):
    job = job_file.parent.name.removeprefix("job-")
    done = as_user(cluster, token, "submit", job_file, f"--id={job}", "--no-wait", *flags)
    assert done.returncode == 0, done.stderr


def new_user(cluster, name):
    return cluster("user", "add", name)[1][0]["token"]


def wait(cluster, job, wanted):
    """Python takes long to start, so this is more patient than `Cluster.until`."""
    for _ in range(6):
        status = cluster.until(job, lambda status: wanted(status) or status["state"] == "failed")
        if wanted(status) or status["state"] == "failed":
            break
    return status


def ended(cluster, job):
    return wait(cluster, job, lambda status: status["state"] == "done")


def digests(cluster, job):
    return [step["digest"] for step in cluster("steps", job)[1]]


def one_host(cluster, job_file, steps):
    flags = [
        f"--dir={job_file.parent / 'clean'}",
        "--hosts=1",
        "--threads=2",
        f"--set=steps={steps}",
        "--json",
    ]
    output = subprocess.run([cluster.pool / "trimtab", "run", job_file, *flags], capture_output=True).stdout
    return [json.loads(line)["digest"] for line in output.splitlines()]


def hosts_of(cluster, job):
    return [host["id"] for host in cluster("hosts")[1] if host["job"] == job]


def goes_on(cluster, job, steps=6):
    saved = cluster("status", job)[1][0]["saved_step"]
    return (
        wait(cluster, job, lambda status: status["saved_step"] > saved + steps)["saved_step"] > saved + steps
    )


def last_worker(cluster, host):
    return descendants(cluster.processes[host]["pid"])[-1]


def torch_data_hangs_from_the_start(cluster):
    """No host has a usual step time yet, and all of a job's own computing is in processes that the host does not time."""
    with file_server(cluster, cluster.pool / "data") as (server, mount):
        restart_seeing(cluster, "h2", mount, cluster.pool / "data")
        time.sleep(3)
        server.send_signal(signal.SIGSTOP)
        submit(cluster, new_user(cluster, "ada"), write_job(cluster, "job"), "--hosts=5", "--set=steps=100000")
        yield goes_on(cluster, "job"), "it trains"
        yield "h2" not in hosts_of(cluster, "job"), "without the host whose data hangs"
        causes = [recovery["cause"] for recovery in cluster("status", "job")[1][0]["recoveries"]]
        yield len(causes) == 1 and "on h2" in causes[0], f"which was found once: {causes}"


def torch_workers_die_and_hang(cluster):
    job_file = write_job(cluster, "job", more="torch.timeout_seconds = 60")
    submit(cluster, new_user(cluster, "ada"), job_file, "--hosts=3", "--set=steps=100000")
    yield goes_on(cluster, "job"), "it trains"
    for number in (signal.SIGKILL, signal.SIGHUP, signal.SIGKILL, signal.SIGSTOP):
        os.kill(last_worker(cluster, hosts_of(cluster, "job")[0]), number)
        began = time.time()
        yield (
            goes_on(cluster, "job"),
            f"it goes on {time.time() - began:.0f} s after {number.name} to a worker",
        )
    host = hosts_of(cluster, "job")[0]
    workers = descendants(cluster.processes[host]["pid"])
    cluster.kill(host)
    yield goes_on(cluster, "job"), "and after its host is killed"
    left = [pid for pid in workers if descendants(pid) or Path(f"/proc/{pid}/exe").exists()]
    yield not left, f"the host's {len(workers)} processes died with it"
    cluster("pause", "job")
    saved = digests(cluster, "job")
    yield saved == one_host(cluster, job_file, len(saved)), f"{len(saved)} digests equal one host's"


def torch_fork_outlives_parent_and_store(cluster):
    """A stock model. The code's folder, the parent, the metadata store and a disk are all gone before the fork trains."""
    token, job_file = new_user(cluster, "ada"), write_job(cluster, "job", STOCK, MIXTRAL, "save.every = 4")
    clean = one_host(cluster, job_file, 40)
    submit(cluster, token, job_file, "--set=steps=18")
    (job_file.parent / "model/model.py").unlink()
    yield ended(cluster, "job")["state"] == "done", "the parent is done"
    codes = [
        as_user(cluster, token, *command).returncode
        for command in (
            ["fork", "job", "--id=longer", "--set=steps=40", "--hosts=3", "--no-wait"],
            ["delete", "job"],
        )
    ]
    cluster.kill("s0", *HOSTS)
    for name in ("s0", "h0"):
        cluster.replace_disk(name)
    cluster.start("s0", *HOSTS)
    yield codes == [0, 0] and ended(cluster, "longer")["state"] == "done", f"the fork finishes: {codes}"
    yield len(clean) == 40 and digests(cluster, "longer") == clean, "with the 40 digests of one host"
    yield cluster("verify", "longer")[0] == 0, "verify passes"
    cluster("export", "longer", cluster.folder / "model")
    yield (cluster.folder / "model/code/model.py").read_text() == STOCK, "the export has the code"


def torch_tiny_batch_is_level(cluster):
    """Three experts on two hosts, with so few rows each that there is little to spill."""
    job_file = write_job(cluster, "job", arguments="layers = 2, hidden = 16, experts = 3, top_k = 1")
    submit(cluster, new_user(cluster, "ada"), job_file, "--set=steps=100", "--set=tokens_per_step=240")
    ended(cluster, "job")
    steps = cluster("steps", "job")[1]
    busiest = max(ratio for layer in (0, 1) for _, ratio in busiest_hosts(steps, layer))
    yield busiest <= BUSIEST_HOST, f"the busiest host has {busiest:.3f}x the mean"


def hostile_code_is_confined(cluster):
    """The code reports through its traceback what it could reach. Outside the sandbox, the same attempts all succeed."""
    listener = socket.create_server(("127.0.0.1", 0))
    marker, host = cluster.folder / "escaped", cluster.processes["h0"]
    attempts = {
        "token": f"open('{cluster.dir}/cluster.json').read()",
        "checkpoints": f"os.listdir('{host['dir']}')[0]",
        "data": f"open('{cluster.pool}/data/dataset.json').read()",
        "passwords": "open('/etc/passwd').read()",
        "network": f"__import__('socket').create_connection({listener.getsockname()}, 2)",
        "signal": f"os.kill({host['pid']}, 0)",
        "memory": f"open('/proc/{host['pid']}/mem', 'rb')",
        "write": f"open('{marker}', 'w')",
        "environment": "os.close(os.open(os.__file__, os.O_WRONLY))",
        "mount": "1 / (os.system('unshare --mount true') == 0)",
    }
    prying = f"""
import os
def reached():
    found = []
    for name, attempt in {attempts!r}.items():
        try:
            eval(attempt)
            found.append(name)
        except Exception:
            pass
    return found
"""
    exec(prying, outside := {})
    yield outside["reached"]() == list(attempts), f"all {len(attempts)} attempts succeed outside the sandbox"
    marker.unlink()
    attack = ATTACK.format("        raise RuntimeError(f'reached {reached()}' + chr(27) + '[2J')")
    submit(cluster, new_user(cluster, "eve"), write_job(cluster, "prying", MODEL + prying + attack))
    status = ended(cluster, "prying")
    yield "reached []" in status["reason"] and not marker.exists(), f"none inside: {status['reason'][-50:]!r}"
    yield chr(27) not in status["reason"], "the traceback has no control characters"
    token = new_user(cluster, "bo")
    seen = json.dumps([cluster.ask(token, path) for path in ("jobs", "jobs/prying", "hosts")])
    yield "prying" in seen and "reached" not in seen, "another user sees the job, and not its traceback"
    codes = [cluster.ask(token, f"jobs/prying/{path}")[0] for path in ("export/code", "logs", "report")]
    yield codes == [403] * 3, f"nor its code, log or job file: {codes}"


def survives(cluster, attack, limits=""):
    """Another user trains the built-in model on the same five hosts meanwhile."""
    cluster.submit("bystander", "steps=100000", "optimizer.schedule=constant")
    code = MODEL + ATTACK.format("".join(f"        {line}\n" for line in attack.splitlines()))
    submit(cluster, new_user(cluster, "eve"), write_job(cluster, "hostile", code, more=limits))
    status = ended(cluster, "hostile")
    yield status["state"] == "failed", f"it is {status['state']}: {(status['reason'] or '')[-90:]!r}"
    yield goes_on(cluster, "bystander"), "the other user's job goes on"
    states = [host["state"] for host in cluster("hosts")[1]]
    alive = all(Path(f"/proc/{cluster.processes[host]['pid']}/exe").exists() for host in HOSTS)
    yield alive and set(states) <= {"idle", "busy"}, f"no host is lost or blamed: {states}"
    cluster("pause", "bystander")
    steps = cluster("steps", "bystander", timeout=120)[1]
    longest = max(after["saved_at"] - before["saved_at"] for before, after in zip(steps, steps[1:]))
    yield longest <= 30, f"its longest stall was {longest:.1f} s"
    yield cluster("verify", "bystander")[0] == 0, "and verify passes"


def hostile_code_hoards_memory(cluster):
    return survives(cluster, "hoard = b'x' * 2**31; time.sleep(30)", "torch.memory_mib = 1500")


def hostile_code_fills_tmp(cluster):
    attack = "for n in range(32): open(f'/tmp/{n}', 'wb').write(bytes(2**26))\ntime.sleep(30)"
    return survives(cluster, attack, "torch.memory_mib = 1500")


def hostile_code_forks(cluster):
    return survives(cluster, "for _ in range(150): os.fork() or time.sleep(600)\ntime.sleep(30)")


def hostile_code_kills_itself(cluster):
    """It looks like an operator's kill, which is forgiven."""
    return survives(cluster, "os.kill(os.getpid(), 9)")


def hostile_code_sends_noise(cluster):
    attack = """for fd in range(3, 64):
    try: os.write(fd, os.urandom(4096))
    except OSError: pass"""
    return survives(cluster, attack, "torch.timeout_seconds = 60")


def hostile_code_is_random(cluster):
    return survives(cluster, "losses = losses * (1 + os.urandom(1)[0] / 256)")


def hostile_code_gives_nan(cluster):
    return survives(cluster, "losses = losses * float('nan')")


SCENARIOS = [
    torch_data_hangs_from_the_start,
    torch_workers_die_and_hang,
    torch_fork_outlives_parent_and_store,
    torch_tiny_batch_is_level,
    hostile_code_is_confined,
    hostile_code_hoards_memory,
    hostile_code_fills_tmp,
    hostile_code_forks,
    hostile_code_kills_itself,
    hostile_code_sends_noise,
    hostile_code_is_random,
    hostile_code_gives_nan,
]
