"""The promises, each a function of a history.

Each yields `(held, what)` once for every instance that it looked at, so that a check which found nothing to look at
is told from one that passed. Limits come from the documents, and are not to be tuned to a run.
"""

import itertools
import math
from collections import Counter, defaultdict
from fractions import Fraction

from client import NO_ANSWER
from common import TARGETED, FLOODS, FORKS, LONG_JOBS, REBUILDS, SPECS, fingerprint, result, shape

BUSIEST_HOST, WINDOW, RECOVERY_SECONDS = 1.3, 100, 30
# The documents' heartbeat timeout of 4 s, and 2 s for a loaded machine to act on it.
NOTICE_SECONDS = 4 + 2
# How long the hosts are watched after a fault. No timetable does anything else to them meanwhile.
WATCH_SECONDS = 11


def setting(job, section, key, default):
    """A PyTorch model of the audit names its arguments as the built-in model names its keys."""
    table = SPECS[shape(job)].get(section, {})
    return table.get("args", table).get(key, default)


def never_goes_back(history):
    for call, status in history.statuses:
        known = history.known(status["id"], call["sent"])
        yield status["saved_step"] >= known, f"{status['id']} shown at {status['saved_step']} after {known}"
    for call in history.calls:
        if "steps" in call:
            steps, first = [step for step, _ in call["steps"]], call["after"] + 1
            whole = steps == list(range(first, first + len(steps)))
            yield (
                whole and bool(steps or history.known(call["job"], call["sent"]) < first),
                f"{call['path']} gave {steps[:9]}",
            )


def metrics_show_saved_steps(history):
    """No older than what was known before, and no newer than the first status that was asked for afterwards."""
    for line in history.lines["metrics"]:
        for job, step in line["steps"].items():
            later = (
                status["saved_step"]
                for call, status in history.statuses
                if call["sent"] > line["at"] and status["id"] == job
            )
            yield (
                history.known(job, line["sent"]) <= step <= next(later),
                f"/metrics showed {job} at {step} at {line['at']:.1f}",
            )


def never_changes(history):
    for line in history.lines["step"]:
        record = line["record"]
        yield (
            record == history.steps[line["job"]][record["step"]],
            f"{line['job']} step {record['step']} has two records",
        )
    for _, status in history.statuses:
        if step := status["saved_step"]:
            record = history.steps[status["id"]].get(step, {})
            yield (
                status["digest"] == record.get("digest"),
                f"{status['id']} step {step} was shown with another digest",
            )


def is_due(job, step):
    periods = [
        setting(job, "save", "every", 1),
        setting(job, "save", "keep_every", 0),
        SPECS[shape(job)]["steps"],
    ]
    return any(period and step % period == 0 for period in periods)


def next_save(job, step):
    return next(later for later in itertools.count(step + 1) if is_due(job, later))


def planned_changes(history, job):
    """The steps at which `job` was paused, was preempted or got other hosts."""
    hosts = {it["step"]: set(it["layers"][0]["host_load"]) for it in history.records(job)}
    steps = {step for step in hosts if hosts.get(step + 1, hosts[step]) != hosts[step]}
    for status in (it for _, it in history.statuses if it["id"] == job):
        has_moved = status["hosts"] and set(status["hosts"]) != hosts.get(status["saved_step"])
        if has_moved or status["state"] in ("paused", "queued"):
            steps.add(status["saved_step"])
    # A pause may have had one step saved, and then have been lost with its leader.
    for call in history.calls:
        if call["path"] == f"jobs/{job}/pause" and call["code"] in NO_ANSWER:
            saved = {it["saved_at"]: it["step"] for it in history.records(job) if it["saved_at"] > call["sent"]}
            steps.update([step for step in saved.values() if not is_due(job, step)][:1])
    return steps


