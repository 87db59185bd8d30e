"""Takes a host from a pass on whole layers, lets another event overlap that, and checks every saved step.

    python3 audit/outliving.py PROGRAM SEED FOLDER [--kind KIND] [--seconds N] [--first PATTERN] [--second PATTERN]

A round's first event falls in a drawn part of a step, and the next ones follow within 0.02 to 5 s. Its verdict shows
the `recomputed_microbatches` of its steps. The last checks are those of midstep.py. With `--earlier`, that build
begins the job and gives the answers, half of the hosts are upgraded at once, and the others when they restart, or for the last third.
It exits with 1 if a promise was broken, or if no step outlived a host.
"""

import argparse
import json
import os
import re
import sys
import textwrap
import time
import tomllib
from contextlib import ExitStack
from pathlib import Path

from midstep import FAULTS, JOB, Fault, Record, fault, last_checks, objects, planned_notice, saves
from pool import Node, now, sh
from spot import RECOVERY, crash
from spot_pool import PATIENCE, SpotPool, Verdicts, draw, matching, pool_parser, within
from whole_layers import COMMON, KINDS, WHOLE, check_other_jobs

LONG: dict[str, list[object]] = {
    "hosts": [9, 10, 11],
    "min_hosts": [3],
    "tokens_per_step": [3072],
    "parallelism.microbatch_tokens": [64],
    "model.layers": [2, 3],
    "balance.capacity_factor": [0.95, 1.0, 1.01, 1.02, 1.05, 1.25],
    "parallelism.partition_tokens": [512, 1024, 3072],
    "save.copies": [3],
}
LONG_KINDS: dict[str, dict[str, list[object]]] = KINDS | {
    "wide": KINDS["wide"] | {"tokens_per_step": [7680], "parallelism.partition_tokens": [1280, 7680]},
    "rescaled": {"optimizer.clip_norm": [1e-7], "optimizer.eps": [1e-14], "model.dense_layers": [0]},
    "bursts": {
        "data.order": ["sequential"],
        "model.experts": [8],
        "model.dense_layers": [0],
        "optimizer.lr": [0.0003],
        "save.every": [1],
        "balance.capacity_factor": [2.0],
        "balance.count_lag": [0],
        "balance.slices": [1],
        "parallelism.partition_tokens": [512],
    },
    "conversations": {},
    "deep": {
        "hosts": [7],
        "model.layers": [4],
        "model.dense_layers": [0],
        "model.experts": [6],
        "model.shared_experts": [0],
        "model.tie_embeddings": [True],
        "save.every": [1],
        "balance.capacity_factor": [0.95],
        "balance.overflow": ["reroute"],
        "balance.count_lag": [2],
        "parallelism.partition_tokens": [512],
        "parallelism.recompute": [False],
    },
    "families": {
        "model.family": ["gpt_oss", "qwen3_next", "gemma4"],
        "model.dense_layers": [0],
        "model.layers": [4],
    },
}
ALARMS = re.compile(r"panicked|quarantin| ERROR |step was refused")


@fault
def host_restarts_at_once(pool: SpotPool, host: Node, undo: ExitStack) -> None:
    crash(host)
    host.start()


@fault
def one_link_fails_one_way(pool: SpotPool, host: Node, undo: ExitStack) -> None:
    links = [draw.sample([host, draw.choice([it for it in pool.hosts if it is not host])], 2)]
    pool.cut(links)
    undo.callback(pool.cut, links, -1)


@fault
def notice_is_cut_short(pool: SpotPool, host: Node, undo: ExitStack) -> None:
    if host.process:
        host.process.terminate()
    time.sleep(draw.choice([0.02, 0.1, 0.4]))
    crash(host)


@fault
def spot_hosts_die(pool: SpotPool, host: Node, undo: ExitStack) -> None:
    crash(*draw.sample(pool.spot, draw.choice([2, 3, len(pool.spot)])))


@fault
def spot_hosts_get_notice(pool: SpotPool, host: Node, undo: ExitStack) -> None:
    for it in draw.sample(pool.spot, draw.choice([2, 3, len(pool.spot)])):
        planned_notice(pool, it, undo)


@fault
def owner_turns_whole_layers_off(pool: SpotPool, host: Node, undo: ExitStack) -> None:
    pool.submit(JOB, "parallelism.whole_layers=false")
    undo.callback(pool.submit, JOB, WHOLE)


