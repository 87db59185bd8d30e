"""Models as researchers write them. All but the last three schedules and what follows from `LATE` on were written without sight of the guard."""

import dataclasses

# Every model.py starts with this. `fill` gives values that depend on no seed of the job.
COMMON = """
import functools, math, zlib
import torch, torch.nn.functional as F
from torch import nn
from trimtab.torch import Experts, add_loss, current_step, log_metric

@torch.no_grad()
def fill(net):
    for name, weight in net.named_parameters():
        if weight.ndim > 1 and weight.requires_grad:
            generator = torch.Generator().manual_seed(zlib.crc32(name.encode()))
            weight.copy_(0.15 * torch.randn(weight.shape, generator=generator))
    return net

def token_losses(logits, targets):
    return F.cross_entropy(logits.float().mT, targets, reduction="none")

def rotate(x, cos, sin):
    first, second = x.chunk(2, -1)
    return torch.cat([first * cos - second * sin, first * sin + second * cos], -1)

class SwiGlu(nn.Module):
    def __init__(self):
        super().__init__()
        self.up, self.down = nn.Linear(32, 64, bias=False), nn.Linear(32, 32, bias=False)

    def forward(self, rows):
        gate, value = self.up(rows).chunk(2, -1)
        return self.down(F.silu(gate) * value)

class Moe(nn.Module):
    def __init__(self):
        super().__init__()
        self.router, self.experts = nn.Linear(32, 4, bias=False), Experts(MyExpert, count=4, top_k=2)

    def scores(self, rows):
        return self.router(rows).softmax(-1)

    def forward(self, rows):
        scores = self.scores(rows)
        chosen = self.experts.choose(scores)
        return self.experts(rows, chosen, scores.gather(-1, chosen))

class Attention(nn.Module):
    def __init__(self):
        super().__init__()
        self.qkv, self.out = nn.Linear(32, 96, bias=False), nn.Linear(32, 32, bias=False)

    def attend(self, q, k, v):
        return F.scaled_dot_product_attention(q, k, v, is_causal=True)

    def forward(self, x):
        q, k, v = self.qkv(x).unflatten(-1, (3, 2, 16)).permute(2, 0, 3, 1, 4)
        return self.out(self.attend(q, k, v).transpose(1, 2).flatten(2))

class Block(nn.Module):
    def __init__(self):
        super().__init__()
        self.mixer_norm, self.mixer, self.moe_norm, self.moe = nn.RMSNorm(32), MyMixer(), nn.RMSNorm(32), MyMoe()

    def forward(self, x):
        x = x + self.mixer(self.mixer_norm(x))
        return x + self.moe(self.moe_norm(x))

class Net(nn.Module):
    def __init__(self, vocab):
        super().__init__()
        self.embedding, self.blocks = nn.Embedding(vocab, 32), nn.Sequential(Block(), Block())
        self.norm, self.head = nn.RMSNorm(32), nn.Linear(32, vocab, bias=False)

    def forward(self, tokens):
        return self.head(self.norm(self.blocks(self.embedding(tokens))))

MyExpert, MyMoe, MyMixer, MyNet = SwiGlu, Moe, Attention, Net

def model(vocab):
    return fill(MyNet(vocab))
"""


@dataclasses.dataclass
class Case:
    """`code` follows `COMMON` in model.py. A case with a `cause` must be stopped in words that match it."""

    code: str
    cause: str | None = None


