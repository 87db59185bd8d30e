"""Takes a host from a pass on whole layers, lets another event overlap that, and checks every saved step.

    python3 audit/outliving.py PROGRAM SEED FOLDER [--kind KIND] [--seconds N] [--first PATTERN] [--second PATTERN]

A round's first event falls in a drawn part of a step, and the next ones follow within 0.02 to 5 s. Its verdict shows
the `recomputed_microbatches` of its steps. The last checks are those of midstep.py. With `--earlier`, that build
begins the job and gives the answers, half of the hosts are upgraded at once, and the others when they restart, or for the last third.
It exits with 1 if a promise was broken, or if no step outlived a host.
"""

import json
import os
import re
import sys
import textwrap
import time
import tomllib
import traceback
from contextlib import ExitStack
from functools import partial
from pathlib import Path

from midstep import FAULTS, JOB, Fault, Record, draw, fault, last_checks, objects, saves
from pool import Node, begin, new_parser, now, sh
from spot import PATIENCE, RECOVERY, crash, narrow_links
from spot_pool import SpotPool, Verdicts, report, within
from whole_layers import COMMON, KINDS, WHOLE, LayersPool, submit, verifies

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


class LargerPool(LayersPool):
    spot_count = 7
    host_flags: tuple[str, ...] = ()
    microbatch: int
    aims: list[int]
    """The steps, of two passes each, in which the first rounds fall."""

    def argv(self, node: Node) -> list[str]:
        return [*super().argv(node), *self.host_flags * (node in self.hosts)]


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
    notice = next(it for it in FAULTS if it.__name__ == "planned_notice")
    for it in draw.sample(pool.spot, draw.choice([2, 3, len(pool.spot)])):
        notice(pool, it, undo)


@fault
def owner_turns_whole_layers_off(pool: SpotPool, host: Node, undo: ExitStack) -> None:
    submit(pool, "--set=parallelism.whole_layers=false")
    undo.callback(submit, pool, WHOLE)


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


def upgrade_what_the_job_needs(pool: LargerPool, step: int) -> None:
    """A job uses the hosts of one release. If neither has its `min_hosts` left, it rightly waits for the operator."""

    def waits() -> bool:
        return (
            "until the pool is upgraded" in str((shown := pool.status(JOB)).get("reason"))
            and not shown["hosts"]
        )

    if within(RECOVERY, lambda: pool.step(JOB) > step or waits()) and waits():
        for host in set(pool.stable) - pool.upgraded:
            host.kill()
            pool.upgraded.add(host)
            host.start()


def play(pool: LargerPool, first: list[Fault], second: list[Fault]) -> tuple[bool, str]:
    """At most one stable host is harmed, which three copies allow beside any spot hosts."""
    assert within(PATIENCE, lambda: pool.has_copies(JOB)), "the copies are not replaced"
    pool.stores[0].back_up()
    saves(pool, 1)
    aim = pool.aims.pop(0) if pool.aims else 0
    while pool.step(JOB) < aim - 1:
        saves(pool, 1)
    before = pool.step(JOB)
    last = steps_after(pool, before - 1)[0]
    working = {host for layer in last["layers"] for host in layer["host_load"]}
    hosts = [it for it in pool.spot if it.name in working] or pool.spot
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


def upgrade(pool: LargerPool, nodes: list[Node]) -> None:
    pool.program = pool.later
    for node in nodes:
        node.kill()
        pool.upgraded.add(node)
        node.start()
    assert pool.await_hosts(), "the upgraded hosts do not come back"


def run(pool: LargerPool, first: list[Fault], second: list[Fault], seconds: float) -> Verdicts:
    try:
        end = now() + seconds
        pool.begin_recording()
        submit(pool, *[WHOLE] * (pool.earlier == pool.later))
        assert within(PATIENCE, lambda: pool.step(JOB)), f"it does not begin: {pool.command('queue')}"
        for host in pool.hosts:
            host.back_up()
        if pool.earlier != pool.later:
            upgrade(pool, pool.servers + draw.sample(pool.hosts, len(pool.hosts) // 2))
            while now() < end - seconds / 3:
                yield play(
                    pool, first, [it for it in second if not re.search("layout|layers|limits", it.__name__)]
                )
            upgrade(pool, pool.hosts)
            submit(pool, WHOLE)
        while now() < end:
            yield play(pool, first, second)
        for job in pool.jobs - {JOB}:
            assert within(PATIENCE, lambda: pool.step(JOB) >= max(map(pool.step, pool.jobs))), "it hangs"
            yield within(RECOVERY, partial(verifies, pool, job)), f"{job} is whole"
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
        kept = sum(0 < it["recomputed_microbatches"] < it["tokens"] // pool.microbatch for it in records)
        yield bool(kept), f"{kept} interrupted steps kept some of their microbatches"
    except AssertionError:
        yield False, traceback.format_exc(limit=-2)
    finally:
        pool.end_recording()


def main() -> bool:
    parser = new_parser(__doc__)
    parser.add_argument("--kind", choices=LONG_KINDS, default="tiny")
    parser.add_argument("--seconds", type=int, default=120, help="after which no round begins")
    parser.add_argument("--first", default="host|notice|link|process", help="a pattern for the events' names")
    parser.add_argument("--second", default="", help="the same for a round's later events")
    parser.add_argument("--set", action="append", default=[], help="a key of the job, in place of its draw")
    parser.add_argument("--host-flag", action="append", default=[], help="such as --memory-mib=200")
    parser.add_argument("--earlier", type=Path, help="the build that begins the job")
    parser.add_argument("--mbit", type=int, default=10_000, help="narrows each host's link")
    options = begin(parser, draw)
    pool = LargerPool(
        (options.earlier or options.program).resolve(), options.program.resolve(), options.folder
    )
    if options.kind in TEXTS:
        TEXTS[options.kind](pool)
    pool.aims = [9, 17] * (options.kind == "bursts")
    os.environ.setdefault(
        "TRIMTAB_LOG", "info,step=debug,trimtab_train::step=debug,trimtab_train::dealing=debug"
    )
    narrow_links(pool, options.mbit)
    pool.host_flags = tuple(options.host_flag)
    keys = {key: draw.choice(values) for key, values in (COMMON | LONG | LONG_KINDS[options.kind]).items()}
    if options.kind == "families":
        del keys["model.shared_experts"]
    pool.write_job(keys | {"seed": options.seed}, options.set)
    pool.microbatch = tomllib.loads(pool.job_file.read_text())["parallelism"]["microbatch_tokens"]
    first, second = (
        [it for it in FAULTS if re.search(pattern, it.__name__)]
        for pattern in (options.first, options.second)
    )
    return report(run(pool, first, second, options.seconds))


if __name__ == "__main__":
    sys.exit(main())