@fault
def administrator_sets_limits(pool: SpotPool, host: Node, undo: ExitStack) -> None:
    """They must still hold after whatever else the round does."""
    weight, cap, reserved = draw.randint(2, 99), draw.randint(7, 11), draw.randint(3, 6)
    pool.must("user", "set", "admin", f"--weight={weight}", f"--max-hosts={cap}")
    pool.must("reserve", JOB, f"--hosts={reserved}")
    pool.record("limits", limits=[weight, cap, reserved])
    undo.callback(check_limits, pool)


def check_limits(pool: SpotPool) -> None:
    due = next(line["limits"] for line in reversed(pool.lines) if "limits" in line)
    user = next(it for it in objects(pool.must("user", "list")) if it["user"] == "admin")
    shown = [user["weight"], user["max_hosts"], pool.ask("GET", f"jobs/{JOB}")[1]["reserved_hosts"]]
    assert shown == due, f"the weight, the cap and the reservation are {shown}, and not {due}"
    assert within(RECOVERY, lambda: len(pool.ask("GET", f"jobs/{JOB}")[1]["hosts"]) <= due[1]), "over its cap"


def prepare(pool: SpotPool, source: Path) -> None:
    data, template = pool.root / "data", Path(__file__).resolve().parents[1] / "examples/chat_template.jinja"
    flags = f"--vocab 300 --chat-template {template}" if source.suffix == ".jsonl" else "--vocab 256"
    sh(f"rm -r {data}; {pool.program} data prepare {data} --source text={source} {flags}")


def write_bursts(pool: SpotPool) -> None:
    """Read in order, it floods two experts in every ninth step, so that a pass without a capacity is redone."""
    text = (path := pool.root / "data.txt").read_text()
    path.write_text(("a" * 3072).join(textwrap.wrap(text, 8 * 3072)))
    prepare(pool, path)


def write_conversations(pool: SpotPool) -> None:
    """Only their answers have a loss."""
    parts, path = textwrap.wrap((pool.root / "data.txt").read_text(), 12), pool.root / "talk.jsonl"
    lines = (
        {"prompt": one, "completion": other} for one, other in zip(parts[::2], parts[1::2], strict=False)
    )
    path.write_text("".join(json.dumps(line) + "\n" for line in lines))
    prepare(pool, path)


TEXTS = {"bursts": write_bursts, "conversations": write_conversations}


def steps_after(pool: SpotPool, step: int) -> list[Record]:
    return list(pool.ask("GET", f"jobs/{JOB}/steps?after={step}")[1]["steps"])


def upgrade_what_the_job_needs(pool: SpotPool, step: int) -> None:
    """A job uses the hosts of one release. If neither has its `min_hosts` left, it rightly waits for the operator."""

    def waits() -> bool:
        return (
            "until the pool is upgraded" in str((shown := pool.status(JOB)).get("reason"))
            and not shown["hosts"]
        )

    if within(RECOVERY, lambda: pool.step(JOB) > step or waits()) and waits():
        pool.upgrade(*set(pool.stable) - pool.upgraded)


def play(pool: SpotPool, first: list[Fault], second: list[Fault], aims: list[int]) -> tuple[bool, str]:
    """At most one stable host is harmed, which three copies allow beside any spot hosts.

    `aims` are the steps, of two passes each, in which the next rounds fall.
    """
    assert within(PATIENCE, lambda: pool.has_copies(JOB)), "the copies are not replaced"
    pool.stores[0].back_up()
    saves(pool, 1)
    aim = aims.pop(0) if aims else 0
    while pool.step(JOB) < aim - 1:
        saves(pool, 1)
    before = pool.step(JOB)
    last = steps_after(pool, before - 1)[0]
    working = {host for layer in last["layers"] for host in layer["host_load"]}
    hosts = [it for it in pool.spot if pool.ids[it] in working] or pool.spot
    hosts = draw.sample(hosts, min(len(hosts), draw.choice([1, 2, 2, 2, 3])))
    if draw.random() < 0.25:
        hosts[draw.randrange(len(hosts))] = draw.choice([pool.stable[0], draw.choice(pool.stable)])
    part = draw.uniform(*draw.choice([(0, 0.15), (0.15, 0.7), (0.15, 0.7), (0.7, 1.05)]))
    wait, names = part * (2 if aim else 1) * min(sum(last["seconds"].values()), 15), list[str]()
    with ExitStack() as undo:
        for host in hosts:
            time.sleep(wait)
            action = draw.choice(second if names else first)
            names.append(f"+{wait:.2f} {action.__name__} {host.name}")
            pool.record("fault", names[-1])
            pool.upgraded.add(host)
            action(pool, host, undo)
            wait = 0.02 * 250 ** draw.random()
        began, step = now(), pool.step(JOB)
        if pool.program != pool.earlier:
            upgrade_what_the_job_needs(pool, step)
        seconds = now() - began + saves(pool, int(pool.step(JOB) == step))
        seconds = max(seconds, saves(pool, 1))
    pool.start()
    assert pool.await_hosts(), "the hosts do not come back"
    again = [it["recomputed_microbatches"] for it in steps_after(pool, before)]
    at = time.strftime("%T")
    return seconds < RECOVERY, f"{at} after {before}: {', '.join(names)}: {seconds:.1f} s, recomputed {again}"


