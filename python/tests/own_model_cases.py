"""Models that researchers write, each with something that a job once got wrong or might."""

import dataclasses

# Every model.py starts with this. `fill` gives values that depend on no seed of the job.
COMMON = """
import itertools, pathlib, zlib
import torch, torch.nn.functional as F
from torch import nn

def fill(named):
    with torch.no_grad():
        for name, weight in named:
            generator = torch.Generator().manual_seed(zlib.crc32(name.encode()))
            if weight.ndim > 1:
                weight.copy_(0.2 * torch.randn(weight.shape, generator=generator))

def token_losses(logits, targets):
    return F.cross_entropy(logits.mT, targets, reduction="none")
"""

STOCK = """
from transformers.models.qwen3_moe import modeling_qwen3_moe as qwen

def stock(vocab, **changes):
    sizes = dict(hidden_size=32, num_hidden_layers=2, num_attention_heads=2, num_key_value_heads=2,
                 num_experts=4, num_experts_per_tok=2, moe_intermediate_size=32)
    net = qwen.Qwen3MoeForCausalLM(qwen.Qwen3MoeConfig(vocab_size=vocab, **sizes | changes))
    fill(net.named_parameters())
    return net

def model(vocab):
    return stock(vocab)
"""

GLM = """
import transformers

def model(vocab):
    sizes = dict(hidden_size=32, num_hidden_layers=2, num_attention_heads=2, num_key_value_heads=2,
                 n_routed_experts=4, num_experts_per_tok=2, moe_intermediate_size=32, first_k_dense_replace=0)
    return transformers.Glm4MoeForCausalLM(transformers.Glm4MoeConfig(vocab_size=vocab, **sizes))

def published(vocab, build=model):
    net = build(vocab)
    fill((name, it) for name, it in net.named_parameters() if not name.endswith("gate.weight"))
    for layer in net.model.layers:
        layer.mlp.gate.e_score_correction_bias.copy_(torch.tensor([0.05, 0, -0.05, 0.02]))
    return net
"""

OWN = """
from trimtab.torch import Experts

class Expert(nn.Module):
    def __init__(self, activation=F.gelu, scale=1.0):
        super().__init__()
        self.up, self.down = nn.Linear(32, 32, bias=False), nn.Linear(32, 32, bias=False)
        self.activation, self.scale = activation, scale

    def forward(self, rows):
        return self.scale * self.down(self.activation(self.up(rows)))

class Block(nn.Module):
    def __init__(self, make=Expert):
        super().__init__()
        self.norm, self.router = nn.RMSNorm(32), nn.Linear(32, 4, bias=False)
        self.experts = Experts(make, count=4, top_k=2)

    def forward(self, x):
        rows = self.norm(x)
        scores = self.router(rows).sigmoid()
        chosen = self.experts.choose(scores)
        return x + self.experts(rows, chosen, scores.gather(-1, chosen))

class Net(nn.Module):
    def __init__(self, vocab, blocks=None):
        super().__init__()
        self.embedding, self.head = nn.Embedding(vocab, 32), nn.Linear(32, vocab, bias=False)
        self.blocks = nn.Sequential(*(blocks or [Block(), Block()]))

    def forward(self, tokens):
        return self.head(self.blocks(self.embedding(tokens)))

def model(vocab):
    return Net(vocab)
"""


@dataclasses.dataclass
class Case:
    """`code` follows `base` in model.py.

    Besides `model`, `loss` and `optimizer`, it may define `prepare(vocab, folder)`, which writes files beside
    model.py, and `published(vocab)`, the model whose folder is `init.path` and which the plain loop trains.
    A case with a `refusal` must be refused in words that match it, and any other must train.
    """

    base: str
    code: str = ""
    refusal: str | None = None
    uses_init_path: bool = True