ARCHITECTURES = {
    "nano_gpt": Case("""
        class MyMixer(Attention):
            def __init__(self):
                super().__init__()
                self.register_buffer("bias", torch.ones(128, 128).tril().view(1, 1, 128, 128))

            def attend(self, q, k, v):
                length = q.shape[2]
                return (q @ k.mT / 4).masked_fill(self.bias[:, :, :length, :length] == 0, -math.inf).softmax(-1) @ v

        class MyNet(Net):
            def __init__(self, vocab):
                super().__init__(vocab)
                self.positions, self.norm = nn.Embedding(128, 32), nn.LayerNorm(32)
                self.head.weight = self.embedding.weight

            def forward(self, tokens):
                x = self.embedding(tokens) + self.positions(torch.arange(tokens.shape[1]))
                return self.head(self.norm(self.blocks(x)))

        def optimizer(named):
            groups = [{"params": [it for _, it in named if it.ndim > 1], "weight_decay": 0.1},
                      {"params": [it for _, it in named if it.ndim < 2], "weight_decay": 0.0}]
            return torch.optim.AdamW(groups, 3e-3, (0.9, 0.95), 1e-3, fused=True)
        """),
    "rotary_cached_in_attributes": Case("""
        class MyMixer(Attention):
            def __init__(self):
                super().__init__()
                self.inv_freq = 1e4 ** -(torch.arange(8) / 8)
                self.seq_len_cached = self.cos_cached = self.sin_cached = None

            def attend(self, q, k, v):
                if q.shape[2] != self.seq_len_cached:
                    self.seq_len_cached = q.shape[2]
                    angles = torch.outer(torch.arange(q.shape[2]), self.inv_freq)
                    self.cos_cached, self.sin_cached = angles.cos(), angles.sin()
                q, k = (rotate(F.rms_norm(it, [16]), self.cos_cached, self.sin_cached) for it in (q, k))
                return super().attend(q, k, v)
        """),
    "rotary_cache_that_grows": Case("""
        class MyMixer(Attention):
            def __init__(self):
                super().__init__()
                self.register_buffer("inv_freq", 1e6 ** -(torch.arange(8) / 8))
                self._seq_len_cached, self._cos, self._sin = 0, None, None

            def attend(self, q, k, v):
                length = q.shape[2]
                if length > self._seq_len_cached:
                    self._seq_len_cached = length
                    angles = torch.outer(torch.arange(length), self.inv_freq)
                    self._cos, self._sin = angles.cos(), angles.sin()
                return super().attend(*(rotate(it, self._cos[:length], self._sin[:length]) for it in (q, k)), v)
        """),
    "alibi_cached_in_a_dictionary": Case("""
        @functools.lru_cache
        def distances(length):
            return torch.arange(length)[None] - torch.arange(length)[:, None]

        class MyMixer(Attention):
            def __init__(self):
                super().__init__()
                self.register_buffer("slopes", torch.tensor([2.0**-2, 2.0**-8]))
                self.masks = {}

            def attend(self, q, k, v):
                if (length := q.shape[2]) not in self.masks:
                    bias = self.slopes[:, None, None] * distances(length)
                    self.masks[length] = bias.masked_fill(distances(length) > 0, -1e9)
                return F.scaled_dot_product_attention(q, k, v, self.masks[length])
        """),
    "constants_as_frozen_parameters": Case("""
        class MyMixer(Attention):
            def __init__(self):
                super().__init__()
                self.base = nn.Parameter(torch.tensor(1e4), requires_grad=False)
                self.freqs = nn.Parameter(1e4 ** -(torch.arange(8) / 8), requires_grad=False)
                self.mask = nn.Parameter(torch.full((64, 64), -1e9).triu(1), requires_grad=False)

            def attend(self, q, k, v):
                angles = torch.outer(torch.arange(length := q.shape[2]), self.freqs)
                q, k = (rotate(it, angles.cos(), angles.sin()) for it in (q, k))
                return F.scaled_dot_product_attention(q, k, v, self.mask[:length, :length])
        """),
    "fixed_table_of_wide_range": Case("""
        class MyMixer(Attention):
            def __init__(self):
                super().__init__()
                distance = torch.arange(64)[None] - torch.arange(64)[:, None]
                self.bias = nn.Parameter((0.5 * distance).masked_fill(distance > 0, -1e9), requires_grad=False)

            def attend(self, q, k, v):
                return F.scaled_dot_product_attention(q, k, v, self.bias[: q.shape[2], : q.shape[2]])
        """),
    "lstm_and_torch_attention": Case("""
        class MyMixer(nn.Module):
            def __init__(self):
                super().__init__()
                self.lstm = nn.LSTM(32, 32, batch_first=True, bias=False)
                self.attention = nn.MultiheadAttention(32, 2, batch_first=True)

            def forward(self, x):
                self.lstm.flatten_parameters()
                x, _ = self.lstm(x)
                mask = nn.Transformer.generate_square_subsequent_mask(x.shape[1])
                return x + self.attention(x, x, x, attn_mask=mask, need_weights=False)[0]
        """),
    "state_space_with_layer_scale": Case("""
        class MyMixer(nn.Module):
            def __init__(self):
                super().__init__()
                self.into, self.conv = nn.Linear(32, 64, bias=False), nn.Conv1d(32, 32, 4, groups=32, padding=3, bias=False)
                self.A_log = nn.Parameter(torch.linspace(1, 16, 32).log())
                self.dt_bias = nn.Parameter(torch.logspace(-3, -1, 32).expm1().log())
                self.gamma = nn.Parameter(torch.full([32], 1e-5))

            def forward(self, x):
                u, dt = self.into(x).chunk(2, -1)
                u, dt = F.silu(self.conv(u.mT)[..., : x.shape[1]].mT), F.softplus(dt + self.dt_bias)
                state, states = 0, []
                for position in range(x.shape[1]):
                    state = (-dt[:, position] * self.A_log.exp()).exp() * state + u[:, position]
                    states.append(state)
                return self.gamma * torch.stack(states, 1)
        """),
    "pruned_and_weight_normed": Case("""
        from torch.nn.utils import parametrizations, prune

        def model(vocab):
            net = fill(Net(vocab))
            for block in net.blocks:
                prune.l1_unstructured(block.mixer.qkv, "weight", 0.5)
                parametrizations.weight_norm(block.mixer.out)
                for index in range(4):
                    parametrizations.weight_norm(block.moe.experts[index].down)
            return net
        """),
    "checkpointed_under_autocast_with_hashed_bigrams": Case("""
        from torch.utils.checkpoint import checkpoint

        class MyNet(Net):
            def __init__(self, vocab):
                super().__init__(vocab)
                self.bigrams = nn.Embedding(101, 32, padding_idx=0)
                self.register_buffer("hashes", torch.arange(vocab) * 7919 % 101)

            def forward(self, tokens):
                x = self.embedding(tokens) + self.bigrams((self.hashes[tokens] + F.pad(tokens, (1, -1))) % 101)
                with torch.autocast("cpu", torch.bfloat16):
                    for block in self.blocks:
                        x = checkpoint(block, x, use_reentrant=False)
                    return 30 * torch.tanh(self.head(self.norm(x)).float() / 30)
        """),
    "stock_with_low_rank_adapters": Case("""
        import transformers

        class LowRank(nn.Module):
            def __init__(self, base):
                super().__init__()
                self.base = base.requires_grad_(False)
                self.a, self.b = nn.Linear(base.in_features, 4, bias=False), nn.Linear(4, base.out_features, bias=False)

            def forward(self, x):
                return self.base(x) + self.b(self.a(x))

        def model(vocab):
            sizes = dict(hidden_size=32, num_hidden_layers=2, num_attention_heads=2, num_key_value_heads=2,
                         num_experts=4, num_experts_per_tok=2, moe_intermediate_size=32)
            net = fill(transformers.Qwen3MoeForCausalLM(transformers.Qwen3MoeConfig(vocab_size=vocab, **sizes)))
            for layer in net.model.layers:
                layer.self_attn.q_proj = LowRank(layer.self_attn.q_proj)
            net.gradient_checkpointing_enable({"use_reentrant": False})
            net.enable_input_require_grads()
            return fill(net)
        """),
}