def only_due_steps_are_saved(history):
    """With `save.every`, no answer shows a job at a step between two saves, unless a planned change came at that step."""
    planned = {job: planned_changes(history, job) for job in history.jobs}
    for _, status in history.statuses:
        job, step = status["id"], status["saved_step"]
        yield is_due(job, step) or step in planned[job], f"{job} was shown at step {step}"


def nothing_confirmed_is_lost(history):
    for call in history.calls:
        if call["code"] == 200 and (call["method"], call["path"]) == ("GET", "jobs"):
            listed = {job["id"] for job in call.get("statuses", []) + call.get("unconfirmed", [])}
            missing = [
                job for job in history.jobs if job not in listed and history.known(job, call["sent"]) >= 0
            ]
            yield not missing, f"the queue lacked {missing} at {call['at']:.1f}"
        elif "job" in call and history.known(call["job"], call["sent"]) >= 0:
            yield call["code"] != 404, f"{call['path']} was not found at {call['at']:.1f}"
    listings = {line["job"]: line["steps"] for line in history.lines["listing"]}
    for job in history.jobs:
        shown = [[record["step"], fingerprint(record)] for record in history.records(job)]
        yield (
            listings.get(job) == shown and len(shown) == history.known(job),
            f"the last listing of {job} is not what was shown",
        )


def unconfirmed_shows_nothing(history):
    """A job is listed without its step only as `unconfirmed`, with a reason and nothing that may be old, and not once all hosts are back."""
    queues = [call for call in history.calls if "unconfirmed" in call]
    for call in queues:
        for job in call["unconfirmed"]:
            bare = job.keys() == {"id", "name", "user", "submitted_at", "state", "reason"}
            yield bare and job["state"] == "unconfirmed" and bool(job["reason"]), f"the queue listed {job}"
    for _, status in history.statuses:
        if status["state"] == "unconfirmed":
            yield False, f"an unconfirmed job was shown with a step: {status}"
    yield not queues[-1]["unconfirmed"], f"{queues[-1]['unconfirmed']} stayed unconfirmed"


def followers_see_each_step_once(history):
    for job in LONG_JOBS:
        steps = [line["step"][0] for line in history.lines["followed"] if line["job"] == job]
        yield (
            steps == list(range(1, history.known(job) + 1)),
            f"`steps {job} --follow` gave {len(steps)} of {history.known(job)}",
        )


def same_as_one_host(history):
    answers = {(line["job"], line["step"]): line["result"] for line in history.lines["oracle"]}
    for line in history.lines["step"]:
        step = line["record"]["step"]
        yield (
            result(line["record"]) == answers.get((shape(line["job"]), step)),
            f"{line['job']} step {step} differs",
        )
    outputs = {line["job"]: line for line in history.lines["oracle-outputs"]}
    for line, output in itertools.product(history.lines["outputs"], ("drops", "weights")):
        yield (
            line[output] == outputs.get(shape(line["job"]), {}).get(output),
            f"the {output} of {line['job']} differ",
        )


def capacity_of(job, record, layer):
    share = Fraction(record["tokens"] * setting(job, "model", "top_k", 2), len(layer["demand"]))
    factor = setting(job, "balance", "capacity_factor", 1.25)
    return factor if factor == math.inf else math.ceil(Fraction(str(factor)) * share)


def excess(job, record, layer):
    """Each expert's demand beyond its capacity, from the job file alone."""
    capacity = capacity_of(job, record, layer)
    return [max(0, demand - capacity) for demand in layer["demand"]]


def reroutes(job):
    return setting(job, "balance", "overflow", "reroute") == "reroute"


def overflow_is_due(job, record, layer):
    """An expert that takes rerouted assignments may fill up and refuse its own, so only the least is known of those."""
    due = sum(excess(job, record, layer))
    if reroutes(job) and due > 0:
        return due <= layer["dropped"] + layer["rerouted"]
    return layer["dropped"] == due and layer["rerouted"] == 0


