"""Every run of the study, as overrides of bench/tide.toml. Each part is a table in the report."""

import json
from dataclasses import dataclass, field, replace

NO_CAP = {"balance.capacity_factor": float("inf")}
SEEDS = (1, 2, 3)


@dataclass(frozen=True)
class Run:
    label: str
    settings: dict = field(default_factory=dict)
    shift: int = 111
    data: str = "reference"
    hosts: int = 1
    # Work follows each host's measured speed. Hosts that share one core are equally fast even on a busy machine.
    one_core: bool = False

    def but(self, label="", settings=(), **fields):
        return replace(
            self,
            label=", ".join(filter(None, [self.label, label])),
            settings=self.settings | dict(settings),
            **fields,
        )

    def late(self, lag):
        return self.but(f"lag {lag}", {"balance.count_lag": lag}) if lag else self

    def seeded(self, seed):
        return self.but(settings={"seed": seed}) if seed != 1 else self

    def key(self):
        settings = " ".join(f"{key}={toml(value)}" for key, value in sorted(self.settings.items()))
        hosts = f"{self.hosts}{'-on-one-core' if self.one_core else ''}"
        return f"{self.data} shift={self.shift} hosts={hosts} {settings}".strip()

    def overrides(self):
        before = "code=0.6,docs=0.15,dictionary=0.15,german=0.05,japanese=0.03,russian=0.02"
        after = "code=0.1,docs=0.1,dictionary=0.2,german=0.1,japanese=0.35,russian=0.15"
        mixture = f"[{{from_step=1,weights={{{before}}}}},{{from_step={self.shift},weights={{{after}}}}}]"
        # The study compares controllers by their drops.
        fixed = [
            f"data.mixture={mixture}",
            "eval.every=100000",
            "eval.tokens=524288",
            "balance.overflow=drop",
        ]
        return fixed + [f"{key}={toml(value)}" for key, value in self.settings.items()]


def toml(value):
    return json.dumps(value).replace("Infinity", "inf")


def sized(label, experts, tokens, **fields):
    """Experts are narrow, as in every job but tide-8, so that the study fits one machine."""
    return Run(
        label, {"model.experts": experts, "tokens_per_step": tokens, "model.expert_width": 64}, **fields
    )


def baseline(name, **gains):
    settings = {"balance.controller": name} | {
        f"balance.{name}.{gain}": value for gain, value in gains.items()
    }
    return " ".join([name, *(f"{gain}={value}" for gain, value in gains.items())]), settings


TIDE = Run("tide-8")
WIDE = sized("512 experts", 512, 131_072)
SMALL = sized("", 64, 32_768)
TUNING = SMALL.but(settings={"steps": 300}, shift=200)
LONG = SMALL.but(settings={"steps": 1000}, shift=667)

STEER = ("steer", {})
DENSE = ("dense", {"model.experts": 2})
# Each baseline with the gains that did best in the part "tuning". The first set are the defaults.
FEWEST_DROPS = [
    baseline("quantile", gain=1.0),
    baseline("pid", ki=0.012),
    baseline("sign", rate=0.01),
    baseline("aux", weight=0.1),
]
LOWEST_LOSS = [
    baseline("quantile", cutoff="midway", gain=0.5),
    baseline("pid", ki=0.025),
    baseline("sign", rate=0.01),
    baseline("aux", weight=0.03),
]
GAINS_TRIED = [
    *(baseline("sign", rate=rate) for rate in (0.001, 0.003, 0.01, 0.03)),
    *(
        baseline("pid", ki=ki, kp=kp)
        for ki, kp in ((0.003, 0.0), (0.006, 0.0), (0.006, 0.006), (0.012, 0.0), (0.025, 0.0))
    ),
    *(
        baseline("quantile", cutoff=cutoff, gain=gain)
        for cutoff in ("runner_up", "midway")
        for gain in (0.5, 1.0)
    ),
    *(baseline("aux", weight=weight) for weight in (0.001, 0.01, 0.03, 0.1)),
]


