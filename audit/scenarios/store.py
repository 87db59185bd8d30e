"""The metadata store is lost, or goes back in time."""

import re
import signal
import time

from .cluster import HOSTS, brief, one_host, paused_at
from .saves import saves


def confirmed(queue):
    return all(state != "unconfirmed" for state, _, _ in queue.values())


def store_is_lost(cluster):
    """A pause meets a step that is written but not yet committed only now and then, so many jobs are paused."""
    for job in ("cancelled", "deleted", *(f"paused{number}" for number in range(16))):
        cluster.submit(job, "steps=5000")
        paused_at(cluster, job, 3)
    cluster.submit("waiting", "hosts=9", "min_hosts=9")
    for order in (("cancel", "cancelled"), ("cancel", "deleted"), ("delete", "deleted")):
        cluster(*order)
    before = brief(cluster("queue")[1])
    cluster.kill("s0")
    cluster.replace_disk("s0")
    cluster.start("s0")
    after = brief(cluster("queue")[1])
    yield (
        after == before and confirmed(before),
        f"the first queue after the store is lost is the last before: {sorted(before.items() ^ after.items())}",
    )


def store_is_lost_between_saves(cluster):
    """Each job changes its `save.every` as it runs, so the hosts' files have several strides. Four are paused, and two meet the loss running."""
    jobs = {f"job{number}": (number + 2, 9 - number) for number in range(6)}
    for job, strides in jobs.items():
        for stride in strides:
            cluster.submit(job, "steps=5000", "hosts=2", f"save.every={stride}")
            saved = cluster("status", job)[1][0]["saved_step"]
            cluster.until(job, lambda status: status["saved_step"] > saved + stride)
        cluster("pause", job)
    for job in list(jobs)[:2]:
        cluster("resume", job)
    time.sleep(3)
    before = {job: cluster("steps", job)[1] for job in jobs}
    cluster.kill("s0")
    cluster.replace_disk("s0")
    cluster.start("s0")
    time.sleep(3)
    after = {job: cluster("steps", job)[1] for job in jobs}
    yield (
        all(before[job] and after[job][: len(before[job])] == before[job] for job in jobs),
        f"no record is lost or changed: {[len(steps) for steps in before.values()]}",
    )
    yield all(after[job] == before[job] for job in list(jobs)[2:]), "the paused jobs have not moved"
    clean = one_host(cluster, max(map(len, after.values())), "steps=5000")
    yield (
        all([step["digest"] for step in steps] == clean[: len(steps)] for steps in after.values()),
        "every digest equals one host's",
    )


def server_returns_first(cluster, old, bystanders=False):
    """The server has an old or empty disk, and the hosts that know better are back only 20 s later.

    Bystanders are hosts that never ran the job. They come back with the server.
    """
    cluster.submit("job", "steps=5000", f"hosts={2 if bystanders else 5}")
    first = paused_at(cluster, "job", 3)
    if old:
        cluster.snapshot("s0")
    cluster("resume", "job")
    before = paused_at(cluster, "job", first["saved_step"] + 10)
    job_hosts = (
        {host for step in cluster("steps", "job")[1] for host in step["layers"][0]["host_load"]}
        if bystanders
        else HOSTS
    )
    cluster.kill("s0", *HOSTS)
    cluster.replace_disk("s0")
    cluster.start("s0", *(host for host in HOSTS if host not in job_hosts))
    code, shown = cluster("status", "job", timeout=20)
    yield (
        code in (None, 1) or brief(shown) == brief([before]),
        f"no answer rather than a stale one: {brief([before])}, then exit {code} {brief(shown)}",
    )
    cluster.start(*job_hosts)
    after = cluster.until("job", lambda status: status["saved_step"] >= before["saved_step"])
    yield after.get("digest") == before["digest"], "the saved step is back once the hosts are"


def old_server_returns_first(cluster):
    return server_returns_first(cluster, old=True)


def empty_server_returns_first(cluster):
    return server_returns_first(cluster, old=False)


def old_server_and_bystanders(cluster):
    return server_returns_first(cluster, old=True, bystanders=True)


def empty_server_and_bystanders(cluster):
    return server_returns_first(cluster, old=False, bystanders=True)