def tokens_add_up(history):
    for job in history.jobs:
        assignments = SPECS[shape(job)]["tokens_per_step"] * setting(job, "model", "top_k", 2)
        for record in history.records(job):
            for layer in record["layers"]:
                whole = (
                    sum(layer["demand"]) == assignments == sum(layer["host_load"].values()) + layer["dropped"]
                )
                yield whole and overflow_is_due(job, record, layer), f"{job} step {record['step']}"


def drops_match_log(history):
    marks = {}
    for call in history.calls:
        if drop_log := call.get("drop_log"):
            job, record = call["job"], history.steps[call["job"]][call["step"]]
            listed, due = Counter(drop_log["by_expert"]), True
            for index, layer in enumerate(record["layers"]):
                counts = [listed.pop(f"{index}/{expert}", 0) for expert in range(len(layer["demand"]))]
                due &= sum(counts) == layer["dropped"]
                due &= reroutes(job) or counts == excess(job, record, layer)
            same = marks.setdefault(call["path"], drop_log["mark"]) == drop_log["mark"]
            explained = set(drop_log["reasons"]) <= {"capacity"}
            yield same and due and not listed and explained and drop_log["repeats"] == 0, call["path"]


def rerouting_is_exact(history):
    """With the assignments that it received, each expert refuses just what `excess` demands. None is dropped while `top_k` experts have room."""
    drop_logs = {
        (call["job"], call["step"]): call["drop_log"] for call in history.calls if "drop_log" in call
    }
    marks = {}
    for call in history.calls:
        if (moved := call.get("rerouting")) and (drop_log := drop_logs.get((call["job"], call["step"]))):
            job, record = call["job"], history.steps[call["job"]][call["step"]]
            due = marks.setdefault(call["path"], moved["mark"]) == moved["mark"] and moved["repeats"] == 0
            due &= sum(moved["refused"].values()) == sum(layer["rerouted"] for layer in record["layers"])
            for index, layer in enumerate(record["layers"]):
                sent, received, dropped = (
                    [counts.get(f"{index}/{expert}", 0) for expert in range(len(layer["demand"]))]
                    for counts in (moved["refused"], moved["received"], drop_log["by_expert"])
                )
                offered = [own + more for own, more in zip(layer["demand"], received)]
                refused = [one + other for one, other in zip(sent, dropped)]
                due &= sum(sent) == sum(received) == layer["rerouted"]
                due &= refused == excess(job, record, {"demand": offered})
                if reroutes(job) and layer["dropped"]:
                    with_room = sum(count < capacity_of(job, record, layer) for count in offered)
                    due &= with_room < setting(job, "model", "top_k", 2)
            yield due, call["path"]


def mixtures_are_quotas(history):
    """Each source is within two sequences of its share, in every step."""
    phases, slack = SPECS["wide"]["data"]["mixture"], 2 * SPECS["wide"]["model"]["seq_len"]
    for record in (record for job in history.jobs if shape(job) == "wide" for record in history.records(job)):
        weights = [phase["weights"] for phase in phases if phase["from_step"] <= record["step"]][-1]
        due = {
            source: record["tokens"] * weight / sum(weights.values()) for source, weight in weights.items()
        }
        got = {source: counts["tokens"] for source, counts in record["sources"].items()}
        yield (
            all(abs(got.get(source, 0) - due.get(source, 0)) < slack for source in {*got, *due}),
            f"wide step {record['step']}: {got}",
        )


def busiest_hosts(records, layer):
    """For each window, the most that a host processed, over the summed means of the steps that it took part in."""
    loads, means = Counter(), Counter()
    for index, record in enumerate(records):
        for step, sign in [(record, 1)] + ([(records[index - WINDOW], -1)] if index >= WINDOW else []):
            host_load = step["layers"][layer]["host_load"]
            for host, load in host_load.items():
                loads[host] += sign * load
                means[host] += sign * sum(host_load.values()) / len(host_load)
        if index + 1 >= WINDOW:
            yield record["step"], max(loads[host] / means[host] for host in means if means[host] > 1)


