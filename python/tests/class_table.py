"""Tries every MoE class of transformers as a job, and writes docs/reference/classes.md. It takes about an hour of one core.

    python python/tests/class_table.py [--jobs N] [FAMILY...]

With families, it replaces only their rows. test_classes.py runs a sample.
"""

import argparse
import concurrent.futures
import copy
import multiprocessing
import tempfile
import warnings
from contextlib import suppress
from pathlib import Path

import torch
import transformers
from families import MODELS
from safetensors.torch import load_file
from test_plain_pytorch import EPS, KEYS, RATE, VOCAB, WEIGHT_TOLERANCE, prepare_data
from tiny_classes import families, published, tiny

import trimtab
import trimtab.torch
from trimtab import _program
from trimtab._job_file import settings
from trimtab.torch._checkpoint import describe_checkpoint
from trimtab.torch._model import Model, import_code

ROOT = Path(__file__).parents[2]
STEPS = 3
# Rounding alone can reverse the order of two scores that are closer than this.
TIE = 1e-5
STOCK, STEERED, LOADER = "the stock class", "the stock class with `steer`", "`trimtab.torch.from_pretrained`"
PAGE = """# Classes of transformers

[`class_table.py`](../../python/tests/class_table.py) wrote this page, with transformers {transformers} and torch {torch}. It tried each
MoE causal language model in a [tiny configuration](../../python/tests/tiny_classes.py), and again with the routing of its published
models where that differs. **{passed} of {tried} pass all three tests:**

1. Three steps of a job, from the folder that the class saved, give the losses and the weights of a plain PyTorch loop.
   That loop may settle one near tie of a router the other way.
2. Three steered steps give the same digests on one host and on three.
3. Their export gives the job's held-out loss, and the same logits in the stock class, after `steer` if that has no bias of its own.

trimtab has no list of classes. It recognises layers by their structure, and [checks every job](../guide/own-models.md#the-check-against-plain-pytorch).
A † marks a class that rearranges its weights when it saves them. For `init.path`, save it with `save_original_format=False`.

| Class | Trains | The export is the same model in |
|---|---|---|
{rows}
"""


def losses_of(model, sequences):
    tokens = torch.from_numpy(sequences.tokens)
    logits = model(tokens[:, :-1], use_cache=False).logits
    return torch.nn.functional.cross_entropy(logits.mT, tokens[:, 1:]), logits


class NearTies(torch.overrides.TorchFunctionMode):
    """Numbers the near ties for the last place of a top-k, and lets the runner-up win one of them."""

    def __init__(self, reversed_tie=None):
        self.reversed_tie, self.count = reversed_tie, 0

    def __torch_function__(self, function, types, args=(), kwargs=None):
        found = function(*args, **kwargs or {})
        if function not in (torch.topk, torch.Tensor.topk):
            return found
        scores, k = args[0] if args else kwargs["input"], found.indices.shape[-1]
        if k == scores.shape[-1]:
            return found
        best, places = scores.detach().topk(k + 1)
        for row in map(tuple, (best[..., -2] - best[..., -1] < TIE).nonzero().tolist()):
            if self.count == self.reversed_tie:
                chosen = found.indices.clone()
                chosen[row][chosen[row] == places[row][-2]] = places[row][-1]
                found = type(found)((scores.gather(-1, chosen), chosen))
            self.count += 1
        return found


def check_against_plain_loop(keys, folder):
    """Returns whether the folder had to be in the class's own order."""
    torch.manual_seed(0)
    model = import_code(keys["model.code"]).model(VOCAB, **keys["model.args"]).train()
    for weight in model.parameters():
        # A router that begins at zero ties all its experts, and plain PyTorch breaks ties in no defined order.
        if weight.ndim == 2 and weight.requires_grad and not weight.any():
            torch.nn.init.normal_(weight, std=0.1)
    is_rearranged = "is_saved_rearranged" in describe_checkpoint(
        Model(keys["model.code"], VOCAB, keys["model.args"], 1)
    )
    model.save_pretrained(folder / "start", save_original_format=not is_rearranged)
    records = run(keys | {"init.path": folder / "start"}, folder / "trained", 1)
    compare = lambda ties: compare_with_plain_loop(
        copy.deepcopy(model), ties, keys, records, folder, is_rearranged
    )
    try:
        compare(ties := NearTies())
    except AssertionError:
        for tie in range(ties.count):
            with suppress(AssertionError):
                compare(NearTies(tie))
                break
        else:
            raise
    return is_rearranged


