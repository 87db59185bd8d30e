"""A record, indexed for the checks. It draws no conclusions."""

import bisect
import itertools
import re
from collections import defaultdict


class History:
    def __init__(self, lines):
        self.lines = defaultdict(list)
        for line in sorted(lines, key=lambda line: line["at"]):
            self.lines[line["kind"]].append(line)
        self.calls = self.lines["call"]
        self.statuses = [(call, status) for call in self.calls for status in call.get("statuses", [])]
        self.steps = defaultdict(dict)
        for line in self.lines["step"]:
            self.steps[line["job"]].setdefault(line["record"]["step"], line["record"])

        shown = [(call["at"], status["id"], status["saved_step"]) for call, status in self.statuses]
        shown += [(line["at"], line["job"], line["record"]["step"]) for line in self.lines["step"]]
        self.times, self.highest = defaultdict(list), defaultdict(list)
        for at, job, step in sorted(shown):
            self.times[job].append(at)
            self.highest[job].append(max([step, *self.highest[job][-1:]]))
        self.jobs = sorted(self.times)

    def known(self, job, at=float("inf")):
        """The newest step of a job that any client had been shown by then; -1 if none had heard of the job."""
        answers = bisect.bisect_left(self.times[job], at)
        return self.highest[job][answers - 1] if answers else -1

    def records(self, job):
        return [self.steps[job][step] for step in sorted(self.steps[job])]

    def outages(self):
        return [
            (begin["at"], end["at"])
            for begin, end in zip(self.lines["outage"], self.lines["outage-over"], strict=True)
        ]

    def without_copies(self, job):
        """When both hosts of `job` were away: it was on just the pair that fails while no leader can copy its files."""
        stretches = []
        for fails, away, back in zip(
            *(self.lines[f"pair-{it}"] for it in ("fails", "away", "back")), strict=True
        ):
            shown = [
                (call["at"], it["hosts"]) for call, it in self.statuses if it["id"] == job and it["hosts"]
            ]
            before = [hosts for at, hosts in shown if at <= fails["at"]]
            during = [hosts for at, hosts in shown if fails["at"] < at < away["at"]]
            saved = [it for it in self.records(job) if fails["at"] < it["saved_at"] < away["at"]]
            has_moved = any(set(it["layers"][0]["host_load"]) - set(fails["hosts"]) for it in saved)
            if fails["hosts"] in map(sorted, before[-1:] + during) and not has_moved:
                stretches.append((away["at"], back["at"]))
        return stretches

    def unreadable(self, job):
        """When one host of `job` was gone and another's reads hung, if the job then said that it had no copy to read.

        A manifest that is out of reach counts only if the answer blames one of those two hosts. A step that is saved
        after the last such answer ends the stretch, since a copy could be read by then.
        """
        shown = [(call["at"], it) for call, it in self.statuses if it["id"] == job]
        stretches = []
        for hang, heal in zip(self.lines["copies-unreadable"], self.lines["copies-readable"], strict=True):
            before = [it["hosts"] for at, it in shown if at <= hang["at"] and it["hosts"]][-1:]
            hosts = "|".join(map(re.escape, hang["hosts"]))
            no_copy = rf"no present host has a good copy|is out of reach \((on )?host ({hosts})[ ,]"
            said = [
                at
                for at, it in shown
                if hang["at"] < at < heal["at"] and re.search(no_copy, it["reason"] or "")
            ]
            if before and set(hang["hosts"]) <= set(before[0]) and said:
                saves = [it["saved_at"] for it in self.records(job) if it["saved_at"] > said[-1]]
                stretches.append((hang["at"], min([heal["at"], *saves])))
        return stretches

    def waits(self, job):
        """The stretches in which every answer showed `job` as queued or paused."""
        shown = [(call["at"], it["state"]) for call, it in self.statuses if it["id"] == job]
        runs = itertools.groupby(shown, lambda it: it[1] in ("queued", "paused"))
        return [(run[0][0], run[-1][0]) for run in (list(run) for is_waiting, run in runs if is_waiting)]

    def censuses(self):
        """Lists of disks that were read together: a census ends where a machine comes up again."""
        rounds = defaultdict(itertools.count)
        censuses = defaultdict(list)
        for disk in self.lines["disk"]:
            censuses[next(rounds[disk["machine"]])].append(disk)
        return list(censuses.values())

    def still_until(self, census):
        """The end of a census, or the moment that a host whose disk had been read ran again, if that came first."""
        wakings = [
            line["at"]
            for line in self.lines["action"]
            if line["role"] == "host" and line["action"] in ("start", "thaw")
        ]
        return min([census[-1]["at"], *(at for at in wakings if at > census[0]["at"])])