def hosts_level(history):
    for job in history.jobs:
        for layer in range(setting(job, "model", "layers", 2) - setting(job, "model", "dense_layers", 0)):
            for step, ratio in busiest_hosts(history.records(job), layer):
                yield ratio <= BUSIEST_HOST, f"{job} layer {layer} up to step {step}: {ratio:.3f}x"


def stalls(history, job):
    """Stretches without a saved step, which end at an outage or when no copy can be read, and begin again afterwards.

    Time for which the scheduler or the owner kept the job waiting is taken off. It does not end a stretch, or a job that
    is paused every few seconds could never be seen to stall.
    """
    moments, waits = [record["saved_at"] for record in history.records(job)], history.waits(job)
    end = history.lines["load-ended"][0]["at"] if job in LONG_JOBS else max(moments)
    outages = history.outages() + history.without_copies(job) + history.unreadable(job)
    moments = sorted(
        moment
        for moment in [history.times[job][0], *moments, *itertools.chain(*outages), end]
        if history.times[job][0] <= moment <= end
    )
    for begin, until in itertools.pairwise(moments):
        if not any(low <= begin < high for low, high in outages):
            waited = sum(
                min(high, until) - max(low, begin) for low, high in waits if low < until and high > begin
            )
            yield begin, until - begin - waited


def recovers(history):
    for job in history.jobs:
        for begin, seconds in stalls(history, job):
            yield seconds <= RECOVERY_SECONDS, f"{job} saved nothing for {seconds:.1f} s from {begin:.1f}"
    for _, status in history.statuses:
        if status["state"] in ("queued", "stalled"):
            yield bool(status["reason"]), f"{status['id']} is {status['state']} for no reason"


def enough_copies(history):
    for census in history.censuses():
        at, contents, named, files = history.still_until(census), defaultdict(Counter), {}, {}
        for disk in census:
            named |= disk["manifests"]
            for digest, content in {(file[3], file[4]) for file in disk["files"]}:
                contents[digest][content] += 1
            files |= {digest: (job, step, kind) for job, step, kind, digest, _ in disk["files"]}

        def copies(digest):
            return max(contents[digest].values(), default=0)

        def fewest(job, wanted, needs):
            """The copies of the rarest file that a manifest needs, for the best of the wanted manifests."""
            manifests = [
                digest for digest, file in files.items() if file[::2] == (job, "manifest") and wanted(file[1])
            ]
            parts = {digest: needs(named[contents[digest].most_common(1)[0][0]]) for digest in manifests}
            return max(
                (min(map(copies, [digest, *parts[digest]])) for digest in manifests if parts[digest]),
                default=0,
            )

        def shards(parts):
            """A manifest names its shards and gradient logs first. The history that follows them is merged away as the job goes on."""
            return parts[
                : 1
                + max(
                    (
                        index
                        for index, part in enumerate(parts)
                        if part in files and files[part][2] in ("shard", "gradients")
                    ),
                    default=0,
                )
            ]

        for job in history.jobs:
            shown, due, every = (
                history.known(job, at),
                setting(job, "save", "copies", 2),
                setting(job, "save", "keep_every", 0),
            )
            if shown > 0:
                # A step's shards may go only once two later steps are saved; until then no other step stands in for it.
                following = next_save(job, shown)
                overtaken = any(
                    file[::2] == (job, "manifest") and file[1] > following for file in files.values()
                )
                found = fewest(job, lambda step: step == shown or overtaken and step > shown, list)
                # But the next step's records and drop log absorb its own, once that is saved, perhaps before any client has looked.
                if history.steps[job].get(following, {}).get("saved_at", math.inf) < at:
                    found = max(
                        found,
                        min(
                            fewest(job, lambda step: step == shown, shards),
                            fewest(job, lambda step: step == following, list),
                        ),
                    )
                yield found >= due, f"{job} step {shown} had {found} of {due} copies at {at:.1f}"
            for kept in range(every, shown, every) if every else []:
                found = fewest(job, lambda step: step == kept, shards)
                yield found >= due, f"{job} kept step {kept} had {found} of {due} copies at {at:.1f}"


