"""What the study keeps of a run: a few figures for each step, and those that need every expert or host."""

import gzip
import json
from collections import defaultdict

import workspace

FOLDER = workspace.ROOT / "bench" / "records" / "balance"
FILE = FOLDER / "runs.jsonl.gz"
HOST_WINDOW_STEPS = 100
SWING_WINDOW_STEPS = 10
SETTLING_STEPS = 50


def load():
    if not FILE.exists():
        return {}
    with gzip.open(FILE, "rt") as lines:
        return {entry.pop("run"): entry for entry in map(json.loads, lines)}


def add(key, result):
    """Records one run, and returns all of them."""
    results = {**load(), key: result}
    lines = (
        json.dumps({"run": key, **results[key]}, separators=(",", ":")) + "\n" for key in sorted(results)
    )
    FOLDER.mkdir(exist_ok=True)
    FILE.write_bytes(gzip.compress("".join(lines).encode(), mtime=0))
    return results


def over_mean(loads):
    mean = sum(loads) / len(loads)
    return [load / mean for load in loads]


def condense(steps, shift):
    by_step = [step["layers"] for step in steps]
    assignments = sum(sum(layer["demand"]) for layer in by_step[0])
    shares = [[share for layer in layers for share in over_mean(layer["demand"])] for layers in by_step]
    swings = swinging(shares, shift)
    widest = max(
        range(len(shares[0])), key=lambda expert: (swings[expert], max(row[expert] for row in shares))
    )
    seconds = {part: sum(step["seconds"][part] for step in steps) for part in steps[0]["seconds"]}

    def percent(field):
        return [100 * sum(layer[field] for layer in layers) / assignments for layers in by_step]

    return {
        "digest": steps[-1]["digest"],
        "heldout": round(steps[-1]["heldout_loss"], 4),
        "loss": [round(step["loss"], 2) for step in steps],
        "dropped": [float(f"{share:.3g}") for share in percent("dropped")],
        "hottest": [round(max(row), 2) for row in shares],
        "overridden": round(sum(percent("overridden")) / len(steps), 1),
        "spilled": round(sum(percent("spilled")) / len(steps), 2),
        "swinging_experts": sum(count > 0 for count in swings),
        "widest_swing": [round(row[widest], 2) for row in shares[:160]],
        "host_step": round(
            max(max(over_mean(layer["host_load"].values())) for ls in by_step for layer in ls), 3
        ),
        "host_window": round(max(map(busiest_over_windows, zip(*by_step))), 3),
        "steering_percent": round(100 * seconds["steering"] / sum(seconds.values()), 2),
    }


def swinging(shares, shift):
    """For each expert, the windows in which it was both above 3 and below 0.2 shares.

    The first steps, and those just after the shift of mixture, are left out.
    """
    counted = [step > SETTLING_STEPS and not shift <= step < shift + 10 for step in range(1, len(shares) + 1)]
    counts = [0] * len(shares[0])
    for first in range(SETTLING_STEPS, len(shares)):
        window = slice(first, first + SWING_WINDOW_STEPS)
        rows = [row for row, counts_now in zip(shares[window], counted[window]) if counts_now]
        for expert, loads in enumerate(zip(*rows)):
            counts[expert] += max(loads) > 3 and min(loads) < 0.2
    return counts


def busiest_over_windows(layer_by_step):
    """The busiest host's load over the mean, in the worst window of one layer."""
    worst = 1
    for first in range(max(1, len(layer_by_step) - HOST_WINDOW_STEPS + 1)):
        loads, means = defaultdict(int), defaultdict(float)
        for layer in layer_by_step[first : first + HOST_WINDOW_STEPS]:
            mean = sum(layer["host_load"].values()) / len(layer["host_load"])
            for host, load in layer["host_load"].items():
                loads[host] += load
                means[host] += mean
        worst = max(worst, *(loads[host] / means[host] for host in loads))
    return worst