def old_store_and_one_witness(cluster):
    """The hosts that come back know that the store is old, but never ran the job, and so cannot say how far it got."""
    cluster.submit("job", "steps=5000", "hosts=2")
    first = cluster.until("job", lambda status: status["saved_step"] >= 3)
    cluster.signal(signal.SIGSTOP, "s0")
    cluster.snapshot("s0")
    cluster.signal(signal.SIGCONT, "s0")
    cluster("user", "add", "ada")
    shown = cluster.until("job", lambda status: status["saved_step"] >= first["saved_step"] + 40)[
        "saved_step"
    ]
    job_hosts = {host for step in cluster("steps", "job")[1] for host in step["layers"][0]["host_load"]}
    cluster.kill("s0", *HOSTS)
    cluster.replace_disk("s0")
    cluster.start("s0")
    for returning in (
        [host for host in HOSTS if host not in job_hosts],
        sorted(job_hosts)[:1],
        sorted(job_hosts)[1:],
    ):
        cluster.start(*returning)
        seen, deadline = set(), time.time() + 15
        while time.time() < deadline:
            seen |= cluster.saved_steps("job")
            time.sleep(0.2)
        yield (
            min(seen, default=shown) >= shown,
            f"with {returning} back, no route shows less than step {shown}: {min(seen, default=None)}",
        )
    yield bool(seen), "it answers once all are back"


def etcd_kept_all(cluster):
    """Users outlive the store, so only the servers' logs tell etcd's memory from the hosts'."""
    logs = "".join(path.read_text() for path in (cluster.dir / "logs").glob("s?.log"))
    return "leading" in logs and not re.search(
        "metadata store (was lost or )?has gone back", logs
    ), "no server had to mend the store"


def request_recovery(cluster):
    """It does not wait, so that the time which recovery takes counts against the scenario's own limits."""
    assert cluster("recover-etcd", "--no-wait")[0] == 0


def etcd_member_forgets(cluster, old):
    """Only e0 and e1 know of a user. Then e0 is away, e1 has forgotten, and e1 with e2 would be a majority."""
    if old:
        cluster.snapshot("e1")
    cluster.kill("e2")
    yield cluster("user", "add", "ada")[0] == 0, "two members are enough"
    cluster.kill("e0", "e1")
    cluster.replace_disk("e1")
    cluster.start("e1", "e2")
    for returning in (None, "e0"):
        if returning:
            cluster.start(returning)
        code, users = cluster("user", "list", timeout=60 if returning else 25)
        knows = any(user["user"] == "ada" for user in users)
        yield (
            knows or (not returning and code != 0),
            f"with {returning or 'nobody'} back who knows: exit {code}, {users}",
        )
    yield etcd_kept_all(cluster)


def old_etcd_member(cluster):
    return etcd_member_forgets(cluster, old=True)


def empty_etcd_member(cluster):
    return etcd_member_forgets(cluster, old=False)


def etcd_member_dies_while_another_catches_up(cluster):
    """A learner has no vote, so the pool may wait for the dead member. It must go on once that is back, and lose nothing."""
    cluster.submit("job", "steps=50000")
    is_caught = False
    for learner, victim in ("e0", "e1"), ("e1", "e2"), ("e2", "e0"):
        log = cluster.dir / "logs" / f"{learner}.log"
        shown = cluster.until("job", lambda status: status["saved_step"] >= 3)["saved_step"]
        records = cluster("steps", "job")[1][:shown]
        cluster.kill(learner)
        cluster.replace_disk(learner)
        start = log.stat().st_size
        cluster.start(learner)
        assert is_logged(log, start, b"no vote until it has caught up")
        cluster.signal_whole(signal.SIGKILL, victim)
        is_caught |= b"caught up, and voting" not in log.read_bytes()[start:]
        time.sleep(8)
        cluster.start(victim)
        began, went_on = time.time(), saves(cluster, 2)
        seconds = time.time() - began
        yield went_on and seconds <= 30, f"steps are saved {seconds:.1f} s after {victim} is back"
        yield cluster("steps", "job")[1][:shown] == records, f"the {shown} steps that were shown are the same"
        yield is_logged(log, start, b"caught up, and voting"), f"{learner} votes again"
    yield is_caught, "a member was killed before the learner voted"
    yield etcd_kept_all(cluster)


def is_logged(log, start, words):
    deadline = time.time() + 60
    while words not in log.read_bytes()[start:] and time.time() < deadline:
        time.sleep(0.005)
    return words in log.read_bytes()[start:]