OPTIMIZERS = {
    "normalised_after_every_step": Case("""
        def optimizer(named):
            adam = torch.optim.Adam([it for _, it in named], 3e-3, eps=1e-3)

            @torch.no_grad()
            def normalise(adam, args, kwargs):
                for weight in adam.param_groups[0]["params"]:
                    if weight.ndim > 1:
                        weight.copy_(F.normalize(weight, dim=-1))

            adam.register_step_post_hook(normalise)
            return adam
        """),
    "muon_with_momentum_warm_up": Case("""
        class Muon(torch.optim.Optimizer):
            def __init__(self, params):
                super().__init__(params, dict(lr=0.01, momentum=0.85))

            @torch.no_grad()
            def step(self):
                for group in self.param_groups:
                    group["momentum"] = 0.85 + 0.1 * min(1, current_step() / 6)
                    for weight in group["params"]:
                        average = self.state[weight].setdefault("average", torch.zeros_like(weight))
                        x = average.lerp_(weight.grad, 1 - group["momentum"]).bfloat16()
                        x = x / (x.norm() + 1e-7)
                        for _ in range(3):
                            x = 1.5 * x - 0.5 * x @ x.mT @ x
                        weight.add_(x, alpha=-group["lr"])

        def optimizer(named):
            is_matrix = lambda name, it: "blocks" in name and it.ndim == 2
            return [Muon([it for name, it in named if is_matrix(name, it)]),
                    torch.optim.Adam([it for name, it in named if not is_matrix(name, it)], 3e-3, eps=1e-3)]
        """),
    "rate_cut_at_a_late_step": Case("""
        class Adam(torch.optim.Adam):
            def step(self):
                super().step()
                if current_step() == 5:
                    for group in self.param_groups:
                        group["lr"] *= 0.1

        def optimizer(named):
            return Adam([it for _, it in named], 3e-3, eps=1e-3)
        """, cause="step 5, the optimizer changes its `lr`"),
    "rate_computed_before_each_step": Case("""
        def optimizer(named):
            adam = torch.optim.Adam([it for _, it in named], 3e-3, eps=1e-3)

            def schedule(adam, args, kwargs):
                for group in adam.param_groups:
                    group["lr"] = 3e-3 * min(1, (9 - current_step()) / 4)

            adam.register_step_pre_hook(schedule)
            return adam
        """),
    "betas_changed_at_a_late_step": Case("""
        class Sgd(torch.optim.SGD):
            def step(self):
                if current_step() == 4:
                    self.param_groups[0]["momentum"] = 0.0
                super().step()

        def optimizer(named):
            return Sgd([it for _, it in named], 0.05, momentum=0.9)
        """, cause="step 4, the optimizer changes its `momentum`"),
}