def compare_with_plain_loop(model, ties, keys, records, folder, is_rearranged):
    optimizer, losses = torch.optim.AdamW(model.parameters(), RATE, (0.9, 0.95), EPS, 0), []
    for step in range(1, STEPS + 1):
        with ties:
            loss, _ = losses_of(model, trimtab.Batches(keys).train(step))
        loss.backward()
        optimizer.step()
        optimizer.zero_grad()
        losses.append(loss.item())
    torch.testing.assert_close([it["loss"] for it in records], losses, rtol=0, atol=1e-4)
    model.save_pretrained(folder / "plain", save_original_format=not is_rearranged)
    start, plain, ours = (
        load_file(folder / it / "model.safetensors") for it in ("start", "plain", "trained")
    )
    for name, wanted in plain.items():
        error, moved = (ours[name] - wanted).norm(), (wanted - start[name]).norm()
        assert error <= WEIGHT_TOLERANCE * moved + 1e-5, (
            f"{name} moved by {moved:.1e}, and is off by {error:.1e}"
        )


def run(keys, folder, hosts):
    """Trains on a cluster of its own, exports to `folder`, and returns the records."""
    job_file, cluster = folder.with_suffix(".toml"), f"--dir={folder.with_suffix('.cluster')}"
    job_file.write_text("\n".join(settings(keys | {"name": "job"})))
    records = _program.run("run", job_file, cluster, f"--hosts={hosts}", "--threads=1")
    _program.run("export", "job", folder, cluster)
    return records


@torch.no_grad()
def check_steered(keys, folder):
    """Returns what loads the export."""
    keys = {key: it for key, it in keys.items() if key != "balance"} | {"torch.allow_added_bias": True}
    one, three = run(keys, folder / "one", 1), run(keys, folder / "export", 3)
    assert [it["digest"] for it in one] == [it["digest"] for it in three], "the digests differ"
    heldout = trimtab.Batches(keys).heldout()
    loss, logits = losses_of(trimtab.torch.from_pretrained(folder / "export"), heldout)
    torch.testing.assert_close(loss.item(), three[-1]["heldout_loss"], rtol=0, atol=1e-4)
    stock = getattr(transformers, f"{keys['model.args']['family']}ForCausalLM").from_pretrained(
        folder / "export"
    )
    if not any(name.endswith("steering.bias") for name in load_file(folder / "export" / "model.safetensors")):
        torch.testing.assert_close(losses_of(stock, heldout)[1], logits, rtol=0, atol=1e-4)
        return STOCK
    assert not torch.allclose(losses_of(stock, heldout)[1], logits, atol=1e-4), "the bias was not steered"
    try:
        trimtab.torch.steer(stock)
    except ValueError:
        return LOADER
    return STEERED if torch.allclose(losses_of(stock.eval(), heldout)[1], logits, atol=1e-4) else LOADER


def try_family(family, folder, args=None):
    """Returns the results of both checks. Raises an error if it is refused."""
    data = prepare_data(folder)
    keys = KEYS | {
        "steps": STEPS,
        "data.path": data,
        "model.code": MODELS / "stock",
        "model.args": args or tiny(family),
    }
    return check_against_plain_loop(keys, folder), check_steered(keys, folder)


def row(family):
    warnings.simplefilter("ignore")
    transformers.logging.set_verbosity_error()
    transformers.logging.disable_progress_bar()
    with tempfile.TemporaryDirectory() as folder:
        try:
            is_rearranged, loader = try_family(family, Path(folder))
            if args := published(family):
                (Path(folder) / "published").mkdir()
                if (other := try_family(family, Path(folder) / "published", args)[1]) != loader:
                    loader += f"; with its published routing, {other}"
            return family, "Yes" + " †" * is_rearranged, loader
        except (trimtab.BadInput, trimtab.torch.UnsupportedModel) as refusal:
            return family, f"Refused: {str(refusal).partition(';')[0]}.", ""
        except Exception as error:
            return family, f"Fails: {type(error).__name__}: {' '.join(str(error).split())[:300]}", ""


def read_rows():
    """The page's table: for each family, whether it trains and what loads its export."""
    lines = (ROOT / "docs/reference/classes.md").read_text().partition("|---|---|---|\n")[2].splitlines()
    cells = ([cell.strip() for cell in line[1:-1].split("|")] for line in lines)
    return {family: outcome for family, *outcome in cells}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", type=int, default=2)
    parser.add_argument("families", nargs="*")
    args, page = parser.parse_args(), ROOT / "docs/reference/classes.md"
    rows = read_rows() if args.families else {}
    with concurrent.futures.ProcessPoolExecutor(args.jobs, multiprocessing.get_context("fork")) as workers:
        for family, *outcome in workers.map(row, args.families or families()):
            rows[family] = outcome
            print(family, *outcome, sep=" | ", flush=True)
    versions = {"transformers": transformers.__version__, "torch": torch.__version__.partition("+")[0]}
    table = "\n".join(f"| {family} | {trains} | {loader} |" for family, (trains, loader) in rows.items())
    passed = sum(loader in (STOCK, STEERED) for _, loader in rows.values())
    page.write_text(PAGE.format(**versions, passed=passed, tried=len(rows), rows=table))


if __name__ == "__main__":
    main()