def any_one_disk_may_go(history):
    """A new pool, with no store and all but one of the disks that a power cut left, has every step that had been shown, and goes on."""
    answers = {(line["job"], line["step"]): line["result"] for line in history.lines["oracle"]}
    for line in history.lines["rebuilt"]:
        job, known = line["job"], history.known(line["job"], history.lines["disks-kept"][line["cut"]]["at"])
        shown = [fingerprint(record) for record in history.records(job)[:known]]
        same = all(answers.get((shape(job), step)) == found for step, found in line["results"])
        yield (
            line["marks"][:known] == shown and same and not line["problems"],
            f"without {line['away']}, {job} has {len(line['marks'])} of {known} steps: {line['problems']}",
        )


def floods_are_answered(history):
    """A user who passes a budget or sends nonsense is told so. The other promises say whether anybody else suffered."""
    for call in history.calls:
        if call.get("flood"):
            needed = 8 if "to_step=8" in call["path"] else 1 if "verify" in call["path"] else -1
            unsaved = call["code"] == 404 and history.known("triple", call["sent"]) < needed
            yield (
                unsaved or call["code"] in (200, 202, 400, 422, *NO_ANSWER),
                f"{call['path']} gave {call['code']}",
            )


def pause_and_cancel_hold(history):
    """A `resume` that got no answer may yet arrive, so a pause within a request's 60 s of one proves nothing.

    The owner may cancel a paused job. That changes its state, but still not its step. A `cancel` that got no answer
    may have taken effect, and one that was refused must not have.
    """
    resumes = [call for call in history.calls if call["path"].endswith("/resume")]
    for order in history.calls:
        if order["code"] == 200 and order["path"].endswith(("/pause", "/cancel")) and "job" in order:
            job, until = order["job"], math.inf
            if order["path"].endswith("/pause"):
                if any(call["code"] in NO_ANSWER and 0 < order["at"] - call["sent"] < 60 for call in resumes):
                    continue
                until = min(
                    (call["sent"] for call in resumes if call["sent"] > order["at"]), default=math.inf
                )
            held = order["statuses"][0]
            cancels = [
                call for call in history.calls if call["path"] == f"jobs/{job}/cancel" and "job" in call
            ]
            cancelled = min(
                (call["sent"] for call in cancels if call["code"] in (200, *NO_ANSWER)), default=math.inf
            )
            later = [
                (call["at"], status)
                for call, status in history.statuses
                if status["id"] == job and order["at"] < call["sent"] and call["at"] < until
            ]
            moved = [
                status
                for at, status in later
                if status["saved_step"] != held["saved_step"]
                or status["state"] not in (held["state"], *(["cancelled"] if at > cancelled else []))
            ]
            yield (
                not moved,
                f"{order['path']} answered at {order['at']:.1f} with step {held['saved_step']}, then {moved[:1]}",
            )


def requests_repeat_safely(history):
    for call in history.calls:
        if call["method"] != "GET" and not call.get("forbidden") and not call.get("flood"):
            gone = call["method"] == "DELETE" and call["code"] == 404
            cancelled = call["code"] == 409 and call["at"] > history.lines["load-ended"][0]["at"]
            forking = "fork" in call and call["code"] == 202
            held = call["code"] in (200, 204, *NO_ANSWER) or gone or cancelled or forking
            yield held, f"{call['method']} {call['path']} gave {call['code']} {call.get('answer')}"
    submitted = {call["job"] for call in history.calls if (call["method"], call["path"]) == ("POST", "jobs")}
    submitted |= {call["fork"] for call in history.calls if "fork" in call}
    yield submitted == set(history.jobs), f"submitted {sorted(submitted)}, but the pool has {history.jobs}"


