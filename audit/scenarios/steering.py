"""The bias alone balances, in the runtime and in a training loop of one's own. Both are held against plain transformers."""

import os
import signal
import subprocess
import sys
from pathlib import Path

from .guards import share
from .references import exported, lose, losses, submit, write_job


def bias_steers_and_loss_has_no_balance_term(cluster):
    """With one routing round and no dither, a step is routed by the bias of the step before, which its export holds.

    So transformers, which knows no balance term, must get each step's loss and gradient. With `aux` it must not.
    """
    import torch

    import trimtab

    common = (
        'exchange.precision = "f32"',
        "save.keep_every = 1",
        "optimizer = { lr = 0.01, warmup_steps = 1 }",
    )
    for rule in "steer", "sign", "aux":
        rounds = "steer.dither = 0" if rule == "steer" else "count_lag = 0"
        balance = f'balance = {{ controller = "{rule}", capacity_factor = inf, slices = 1, {rounds} }}'
        assert submit(cluster, path := write_job(cluster, rule, *common, balance), "--no-wait") == 0
        cluster.until(rule, lambda status: status["saved_step"] >= 2)
        lose(cluster, "h0", rule)
        records, worst, largest = cluster("steps", rule, "--follow", timeout=200)[1], 0, 0
        for record in records[1:]:
            subprocess.run(["rm", "-rf", cluster.folder / "root" / rule], check=True)
            model = exported(cluster, rule, f"--step={record['step'] - 1}")
            (loss := losses(model, trimtab.Batches(path).train(record["step"]).tokens).mean()).backward()
            norm = torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0).item()
            worst = max(worst, abs(loss.item() - record["loss"]), abs(norm / record["gradient_norm"] - 1))
            largest = max(largest, *(abs(it) / 1e4 for layer in record["layers"] for it in layer["bias_e4"]))
        yield (
            (worst > 1e-3 and largest == 0) if rule == "aux" else (worst < 1e-4 and largest > 0),
            f"with `{rule}` the bias reaches {largest:.3f}, and losses and gradients' norms differ by {worst:.1e}",
        )
        if rule == "sign":
            wrong = 0
            for before, after in zip(records, records[1:]):
                for old, new in zip(before["layers"], after["layers"]):
                    mean = sum(new["demand"]) / len(new["demand"])
                    due = [100 * ((count < mean) - (count > mean)) for count in new["demand"]]
                    rest = [b - a - move for a, b, move in zip(old["bias_e4"], new["bias_e4"], due)]
                    wrong += max(rest) - min(rest) > 2
            yield not wrong, f"each bias moves as the counts of all four hosts say: {wrong} layers differ"

    still, rerouted = ("--set=optimizer.lr=0", "--set=tokens_per_step=9216"), {}
    for rule in "steer", "none":
        path = write_job(cluster, f"still-{rule}", f'balance.controller = "{rule}"')
        assert submit(cluster, path, *still) == 0
        rerouted[rule] = share(cluster("steps", path.stem)[1], "rerouted")
    yield (
        rerouted["steer"] < rerouted["none"] / 10,
        f"with weights that stand still, the defaults reroute {rerouted['steer']:.2%}, and {rerouted['none']:.1%} without a bias",
    )


def own_loop_is_steered_in_a_small_pool(cluster):
    """Two ranks, each a process, run `steered_loop.py`. One run is killed, and resumes from its last checkpoint."""

    def run(name, *flags):
        script, folder = Path(__file__).with_name("steered_loop.py"), cluster.folder / name
        launcher = [sys.executable, "-m", "torch.distributed.run", "--standalone", "--nproc-per-node=2"]
        environment = os.environ | {"GLOO_SOCKET_IFNAME": "lo", "OMP_NUM_THREADS": "1"}
        command = [*launcher, "--local-addr=127.0.0.1", script, folder, *flags]
        done = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=900)
        assert done.returncode == 0 or "--die" in flags, done.stderr[-2000:]
        return [line.split(" ", 1) for line in done.stdout.splitlines()], done.stderr

    clean = run("clean")[0]
    for word, text in clean:
        if word != "digest":
            yield word == "True", text
    digests = [line for line in clean if line[0] == "digest"]
    assert len(digests) == 3
    recomputed = run("recomputed", "--recompute")[0]
    yield all(line in recomputed for line in digests), "activation checkpointing changes no bit of any state"
    assert signal.SIGKILL.name in run("killed", "--die")[1]
    resumed = run("killed")[0]
    yield (
        all(line in resumed for line in digests),
        "nor does a kill in mid-step, and a new start from `state_dict`",
    )


SCENARIOS = [bias_steers_and_loss_has_no_balance_term, own_loop_is_steered_in_a_small_pool]