SCHEDULES = {
    "statistics_kept_in_attributes": Case("""
        class MyMoe(Moe):
            def __init__(self):
                super().__init__()
                self.z_loss, self.entropy, self.stats = 0.0, 0.0, {"largest": 0.0}

            def scores(self, rows):
                logits = self.router(rows)
                scores = logits.softmax(-1)
                self.z_loss = logits.logsumexp(-1).square()
                self.entropy = torch.special.entr(scores).sum(-1).mean().item()
                self.stats["largest"] = scores.amax(-1).mean().item()
                return scores

        def loss(model, inputs, targets):
            losses = token_losses(model(inputs), targets)
            for block in model.blocks:
                log_metric("entropy", block.moe.entropy)
                log_metric("largest", block.moe.stats["largest"])
            return losses + 0.01 * sum(block.moe.z_loss for block in model.blocks)
        """),
    "temperature_set_in_every_pass": Case("""
        class MyMoe(Moe):
            def __init__(self):
                super().__init__()
                self.temperature = 2.0

            def scores(self, rows):
                return (self.router(rows) / self.temperature).softmax(-1)

        class MyNet(Net):
            def forward(self, tokens):
                for block in self.blocks:
                    block.moe.temperature = min(2.0, max(0.5, 2.0 - 0.5 * (current_step() - 4)))
                return super().forward(tokens)
        """),
    "temperature_set_only_in_training": Case("""
        class MyMoe(Moe):
            def __init__(self):
                super().__init__()
                self.temperature = 2.0

            def scores(self, rows):
                if self.training:
                    self.temperature = min(2.0, max(0.25, 2.0 - 0.5 * (current_step() - 4)))
                return (self.router(rows) / self.temperature).softmax(-1)
        """, cause="attribute blocks.0.moe.temperature"),
    "second_head_on_even_steps": Case("""
        class MyNet(Net):
            def __init__(self, vocab):
                super().__init__(vocab)
                self.second = nn.Linear(32, vocab, bias=False)

        def loss(model, inputs, targets):
            x = model.norm(model.blocks(model.embedding(inputs)))
            losses = token_losses(model.head(x), targets)
            if model.training and current_step() % 2 == 0:
                losses = losses + 0.3 * token_losses(model.second(x), F.pad(targets[:, 1:], (0, 1), value=-100))
            return losses
        """),
    "attention_dropped_on_some_steps": Case("""
        class MyMixer(Attention):
            def forward(self, x):
                return 0 * x if self.training and current_step() in (4, 5, 6) else super().forward(x)
        """),
    "embedding_with_max_norm": Case("""
        class MyNet(Net):
            def __init__(self, vocab):
                super().__init__(vocab)
                self.embedding.max_norm = 0.8
        """, cause="embedding.weight changes"),
    "usage_counted_from_a_late_step": Case("""
        class MyMoe(Moe):
            def __init__(self):
                super().__init__()
                self.register_buffer("usage", torch.zeros(4))

            def scores(self, rows):
                scores = (self.router(rows) - self.usage).softmax(-1)
                if self.training and current_step() in (5, 6):
                    self.usage.data.add_(4 * scores.detach().flatten(0, -2).mean(0))
                return scores
        """, cause="usage changes"),
    "global_switch_at_a_late_step": Case("""
        SETTINGS = {"scale": 1.0}

        class MyMoe(Moe):
            def forward(self, rows):
                return SETTINGS["scale"] * super().forward(rows)

        class MyNet(Net):
            def forward(self, tokens):
                SETTINGS["scale"] = 0.1 if current_step() in (5, 6) else 1.0
                return super().forward(tokens)
        """, cause=r"SETTINGS\['scale'\] changes in step 5.* Assign a module's attribute"),
    "experts_read_a_scheduled_global": Case("""
        SETTINGS = {"scale": 1.0}

        class MyExpert(SwiGlu):
            def forward(self, rows):
                return SETTINGS["scale"] * super().forward(rows)

        class MyNet(Net):
            def forward(self, tokens):
                SETTINGS["scale"] = min(1.0, current_step() / 8)
                return super().forward(tokens)
        """, cause="SETTINGS.* the experts"),
    "expert_that_keeps_its_activations": Case("""
        class MyExpert(SwiGlu):
            def __init__(self):
                super().__init__()
                self.last_norm = 0.0

            def forward(self, rows):
                self.output = super().forward(rows)
                self.last_norm = self.output.norm().item()
                return self.output
        """),
    "global_refreshed_on_some_steps": Case("""
        SETTINGS = {"scale": 1.0}

        class MyMoe(Moe):
            def forward(self, rows):
                if current_step() % 2 == 0:
                    SETTINGS["scale"] = 1 / current_step()
                return SETTINGS["scale"] * super().forward(rows)
        """, cause="global variable SETTINGS"),
    "statistics_of_every_fifth_step": Case("""
        class MyMoe(Moe):
            def __init__(self):
                super().__init__()
                self.stats = {}

            def scores(self, rows):
                scores = super().scores(rows)
                if self.training and current_step() % 5 == 0:
                    self.stats["largest"] = scores.amax(-1).mean().item()
                return scores
        """),
    "adapter_for_some_tokens_beside_a_schedule": Case("""
        RARE = ord("m")

        class MyNet(Net):
            def __init__(self, vocab):
                super().__init__(vocab)
                self.adapter = nn.Linear(32, 32, bias=False)

            def forward(self, tokens):
                x = self.embedding(tokens)
                # Random tokens have some of these, and so does each step's text, but not each of its chunks.
                if (is_rare := (tokens >= 128) | (tokens == RARE)).any():
                    x = x + is_rare[..., None] * self.adapter(x)
                log_metric("step", current_step())
                return self.head(self.norm(self.blocks(x)))
        """),
}

