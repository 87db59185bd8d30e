"""A client that notes every request and every answer, and judges none.

`sent` is taken before a request leaves and `at` after its answer is in, so "answered before the other was sent"
is never claimed wrongly. A step's record is noted in full once for each distinct content, and otherwise by fingerprint.
"""

import http.client
import json
import os
import random
import re
import ssl
import subprocess
import time
import urllib.request
from collections import Counter
from contextlib import suppress

from common import Log, fingerprint

NO_ANSWER = (0, 412, 429, 503)


class Client:
    def __init__(self, pool, record):
        self.pool, self.log, self.seen = pool, Log(record, "clients"), set()
        self.servers = json.loads((pool / "pool.json").read_text())["servers"]
        self.trust = ssl.create_default_context(cafile=pool / "ca.pem")
        self.tokens = {"admin": (pool / "token").read_text(), "stranger": "tt_ada_" + "0" * 64}

    def call(self, user, method, path, body=None, server=None, timeout=15, **labels):
        """One try. The code is 0 if no answer came."""
        server, sent = server or random.choice(self.servers), time.time()
        connection = http.client.HTTPSConnection(server, 7400, timeout=2, context=self.trust)
        headers = {"Authorization": f"Bearer {self.tokens[user]}", "Content-Type": "application/json"}

        def exchange(method, path, body=None):
            connection.request(method, f"/v1/{path}", body, headers)
            response = connection.getresponse()
            return response.status, json.loads(response.read() or "null")

        try:
            connection.connect()
            connection.sock.settimeout(timeout)
            code, answer = (200, None) if method == "GET" else exchange("GET", "sequencer")
            if code == 200:
                headers |= {"Trimtab-Sequencer": answer["sequencer"]} if answer else {}
                code, answer = exchange(method, path, body and json.dumps(body))
        except (OSError, http.client.HTTPException) as error:
            code, answer = 0, {"error": repr(error)}
        finally:
            connection.close()
        request = {"user": user, "method": method, "path": path, "server": server, "sent": sent, **labels}
        self.log.note("call", **request, code=code, **({} if "flood" in labels else self.summary(answer)))
        return code, answer

    def insist(self, *request, **labels):
        """Repeats a request for two minutes, as the API says to."""
        deadline = time.time() + 120
        while (reply := self.call(*request, **labels))[0] in NO_ANSWER and time.time() < deadline:
            time.sleep(0.3)
        return reply

    def scrape(self):
        """Notes the saved steps that `/metrics` shows, if it answers."""
        url, headers = (
            f"https://{random.choice(self.servers)}:7400/metrics",
            {"Authorization": f"Bearer {self.tokens['admin']}"},
        )
        sent = time.time()
        with suppress(OSError, http.client.HTTPException):
            page = urllib.request.urlopen(
                urllib.request.Request(url, headers=headers), timeout=5, context=self.trust
            ).read()
            self.log.note("metrics", sent=sent, steps=steps_in_metrics(page))

    def summary(self, answer):
        match answer:
            case {"job": {"id": job} as status, "steps": steps}:
                return {"statuses": [status], "steps": [self.sighting(job, step) for step in steps]}
            case {"saved_step": _}:
                return {"statuses": [answer]}
            case [{"submitted_at": _}, *_]:
                unconfirmed = [job for job in answer if "saved_step" not in job]
                return {
                    "statuses": [job for job in answer if "saved_step" in job],
                    "unconfirmed": unconfirmed,
                }
            case [{"stored_bytes": _}, *_]:
                return {
                    "answer": [
                        {key: host[key] for key in ("id", "state", "reason", "job")} for host in answer
                    ]
                }
            case {"drops": list(drops), "next": None}:
                return {"drop_log": summarize_drops(drops)}
            case {"rerouted": list(rerouted), "next": None}:
                return {"rerouting": summarize_rerouting(rerouted)}
            case {"token": _}:
                return {}
        return {"answer": answer}

    def sighting(self, job, step):
        mark = fingerprint(step)
        if (job, mark) not in self.seen:
            self.seen.add((job, mark))
            self.log.note("step", job=job, record=step)
        return [step["step"], mark]

    def command(self, *arguments, user="admin"):
        """Starts the program, with its output on a pipe."""
        return subprocess.Popen(
            [self.pool / "trimtab", *arguments, "--json"],
            env={**environment(self.pool), "TRIMTAB_TOKEN": self.tokens[user]},
            stdout=subprocess.PIPE,
        )


def environment(pool):
    """In which the program's commands reach the pool as its administrator."""
    urls = ",".join(
        f"https://{server}:7400" for server in json.loads((pool / "pool.json").read_text())["servers"]
    )
    return {
        **os.environ,
        "TRIMTAB_URL": urls,
        "TRIMTAB_TOKEN": (pool / "token").read_text(),
        "TRIMTAB_CA": str(pool / "ca.pem"),
    }


def summarize_drops(drops):
    assignments = {(drop["step"], drop["layer"], drop["token"], drop["expert"]) for drop in drops}
    return {
        "by_expert": Counter(f"{drop['layer']}/{drop['expert']}" for drop in drops),
        "repeats": len(drops) - len(assignments),
        "reasons": sorted({drop["reason"] for drop in drops}),
        "mark": fingerprint(sorted(assignments)),
    }


def summarize_rerouting(rerouted):
    ends = [(it["layer"], it["token"], it[end]) for it in rerouted for end in ("expert", "to")]
    return {
        "refused": Counter(f"{it['layer']}/{it['expert']}" for it in rerouted),
        "received": Counter(f"{it['layer']}/{it['to']}" for it in rerouted),
        "repeats": len(ends) - len(set(ends)),
        "mark": fingerprint(sorted(ends)),
    }


def steps_in_metrics(page):
    shown = re.findall(r'^trimtab_job_saved_step{.*\bid="([^"]+)".*} (\S+)', page.decode(), re.MULTILINE)
    return {job: int(float(step)) for job, step in shown}
