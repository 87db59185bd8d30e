"""The study's tables and plots, from whichever runs have been recorded."""

from collections import defaultdict
from statistics import mean

from .records import FOLDER
from .runs import PARTS, WITH_DEFAULT_GATES

SHIFT_STEPS = 20
BALANCE_COLUMNS = {
    "Dropped, %": lambda run, result: f"{mean(result['dropped']):.3f}",
    "First 50 steps": lambda run, result: f"{mean(result['dropped'][:50]):.3f}",
    "20 after shift": lambda run, result: f"{mean(result['dropped'][run.shift - 1 :][:SHIFT_STEPS]):.3f}",
    "Hottest expert, mean / worst": lambda run, result: (
        f"{mean(result['hottest']):.2f} / {max(result['hottest']):.1f}"
    ),
    "Experts that swing": lambda run, result: result["swinging_experts"],
    "Overridden, %": lambda run, result: f"{result['overridden']:.0f}",
    "Held-out": lambda run, result: f"{result['heldout']:.4f}",
}
HOST_COLUMNS = {
    "Busiest host, worst step": lambda run, result: f"{result['host_step']:.3f}",
    "Worst 100 steps": lambda run, result: f"{result['host_window']:.3f}",
    "Spilled, %": lambda run, result: result["spilled"],
    "Last digest": lambda run, result: f"`{result['digest'][:8]}`",
}
HEADINGS = {
    "steer": "Steer: lags and vocabularies",
    "failures": "The baselines with 512 experts",
    "gentler": "Lower gains do not rescue the baselines from late counts",
    "equal-hosts": "Host load, when the hosts share one core and so are equally fast",
    "hosts": "Host load, when the hosts compete with other programs for their cores",
    "loss": "Held-out loss: 64 experts, 32,768 tokens a step, 1,000 steps",
    "tide-loss": "Held-out loss: tide-8",
    "more-seeds-loss": "Held-out loss: tide-8, against the best baseline of the first three seeds",
    "ranges": "Steer with its defaults on other jobs (64 experts and 32,768 tokens a step unless said)",
    "tuning": "Tuning the baselines: 64 experts, 32,768 tokens a step, 300 steps",
}


def headline(result):
    return f"dropped {mean(result['dropped']):.3f}%, held-out {result['heldout']}"


def write(results):
    sections = [
        "# Results of the balance study\n\nWritten by `bench/balance_study.py`; see [balance.md](../../../docs/guide/balance.md)."
    ]
    for part, runs in PARTS.items():
        done = [(run, results[run.key()]) for run in runs if run.key() in results]
        if done:
            rows = loss_rows(done) if part.endswith("loss") else figure_rows(done, part)
            rows.insert(1, ["---"] * len(rows[0]))
            sections += [
                f"## {HEADINGS[part]}",
                provenance(part, done),
                "\n".join(f"| {' | '.join(map(str, row))} |" for row in rows),
            ]
        if done and part == "failures":
            draw_controllers(
                [(run, result) for run, result in done if "balance.count_lag" not in run.settings]
            )
            draw_swings([(run, result) for run, result in done if "balance.count_lag" in run.settings])
    (FOLDER / "results.md").write_text("\n\n".join(sections) + "\n")


def provenance(part, done):
    gates = "Softmax" if part in WITH_DEFAULT_GATES else "Sigmoid"
    commits = sorted({f"`{result['commit']}`" for _, result in done})
    return f"{gates} gates, recorded at {' and '.join(commits)}."


def figure_rows(done, part):
    columns = HOST_COLUMNS if part.endswith("hosts") else BALANCE_COLUMNS
    return [
        ["Run", *columns],
        *([run.label, *(cell(run, result) for cell in columns.values())] for run, result in done),
    ]


def loss_rows(done):
    """Each controller's loss by seed, and how far the first, steer, lies above it on the same seeds."""
    by_label = defaultdict(dict)
    for run, result in done:
        by_label[run.label][run.settings.get("seed", 1)] = result
    steer = next(iter(by_label.values()))
    rows = [["Run", "Dropped, %", "Held-out by seed", "Mean", "Steer above it by seed, %", "Mean, %"]]
    for label, seeds in by_label.items():
        losses = [result["heldout"] for result in seeds.values()]
        above = [
            100 * (steer[seed]["heldout"] / seeds[seed]["heldout"] - 1) for seed in seeds if seed in steer
        ]
        dropped = mean(mean(result["dropped"]) for result in seeds.values())
        row = [label, f"{dropped:.3f}", ", ".join(f"{loss:.4f}" for loss in losses), f"{mean(losses):.4f}"]
        paired = above and seeds is not steer
        rows.append(
            row + ([", ".join(f"{gap:+.2f}" for gap in above), f"{mean(above):+.2f}"] if paired else ["", ""])
        )
    return rows


def panels(count, **options):
    from matplotlib.figure import Figure  # Only the plots need it.

    figure = Figure(figsize=(13, 3.6), dpi=90, layout="constrained")
    axes = figure.subplots(1, count, squeeze=False, **options)[0]
    for axis in axes:
        axis.spines[["top", "right"]].set_visible(False)
        axis.set_xlabel("step")
    return figure, axes


def name(run):
    return run.label.split(", ", 1)[1]


def draw_controllers(done):
    figure, axes = panels(3)
    titles = {
        "hottest": "Hottest expert, in shares",
        "dropped": "Assignments dropped, %",
        "loss": "Training loss",
    }
    for axis, (field, title) in zip(axes, titles.items()):
        for run, result in done:
            style = (
                {"color": "black", "linewidth": 1.6, "zorder": 3}
                if name(run) == "steer"
                else {"linewidth": 1}
            )
            axis.plot(range(1, len(result[field]) + 1), result[field], label=name(run), **style)
            axis.axvline(run.shift, color="grey", linestyle=":", linewidth=0.8)
        axis.set_title(title)
    axes[0].set_yscale("log")
    axes[0].yaxis.set_major_formatter("{x:g}")
    axes[2].legend(frameon=False)
    figure.savefig(FOLDER / "controllers.png")


def draw_swings(done):
    figure, axes = panels(len(done), sharey=True)
    for axis, (run, result) in zip(axes, done):
        loads = [max(load, 0.02) for load in result["widest_swing"]]
        axis.axhspan(0.2, 3, color="0.92")
        axis.plot(range(1, len(loads) + 1), loads, color="black", linewidth=1)
        axis.set(title=f"{name(run)}\n{result['swinging_experts']} experts swing", yscale="log")
    axes[0].set_ylabel("the worst expert's load, in shares")
    axes[0].yaxis.set_major_formatter("{x:g}")
    figure.savefig(FOLDER / "swings.png")
