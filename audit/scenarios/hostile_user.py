"""One user asks the pool for all that is costly, while another's job with short steps keeps its hosts."""

import itertools
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from .cluster import HOSTS
from .hosts import file_server
from .shares import add_users

GAP_SECONDS_MAX = 5
TINY = "model = { layers = 1, hidden = 8, heads = 1, seq_len = 16, experts = 4, top_k = 1, expert_width = 8 }"


def job_file(data, *lines, model=TINY, hosts=2, tokens=256, steps=10**7):
    keys = ['name = "job"', f"steps = {steps}", f"tokens_per_step = {tokens}", f"hosts = {hosts}"]
    return "\n".join([*keys, f"min_hosts = {hosts}", f'data.path = "{data}"', model, *lines])


def attacks(cluster, token):
    """Yields the name of each attack, once it is over."""
    data = cluster.pool / "data"

    def post(path, body=None, timeout=20):
        return cluster.ask(token, path, "POST", body, timeout=timeout)[0]

    def flood(count, request):
        with ThreadPoolExecutor(16) as threads:
            return sorted(set(threads.map(request, range(count))))

    def run_briefly(job, text):
        status = post("jobs", {"id": job, "job_file": text})
        time.sleep(8)
        post(f"jobs/{job}/cancel")
        return status

    in_ones = "parallelism = { microbatch_tokens = 1024, expert_parallel_size = 1 }"
    for name, hosts, tokens in (("absurd", 16384, 2**30), ("costly", 2048, 2**22)):
        text = job_file(data, in_ones, hosts=hosts, tokens=tokens)
        yield f"{name} dry runs {flood(16, lambda _: post('estimates', {'job_file': text}, timeout=5))}"

    for partitions in (2**20, 2**14):
        text = job_file(data, "parallelism.partition_tokens = 1024", tokens=1024 * partitions)
        yield f"a job with {partitions} partitions [{run_briefly(f'cut{partitions}', text)}]"

    wide = TINY.replace("layers = 1", "layers = 4").replace("experts = 4", "experts = 16384")
    yield f"a job with 65,536 experts [{run_briefly('wide', job_file(data, model=wide))}]"

    post("jobs", {"id": "rare", "job_file": job_file(data, "save.every = 1000", steps=2000, tokens=1024)})
    cluster.until("rare", lambda status: status["state"] == "done")
    yield f"long checks {flood(32, lambda ticket: post(f'jobs/rare/verify?ticket={ticket}'))}"
    paths = ["steps?after=0", "drops?from_step=1&to_step=1000", "timeline"]
    read = lambda number: cluster.ask(token, f"jobs/rare/{paths[number % 3]}", timeout=20)[0]
    yield f"reads of history {flood(150, read)}"

    # None of these can run, but the scheduler sizes each of them again whenever a host comes or goes.
    deep = job_file(data, model=TINY.replace("layers = 1", "layers = 256"), hosts=6)
    statuses = flood(1990, lambda number: post("jobs", {"id": f"deep{number}", "job_file": deep}))
    idle = next(host for host in HOSTS if host not in cluster("status", "calm")[1][0]["hosts"])
    cluster.kill(idle)
    cluster.start(idle)
    time.sleep(3)
    yield f"1,990 queued jobs {statuses}"

    with file_server(cluster, data, at="root/hung") as (server, mount):
        server.send_signal(signal.SIGSTOP)
        text = job_file(mount)
        yield f"dry runs on a hung mount {flood(32, lambda _: post('estimates', {'job_file': text}, timeout=2))}"


def one_user_holds_nobody_up(cluster):
    ada, bo = add_users(cluster, "ada", "bo")
    calm = {"id": "calm", "job_file": job_file(cluster.pool / "data", tokens=16384)}
    cluster.ask(bo, "jobs", "POST", calm, timeout=30)
    after = cluster.until("calm", lambda status: status["saved_step"] > 0)["saved_step"]
    for attack in attacks(cluster, ada):
        saved = cluster.until("calm", lambda status: True)["saved_step"]
        last = cluster.until("calm", lambda status: status["saved_step"] > saved + 1)["saved_step"]
        times = [step["saved_at"] for step in cluster("steps", "calm", f"--from={after}")[1][: last - after + 1]]
        gap = max((later - earlier for earlier, later in itertools.pairwise(times)), default=float("inf"))
        yield last > saved and gap < GAP_SECONDS_MAX, f"the longest gap was {gap:.2f} s under {attack}"
        after = last
        if cluster.ask(bo, "estimates", "POST", calm, timeout=20)[0] != 200:
            yield False, "the other user can no longer submit"
    yield not cluster("status", "calm")[1][0]["recoveries"], "their job was never restarted"


SCENARIOS = [one_user_holds_nobody_up]
