"""A server and its hosts as plain processes. They end with the case's namespace, which also keeps their ports apart."""

import http.client
import json
import os
import subprocess

from known_issues.support import PROGRAM, need, until
from known_issues.training import call

# Requests are written by hand here, and go to loopback without TLS.
os.environ["TRIMTAB_ALLOW_PLAIN_HTTP"] = "1"

API_PORT, NODES, ADMIN = 7400, "127.0.0.1:7401", "ab" * 32


class SmallPool:
    def __init__(self, work, hosts):
        self.work, self.hosts = work, [f"h{number}" for number in range(hosts)]
        for name, text in ("secret", "cd" * 32), ("token", ADMIN):
            (work / name).touch(0o600)
            (work / name).write_text(text)
        (work / "text.txt").write_text(" ".join(str(number * number % 977) for number in range(40_000)))
        call("data", "prepare", work / "data", f"--source=text={work / 'text.txt'}", "--vocab=256")

    def start(self, role, name, *flags, env=None):
        own = [f"--id={name}", f"--dir={self.work / name}", f"--secret-file={self.work / 'secret'}"]
        with open(self.work / f"{name}.log", "a") as log:
            return subprocess.Popen([PROGRAM, role, *own, *flags], stdout=log, stderr=log, env=env)

    def start_server(self):
        flags = [f"--listen={NODES}", f"--api=127.0.0.1:{API_PORT}", f"--token-file={self.work / 'token'}"]
        flags += [f"--expect-hosts={len(self.hosts)}", f"--data-root={self.work}", "--store=embedded"]
        self.server = self.start("server", "s0", *flags)

    def start_host(self, name, **variables):
        flags = [f"--rack={name}", f"--servers={NODES}", "--threads=1"]
        return self.start("host", name, *flags, env=os.environ | variables)

    def kill_server(self):
        self.server.kill()
        self.server.wait()

    def ask(self, path, body=None, token=ADMIN, seconds=5):
        """Returns the answer, or nothing if the request failed."""
        connection = http.client.HTTPConnection("127.0.0.1", API_PORT, timeout=seconds)
        headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        if body:
            headers["Trimtab-Sequencer"] = self.ask("sequencer", token=token).get("sequencer", "0-0")
        try:
            connection.request("POST" if body else "GET", f"/v1/{path}", body and json.dumps(body), headers)
            answer = connection.getresponse()
            return json.load(answer) if answer.status < 300 else {}
        except (OSError, http.client.HTTPException):
            return {}
        finally:
            connection.close()

    def submit(self, name, keys, token=ADMIN):
        job = f'data.path = "{self.work}/data"\neval.tokens = 256\n'
        job += f"model.seq_len = 16\nmodel.hidden = 16\nmodel.expert_width = 8\n{keys}\n"
        body = {"id": name, "job_file": job}
        need(until(lambda: self.ask("jobs", body, token), 60), f"{name} was not accepted")

    def saved_step(self, name):
        return self.ask(f"jobs/{name}").get("saved_step", 0)

    def await_step(self, name, step):
        need(until(lambda: self.saved_step(name) >= step, 120), f"{name} did not reach step {step}")
