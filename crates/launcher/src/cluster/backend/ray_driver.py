"""Runs trimtab hosts as Ray tasks, for ray.rs.

Reads one request a line: {"id", "argv", "log", "cpus", "machine"}. Writes [id, exit status] when a host ends.
The request `null` kills every host, and ends the driver. Any other end of the driver is their notice.
With the argument `machines`, it only prints the name of each machine that is up.
"""

import contextlib
import json
import os
import signal
import subprocess
import sys

import ray
from ray.util.scheduling_strategies import In, NodeAffinitySchedulingStrategy, NodeLabelSchedulingStrategy

MARKET_LABEL = "ray.io/market-type"
DRAINING_POLL_S = 1
KILLS_AWAITED_S = 10
tasks = {}


def is_draining(node_id):
    """Ray only marks a node that is about to be preempted. Its own libraries ask in this way, for want of a public one."""
    try:
        return node_id in ray._private.state.state.get_draining_nodes()
    except (AttributeError, ray.exceptions.RayError):
        return False


@ray.remote(max_retries=0)  # Whether to restart is the supervisor's decision.
def host(argv, log, cpus):
    # Ray enforces no limit on a task, so the host keeps to the same share of its node's memory as of its processors.
    node_id = ray.get_runtime_context().get_node_id()
    resources = next(node["Resources"] for node in ray.nodes() if node["NodeID"] == node_id)
    share = {"TRIMTAB_MEMORY_BYTES": str(int(resources.get("memory", 0) * cpus / resources["CPU"]))}
    # Ray cancels a task through this handler, which a Ray that a script has started in the background lacks.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    with open(log, "ab") as output:
        # The pipe closes when this worker ends, which is the host's notice. Ray kills a worker's children and its process
        # group, so the host is a grandchild in a session of its own.
        shell = subprocess.Popen(
            ["sh", "-c", '"$@"; exit $?', "sh", *argv],
            env={**share, **os.environ, "TRIMTAB_NOTICE_AT_END_OF_INPUT": "1"},
            stdin=subprocess.PIPE,
            stdout=output,
            stderr=output,
            start_new_session=True,
        )
    try:
        while True:
            with contextlib.suppress(subprocess.TimeoutExpired):
                return shell.wait(DRAINING_POLL_S)
            if is_draining(node_id):
                shell.stdin.close()
    except KeyboardInterrupt:
        os.killpg(shell.pid, signal.SIGKILL)
        raise


def report(host_id, status):
    os.write(sys.stdout.fileno(), json.dumps([host_id, status]).encode() + b"\n")


def placement(machine):
    """Any machine, spread out so that copies have somewhere to go; or the named one; or None if that is down."""
    if machine is None:
        return "SPREAD"
    nodes = [node for node in ray.nodes() if node["Alive"] and node["NodeManagerHostname"] == machine]
    ids = [node["NodeID"] for node in nodes]
    if len(ids) <= 1:
        return NodeAffinitySchedulingStrategy(ids[0], soft=False) if ids else None
    # Any node of the machine that has room will do. Versions of Ray differ in what they call the label with a node's id.
    label = next(label for label, value in nodes[0]["Labels"].items() if value == ids[0])
    return NodeLabelSchedulingStrategy(hard={label: In(*ids)})


def submit(request):
    strategy = placement(request["machine"])
    if strategy is None:
        print(f"{request['id']} has its disk on {request['machine']}, which is down", file=sys.stderr)
        report(request["id"], 1)
        return
    options = {"name": f"trimtab-{request['id']}", "num_cpus": request["cpus"], "scheduling_strategy": strategy}
    task = host.options(**options)
    if strategy == "SPREAD" and "--spot" not in request["argv"]:
        # The first spot node may join while the host waits. Versions of Ray without selectors refuse the option.
        with contextlib.suppress(ValueError):
            task = host.options(**options, label_selector={MARKET_LABEL: "!spot"})
    tasks[request["id"]] = task.remote(request["argv"], request["log"], request["cpus"])
    outcome = tasks[request["id"]].future()

    def ended(_):
        if outcome.exception():
            print(request["id"], outcome.exception(), file=sys.stderr)
        report(request["id"], 1 if outcome.exception() else outcome.result())

    outcome.add_done_callback(ended)


ray.init(address=os.environ.get("RAY_ADDRESS", "auto"), log_to_driver=False)
if sys.argv[1:] == ["machines"]:
    print(*(node["NodeManagerHostname"] for node in ray.nodes() if node["Alive"]), sep="\n")
    sys.exit()
for request in map(json.loads, sys.stdin):
    if request is None:
        for task in tasks.values():
            ray.cancel(task)
        ray.wait(list(tasks.values()), num_returns=len(tasks), timeout=KILLS_AWAITED_S)
        break
    submit(request)
