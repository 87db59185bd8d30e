#!/usr/bin/env python3
"""What a trained router's hot experts cost a job that leaves its routing alone, on the rig.

    sudo bench/hot_experts.py --data DATA --like quiet --rounds 3 old=OLD/trimtab new=NEW/trimtab

The jobs start from folders that differ only in their selection bias. In `hot`, every token chooses one expert
of each layer, which so gets experts / top_k times its share. In `skewed`, every expert has a random bias.
Other options are those of rig.py. The data may have 1,024 words, so that the head does not hide the experts.
"""

import argparse
import json
import shlex
import signal
import statistics
import sys
from collections import Counter, defaultdict
from collections.abc import Collection, Iterator
from contextlib import ExitStack
from functools import partial
from pathlib import Path

import torch
import transformers

import rig
import rounds
import workspace
from rig import Record

MODELS = ["even", "hot", "skewed"]
SKEWED_BIAS_DEVIATION = 0.06


def write_models(folder: Path, sizes: argparse.Namespace) -> None:
    torch.manual_seed(1)
    config = transformers.AutoConfig.for_model(
        "glm4_moe",
        vocab_size=1024,
        hidden_size=sizes.hidden,
        num_hidden_layers=sizes.layers,
        num_attention_heads=sizes.hidden // 64,
        num_key_value_heads=sizes.hidden // 64,
        n_routed_experts=sizes.experts,
        num_experts_per_tok=sizes.top_k,
        moe_intermediate_size=sizes.width,
        first_k_dense_replace=0,
    )
    model = transformers.AutoModelForCausalLM.from_config(config)  # type: ignore[no-untyped-call]
    model.to(torch.bfloat16)
    # Otherwise attention gives all of a sequence's tokens nearly the same state, and so the same experts.
    torch.nn.init.normal_(model.model.embed_tokens.weight)
    for name in sizes.models:
        for layer in model.model.layers:
            bias = layer.mlp.gate.e_score_correction_bias.zero_()
            if name == "hot":
                bias[torch.randint(sizes.experts, ())] = 1
            elif name == "skewed":
                bias.normal_(std=SKEWED_BIAS_DEVIATION)
        model.save_pretrained(folder / name)


def peak_over_mean(loads: Collection[int]) -> float:
    return round(max(loads) / statistics.mean(loads), 2)


class LoadRig(rig.Rig):
    """It also notes the hottest expert and the busiest host of any step."""

    hottest_expert = busiest_host = 0.0

    def ask(self, *words: str) -> Iterator[Record]:
        for record in super().ask(*words):
            if "seconds" in record and "layers" in record:
                loads = Counter[str]()
                for layer in record["layers"]:
                    assert layer["dropped"] == layer["rerouted"] == 0
                    loads.update(layer["host_load"])
                    self.hottest_expert = max(self.hottest_expert, peak_over_mean(layer["demand"]))
                self.busiest_host = max(self.busiest_host, peak_over_mean(loads.values()))
            yield record


def measure(chosen: argparse.Namespace, contender: str, model: Path, cores: list[int]) -> Record:
    program, *settings = shlex.split(contender)
    with ExitStack() as stack:
        pool = LoadRig(stack, chosen, program, cores)
        figures = pool.train([f"init.path={json.dumps(str(model))}", *chosen.set, *settings])
    return {"hottest_expert": pool.hottest_expert, "busiest_host": pool.busiest_host} | figures


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter, allow_abbrev=False
    )
    defaults = {"experts": 24, "top-k": 4, "layers": 2, "hidden": 256, "width": 1024, "tokens": 65536}
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--models", type=lambda text: text.split(","), default=MODELS, help="with commas")
    sizes, others = parser.parse_known_args()
    if not set(sizes.models) <= set(MODELS):
        parser.error(f"the models are {', '.join(MODELS)}")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
    results: dict[str, list[Record]] = defaultdict(list)
    with workspace.scratch() as scratch:
        job = Path(scratch, "job.toml")
        chosen = rig.options([f"--job={job}", "--microbatches=0", "--skip=1", "--steps=3", *others])
        job.write_text(
            f"steps = 1000\ntokens_per_step = {sizes.tokens}\nmodel.seq_len = 512\neval.every = 0\n"
        )
        write_models(job.parent, sizes)
        runs = {
            f"{name} {model}": partial(measure, chosen, contender, job.parent / model)
            for name, contender in (it.split("=", 1) for it in chosen.programs)
            for model in sizes.models
        }
        for number in range(chosen.rounds):
            for name, result in rounds.play(runs, number, chosen.hosts * chosen.threads, side_by_side=False):
                rounds.keep({"name": name, "round": number} | result, chosen.records)
                results[name].append(result)
    digests = {(name.split()[-1], it["digest"]) for name, of_one in results.items() for it in of_one}
    if len(digests) > len(sizes.models) and not chosen.any_digests:
        sys.exit("the digests differ")
    for name, of_one in results.items():
        if (even := f"{name.rsplit(maxsplit=1)[0]} even") != name and even in results:
            kept = [base["step_s"] / it["step_s"] for base, it in zip(results[even], of_one, strict=True)]
            print(f"{name} keeps {', '.join(f'{it:.0%}' for it in kept)} of the goodput", file=sys.stderr)


if __name__ == "__main__":
    main()