def outdate_the_store(cluster, stores, ignorant):
    """Gives orders of every kind that the snapshots of `stores` and the `ignorant` hosts never hear of, and kills the pool at once."""
    tokens = {user: cluster("user", "add", user)[1][0]["token"] for user in ("kept", "revoked")}
    for job in ("cancelled", "deleted", "advanced"):
        cluster.submit(job, "steps=5000")
        paused_at(cluster, job, 3)
    for name in stores:
        cluster.signal(signal.SIGSTOP, name)
        cluster.snapshot(name)
        cluster.signal(signal.SIGCONT, name)
    cluster.up(5)
    cluster("resume", "advanced")
    step = paused_at(cluster, "advanced", cluster("status", "advanced")[1][0]["saved_step"] + 5)["saved_step"]
    cluster.kill(*ignorant)
    cluster.submit("new", "hosts=9", "min_hosts=9")
    for order in (("pause", "new"), ("cancel", "cancelled"), ("cancel", "deleted"), ("delete", "deleted")):
        assert cluster(*order)[0] == 0, order
    tokens["added"] = cluster("user", "add", "added")[1][0]["token"]
    queue = brief(cluster("queue")[1])
    assert (
        confirmed(queue)
        and queue["advanced"][1] == step
        and cluster.ask(cluster.layout["token"], "users/revoked", "DELETE", timeout=30)[0] == 200
    )
    cluster.kill(*(name for name in cluster.processes if name not in ignorant))
    return tokens, queue


def only_withholds(answer, queue):
    """Whether every job is listed, either as it is or with no step and no state."""
    shown = brief(answer)
    return shown.keys() == queue.keys() and all(
        shown[job] in (queue[job], ("unconfirmed", None, None)) for job in queue
    )


def watch(cluster, tokens, queue, seconds, enough=None):
    """Asks as each user, again and again. Returns the wrong answers, and how many were right."""
    wrong, right, deadline = set(), 0, time.time() + seconds
    while time.time() < deadline and right != enough:
        for user, token in {**tokens, "admin": cluster.layout["token"]}.items():
            code, answer = cluster.ask(token, "jobs")
            if code == 401 if user == "revoked" else code == 200 and brief(answer) == queue:
                right += 1
            elif code not in (0, 429, 503) and not (
                code == 200 and user != "revoked" and only_withholds(answer, queue)
            ):
                wrong.add(f"{user}: {code} {answer and sorted(brief(answer).items() ^ queue.items())}")
            if right == enough:
                break
        time.sleep(0.1)
    return sorted(wrong), right


def orders_outlive(cluster, old, stores=("s0",)):
    """Two hosts of five miss the orders, and come back first. The rest follow one by one. Then the store is lost again."""
    tokens, queue = outdate_the_store(cluster, stores if old else (), HOSTS[:2])
    for name in stores:
        cluster.replace_disk(name)
    cluster.start(*(name for name in cluster.processes if name not in HOSTS[2:]))
    if old and "e0" in stores:
        request_recovery(cluster)
    for returning, seconds in ((None, 25), ("h2", 12), ("h3", 6)):
        cluster.start(*filter(None, [returning]))
        wrong, right = watch(cluster, tokens, queue, seconds)
        yield (
            not wrong,
            f"with {returning or 'only the ignorant'} back, no stale job, user or token: {right} right, {wrong}",
        )
    cluster.start("h4")
    wrong, right = watch(cluster, tokens, queue, 45, enough=40)
    yield not wrong and right == 40, f"with all back, every order stands: {right} right, {wrong}"
    cluster.kill(*stores)
    for name in stores:
        cluster.replace_disk(name)
    cluster.start(*stores)
    wrong, right = watch(cluster, tokens, queue, 60, enough=40)
    yield not wrong and right == 40, f"and after the store is lost once more: {right} right, {wrong}"
    if "e0" in stores:
        yield not etcd_kept_all(cluster)[0], "the servers' logs tell of it"


def orders_outlive_old_store(cluster):
    return orders_outlive(cluster, old=True)


def orders_outlive_empty_store(cluster):
    return orders_outlive(cluster, old=False)


def orders_outlive_old_etcd(cluster):
    return orders_outlive(cluster, old=True, stores=("e0", "e1", "e2"))


def orders_outlive_empty_etcd(cluster):
    return orders_outlive(cluster, old=False, stores=("e0", "e1", "e2"))


def orders_outlive_small_pool(cluster):
    """The old store is from a time when the two ignorant hosts were the whole pool."""
    return orders_outlive(cluster, old=True)


def two_etcd_disks_are_lost(cluster):
    token = cluster("user", "add", "ada")[1][0]["token"]
    cluster.submit("job", "steps=5000")
    queue = brief([paused_at(cluster, "job", 3)])
    time.sleep(2)  # Until the third member has it too.
    cluster.kill("e0", "e1", "e2")
    for name in ("e0", "e2"):
        cluster.replace_disk(name)
    cluster.start("e0", "e1", "e2")
    request_recovery(cluster)
    wrong, right = watch(cluster, {"ada": token}, queue, 60, enough=10)
    yield not wrong and right == 10, f"the third disk is restored as a new cluster: {right} right, {wrong}"
    yield etcd_kept_all(cluster)


