"""Cases that freeze, cut off or restore nodes while orders are given, in the pools of ../pool.py."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

from known_issues.support import PROGRAM, racy
from orders import job_file
from pool import Pool, isolate, now


def start(**layout):
    pool = Pool(PROGRAM, "/run/logs", **layout)
    pool.start()
    assert pool.await_hosts(), "the pool did not start"
    return pool


def until(pool, path, test, patience=90):
    """The first answer of 200 that passes the test, or None."""
    end = now() + patience
    while now() < end:
        status, answer = pool.ask("GET", path, patience=0)
        if status == 200 and test(answer):
            return answer
        time.sleep(0.05)


def train(pool, id, steps=100_000, shape="drop", token=None):
    """Submits a job, and waits until it is done if it is short, or else until it has saved five steps."""
    assert pool.ask("POST", "jobs", {"id": id, "job_file": job_file(shape, steps, name=id)}, token)[0] == 200
    assert (
        line := until(pool, f"jobs/{id}", lambda line: line["saved_step"] >= (steps if steps < 100 else 5))
    ), "the job did not train"
    return line


def add_user(pool, name, digit):
    return pool.ask("POST", "users", {"user": name, "secret": digit * 64})[1]["token"]


def restart_with_store(pool, old):
    """The servers and the store stop, and come back with the store's backup or with no store."""
    for server in pool.servers:
        server.kill()
    pool.store_goes_back(old)
    pool.start_store(old)
    for server in pool.servers:
        server.start()


def holders(pool, test):
    return [host for host in pool.hosts if any(map(test, host.files()))]


@racy
def A1():
    """One host of six freezes, orders are confirmed, and then the store is lost. The frozen host is restarted."""
    pool = start(store="own", hosts=6)
    train(pool, "deleted", 10)
    for id in "resumed", "cancelled", "paused":
        train(pool, id)
    pool.ask("POST", "jobs/resumed/pause")
    time.sleep(3)
    orders = {
        id: ("POST", f"jobs/{id}/{order}")
        for id, order in {"resumed": "resume", "cancelled": "cancel", "paused": "pause"}.items()
    }
    orders |= {"deleted": ("DELETE", "jobs/deleted")}
    orders |= {
        f"new{n}": ("POST", "jobs", {"id": f"new{n}", "job_file": job_file("drop", 10)}) for n in range(4)
    }
    pool.hosts[0].freeze()
    with ThreadPoolExecutor(8) as workers:
        statuses = dict(
            zip(orders, workers.map(lambda order: pool.ask(*order, timeout=30)[0], orders.values()))
        )
    assert set(statuses.values()) <= {200, 204}, statuses
    for node in (
        *pool.servers,
        pool.hosts[0],
    ):  # The leader would write the files at once if it saw the host die.
        node.kill()
    restart_with_store(pool, old=False)
    pool.start()
    assert pool.await_hosts()
    time.sleep(15)
    expected = {
        "resumed": ("queued", "running"),
        "cancelled": ("cancelled",),
        "paused": ("paused",),
        "deleted": (404,),
    }
    answers = {id: pool.ask("GET", f"jobs/{id}") for id in orders}
    states = {id: answer["state"] if status == 200 else status for id, (status, answer) in answers.items()}
    return [
        f"the {id} job is {state}" if isinstance(state, str) else f"the {id} job gives {state}"
        for id, state in states.items()
        if state not in expected.get(id, ("queued", "running", "done"))
    ]


@racy
def A1_cut():
    """Orders are confirmed while the leader is cut off from the hosts, and then the store is lost."""
    pool = start(store="own", hosts=4)
    ada = add_user(pool, "ada", "a")
    train(pool, "a")
    links = [
        pair for host in pool.hosts for server in pool.servers for pair in ((host, server), (server, host))
    ]
    pool.cut(links)
    time.sleep(6)
    cancel = pool.ask("POST", "jobs/a/cancel", patience=10, timeout=20)[0] == 200
    revoke = pool.ask("DELETE", "users/ada", patience=10, timeout=20)[0] == 204
    submit = (
        pool.ask(
            "POST", "jobs", {"id": "b", "job_file": job_file("drop", 10, name="b")}, patience=10, timeout=20
        )[0]
        == 200
    )
    restart_with_store(pool, old=False)
    pool.cut(links, -1)
    assert pool.await_hosts()
    time.sleep(10)
    return [
        text
        for text, is_seen in {
            "a cancelled job runs again": cancel and pool.ask("GET", "jobs/a")[1]["state"] != "cancelled",
            "a revoked token works": revoke and pool.ask("GET", "hosts", token=ada)[0] == 200,
            "a confirmed job is gone": submit and pool.ask("GET", "jobs/b")[0] == 404,
        }.items()
        if is_seen
    ]


