"""Gives the random turns of equal_files.py to jobs whose steps need old files: frozen weights, and steps kept before a spike.

    python3 audit/shared_files.py PROGRAM SEED FOLDER [--seconds N]

The archive is pruned as well. After each turn, a job's newest step, a kept one and the one that its spike names
must give the exports of one host, merged and as adapters. A step that has been kept must stay so.
"""

import json
import subprocess
import tempfile
from collections import defaultdict
from pathlib import Path

from common import fingerprint
from equal_files import Run, main
from rebuild import patiently

RISING_RATE = ["optimizer.lr=8", "optimizer.warmup_steps=1000"]
RAMP = "tokens_per_step=[{from_step=1,tokens=512},{from_step=20,tokens=1024},{from_step=61,tokens=768}]"
KEEP_EVERY = 30


class SharedFiles(Run):
    def __init__(self, program: Path, seed: int, folder: Path) -> None:
        super().__init__(program, seed, folder)
        base = folder / "root/base"
        for words in ["run", str(self.file), "--set=steps=5", "--hosts=1"], ["export", "job", str(base)]:
            subprocess.run([program, *words, f"--dir={folder}/base"], check=True, capture_output=True)
        tuning = [f"init.path={base}", "optimizer.lr=0.003"]
        self.clean_flags = ["--set=save.keep_every=1"]
        self.shapes = {
            "adapters": [*tuning, "lora.rank=3", RAMP],
            "adapters-on-attention": [*tuning, 'lora.targets=["q_proj"]', "spikes.skip_above=1"],
            "frozen-experts": ['model.freeze=["*.experts.*"]', *RISING_RATE],
            "frozen-dense": ['model.freeze=["*.self_attn.*","*embed*","lm_head*"]', "optimizer.kind=muon"],
            "spiking": [*RISING_RATE, "spikes.skip_above=3", "data.skip_steps=[7,[30,40]]", RAMP],
        }
        self.kept: dict[str, set[int]] = defaultdict(set)

    def archive(self, job: str) -> None:
        super().archive(job)
        prune = [f"{self.pool}/trimtab", "archive", "prune", f"{self.folder}/archive"]
        subprocess.run(prune, check=True, capture_output=True)

    def exported(self, folder: Path, job: str, step: int, *flags: str) -> str | None:
        with tempfile.TemporaryDirectory(dir=self.folder) as out:
            argv = [f"{self.pool}/trimtab", "export", job, out, f"--step={step}", f"--dir={folder}", *flags]
            if subprocess.run(argv, capture_output=True, check=False).returncode:
                return None
            return fingerprint(next(Path(out).glob("*.safetensors")).read_bytes())

    def compare(self, job: str, shape: str, step: int) -> None:
        flags = ["--adapter"] if shape.startswith("adapters") and self.rng.random() < 0.4 else []
        got = patiently(lambda: self.exported(self.cluster.dir, job, step, *flags))
        assert got, f"{job} does not export step {step} {flags}"
        assert got == self.exported(self.folder / shape, "job", step, *flags), f"{job} differs at step {step}"
        self.done["export"] += 1

    def check(self) -> list[str]:
        ended = super().check()
        for job, (shape, marks) in self.jobs.items():
            steps = {len(marks), *self.rng.sample(sorted(self.kept[job]), min(1, len(self.kept[job])))}
            if spike := (self.insist("status", job)[0].get("recent") or {}).get("spike"):
                steps.add(spike["kept_step"])
                self.done["spike"] += 1
                print(job, len(marks), json.dumps(spike), flush=True)
            for step in filter(None, steps):
                self.compare(job, shape, step)
            # Later ones may be held only for now.
            for step in range(KEEP_EVERY, len(marks) - 10, KEEP_EVERY)[-1:]:
                if step not in steps and self.exported(self.cluster.dir, job, step):
                    self.kept[job].add(step)
        return ended


if __name__ == "__main__":
    main(SharedFiles, __doc__)