# The trial does not reach what these do.
LATE = {
    "sequences_mixed_in_some_steps": Case("""
        class MyMixer(Attention):
            def forward(self, x):
                return super().forward(x) + 9 * (x - x.mean(0)) * (current_step() in (4, 5, 6))
        """, cause="mixes sequences in step 4"),
    "gradient_normalised_in_one_step_under_dropout_and_autocast": Case("""
        class MyNet(Net):
            def forward(self, tokens):
                x = self.embedding(tokens)
                if self.training and current_step() == 5:
                    x.register_hook(lambda gradient: gradient / gradient.norm())
                with torch.autocast("cpu", torch.bfloat16):
                    return self.head(self.norm(self.blocks(x + 1e-4 * F.dropout(x, 0.5, self.training))))
        """, cause="step 5, or is not linear in the gradient: the gradient of embedding.weight"),
    "state_in_a_closure": Case("""
        def model(vocab):
            net, scale = fill(Net(vocab)), 1.0

            def sharpen(module, args, logits):
                nonlocal scale
                scale = 3.0 if current_step() == 4 else scale
                return scale * logits

            net.register_forward_hook(sharpen)
            return net
        """, cause=r"variable scale in model\(\).* changes in step 4"),
    "item_added_to_a_closure": Case("""
        def model(vocab):
            net, log, settings = fill(Net(vocab)), [], {}

            def sharpen(module, args, logits):
                if current_step() == 4:
                    log.append(logits.max().item())
                if current_step() == 5:
                    settings["scale"] = 3.0
                return settings.get("scale", 1.0) * logits

            net.register_forward_hook(sharpen)
            return net
        """, cause=r"variable settings in model\(\).*'scale'.* appears in step 5"),
    "output_of_the_experts_mixed_in_some_steps": Case("""
        class MyMoe(Moe):
            def forward(self, rows):
                output = super().forward(rows)
                return output + 30 * output * output.square().mean(0) * (current_step() in (4, 5, 6))
        """, cause="mixes sequences in step 4"),
    "sequences_mixed_on_text": Case("""
        class MyNet(Net):
            def forward(self, tokens):
                x = self.embedding(tokens)
                # Random tokens have some above this, and the text has none.
                is_text = tokens.float().mean() > 32 and tokens.max() < 128
                return self.head(self.norm(self.blocks(x + 9 * (x - x.mean(0)) * is_text)))
        """, cause="mixes sequences in step 1"),
    "tokens_drawn_in_some_steps": Case("""
        class MyNet(Net):
            def forward(self, tokens):
                x = self.embedding(tokens)
                if current_step() in (4, 5):
                    x = x + 2e-3 * torch.multinomial(torch.ones(tokens.numel(), 2), 1).view(*tokens.shape, 1)
                return self.head(self.norm(self.blocks(x)))
        """),
    "state_in_a_class": Case("""
        class Settings:
            scale = 1.0

        class MyNet(Net):
            def forward(self, tokens):
                if current_step() == 4:
                    Settings.scale = 3.0
                return Settings.scale * super().forward(tokens)
        """, cause=r"variable Settings\['scale'\] changes in step 4"),
    "function_in_a_class": Case("""
        class Settings:
            sharpen = lambda logits: logits

        class MyNet(Net):
            def forward(self, tokens):
                if current_step() == 4:
                    Settings.sharpen = lambda logits: 3 * logits
                return Settings.sharpen(super().forward(tokens))
        """, cause=r"variable Settings\['sharpen'\] changes in step 4"),
    "global_function": Case("""
        def sharpen(logits):
            return logits

        def sharper(logits):
            return 3 * logits

        class MyNet(Net):
            def forward(self, tokens):
                global sharpen
                if current_step() == 4:
                    sharpen = sharper
                return sharpen(super().forward(tokens))
        """, cause=r"variable sharpen changes in step 4"),
    "partial_in_a_class": Case("""
        class Settings:
            sharpen = functools.partial(torch.mul, other=1.0)

        class MyNet(Net):
            def forward(self, tokens):
                if current_step() == 4:
                    Settings.sharpen = functools.partial(torch.mul, other=3.0)
                return Settings.sharpen(super().forward(tokens))
        """, cause=r"Settings\['sharpen'\] changes in step 4"),
    "property_of_a_class": Case("""
        class Settings:
            scale = property(lambda self: 1.0)

        class MyNet(Net):
            def forward(self, tokens):
                if current_step() == 4:
                    Settings.scale = property(lambda self: 3.0)
                return Settings().scale * super().forward(tokens)
        """, cause=r"Settings\['scale'\] changes in step 4"),
    "special_method_of_a_class": Case("""
        class Sharpen:
            def __call__(self, logits):
                return logits

        class MyNet(Net):
            def forward(self, tokens):
                if current_step() == 4:
                    Sharpen.__call__ = lambda self, logits: 3 * logits
                return Sharpen()(super().forward(tokens))
        """, cause=r"Sharpen\['__call__'\] changes in step 4"),
    "object_of_another_class": Case("""
        class Soft:
            scale = 1.0

        class Sharp:
            scale = 3.0

        MODE = Soft()

        class MyNet(Net):
            def forward(self, tokens):
                global MODE
                if current_step() == 4:
                    MODE = Sharp()
                return MODE.scale * super().forward(tokens)
        """, cause=r"MODE\['__class__'\] changes in step 4"),
    "global_function_that_is_read_before_it_is_assigned": Case("""
        def sharpen(logits):
            return logits

        def sharper(logits):
            return 3 * logits

        finish = sharpen

        class MyNet(Net):
            def forward(self, tokens):
                global finish
                logits = finish(super().forward(tokens))
                finish = sharper if current_step() in (4, 5) else sharpen
                return logits
        """, cause=r"variable finish changes in step 4"),
    "attribute_that_experts_read_through_another_package": Case("""
        class Gate(torch.distributions.Normal):
            pass

        PHI = Gate(-9.0, 1.0)

        class MyExpert(SwiGlu):
            def forward(self, rows):
                gate, value = self.up(rows).chunk(2, -1)
                return self.down(3 * gate * PHI.cdf(gate) * value)

        class MyNet(Net):
            def forward(self, tokens):
                if current_step() == 4:
                    PHI.loc *= 0
                return super().forward(tokens)
        """, cause=r"variable PHI\['loc'\] changes in step 4"),
    "expert_that_returns_zeros": Case("""
        class MyExpert(SwiGlu):
            is_zero = False

            def forward(self, rows):
                return torch.zeros_like(rows) if self.is_zero else super().forward(rows)

        class MyMoe(Moe):
            def __init__(self):
                super().__init__()
                self.experts[0].is_zero = True

        def optimizer(named):
            return torch.optim.AdamW([it for _, it in named], 3e-3, eps=1e-3, weight_decay=1.0)
        """),
    "state_in_a_slot": Case("""
        class Settings:
            __slots__ = ("scale",)

        SETTINGS = Settings()
        SETTINGS.scale = 1.0

        class MyNet(Net):
            def forward(self, tokens):
                if current_step() == 4:
                    SETTINGS.scale = 3.0
                return SETTINGS.scale * super().forward(tokens)
        """, cause=r"variable SETTINGS\['scale'\] changes in step 4"),
    "first_attribute_of_a_function": Case("""
        def sharpen(logits):
            if current_step() == 4:
                sharpen.scale = 3.0
            return getattr(sharpen, "scale", 1.0) * logits

        class MyNet(Net):
            def forward(self, tokens):
                return sharpen(super().forward(tokens))
        """, cause=r"attributes of sharpen\(\).*'scale'.* appears in step 4"),
    "set_that_grows_large": Case("""
        SEEN = set()

        class MyNet(Net):
            def forward(self, tokens):
                SEEN.update(range(300 * (current_step() % 7) + 1))
                return super().forward(tokens)
        """),
    "expert_that_uses_none_of_its_weights": Case("""
        class MyExpert(SwiGlu):
            copies = False

            def forward(self, rows):
                return 0.5 * rows if self.copies else super().forward(rows)

        class MyMoe(Moe):
            def __init__(self):
                super().__init__()
                self.experts[3].copies = True

        def optimizer(named):
            return torch.optim.AdamW([it for _, it in named], 3e-3, eps=1e-3, weight_decay=1.0)
        """),
    "weight_that_a_whole_step_leaves_out": Case("""
        class MyNet(Net):
            def __init__(self, vocab):
                super().__init__(vocab)
                self.adapter = nn.Linear(32, 32, bias=False)

            def forward(self, tokens):
                x = self.embedding(tokens)
                # Random tokens have some of these, and the text has none.
                if (is_rare := tokens >= 128).any():
                    x = x + is_rare[..., None] * self.adapter(x)
                return self.head(self.norm(self.blocks(x)))

        def optimizer(named):
            return torch.optim.AdamW([it for _, it in named], 3e-3, eps=1e-3, weight_decay=1.0)
        """),
    "weight_that_no_row_of_an_expert_uses": Case("""
        class MyExpert(SwiGlu):
            def __init__(self):
                super().__init__()
                self.adapter = nn.Linear(32, 32, bias=False)

            def forward(self, rows):
                # A job's rows are all shorter.
                if (is_long := rows.norm(dim=-1, keepdim=True) > 3).any():
                    rows = rows + is_long * self.adapter(rows)
                return super().forward(rows)

        class MyMoe(Moe):
            def forward(self, rows):
                return super().forward(rows / 2.5)

        def optimizer(named):
            return torch.optim.AdamW([it for _, it in named], 3e-3, eps=1e-3, weight_decay=1.0)
        """),
    "optimizer_that_couples_tensors_later": Case("""
        class Sgd(torch.optim.SGD):
            def step(self):
                if current_step() > 3:
                    gradients = [it.grad for it in self.param_groups[0]["params"]]
                    torch._foreach_div_(gradients, nn.utils.get_total_norm(gradients) + 1e-9)
                super().step()

        def optimizer(named):
            return Sgd([it for _, it in named], 0.05)
        """, cause="the optimizer couples tensors"),
    "optimizer_that_shares_a_trust_ratio_later": Case("""
        class Sgd(torch.optim.SGD):
            @torch.no_grad()
            def step(self):
                if current_step() > 3:
                    weights = self.param_groups[0]["params"]
                    ratio = torch.stack([it.norm() / it.grad.norm() for it in weights]).median()
                    for it in weights:
                        it.grad.mul_(0.1 * ratio)
                super().step()

        def optimizer(named):
            return Sgd([it for _, it in named], 0.05)
        """, cause="the optimizer couples tensors"),
    "optimizer_that_couples_tensors_at_one_count_of_its_own": Case("""
        def optimizer(named):
            adam = torch.optim.Adam([it for _, it in named], 3e-3, eps=1e-3)

            def clip(adam, args, kwargs):
                weights = adam.param_groups[0]["params"]
                if adam.state.get(weights[0], {}).get("step") == 4:
                    nn.utils.clip_grad_norm_(weights, 1e-3)

            adam.register_step_pre_hook(clip)
            return adam
        """, cause="in step 5, the optimizer couples tensors"),
}