def empty_store_answers(store, has_empty_host=False):
    pool = start(store=store, hosts=4)
    ada, digest = add_user(pool, "ada", "a"), train(pool, "thesis", 10)["digest"]
    (submission,) = {name for host in pool.hosts for name in host.files() if name.endswith(".card")}
    for node in pool.nodes:
        node.kill()
    restart_with_store(pool, old=False)
    if has_empty_host:
        pool.hosts[-1].lose_disk(old=False)
        pool.hosts[-1].start()
    seen = []
    if until(pool, "jobs", lambda queue: not queue, patience=40) == []:
        seen.append(
            f"the queue is empty, the finished job gives {pool.ask('GET', 'jobs/thesis')[0]} and a valid token {pool.ask('GET', 'hosts', token=ada)[0]}"
        )
    if pool.ask("POST", "jobs", {"id": "thesis", "job_file": job_file("log", 30)}, patience=3)[0] == 200:
        seen.append("another job is accepted under its id")
    pool.start()
    if not until(pool, "jobs/thesis", lambda line: line["digest"] == digest):
        status = pool.ask("GET", "jobs/thesis/export/model.safetensors", patience=0)[0]
        seen.append(f"90 s after all hosts are back, the finished job's export gives {status}")
    if not holders(pool, lambda name: name == submission):
        seen.append("its submission has been removed from every disk")
    return seen


@racy
def A2():
    """The store comes back empty before the hosts do, with the flags that the documents give."""
    return empty_store_answers("embedded")


@racy
def A2_etcd():
    return empty_store_answers("members")


@racy
def A2_expected():
    """The first host to return has an empty disk too."""
    return empty_store_answers("embedded", has_empty_host=True)


@racy
def A3():
    """Two hosts are drained, the store goes back, and the operator then takes them away as `drain` allowed."""
    pool = start(store="own", hosts=4)
    pool.stores[0].back_up()
    for host in "h0", "h1":
        assert pool.ask("PUT", f"hosts/{host}/drain")[0] == 200
    assert until(pool, "hosts", lambda hosts: [host["state"] for host in hosts[:2]] == ["drained"] * 2)
    restart_with_store(pool, old=True)
    assert pool.await_hosts()
    states = [host["state"] for host in pool.ask("GET", "hosts")[1][:2]]
    seen = [] if set(states) <= {"draining", "drained"} else [f"the drained hosts are {states}"]
    train(pool, "a", 10)
    for host in pool.hosts[:2]:
        host.lose_disk(old=False)
    time.sleep(5)
    if (status := pool.ask("GET", "jobs/a/export/model.safetensors", patience=20)[0]) != 200:
        seen.append(f"a job that finished afterwards is lost with them: its export gives {status}")
    return seen


@racy
def A4():
    """One machine, with the server and half of the hosts, is restored from a backup while the other is slow to return."""
    pool = start(store="embedded", hosts=4, racks=2)
    train(pool, "a")
    for node in (machine := [pool.servers[0], *pool.hosts[::2]]):
        node.back_up()
    time.sleep(4)
    train(pool, "b", 10)
    stopped = pool.ask("POST", "jobs/a/cancel")[1]["saved_step"]
    for host in pool.hosts[1::2]:
        host.kill()
    for node in machine:
        node.lose_disk(old=True)
        node.start()
    seen = []
    if line := until(
        pool, "jobs/a", lambda line: line["saved_step"] < stopped or line["state"] != "cancelled", patience=30
    ):
        seen.append(
            f"a job that was cancelled at step {stopped} is {line['state']} at step {line['saved_step']}"
        )
        if pool.ask("GET", "jobs/b", patience=0)[0] == 404:
            seen.append("a finished job gives 404")
        until(pool, "jobs/a", lambda line: line["saved_step"] > stopped + 5, patience=60)
    pool.start()
    assert (line := until(pool, "jobs/a", lambda line: line["state"] == "cancelled"))
    return seen + [f"it stays cancelled at step {line['saved_step']}"] * (line["saved_step"] != stopped)


