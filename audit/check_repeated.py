"""Holds a record of repeat.py against the promises, and against the targets for a pool of separate machines.

Whoever injects the faults notes each as a `fault`, with `single_host` if it takes one host and nothing else, and
notes `kills-begin` and `kills-end` around the ten minutes in which a host is killed each minute.
"""

import argparse
import copy
import itertools
import statistics
import sys

import promises
from check import judge, swinging_experts
from common import load, result
from history import History

CLEAN, SINGLE_HOST_SECONDS, LEAST_GOODPUT = "wide-0", 10, 0.9


def saved(history):
    """The steps of all jobs, in the order in which they were saved."""
    records = (record for job in history.jobs for record in history.records(job))
    return sorted(records, key=lambda record: record["saved_at"])


def waits(history):
    """From each saved step to the next, whatever their jobs, and from the last one to the end of the load."""
    moments = [record["saved_at"] for record in saved(history)]
    return list(itertools.pairwise([*moments, max(moments[-1], history.lines["load-ended"][0]["at"])]))


def longest_waits(history):
    """For each fault, the longest wait that ended after it, and no later than the wait during which the next one came."""
    faults, every = history.lines["fault"], waits(history)
    for fault, following in zip(faults, [*faults[1:], *history.lines["load-ended"]]):
        near = [end - begin for begin, end in every if fault["at"] < end and begin < following["at"]]
        own = [end - begin for begin, end in every if fault["at"] < end <= following["at"]]
        yield fault, max([near[0], *own])


def useful_tokens(record):
    dropped = sum(layer["dropped"] for layer in record["layers"])
    return record["tokens"] * (1 - dropped / sum(sum(layer["demand"]) for layer in record["layers"]))


def goodput(history, begin, end):
    inside = (record for record in saved(history) if begin < record["saved_at"] <= end)
    return sum(map(useful_tokens, inside)) / (end - begin)


def same_as_clean_run(history):
    clean = history.steps[CLEAN]
    yield (
        max(record["saved_at"] for record in clean.values()) < history.lines["fault"][0]["at"],
        "no clean run",
    )
    for line in history.lines["step"]:
        step = line["record"]["step"]
        if line["job"] != CLEAN:
            yield result(line["record"]) == result(clean[step]), f"{line['job']} step {step} differs"


def followers_see_each_step_once(history):
    for job in (line["job"] for line in history.lines["follower-ended"]):
        steps = [line["step"][0] for line in history.lines["followed"] if line["job"] == job]
        yield steps == list(range(1, history.known(job) + 1)), f"`steps {job} --follow` gave {len(steps)}"


def saves_within_30_s(history):
    """After an outage, the time counts from the moment at which the machines were told to start."""
    for begin, end in waits(history):
        begin = max([begin, *(over for out, over in history.outages() if begin < over and out < end)])
        yield end - begin <= promises.RECOVERY_SECONDS, f"nothing for {end - begin:.1f} s from {begin:.1f}"


def saves_within_10_s_of_one_host(history):
    for fault, seconds in longest_waits(history):
        if fault.get("single_host"):
            yield seconds <= SINGLE_HOST_SECONDS, f"{fault['what']}: {seconds:.1f} s"


def goodput_under_kills(history):
    clean = history.records(CLEAN)
    without = goodput(history, clean[0]["saved_at"], clean[-1]["saved_at"])
    for begin, end in zip(history.lines["kills-begin"], history.lines["kills-end"], strict=True):
        under = goodput(history, begin["at"], end["at"])
        share = under / without
        yield share >= LEAST_GOODPUT, f"{under:,.0f} of {without:,.0f} tokens/s, or {share:.1%}"


PROMISES = [
    promises.enough_copies,
    promises.never_goes_back,
    promises.never_changes,
    promises.nothing_confirmed_is_lost,
    followers_see_each_step_once,
    promises.tokens_add_up,
    promises.drops_match_log,
    promises.rerouting_is_exact,
    promises.mixtures_are_quotas,
    same_as_clean_run,
    promises.hosts_level,
    saves_within_30_s,
    saves_within_10_s_of_one_host,
    goodput_under_kills,
    promises.pause_and_cancel_hold,
    promises.requests_repeat_safely,
    promises.users_are_remembered,
    promises.metrics_show_saved_steps,
    promises.unconfirmed_shows_nothing,
    promises.power_cuts_are_real,
]


def slowed(lines, kind, seconds):
    """Moves all steps that were saved after the first such line to a later time."""
    at = next(line["at"] for line in lines if line["kind"] == kind)
    for record in (line["record"] for line in lines if line["kind"] == "step"):
        record["saved_at"] += seconds * (record["saved_at"] > at)


def change_a_digest(lines):
    next(line for line in reversed(lines) if line["kind"] == "step" and line["job"] != CLEAN)["record"][
        "digest"
    ] += "0"


# For this file's own checks, as selftest.py has for the others.
LIES = {
    same_as_clean_run: change_a_digest,
    followers_see_each_step_once: lambda lines: lines.append(
        next(it for it in lines if it["kind"] == "followed")
    ),
    saves_within_30_s: lambda lines: slowed(lines, "fault", 30),
    saves_within_10_s_of_one_host: lambda lines: slowed(lines, "fault", 10),
    goodput_under_kills: lambda lines: slowed(lines, "kills-begin", 120),
}


def catches(check, lie, lines):
    """Whether a planted lie gives a breach that the true record lacks."""
    breaches = lambda lines: {what for held, what in check(History(lines)) if not held}
    lie(false := copy.deepcopy(lines))
    return bool(breaches(false) - breaches(lines))


def describe(history):
    print(f"{len(history.calls)} requests")
    for _, what in goodput_under_kills(history):
        print("goodput under kills:", what)
    for begin, end in zip(history.lines["kills-end"], history.lines["quiet-ends"]):
        print(
            f"goodput without faults just afterwards: {goodput(history, begin['at'], end['at']):,.0f} tokens/s"
        )
    for job in filter(history.records, history.jobs):
        records = history.records(job)
        layers = [layer for record in records for layer in record["layers"]]
        ratios = [ratio for layer in (0, 1) for _, ratio in promises.busiest_hosts(records, layer)]
        seconds = [after["saved_at"] - before["saved_at"] for before, after in itertools.pairwise(records)]
        print(
            f"{job}: {len(records)} steps on {len({frozenset(layer['host_load']) for layer in layers})} sets of hosts,",
            f"{statistics.median(seconds or [0]):.2f} s a step at the median and {max(seconds, default=0):.1f} s at most,",
            f"{1 - sum(map(useful_tokens, records)) / sum(record['tokens'] for record in records):.4%} dropped,",
            f"{sum(it['rerouted'] for it in layers) / sum(sum(it['demand']) for it in layers):.4%} rerouted,",
            f"{swinging_experts('wide', records)} experts swing, busiest host {max(ratios, default=0):.3f}x,",
            f"last digest {records[-1]['digest'][:12]}",
        )
    for fault, seconds in longest_waits(history):
        print(f"{fault['what']:64} {seconds:5.1f} s")
    for line in history.lines["verify"]:
        print(f"verify {line['job']} exited with {line['code']} after {line['seconds']:.0f} s")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folders", nargs="+", help="the records of all machines")
    history = History(lines := load(*parser.parse_args().folders))
    kept = judge(history, PROMISES)
    describe(history)
    caught = sum(catches(check, lie, lines) for check, lie in LIES.items())
    print(f"{caught} of {len(LIES)} lies were caught")
    sys.exit(not kept or caught < len(LIES))