CASES = {
    "stock": Case(STOCK),
    "own": Case(OWN),
    "published_bias": Case(GLM),
    "weights_set_by_code": Case(OWN, uses_init_path=False, code="""
        def make():
            expert = Expert()
            fill(expert.named_parameters())
            return expert

        def model(vocab):
            net = Net(vocab, [Block(make), Block(make)])
            fill((name, it) for name, it in net.named_parameters() if ".experts." not in name)
            return net
        """),
    "tied_frozen_hooked": Case(STOCK, code="""
        class Router(qwen.Qwen3MoeTopKRouter):
            def forward(self, rows):
                logits, gates, chosen = super().forward(rows)
                return logits, 2 * gates.sqrt(), chosen

        def model(vocab):
            net = stock(vocab, tie_word_embeddings=True)
            first, second = net.model.layers
            for layer in (first, second):
                layer.mlp.experts.gate_up_proj.requires_grad_(False)
            first.self_attn.requires_grad_(False)
            first.mlp.register_forward_hook(lambda module, args, output: 0.5 * output)
            second.self_attn.o_proj.weight.register_hook(torch.triu)
            second.mlp.gate.__class__ = Router
            return net
        """),
    "dropout_loss_optimizer": Case(OWN, code="""
        def make():  # Dropout with p = 1 is not random, and tells training from evaluation.
            expert = Expert()
            expert.dropout = nn.Dropout(1.0)
            expert.register_forward_hook(lambda self, args, output: output + self.dropout(output))
            return expert

        def model(vocab):
            return Net(vocab, [Block(make), Block(make)])

        def loss(model, inputs, targets):
            logits = model(inputs)
            return token_losses(logits, targets) + 0.01 * logits.logsumexp(-1).square()

        def optimizer(named):
            return torch.optim.SGD([it for _, it in named], lr=0.01, momentum=0.9, weight_decay=0.1)
        """),
    "refused_bfloat16": Case(OWN, refusal=r"float32", code="""
        def model(vocab):
            return Net(vocab).bfloat16()
        """),
    "refused_changing_buffer": Case(OWN, refusal=r"running_mean|earlier calls", code="""
        class Centred(Net):
            def __init__(self, vocab):
                super().__init__(vocab)
                self.register_buffer("running_mean", torch.zeros(32), persistent=False)

            def forward(self, tokens):
                x = self.blocks(self.embedding(tokens))
                logits = self.head(x - self.running_mean)
                if torch.is_grad_enabled():
                    self.running_mean.lerp_(x.detach().mean((0, 1)), 0.5)
                return logits

        def model(vocab):
            return Centred(vocab)
        """),
    # What model() does to the experts.
    "pretrained_experts": Case(STOCK, uses_init_path=False, code="""
        def prepare(vocab, folder):
            stock(vocab).save_pretrained(folder / "published")

        def model(vocab):
            return qwen.Qwen3MoeForCausalLM.from_pretrained(pathlib.Path(__file__).parent / "published")
        """),
    "upcycled_experts": Case(STOCK, uses_init_path=False, code="""
        @torch.no_grad()
        def model(vocab):
            net = stock(vocab)
            for layer in net.model.layers:
                dense = qwen.Qwen3MoeMLP(net.config, 32)
                fill(dense.named_parameters())
                layer.mlp.experts.gate_up_proj[:] = torch.cat([dense.gate_proj.weight, dense.up_proj.weight])
                layer.mlp.experts.down_proj[:] = dense.down_proj.weight
            return net
        """),
    "initialised_by_apply": Case(OWN, uses_init_path=False, code="""
        def model(vocab):
            return Net(vocab).apply(lambda module: fill(module.named_parameters(recurse=False)))
        """),
    "frozen_experts": Case(OWN, code="""
        def model(vocab):
            net = Net(vocab).requires_grad_(False)
            for block in net.blocks:
                block.router.requires_grad_(True)
            return net
        """),
    "experts_shared_by_layers": Case(STOCK, refusal=r"expert.*(share|tied|same (module|weights))|(share|tied).*expert", code="""
        def model(vocab):
            net = stock(vocab)
            net.model.layers[1].mlp.experts = net.model.layers[0].mlp.experts
            return net
        """),
    "hook_on_experts": Case(STOCK, code="""
        def model(vocab):
            net = stock(vocab)
            for layer in net.model.layers:
                layer.mlp.experts.register_forward_hook(lambda module, args, output: 0.5 * output)
            return net
        """),
    "gradient_hook_on_experts": Case(STOCK, code="""
        def model(vocab):  # Keeps expert 0 as it is.
            net = stock(vocab)
            for weight in net.model.layers[0].mlp.experts.parameters():
                weight.register_hook(lambda gradient: gradient * torch.tensor([0.0, 1, 1, 1])[:, None, None])
            return net
        """),
    "penalty_on_parameters": Case(OWN, refusal=r"expert.*(parameters|weights)|(parameters|weights).*expert", code="""
        def loss(model, inputs, targets):
            penalty = sum(it.square().sum() for it in model.blocks.parameters())
            return token_losses(model(inputs), targets) + 0.001 * penalty
        """),
    "experts_use_dense_module": Case(OWN, refusal=r"\bshared\b|expert.*(outside|dense)", code="""
        def model(vocab):
            shared = nn.Linear(32, 32)
            net = Net(vocab, [Block(lambda: Expert(lambda x: F.gelu(shared(x)))) for _ in range(2)])
            net.shared = shared
            return net
        """),
    # `make` is called at once, and for each expert.
    "make_uses_loop_variable": Case(OWN, code="""
        def model(vocab):
            blocks = []
            for depth in range(2):
                blocks.append(Block(lambda: Expert(scale=1 / (depth + 1))))
            return Net(vocab, blocks)
        """),
    "experts_differ": Case(OWN, code="""
        def model(vocab):
            activations = itertools.cycle([F.gelu, torch.tanh])
            return Net(vocab, [Block(lambda: Expert(next(activations))) for _ in range(2)])
        """),
    "one_layer_and_one_expert_frozen": Case(OWN, code="""
        def model(vocab):
            net = Net(vocab)
            net.unused = nn.Linear(32, 32)
            net.blocks[0].requires_grad_(False)
            net.blocks[1].experts[2].requires_grad_(False)
            return net

        def optimizer(named):
            return torch.optim.AdamW([it for _, it in named], lr=0.01, eps=1e-4, weight_decay=0.5)
        """),
    "expert_mixes_rows": Case(OWN, refusal=r"output of blocks.0.experts.*mixes", code="""
        def model(vocab):
            return Net(vocab, [Block(lambda: Expert(lambda x: x - x.mean(0))) for _ in range(2)])
        """),
    "expert_with_running_statistics": Case(OWN, refusal=r"experts.0.activation.running_mean is a buffer", code="""
        def model(vocab):
            return Net(vocab, [Block(lambda: Expert(nn.BatchNorm1d(32))) for _ in range(2)])
        """),
    "optimizer_over_all_tensors": Case(OWN, refusal=r"update of embedding.weight", code="""
        class Normalised(torch.optim.SGD):
            def step(self):
                nn.utils.clip_grad_norm_(self.param_groups[0]["params"], 1e-3)
                super().step()

        def optimizer(named):
            return Normalised([it for _, it in named], lr=100.0)
        """),
    "gradient_clipped_by_hook": Case(OWN, refusal=r"gradient of head.weight", code="""
        def model(vocab):
            net = Net(vocab)
            net.head.weight.register_hook(lambda gradient: gradient.clamp(-1, 1))
            return net
        """),
    # The router.
    "router_top_1": Case(STOCK, code="""
        class Switch(qwen.Qwen3MoeTopKRouter):
            def forward(self, rows):
                logits = F.linear(rows, self.weight)
                return logits, *logits.softmax(-1).topk(1)

        def model(vocab):
            net = stock(vocab)
            for layer in net.model.layers:
                layer.mlp.gate.__class__ = Switch
            return net
        """),
    "router_by_sort": Case(STOCK, code="""
        class Sorted(qwen.Qwen3MoeTopKRouter):
            def forward(self, rows):
                logits = F.linear(rows, self.weight)
                best, order = logits.sort(-1, descending=True)
                return logits, best[:, :2].sigmoid() - 0.1 * best[:, 2:3], order[:, :2]

        def model(vocab):
            net = stock(vocab)
            for layer in net.model.layers:
                layer.mlp.gate.__class__ = Sorted
            return net
        """),
    "other_top_k_in_evaluation": Case(STOCK, refusal=r"evaluation.*top-k", code="""
        class Generous(qwen.Qwen3MoeTopKRouter):
            def forward(self, rows):
                logits = F.linear(rows, self.weight)
                return logits, *logits.softmax(-1).topk(2 if self.training else 3)

        def model(vocab):
            net = stock(vocab)
            for layer in net.model.layers:
                layer.mlp.gate.__class__ = Generous
            return net
        """),
    # Several habits in one model, since each job takes a while.
    "time_major_distilled_from_meta_with_a_step_hook": Case(OWN, uses_init_path=False, code="""
        class TimeMajor(Net):
            def forward(self, tokens):
                return self.head(self.blocks(self.embedding(tokens.T).cumsum(0))).transpose(0, 1)

        def make():
            expert = Expert()
            expert.unused = nn.Parameter(torch.empty(4, 4))
            return expert

        def model(vocab):
            with torch.device("meta"):
                net = TimeMajor(vocab, [Block(make), Block(make)])
                net.teacher = Net(vocab).requires_grad_(False)
            net.to_empty(device="cpu").apply(lambda it: isinstance(it, nn.RMSNorm) and it.reset_parameters())
            fill(net.named_parameters())
            return net

        def loss(model, inputs, targets):
            with torch.no_grad():
                taught = model.teacher(inputs)
            logits = model(inputs)
            return token_losses(logits, targets) + (logits - taught).square().mean(-1)

        def optimizer(named):
            made = torch.optim.AdamW([it for _, it in named], lr=0.01, eps=1e-4, weight_decay=0.5)

            def clamp(*_):
                for name, weight in named:
                    if ".up." in name and weight.requires_grad:
                        weight.data.clamp_(-0.3, 0.3)

            made.register_step_post_hook(clamp)
            return made
        """),
    # The optimizer.
    "optimizer_names": Case(OWN, code="""
        def optimizer(named):
            groups = [{"params": [it], "weight_decay": 1.0 * name.startswith("blocks.1.")} for name, it in named]
            return torch.optim.AdamW(groups, lr=0.01, eps=1e-4)
        """),
    "optimizer_group_rates": Case(OWN, code="""
        def optimizer(named):
            groups = [{"params": [it], "lr": 0.0001 if "router" in name else 0.01} for name, it in named]
            return torch.optim.AdamW(groups, eps=1e-4)
        """),
    "optimizer_parameter_marks": Case(OWN, code="""
        def model(vocab):  # Mamba marks its parameters like this.
            net = Net(vocab)
            net.embedding.weight._no_weight_decay = True
            return net

        def optimizer(named):
            groups = [{"params": [it], "weight_decay": 0.0 if hasattr(it, "_no_weight_decay") else 0.5} for _, it in named]
            return torch.optim.AdamW(groups, lr=0.01, eps=1e-4)
        """),
    "optimizer_group_state": Case(OWN, code="""
        class Averaged(torch.optim.Optimizer):  # Counts steps in its groups, as Apex's FusedAdam does.
            @torch.no_grad()
            def step(self):
                for group in self.param_groups:
                    group["step"] = group.get("step", 0) + 1
                    for it in group["params"]:
                        mean = self.state[it].setdefault("mean", torch.zeros_like(it)).lerp_(it.grad, 0.1)
                        it -= 10 * group["lr"] * mean / (1 - 0.9 ** group["step"])

        def optimizer(named):
            return Averaged([it for _, it in named], {"lr": 0.01})
        """),
    # The loss, and what a forward pass remembers.
    "loss_per_sequence": Case(OWN, refusal=r"loss.*shape|shape.*loss", code="""
        def loss(model, inputs, targets):
            return token_losses(model(inputs), targets).mean(1)
        """),
    "balance_loss_in_config": Case(STOCK, refusal=r"router_aux_loss_coef|output_router_logits|balance loss", code="""
        def model(vocab):
            return stock(vocab, output_router_logits=True, router_aux_loss_coef=0.1)
        """),
    "step_counter": Case(OWN, refusal=r"\bcalls\b|attribute", code="""
        class WarmedUp(Net):
            calls = 0

            def forward(self, tokens):
                self.calls += self.training
                return super().forward(tokens) * min(1.0, 0.25 * self.calls)

        def model(vocab):
            return WarmedUp(vocab)
        """),
    # init.path.
    "init_other_config": Case(STOCK, refusal=r"norm_topk_prob|rope", code="""
        def published(vocab):
            return stock(vocab, norm_topk_prob=True, rope_parameters={"rope_type": "default", "rope_theta": 1e6})
        """),
    "init_more_layers": Case(STOCK, refusal=r"layers\.2|num_hidden_layers", code="""
        def published(vocab):
            return stock(vocab, num_hidden_layers=3)
        """),
    "init_buffers": Case(OWN, code="""
        class Tempered(Net):
            def forward(self, tokens):
                return super().forward(tokens) / self.temperature

        def model(vocab):
            net = Tempered(vocab)
            net.register_buffer("temperature", torch.ones(1))
            return net

        def published(vocab):
            net = model(vocab)
            net.temperature.fill_(2.0)
            return net
        """),
    "init_bias_added_twice": Case(GLM, code="""
        def prepare(vocab, folder):
            published(vocab).save_pretrained(folder / "published")

        def model(vocab):
            return transformers.Glm4MoeForCausalLM.from_pretrained(pathlib.Path(__file__).parent / "published")
        """),
}  # fmt: skip