@racy
def A5():
    """The machine with the server and one of a job's two hosts is restored from a backup, while the other host restarts."""
    pool = start(store="embedded", hosts=6)
    first, second = (pool.named[name] for name in train(pool, "a")["hosts"])
    for node in (machine := [pool.servers[0], first]):
        node.back_up()
    start_step = pool.ask("GET", "jobs/a")[1]["saved_step"]
    shown = until(pool, "jobs/a", lambda line: line["saved_step"] > start_step + 40)["saved_step"]
    record = pool.ask("GET", f"jobs/a/steps?after={shown - 1}&limit=1")[1]["steps"][0]
    second.kill()
    for node in machine:
        node.lose_disk(old=True)
    for node in machine:
        node.start()
    seen = []
    if (line := until(pool, "jobs/a", lambda line: True, patience=40)) and line["saved_step"] < shown:
        seen.append(f"step {line['saved_step']} is shown after step {shown}")
        until(pool, "jobs/a", lambda line: line["saved_step"] > shown + 5)
    second.start()
    assert until(pool, "jobs/a", lambda line: line["saved_step"] >= shown)
    time.sleep(3)
    again = pool.ask("GET", f"jobs/a/steps?after={shown - 1}&limit=1")[1]["steps"][0]
    return seen + [f"step {shown} has another saved_at"] * (again["saved_at"] != record["saved_at"])


@racy
def A6():
    """A job is paused just as its next step has reached the disks. The store is lost; of the hosts with the pause, one is away and one has an old disk."""
    pool = start(store="embedded", hosts=7)
    train(pool, "b", shape="log")  # It takes the first hosts, which also keep the orders.
    train(pool, "a")
    for attempt in range(150):
        for host in pool.hosts[:3]:
            host.back_up()
        time.sleep(0.3 + attempt % 10 / 90)
        stopped = pool.ask("POST", "jobs/a/pause")[1]["saved_step"]
        time.sleep(0.3)
        newest = max(
            name
            for host in pool.hosts
            for name in host.files()
            if name.startswith("a.") and name.endswith(".card")
        )
        with_pause = holders(pool, lambda name: name == newest)
        with_next = holders(
            pool, lambda name: name.startswith(f"a.{stopped + 1:09}.") and name.endswith(".manifest")
        )
        if len(set(with_next) - set(with_pause)) == 2 and with_pause[0] in pool.hosts[:3]:
            break
        pool.ask("POST", "jobs/a/resume")
    else:
        raise RuntimeError("no pause met a step that was on the disks and not yet committed")
    for host in with_pause:
        host.kill()
    with_pause[0].lose_disk(old=True)
    with_pause[0].start()
    restart_with_store(pool, old=False)
    time.sleep(12)
    pool.start()
    assert (line := until(pool, "jobs/a", lambda line: True))
    if line["saved_step"] == stopped:
        return None
    seen = [
        f"pause answered with step {stopped}, and the job is then {line['state']} at step {line['saved_step']}"
    ]
    time.sleep(10)
    restart_with_store(pool, old=False)
    assert (later := until(pool, "jobs/a", lambda line: True))
    return seen + [
        f"after another loss of the store it is back at step {later['saved_step']}: {later['reason']}"
    ] * (later["saved_step"] < line["saved_step"])


@racy
def A7():
    """The leader is cut off from the hosts, but not from the store. The standby reaches all."""
    pool = start(store="members", hosts=4)
    train(pool, "a")
    leader = pool.leader()
    pool.cut([pair for host in pool.hosts for pair in ((host, leader), (leader, host))])
    time.sleep(2)
    step = pool.ask("GET", "jobs/a")[1]["saved_step"]
    if not until(pool, "jobs/a", lambda line: line["saved_step"] > step + 2, patience=120):
        return [
            f"no step in 120 s, and {pool.leader().name} leads as {leader.name} did: {pool.ask('GET', 'jobs/a')[1]['reason']}"
        ]


@racy
def A8():
    """The store is lost, and one host of a job on two hosts is gone for good. The pool has three more."""
    pool = start(store="own", hosts=5)
    line = train(pool, "a")
    pool.named[line["hosts"][0]].lose_disk(old=False)
    restart_with_store(pool, old=False)
    if not until(pool, "jobs/a", lambda later: later["saved_step"] > line["saved_step"] + 10, patience=120):
        return [f"no step in 120 s: {str(pool.ask('GET', 'jobs/a', patience=0))[:140]}"]


@racy
def A9():
    """A job is restored from the archive while it trains on, and is therefore archived again."""
    pool = start(store="embedded", hosts=4)
    train(pool, "a")
    assert until(pool, "jobs/a", lambda line: line["saved_step"] > 100, patience=180)
    assert pool.ask("POST", "jobs/a/archive?ticket=a")[0] == 200
    answers = []
    for n in range(12):
        answers.append(pool.ask("POST", f"archive/a/restore?ticket={n}&id=r{n}", timeout=30))
        pool.ask("POST", f"jobs/r{n}/cancel")
        pool.ask("DELETE", f"jobs/r{n}")
    if failed := [answer for answer in answers if answer[0] != 200]:
        return [f"{len(failed)} of 12 restores failed: {str(failed[0])[:150]}"]