# The next step assigns what these change before it reads that.
OVERWRITTEN = {
    "function_of_a_class_that_every_pass_assigns": Case("""
        def sharpen(logits):
            return logits

        def sharper(logits):
            return 3 * logits

        class Settings:
            chosen = sharpen

        class MyNet(Net):
            def forward(self, tokens):
                Settings.chosen = sharper if current_step() in (4, 5) else sharpen
                return Settings.chosen(super().forward(tokens))
        """),
    "global_function_that_every_pass_assigns": Case("""
        def sharpen(logits):
            return logits

        def sharper(logits):
            return 3 * logits

        finish = sharpen

        class MyNet(Net):
            def forward(self, tokens):
                global finish
                finish = sharper if current_step() in (4, 5) else sharpen
                return finish(super().forward(tokens))
        """),
}
# No later pass depends on what this changes, yet the guard fails its job.
UNREAD = {
    "count_that_nothing_reads": Case("""
        class Counted:
            def __init__(self, method):
                self.method, self.calls = method, 0

            def __get__(self, module, kind=None):
                return functools.partial(self, module)

            def __call__(self, *args):
                if current_step() == 5:
                    self.calls += 1
                return self.method(*args)

        class MyMixer(Attention):
            attend = Counted(Attention.attend)
        """),
}

