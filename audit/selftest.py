"""Shows that the checker can fail: plants one lie at a time in a real record, and demands more breaches of its promise.

Every promise has at least one lie.
"""

import argparse
import copy
import pickle
import sys

import promises
from common import TARGETED, FLOODS, FORKS, REBUILDS, load
from history import History


def last(lines, kind, **fields):
    return next(line for line in reversed(lines) if line["kind"] == kind and fields.items() <= line.items())


def record(lines):
    return last(lines, "step", job="lossy")["record"]


def add(mapping, key, amount):
    mapping[key] += amount


def lose_a_copy(lines, kind):
    """Leaves one copy of one file of the newest step of `lossy`, in the last census."""
    files = [(disk, file) for disk in History(lines).censuses()[-1] for file in disk["files"]]
    step = record(lines)["step"]
    digest = next(file[3] for _, file in files if file[:3] == ["lossy", step, kind])
    for disk, file in [(disk, file) for disk, file in files if file[3] == digest][1:]:
        disk["files"].remove(file)


def overload_a_host(lines):
    """On a busy machine the job may have saved less than one window, so its last step is repeated until it has."""
    newest = History(lines).records("wide")[-1]
    for step in range(newest["step"] + 1, promises.WINDOW + 1):
        lines.append({**last(lines, "step", job="wide"), "record": {**copy.deepcopy(newest), "step": step}})
    for step in History(lines).records("wide")[:100]:
        loads = step["layers"][0]["host_load"]
        loads[min(loads)] *= 3


def stall(lines):
    add(last(lines, "load-ended"), "at", 3600)


def stall_around_a_pause(lines):
    """Adds a job that saves nothing for 40 s, for 4 of which it is paused."""
    order, step = last(lines, "call", path="jobs/triple/cancel", code=200), last(lines, "step", job="triple")
    began = order["at"] + 3600
    for second, state in (0, "running"), (18, "paused"), (22, "paused"), (23, "running"):
        status = {**order["statuses"][0], "id": "extra", "state": state}
        lines.append({**order, "job": "extra", "at": began + second, "statuses": [status]})
    for number, at in (1, began), (2, began + 40):
        lines.append({**step, "job": "extra", "at": at, "record": {"step": number, "saved_at": at}})


def stall_while_reads_hang(lines, reason, saves=(0, 40)):
    """Adds a job that gives `reason` while one of its hosts is gone and another's reads hang, and then stalls for 40 s."""
    order, step = last(lines, "call", path="jobs/triple/cancel", code=200), last(lines, "step", job="triple")
    began, hosts = order["at"] + 3600, ["gone", "hung"]
    for second, state, why in (0, "running", None), (5, "stalled", reason):
        status = {**order["statuses"][0], "id": "extra", "state": state, "reason": why, "hosts": hosts}
        lines.append({**order, "job": "extra", "at": began + second, "statuses": [status]})
    lines.append({"kind": "copies-unreadable", "at": began + 1, "hosts": hosts})
    lines.append({"kind": "copies-readable", "at": began + 34})
    for number, second in enumerate(saves, 1):
        at = began + second
        lines.append({**step, "job": "extra", "at": at, "record": {"step": number, "saved_at": at}})


def out_of_reach(host):
    return f"the manifest of step 1, and so every expert, is out of reach (host {host} cannot be reached: timeout)"


def misreport(lines, part, **fields):
    """Changes the hosts that play a part in the first fault, in every list."""
    names = next(line for line in lines if line["kind"] == "fault")[part]
    for line in lines:
        for host in line["answer"] if line.get("watching") and line["code"] == 200 else []:
            if host["id"] in names:
                host.update(fields)


def withhold(lines, **fields):
    queue = next(line for line in lines if line.get("statuses") and "unconfirmed" in line)
    job = {key: queue["statuses"][0][key] for key in ("id", "name", "user", "submitted_at")}
    queue["unconfirmed"].append({**job, "state": "unconfirmed", "reason": "hosts are away", **fields})


def show_a_skipped_step(lines):
    """Shows a job at a step that was saved only together with the next."""
    steps = (it["record"] for it in lines if it["kind"] == "step" and it["job"] == "lossy")
    saved_at = {it["step"]: it["saved_at"] for it in steps}
    skipped = max(step for step in saved_at if saved_at[step] == saved_at.get(step + 1))
    last(lines, "call", path="jobs/lossy/cancel", code=200)["statuses"][0]["saved_step"] = skipped


def obey_a_refused_cancel(lines):
    """Adds a job that is paused, and then shown as cancelled although its `cancel` was refused."""
    order = last(lines, "call", path="jobs/triple/cancel", code=200)
    calls = [("/pause", 200, ["paused"]), ("/cancel", 409, []), ("", 200, ["cancelled"])]
    for at, (path, code, states) in enumerate(calls, int(order["at"]) + 3600):
        statuses = [{**order["statuses"][0], "id": "extra", "state": state} for state in states]
        lines.append(
            {
                **order,
                "job": "extra",
                "path": f"jobs/extra{path}",
                "code": code,
                "sent": at,
                "at": at + 0.5,
                "statuses": statuses,
            }
        )


def last_rerouting(lines):
    """Of a finished job, whose drop log was read too."""
    return next(line for line in reversed(lines) if "rerouting" in line and line["job"].startswith("short"))