@racy
def A10():
    """The list of users is read while a revocation is on its way to a store that has just gone back."""
    pool, seen = start(store="own", hosts=4), 0
    for turn in range(8):
        leader = pool.leader()
        pool.stores[0].back_up()
        token = add_user(pool, name := f"u{turn}", str(turn))
        pool.store_goes_back(old=True)
        pool.start_store(old=True)
        (revocation := threading.Thread(target=pool.send, args=(leader, "DELETE", f"users/{name}"))).start()
        with ThreadPoolExecutor(6) as workers:
            lists = list(workers.map(lambda _: pool.send(leader, "GET", "users"), range(40)))
        revocation.join()
        time.sleep(6)
        seen += (
            any(status == 200 and name.encode() not in users for status, users in lists)
            and pool.ask("GET", "hosts", token=token)[0] == 200
        )
    return [f"in {seen} of 8 turns the user was shown as revoked, and the token worked afterwards"] * bool(
        seen
    )


@racy
def N81():
    """A job is paused just as the first step of a generation has reached the disks, and is then queued. The store is
    lost, and the job is paused again while the hosts with that step are slow to return."""
    pool = start(store="own", hosts=7)
    train(pool, "a")
    stopped, delay = pool.ask("POST", "jobs/a/pause")[1]["saved_step"], 0.1
    for _ in range(150):
        pool.ask("POST", "jobs/a/resume")
        time.sleep(delay)
        earlier, stopped = stopped, pool.ask("POST", "jobs/a/pause")[1]["saved_step"]
        time.sleep(0.3)
        late = holders(pool, lambda name: name.startswith(f"a.{stopped + 1:09}.") and "manifest" in name)
        if stopped == earlier and len(late) == 2:
            break
        delay *= 1.15 if stopped == earlier else 0.85
    else:
        raise RuntimeError("no pause met a first step that was on the disks and not yet committed")
    text = job_file("drop", 100_000, name="a").replace("hosts = 2", "hosts = 9\nmin_hosts = 9")
    assert pool.ask("POST", "jobs", {"id": "a", "job_file": text})[0] == 200
    pool.ask("POST", "jobs/a/resume")
    for host in late:
        host.kill()
    restart_with_store(pool, old=False)
    threading.Timer(15, pool.start).start()
    stopped = pool.ask("POST", "jobs/a/pause")[1]["saved_step"]
    if line := until(pool, "jobs/a", lambda line: line["saved_step"] != stopped, patience=35):
        return [f"pause answered with step {stopped}, and the job is then at step {line['saved_step']}"]


@racy
def N82():
    """A `resume` is held up between a standby and the leader. Its client repeats it, and then pauses the job."""
    pool = start(store="own", hosts=4)
    train(pool, "a")
    (standby,) = set(pool.servers) - {leader := pool.leader()}
    for _ in range(5):
        assert pool.send(standby, "POST", "jobs/a/pause", timeout=30)[0] == 200
        pool.cut([(standby, leader)])
        assert pool.send(standby, "POST", "jobs/a/resume", timeout=2)[0] != 200
        for order in "resume", "pause":
            assert pool.send(leader, "POST", f"jobs/a/{order}", timeout=30)[0] == 200
        pool.cut([(standby, leader)], -1)
        if line := until(pool, "jobs/a", lambda line: line["state"] != "paused", patience=8):
            return [f"after a confirmed pause, and no later request, the job is {line['state']}"]


@racy
def W1():
    """The leader dies together with one rack of two. The store and every disk are intact."""
    pool = start(store="own", hosts=4, racks=2)
    train(pool, "a")
    time.sleep(3)
    step = pool.ask("GET", "jobs/a")[1]["saved_step"]
    (standby,) = set(pool.servers) - {leader := pool.leader()}
    for node in leader, *pool.hosts[::2]:
        node.kill()
    if not until(pool, "jobs/a", lambda line: line["saved_step"] > step + 30, patience=90):
        return [f"no step in 90 s: {str(pool.send(standby, 'GET', 'jobs/a'))[:110]}"]


@racy
def W2():
    """Twenty jobs are submitted with no fault, while another client asks for their status."""
    pool, lost = start(store="own", hosts=4), set()
    for id in (f"j{n}" for n in range(20)):
        body = {"id": id, "job_file": job_file("drop", 2, name=id)}
        (submission := threading.Thread(target=pool.ask, args=("POST", "jobs", body))).start()
        while submission.is_alive():
            if pool.ask("GET", f"jobs/{id}", patience=0)[0] == 410:
                lost.add(id)
    return [f"{len(lost)} of 20 jobs gave 410, `data was lost`"] * bool(lost)


def run(case):
    isolate()
    return "; ".join(case() or [])