def upgrade(pool: SpotPool, nodes: list[Node]) -> None:
    pool.program = pool.later
    pool.upgrade(*nodes)
    assert pool.await_hosts(), "the upgraded hosts do not come back"


def run(pool: SpotPool, options: argparse.Namespace) -> Verdicts:
    first, second = matching(options.first, FAULTS), matching(options.second, FAULTS)
    seconds, end, aims = options.seconds, now() + options.seconds, [9, 17] * (options.kind == "bursts")
    pool.submit(JOB, *[WHOLE] * (pool.earlier == pool.later))
    pool.await_first_step(JOB)
    for host in pool.hosts:
        host.back_up()
    if pool.earlier != pool.later:
        upgrade(pool, pool.servers + draw.sample(pool.hosts, len(pool.hosts) // 2))
        while now() < end - seconds / 3:
            yield play(pool, first, matching("^(?!.*(layout|layers|limits))", second), aims)
        upgrade(pool, pool.hosts)
        pool.submit(JOB, WHOLE)
    while now() < end:
        yield play(pool, first, second, aims)
    yield from check_other_jobs(pool)
    pool.program = pool.earlier
    saves(pool, 1)
    time.sleep(0.5)
    host_restarts_at_once(pool, draw.choice(pool.spot), ExitStack())
    yield from last_checks(pool, "cancel")
    logs = [line for it in pool.logs.glob("[hs]*.log") for line in it.read_text().splitlines()]
    alarms = list(filter(ALARMS.search, logs))
    yield not alarms, f"no step was refused, and no process panicked or logged an error {alarms[:3]}"
    redone = {int(it) for it in re.findall(r"redoing the step .* step=(\d+)", "\n".join(logs))}
    print("Redone for their scales or their capacity:", *sorted(redone))
    records = objects(pool.must("steps", JOB))
    microbatch = tomllib.loads(pool.job_file.read_text())["parallelism"]["microbatch_tokens"]
    kept = sum(0 < it["recomputed_microbatches"] < it["tokens"] // microbatch for it in records)
    yield bool(kept), f"{kept} interrupted steps kept some of their microbatches"


def set_up(parser: argparse.ArgumentParser) -> tuple[SpotPool, argparse.Namespace]:
    parser.add_argument("--kind", choices=LONG_KINDS, default="tiny")
    parser.add_argument("--seconds", type=int, default=120, help="after which no round begins")
    parser.add_argument("--first", default="host|notice|link|process", help="a pattern for the events' names")
    parser.add_argument("--second", default="", help="the same for a round's later events")
    options = parser.parse_args()
    pool = SpotPool(options, 4, 7, mixed=True)
    if options.kind in TEXTS:
        TEXTS[options.kind](pool)
    os.environ.setdefault(
        "TRIMTAB_LOG", "info,step=debug,trimtab_train::step=debug,trimtab_train::dealing=debug"
    )
    pool.narrow_links(pool.mbit)
    keys = {key: draw.choice(values) for key, values in (COMMON | LONG | LONG_KINDS[options.kind]).items()}
    if options.kind == "families":
        del keys["model.shared_experts"]
    pool.write_job(keys | {"seed": options.seed})
    return pool, options


if __name__ == "__main__":
    pool, options = set_up(pool_parser(__doc__))
    sys.exit(pool.play(run(pool, options)))