def strangers_are_refused(history):
    for call in history.calls:
        if call.get("forbidden") and call["code"] not in NO_ANSWER:
            yield (
                call["code"] in (401, 403, 404),
                f"{call['user']} got {call['code']} for {call['method']} {call['path']}",
            )


def users_are_remembered(history):
    for call in history.calls:
        if call["user"] != "admin" and not call.get("forbidden") and call["code"] not in NO_ANSWER:
            yield (
                call["code"] not in (401, 403),
                f"{call['user']} got {call['code']} for {call['path']} at {call['at']:.1f}",
            )


def finishes(history):
    yield bool(history.lines["finished"]), "the recorder did not finish"
    last = {status["id"]: status for _, status in history.statuses}
    verified = {line["job"]: line for line in history.lines["verify"]}
    for job in history.jobs:
        yield (
            last[job]["state"] == ("cancelled" if job in LONG_JOBS else "done"),
            f"{job} ended {last[job]['state']}",
        )
        yield verified.get(job, {}).get("code") == 0, f"verify: {verified.get(job)}"
    for call in history.calls:
        if call["path"] == "hosts" and call["code"] == 200 and not call.get("watching"):
            back = {host["id"] for host in call["answer"] if host["state"] == "idle"}
            yield len(back) == len(history.censuses()[-1]), f"only {sorted(back)} were taken back"


def host_lists(history, begin, end):
    """Each list of the hosts that was asked for and given in that time."""
    for call in history.calls:
        if call.get("watching") and call["code"] == 200 and begin <= call["sent"] and call["at"] <= end:
            yield call["at"], {host["id"]: host for host in call["answer"]}


def healthy_hosts_stay_up(history):
    for fault in history.lines["fault"]:
        for at, hosts in (
            host_lists(history, fault["at"], fault["at"] + WATCH_SECONDS) if fault["spared"] else []
        ):
            dropped = [name for name in fault["spared"] if hosts[name]["state"] == "down"]
            yield not dropped, f"{at - fault['at']:.1f} s after {fault['what']}, {dropped} were down"


def silence_is_noticed(history):
    for fault in history.lines["fault"]:
        if fault["silent"]:
            looks = list(host_lists(history, fault["at"] + NOTICE_SECONDS, fault["at"] + WATCH_SECONDS))
            yield bool(looks), f"no list of hosts was given after {fault['what']}"
            for at, hosts in looks:
                missed = [name for name in fault["silent"] if hosts[name]["state"] != "down"]
                yield not missed, f"{at - fault['at']:.1f} s after {fault['what']}, {missed} were not down"


def power_cuts_are_real(history):
    """A check of the audit itself."""
    for cut in history.lines["power-cut"]:
        yield cut["synced"] and not cut["unsynced"], f"the canaries of {cut}"


PROMISES = [
    enough_copies,
    never_goes_back,
    never_changes,
    nothing_confirmed_is_lost,
    followers_see_each_step_once,
    tokens_add_up,
    drops_match_log,
    rerouting_is_exact,
    mixtures_are_quotas,
    same_as_one_host,
    hosts_level,
    recovers,
    pause_and_cancel_hold,
    requests_repeat_safely,
    strangers_are_refused,
    users_are_remembered,
    metrics_show_saved_steps,
    finishes,
    unconfirmed_shows_nothing,
    *([only_due_steps_are_saved] if FORKS else []),
    *([any_one_disk_may_go] if REBUILDS else []),
    *([floods_are_answered] if FLOODS else []),
    *([healthy_hosts_stay_up, silence_is_noticed] if TARGETED else []),
    *([power_cuts_are_real] if TARGETED or REBUILDS else []),
]