def move_a_refusal(lines):
    """The totals stay right, but the wrong expert is said to have refused an assignment."""
    refused = last_rerouting(lines)["rerouting"]["refused"]
    refused["0/0"], refused["0/1"] = refused.get("0/0", 0) + 1, refused.get("0/1", 0) - 1


LIES = [
    ("rerouting_is_exact", move_a_refusal),
    ("rerouting_is_exact", lambda lines: add(last_rerouting(lines)["rerouting"], "repeats", 1)),
    ("enough_copies", lambda lines: lose_a_copy(lines, "shard")),
    ("enough_copies", lambda lines: lose_a_copy(lines, "records")),
    (
        "never_goes_back",
        lambda lines: add(last(lines, "call", path="jobs", code=200)["statuses"][0], "saved_step", -1),
    ),
    (
        "never_changes",
        lambda lines: lines.append(
            {**last(lines, "step", job="lossy"), "record": {**record(lines), "saved_at": 0}}
        ),
    ),
    ("nothing_confirmed_is_lost", lambda lines: last(lines, "listing")["steps"].pop()),
    ("nothing_confirmed_is_lost", lambda lines: last(lines, "call", path="jobs", code=200)["statuses"].pop()),
    ("followers_see_each_step_once", lambda lines: lines.append(last(lines, "followed"))),
    ("tokens_add_up", lambda lines: add(record(lines)["layers"][0], "dropped", 1)),
    (
        "drops_match_log",
        lambda lines: add(next(line for line in lines if "drop_log" in line)["drop_log"], "repeats", 1),
    ),
    (
        "drops_match_log",
        lambda lines: next(line for line in lines if "drop_log" in line)["drop_log"]["reasons"].append(""),
    ),
    ("same_as_one_host", lambda lines: add(record(lines), "digest", "0")),
    ("same_as_one_host", lambda lines: add(last(lines, "outputs"), "weights", "0")),
    (
        "mixtures_are_quotas",
        lambda lines: add(
            next(iter(last(lines, "step", job="wide")["record"]["sources"].values())), "tokens", 128
        ),
    ),
    ("hosts_level", overload_a_host),
    ("recovers", stall),
    ("recovers", stall_around_a_pause),
    ("recovers", lambda lines: stall_while_reads_hang(lines, out_of_reach("healthy"))),
    ("recovers", lambda lines: stall_while_reads_hang(lines, "the metadata store is out of reach")),
    ("recovers", lambda lines: stall_while_reads_hang(lines, "data was lost: no host has a good copy")),
    ("recovers", lambda lines: stall_while_reads_hang(lines, out_of_reach("hung"), saves=(0, 8, 48))),
    (
        "pause_and_cancel_hold",
        lambda lines: add(
            last(lines, "call", path="jobs/triple/cancel", code=200)["statuses"][0], "saved_step", -1
        ),
    ),
    (
        "requests_repeat_safely",
        lambda lines: last(lines, "call", method="POST", path="jobs").update(code=500),
    ),
    ("pause_and_cancel_hold", obey_a_refused_cancel),
    ("strangers_are_refused", lambda lines: last(lines, "call", user="stranger").update(code=200)),
    ("users_are_remembered", lambda lines: last(lines, "call", user="bo").update(code=401)),
    (
        "metrics_show_saved_steps",
        lambda lines: add(
            next(line["steps"] for line in lines if line["kind"] == "metrics" and "wide" in line["steps"]),
            "wide",
            9999,
        ),
    ),
    ("finishes", lambda lines: last(lines, "verify").update(code=1)),
    ("unconfirmed_shows_nothing", lambda lines: withhold(lines, state="running")),
    ("unconfirmed_shows_nothing", lambda lines: withhold(lines, digest="0")),
]
if FORKS:
    LIES += [("only_due_steps_are_saved", show_a_skipped_step)]
if REBUILDS:
    LIES += [
        ("any_one_disk_may_go", lambda lines: add(last(lines, "rebuilt", job="wide")["marks"], 0, "0")),
        ("any_one_disk_may_go", lambda lines: add(last(lines, "rebuilt", job="wide")["results"][-1], 1, "0")),
    ]
if FLOODS:
    LIES += [("floods_are_answered", lambda lines: last(lines, "call", flood=True).update(code=500))]
if TARGETED:
    LIES += [
        ("healthy_hosts_stay_up", lambda lines: misreport(lines, "spared", state="down")),
        ("silence_is_noticed", lambda lines: misreport(lines, "silent", state="busy")),
    ]
if TARGETED or REBUILDS:
    LIES += [("power_cuts_are_real", lambda lines: last(lines, "power-cut").update(unsynced=True))]


def breaches(name, lines):
    return sum(not held for held, _ in getattr(promises, name)(History(lines)))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folders", nargs="+", help="as for check.py")
    truth = load(*parser.parse_args().folders)
    assert {name for name, _ in LIES} == {promise.__name__ for promise in promises.PROMISES}
    frozen, missed = pickle.dumps(truth), []
    for name, lie in LIES:
        lie(lines := pickle.loads(frozen))
        if breaches(name, lines) <= breaches(name, truth):
            missed.append(name)
    print(f"{len(LIES) - len(missed)} of {len(LIES)} lies were caught", *missed)
    stall_while_reads_hang(lines := pickle.loads(frozen), out_of_reach("hung"))
    assert breaches("recovers", lines) == breaches("recovers", truth), "a stall without a copy was blamed"
    sys.exit(bool(missed))