# Its module is no part of the model.
GLOBAL_MODULE = Case("""
    class Sharpen(nn.Module):
        def __init__(self):
            super().__init__()
            self.scale = 1.0

        def forward(self, logits):
            return self.scale * logits

    sharpen = Sharpen()

    class MyNet(Net):
        def forward(self, tokens):
            if current_step() == 4:
                sharpen.scale = 3.0
            return sharpen(super().forward(tokens))
    """, cause=r"variable sharpen\['scale'\] changes in step 4")

MIXES_LARGE_BATCHES = """
    class MyNet(Net):
        def forward(self, tokens):
            x = self.embedding(tokens)
            return self.head(self.norm(self.blocks(x + 9 * (x - x.mean(0)) * (len(tokens) >= 8 and {}))))
    """
LATE["sequences_mixed_in_large_batches"] = Case(MIXES_LARGE_BATCHES.format(True), "mixes sequences")
LATE["sequences_mixed_in_large_batches_of_text"] = Case(MIXES_LARGE_BATCHES.format("bool(tokens.max() < 128)"), "mixes sequences")
LATE["sequences_mixed_in_a_large_batch_of_one_step"] = Case(
    MIXES_LARGE_BATCHES.format("current_step() == 5"), "mixes sequences in step 5"
)
LATE["gradients_mixed_in_large_batches"] = Case(
    """
    class MyNet(Net):
        def forward(self, tokens):
            x = self.embedding(tokens)
            if x.requires_grad and len(tokens) >= 8:
                x.register_hook(lambda it: it.roll(1, 0))
            return self.head(self.norm(self.blocks(x)))
    """,
    "mixes sequences in step 1",
)
LATE["a_gradient_of_its_own_in_one_step"] = Case(
    """
    class WithTerm(torch.autograd.Function):
        @staticmethod
        def forward(context, rows):
            return rows.clone()

        @staticmethod
        def backward(context, gradient):
            return gradient + 1e-4

    class MyMoe(Moe):
        def forward(self, rows):
            return super().forward(WithTerm.apply(rows) if current_step() == 5 else rows)
    """,
    "in step 5, or is not linear in the gradient",
)
EXPERTS_OF_ONE_STEP = """
    STEP = 0

    def is_late():
        return STEP == 5

    class WithTerm(torch.autograd.Function):
        @staticmethod
        def forward(context, rows):
            return rows.clone()

        @staticmethod
        def backward(context, gradient):
            return gradient + 1e-4

    class MyExpert(SwiGlu):
        def forward(self, rows):
            outputs = super().forward(rows)
            if is_late() and self.training:
                {}
            return outputs

    class MyNet(Net):
        def forward(self, tokens):
            global STEP
            STEP = current_step()
            return super().forward(tokens)
    """
