"""The job's shape as transformers' own OLMoE, under DistributedDataParallel over gloo. Start it with torchrun."""
import contextlib

import torch
import torch.distributed as dist
import torch.nn.functional as F
import transformers
from torch import nn

import common
from common import EXPERTS, HEADS, HIDDEN, LAYERS, TOP_K, VOCAB, WIDTH


class LM(nn.Module):
    def __init__(self, bf16):
        super().__init__()
        self.bf16 = bf16
        self.olmoe = transformers.OlmoeForCausalLM(transformers.OlmoeConfig(
            vocab_size=VOCAB, hidden_size=HIDDEN, num_hidden_layers=LAYERS, num_attention_heads=HEADS,
            num_experts=EXPERTS, num_experts_per_tok=TOP_K, intermediate_size=WIDTH, eos_token_id=0))

    def forward(self, rows):
        with common.autocast(self.bf16):
            logits = self.olmoe(rows[:, :-1], use_cache=False).logits
            return F.cross_entropy(logits.flatten(0, 1), rows[:, 1:].flatten())


def main():
    p = common.parser(__doc__, micro=1024)
    p.add_argument("--bf16-weights", action="store_true", help="a best case, since autocast leaves its experts in float32")
    args = p.parse_args()
    common.setup_process(args.onednn)
    dist.init_process_group("gloo")
    model = LM(args.bf16).to(torch.bfloat16 if args.bf16_weights else torch.float32)
    parallel = nn.parallel.DistributedDataParallel(model, gradient_as_bucket_view=True)
    optimizer = common.adamw(model.parameters())

    def step_fn(batches):
        total = 0.0
        for number, rows in enumerate(batches, 1):
            with parallel.no_sync() if number < len(batches) else contextlib.nullcontext():
                loss = parallel(rows) / len(batches)
                loss.backward()
            total += loss.item()
        nn.utils.clip_grad_norm_(model.parameters(), common.OPTIMIZER["clip_norm"])
        optimizer.step()
        optimizer.zero_grad(set_to_none=False)
        # Every rank has all experts, so its load is even whatever the routes are.
        return total, torch.ones(LAYERS, EXPERTS), 0

    common.report(common.train(args, model, optimizer, step_fn))


if __name__ == "__main__":
    main()
