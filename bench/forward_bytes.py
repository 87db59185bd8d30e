#!/usr/bin/env python3
"""What forward products of bytes cost a trained model, emulated in PyTorch: forward_bytes.py MODEL DATA.

MODEL is a dense model that transformers loads, and DATA is the prepared reference corpus. Each line gives the change of
the loss with its standard error over sequences, and the divergence from the exact predictions.
"""

import sys
from collections.abc import Callable
from functools import partial

import numpy as np
import tokenizers
import torch
import transformers
from torch import Tensor

SPAN = 128
TOKENS = 256
SEQUENCES_PER_SOURCE = 8
Product = Callable[[Tensor], Tensor]


def rotation() -> Tensor:
    """That of crates/numerics/src/product/integers/bytes.rs."""
    k = torch.arange(SPAN)
    matrix = torch.diag(1.0 - 2 * (0x56FC9A30 >> (k // 8 * 2 + k % 2) & 1))
    for apart in (1, 8, 64, 16, 32):
        matrix = matrix[:, k ^ apart] + torch.where(k & apart == 0, matrix, -matrix)
    return matrix.div(32**0.5)


ROTATION = rotation()


def spans(matrix: Tensor) -> Tensor:
    return torch.nn.functional.pad(matrix, (0, -matrix.shape[-1] % SPAN)).reshape(
        *matrix.shape[:-1], -1, SPAN
    )


def rounded(matrix: Tensor, bits: int = 7) -> Tensor:
    """The values that the bytes stand for, rotated back."""
    values = spans(matrix) @ ROTATION
    largest, by_byte = values.abs().amax(-1), values.reshape(*values.shape[:-1], 2, 2, 2, 16)
    if bits == 7:
        scale = (largest / 63.49).maximum(by_byte.square().sum((-4, -2, -1)).amax(-1).sqrt() / 177)
    else:
        scale = largest.maximum(by_byte[..., 0, :, :, :].abs().sum(-2).amax((-2, -1))) / 126.99
    scale = scale.clamp(min=1e-30)[..., None]
    result = (((values / scale).round() * scale) @ ROTATION.T).flatten(-2)
    in_bytes = min(matrix.shape[-1], (matrix.shape[-1] + 63) // SPAN * SPAN)
    return torch.cat([result[..., :in_bytes], matrix[..., in_bytes:]], -1)


def plain(weight: Tensor, seen: Tensor, bits: int = 7) -> Product:
    coarse = rounded(weight, bits)
    return lambda x: rounded(x, bits) @ coarse.T


def with_wide_spans(weight: Tensor, seen: Tensor) -> Product:
    """The quarter of the spans that are longest keep 16 bits."""
    coarse, limit = rounded(weight), spans(seen).norm(dim=-1).quantile(0.75)

    def product(x: Tensor) -> Tensor:
        wide: Tensor = (spans(x) * (spans(x).norm(dim=-1, keepdim=True) > limit)).flatten(-2)[
            ..., : x.shape[-1]
        ]
        return rounded(x - wide) @ coarse.T + wide @ weight.T

    return product


def with_exact_outliers(weight: Tensor, seen: Tensor) -> Product:
    """The largest value in 64 is multiplied apart."""
    coarse = rounded(weight)

    def product(x: Tensor) -> Tensor:
        rest = x.scatter(-1, x.abs().topk(x.shape[-1] // 64).indices, 0.0)
        return rounded(rest) @ coarse.T + (x - rest) @ weight.T

    return product


def levelled(weight: Tensor, seen: Tensor, bits: int = 7) -> Product:
    """Each input loses its mean in other text, and is scaled to the size of its weights, as in SmoothQuant."""
    mean, factor = seen.mean(0), (seen.std(0) / weight.std(0)).sqrt()
    coarse, bias = rounded(weight * factor, bits), weight @ mean
    return lambda x: rounded((x - mean) / factor, bits) @ coarse.T + bias


def refined(weight: Tensor, seen: Tensor, one_in: int) -> Product:
    """The logits of likely words are computed again."""
    estimate = plain(weight, seen)

    def product(x: Tensor) -> Tensor:
        logits = estimate(x)
        return torch.where(logits.softmax(-1) > 1 / one_in, x @ weight.T, logits)

    return product


def main(name: str, data: str) -> None:
    torch.set_grad_enabled(False)
    model = transformers.AutoModelForCausalLM.from_pretrained(name, dtype=torch.float32)
    ours = tokenizers.Tokenizer.from_file(f"{data}/tokenizer.json")
    theirs = transformers.AutoTokenizer.from_pretrained(name)
    texts = []
    for source in ("code", "docs", "dictionary"):
        stored = np.memmap(f"{data}/{source}.tokens", "<u2", "r")
        for at in np.linspace(0, len(stored) - 1000, SEQUENCES_PER_SOURCE + 1).astype(int):
            texts.append(theirs(ours.decode(stored[at : at + 1000].tolist())).input_ids[: TOKENS + 1])
    is_seen = torch.arange(len(texts)) % (SEQUENCES_PER_SOURCE + 1) == 0
    tokens = torch.tensor(texts)[~is_seen]
    linears = [module for module in model.modules() if isinstance(module, torch.nn.Linear)]
    seen: dict[torch.nn.Module, Tensor] = {}
    hooks = [
        it.register_forward_pre_hook(lambda it, x: seen.update({it: x[0].flatten(0, 1)})) for it in linears
    ]
    model(torch.tensor(texts)[is_seen, :-1])
    for hook in hooks:
        hook.remove()
    exact = model.model(tokens[:, :-1]).last_hidden_state

    def report(label: str, states: Tensor, head: Product) -> None:
        rows = []
        for before, after, targets in zip(exact, states, tokens[:, 1:], strict=True):
            a, b = model.lm_head(before).log_softmax(-1), head(after).log_softmax(-1)
            losses = [torch.nn.functional.nll_loss(it, targets) for it in (a, b)]
            rows.append([*losses, (a.exp() * (a - b)).sum(-1).mean()])
        old, new, divergence = np.array(rows).T
        change = 100 * (new - old) / old.mean()
        error = change.std(ddof=1) / len(change) ** 0.5
        print(
            f"{label}: {change.mean():+.3f} ± {error:.3f}%, {1000 * divergence.mean():.2f} millinats",
            flush=True,
        )

    methods: dict[str, Callable[[Tensor, Tensor], Product]] = {
        "7 bits": plain,
        "8 bits": partial(plain, bits=8),
        "7 bits, wide spans": with_wide_spans,
        "7 bits, exact outliers": with_exact_outliers,
        "7 bits, levelled": levelled,
        "8 bits, levelled": partial(levelled, bits=8),
    }
    for_head = {f"7 bits, refined above 1/{one_in}": partial(refined, one_in=one_in) for one_in in (32, 256)}
    for label, method in (methods | for_head).items():
        report(f"head, {label}", exact, method(model.lm_head.weight, seen[model.lm_head]))
    for label, method in methods.items():
        for linear in linears[:-1]:
            vars(linear)["forward"] = method(linear.weight, seen[linear])
        report(f"layers, {label}", model.model(tokens[:, :-1]).last_hidden_state, model.lm_head)


if __name__ == "__main__":
    main(*sys.argv[1:])