def on_hosts(hosts, label="", settings=()):
    return TIDE.but(f"{hosts} hosts", hosts=hosts).but(label, settings)


ON_HOSTS = [
    on_hosts(8),
    *(on_hosts(hosts, "no capacity", NO_CAP) for hosts in (7, 8, 13)),
    on_hosts(8, "no capacity, no spill", NO_CAP | {"balance.spill": False}),
    on_hosts(13, "no capacity, no controller", NO_CAP | baseline("none")[1]),
    on_hosts(13, "no capacity, bytes", NO_CAP).but(data="bytes"),
    on_hosts(8, "no capacity, no spill, bytes", NO_CAP | {"balance.spill": False}).but(data="bytes"),
]
WITH_DEFAULT_GATES = {
    "steer": [
        *(job.late(lag) for job in (TIDE, WIDE) for lag in (0, 1, 2, 4, [0, 2, 1])),
        *(job.but("bytes", data="bytes").late(lag) for job in (TIDE, WIDE) for lag in (0, 2)),
    ],
    "equal-hosts": [run.but(one_core=True) for run in ON_HOSTS],
    "hosts": ON_HOSTS,
    "ranges": [
        SMALL.but("64 experts, 32,768 tokens"),
        SMALL.but(*baseline("none")),
        *(SMALL.but(f"top-{k}", {"model.top_k": k}) for k in (1, 8)),
        *(SMALL.but(f"lr {lr}", {"optimizer.lr": lr}) for lr in (1e-3, 1e-2)),
        SMALL.but("bytes", data="bytes"),
        SMALL.but("bytes, top-1", {"model.top_k": 1}, data="bytes"),
        sized("4 experts, 4,096 tokens", 4, 4096),
        sized("32 experts, 4,096 tokens", 32, 4096),
        sized("512 experts, 4,096 tokens", 512, 4096),
        sized("4,000 experts of width 8, 131,072 tokens", 4000, 131_072).but(
            settings={"model.expert_width": 8}
        ),
    ],
}
# The baselines' gains were tuned for sigmoid scores, so every comparison with them has sigmoid gates.
WITH_SIGMOID_GATES = {
    "failures": [
        *(WIDE.but(*controller).late(2) for controller in [STEER, *FEWEST_DROPS[:3]]),
        *(WIDE.but(*controller) for controller in [STEER, *FEWEST_DROPS]),
    ],
    "gentler": [
        WIDE.but(*gains).late(2)
        for gains in (
            baseline("quantile", gain=0.5),
            baseline("pid", ki=0.003),
            baseline("pid", ki=0.006),
            baseline("sign", rate=0.003),
        )
    ],
    "loss": [
        run.seeded(seed)
        for seed in SEEDS
        for run in [
            LONG.but(*STEER),
            LONG.but(*STEER).late(2),
            *(LONG.but(*controller).but("no capacity", NO_CAP) for controller in LOWEST_LOSS),
            LONG.but(*DENSE),
        ]
    ],
    "tide-loss": [
        run.seeded(seed)
        for seed in SEEDS
        for run in [
            TIDE.but(*STEER),
            *(TIDE.but(*controller).but("no capacity", NO_CAP) for controller in LOWEST_LOSS),
            TIDE.but(*DENSE),
        ]
    ],
    "more-seeds-loss": [
        run.seeded(seed)
        for seed in range(1, 12)
        for run in [TIDE.but(*STEER), TIDE.but(*LOWEST_LOSS[2]).but("no capacity", NO_CAP)]
    ],
    "tuning": [
        TUNING.but(*gains).but(*cap)
        for gains in [STEER, *GAINS_TRIED]
        for cap in (("", {}), ("no capacity", NO_CAP))
    ],
}
PARTS = WITH_DEFAULT_GATES | {
    part: [run.but(settings={"model.gate": "sigmoid"}) for run in runs]
    for part, runs in WITH_SIGMOID_GATES.items()
}