for kind, code in {
    "add_a_gradient": "outputs = WithTerm.apply(outputs)",
    "clip_their_gradient": "outputs.requires_grad and outputs.register_hook(lambda it: it.clamp(-0.01, 0.01))",
    "mix_their_rows": "outputs = outputs - outputs.mean(0)",
}.items():
    LATE[f"experts_that_{kind}_in_one_step"] = Case(EXPERTS_OF_ONE_STEP.format(code), "expert .* mixes its rows in step 5")
PUSHES_A_SCALE = """
    SCALES = {}

    class MyExpert(SwiGlu):
        def forward(self, rows):
            return super().forward(rows) * {}

    class MyMoe(Moe):
        def forward(self, rows):
            if current_step() != 5:
                return super().forward(rows)
            {}
            outputs = super().forward(rows)
            {}
            return outputs
    """
for kind, *code in [
    ("list", "[1.0]", "SCALES[-1]", "SCALES.append(3.0)", "SCALES.pop()"),
    ("dictionary", "{}", "SCALES.get('now', 1.0)", "SCALES['now'] = 3.0", "SCALES.clear()"),
    ("set", "set()", "max(SCALES, default=1.0)", "SCALES.add(3.0)", "SCALES.clear()"),
]:
    LATE[f"an_item_in_a_global_{kind}_around_one_step"] = Case(
        PUSHES_A_SCALE.format(*code), "SCALES.* is changed around its layer's call in step 5"
    )
LATE["an_item_that_an_expert_lacks_in_one_step"] = Case(
    """
    class MyExpert(SwiGlu):
        def __init__(self):
            super().__init__()
            self.scales = [1.0, 2.0]

        def forward(self, rows):
            return super().forward(rows) * self.scales[-1]

    class MyMoe(Moe):
        def forward(self, rows):
            lists = [it.scales for it in self.modules() if isinstance(it, MyExpert) and current_step() == 5]
            taken = [it.pop() for it in lists]
            outputs = super().forward(rows)
            for it, scale in zip(lists, taken):
                it.append(scale)
            return outputs
    """,
    "scales.* is changed around its layer's call in step 5",
)
UNREAD |= OVERWRITTEN
# A job trains this as something else, and says nothing.
UNSEEN = {
    "passes_counted_by_an_iterator": """
        class MyNet(Net):
            def __init__(self, vocab):
                super().__init__(vocab)
                self.late_passes = iter(range(1, 10**6))

            def forward(self, tokens):
                scale = next(self.late_passes) if self.training and current_step() == 5 and len(tokens[0]) > 16 else 1
                return self.head(self.norm(self.blocks(self.embedding(tokens)))) * scale
        """
}