def hosts_are_forgotten(cluster):
    """The leader is lost together with most hosts, and those are gone for good."""
    token = cluster("user", "add", "ada")[1][0]["token"]
    cluster.kill("s0", *HOSTS[:3])
    cluster.start("s0")
    wrong, right = watch(cluster, {"ada": token}, {}, 15)
    yield not wrong and not right, f"the next leader waits: {right} answers, {wrong}"
    codes = [cluster("drain", host, "--forget")[0] for host in HOSTS[:3]]
    yield codes == [0, 0, 0], f"the administrator can forget them meanwhile: {codes}"
    cluster.submit("job", "steps=5")
    yield (
        cluster.until("job", lambda status: status["state"] == "done").get("saved_step") == 5,
        "and the pool trains again",
    )
    yield cluster.ask(token, "jobs")[0] == 200, "with its users"


def one_job_is_unconfirmed(cluster):
    """The store goes back, and only the hosts that ran one of two jobs stay away."""
    token = cluster.layout["token"]
    cluster.submit("away", "steps=50000", "hosts=2")
    cluster.until("away", lambda status: status["saved_step"] >= 3)
    cluster.submit("here", "steps=5", "hosts=2")
    here = cluster.until("here", lambda status: status["state"] == "done")
    cluster.signal(signal.SIGSTOP, "s0")
    cluster.snapshot("s0")
    cluster.signal(signal.SIGCONT, "s0")
    cluster("user", "add", "ada")
    first = cluster("status", "away")[1][0]
    shown = cluster.until("away", lambda status: status["saved_step"] >= first["saved_step"] + 40)[
        "saved_step"
    ]
    job_hosts = {host for step in cluster("steps", "away")[1] for host in step["layers"][0]["host_load"]}
    cluster.kill("s0", *HOSTS)
    cluster.replace_disk("s0")
    cluster.start("s0", *(host for host in HOSTS if host not in job_hosts))
    queue = {job["id"]: job for job in cluster("queue")[1]}
    away = queue.get("away", {})
    bare = away.keys() == {"id", "name", "user", "submitted_at", "state", "reason"}
    yield bare and away["state"] == "unconfirmed", f"the queue lists it bare: {away}"
    yield (
        "here" in queue and brief([queue["here"]]) == brief([here]),
        f"and the other as it was: {queue.get('here')}",
    )
    codes = [
        cluster.ask(token, f"jobs/away{route}", timeout=30)[0]
        for route in ("", "/steps", "/report", "/timeline")
    ]
    yield (
        codes == [503] * 4 and b'id="away"' not in cluster.metrics(),
        f"its own routes give {codes}, and /metrics leaves it out",
    )
    cluster.start(*job_hosts)
    yield (
        cluster.until("away", lambda status: True).get("saved_step", 0) >= shown,
        "it is confirmed once they are back",
    )


def many_hosts_leave(cluster):
    """Drained together, then forgotten together. Neither a new leader nor an empty store brings them back, or waits for them."""
    cluster.submit("job", "steps=12")
    done = cluster.until("job", lambda status: status["state"] == "done")
    yield cluster("drain", *HOSTS[:3])[0] == 0, "three hosts of five are drained at once"
    cluster.kill(*HOSTS[:3])
    yield cluster("drain", *HOSTS[:3], "--forget")[0] == 0, "and forgotten at once"
    for disk in ("its own", "an empty"):
        cluster.kill("s0")
        if disk == "an empty":
            cluster.replace_disk("s0")
        cluster.start("s0")
        queue, hosts = brief(cluster("queue")[1]), [host["id"] for host in cluster("hosts")[1]]
        yield (
            queue == brief([done]) and hosts == HOSTS[3:] and cluster("verify", "job")[0] == 0,
            f"a leader with {disk} store lists {hosts}, and the job is whole",
        )


SCENARIOS = [
    store_is_lost,
    old_server_returns_first,
    empty_server_returns_first,
    old_server_and_bystanders,
    empty_server_and_bystanders,
    old_store_and_one_witness,
    old_etcd_member,
    empty_etcd_member,
    etcd_member_dies_while_another_catches_up,
    two_etcd_disks_are_lost,
    orders_outlive_old_store,
    orders_outlive_empty_store,
    orders_outlive_old_etcd,
    orders_outlive_empty_etcd,
    orders_outlive_small_pool,
    hosts_are_forgotten,
    one_job_is_unconfirmed,
    many_hosts_leave,
    store_is_lost_between_saves,
]
