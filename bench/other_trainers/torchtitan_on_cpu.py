"""torchtitan's Qwen3-MoE on CPU ranks with expert parallelism, built, sharded and initialised as its trainer does.

The attention kernel and the all-to-all are replaced, because they need a GPU. FSDP is left out, because torchtitan's
needs a newer torch than the tests have, so the gradients of replicated weights are summed here.
"""

import dataclasses

import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
import torch.nn.functional as F
import torchtitan.tools.utils

torchtitan.tools.utils.device_type, torchtitan.tools.utils.device_module = "cpu", torch.cpu

from torchtitan.config import PrecisionConfig
from torchtitan.config.parallelism import ParallelismConfig
from torchtitan.distributed import ParallelismContext
from torchtitan.distributed.activation_remat import FullActivationRematConfig
from torchtitan.distributed.local_compile import LocalCompileConfig
from torchtitan.models.common import CosSinRoPE
from torchtitan.models.common.activation import Sigmoid, Softmax
from torchtitan.models.common.attention.attention import InnerAttention
from torchtitan.models.common.moe.moe import MicrobatchWiseLoadBalanceLoss, register_moe_load_balancing_hook
from torchtitan.models.qwen3 import build_model_config, flavors

from gradients import sum_gradients
from trimtab.torch.torchtitan import steered


def all_to_all(outputs, inputs, group=None, **_):
    """gloo refuses lists of uneven tensors."""
    sizes, received = [len(it) for it in outputs], torch.cat(outputs)
    dist.all_to_all_single(received, torch.cat(inputs), sizes, [len(it) for it in inputs], group=group)
    for output, part in zip(outputs, received.split(sizes)):
        output.copy_(part)


dist.all_to_all = all_to_all


class EqualDocumentsAttention(InnerAttention):
    @dataclasses.dataclass(kw_only=True, slots=True)
    class Config(InnerAttention.Config):
        seq_len: int

    def __init__(self, config):
        super().__init__()
        self.seq_len = config.seq_len

    def forward(self, *projections_THK, scale, **_):
        by_document = (it.unflatten(0, (-1, self.seq_len)).transpose(1, 2) for it in projections_THK)
        return (
            F.scaled_dot_product_attention(*by_document, is_causal=True, scale=scale)
            .transpose(1, 2)
            .flatten(0, 1)
        )


def model_config(args, vocab, rule, parallelism):
    sizes = dict(
        dim=args.hidden, n_layers=args.layers, n_heads=args.hidden // 32, n_kv_heads=args.hidden // 32
    )
    layers = flavors._build_qwen3_moe_layers(
        **sizes,
        head_dim=32,
        moe_hidden_dim=args.width,
        num_experts=args.experts,
        top_k=args.top_k,
        attn_backend="flex",
        rope=CosSinRoPE.Config(dim=32, max_context_length=args.seq_len, theta=10_000.0),
        enable_sp=parallelism.enable_sequence_parallel,
        enable_ep=True,
    )
    for layer in layers:
        sharding = layer.attention.inner_attention.sharding_config
        layer.attention.inner_attention = EqualDocumentsAttention.Config(
            seq_len=args.seq_len, sharding_config=sharding
        )
        moe, weight = layer.feed_forward, rule.number("aux")
        moe.load_balance_coeff = rule.number("bias") or (1e-3 if args.own_bias else None)
        moe.router.aux_loss = MicrobatchWiseLoadBalanceLoss.Config(coeff=weight) if weight else None
        moe.router.score_func = {"sigmoid": Sigmoid, "softmax": Softmax}[args.score].Config()
    config = build_model_config("debugmodel_moe", parallelism=parallelism, seq_len=args.seq_len)
    return dataclasses.replace(
        config,
        dim=args.hidden,
        vocab_size=vocab,
        layers=layers,
        norm=dataclasses.replace(config.norm, normalized_shape=args.hidden),
        tok_embeddings=dataclasses.replace(
            config.tok_embeddings, num_embeddings=vocab, embedding_dim=args.hidden
        ),
        lm_head=dataclasses.replace(
            config.lm_head, in_features=args.hidden, out_features=vocab, param_init=flavors._LINEAR_INIT
        ),
    )


class Trainer:
    def __init__(self, args, vocab, rule, seed):
        ranks, tensor_parallel = dist.get_world_size(), args.tensor_parallel
        self.data_ranks, self.data_rank = ranks // tensor_parallel, dist.get_rank() // tensor_parallel
        degrees = dict(dp_replicate=1, dp_shard=self.data_ranks, cp=1, tp=tensor_parallel, pp=1, ep=ranks)
        self.meshes = ParallelismContext(**degrees, world_size=ranks, enable_sequence_parallel=True)
        self.meshes.build_mesh()
        self.context = self.meshes.activate_spmd
        parallelism = ParallelismConfig(expert_parallel_degree=ranks, tensor_parallel_degree=tensor_parallel)
        config = model_config(args, vocab, rule, parallelism)
        if rule.name == "steer":
            config = steered(config, **rule.steer_options(seed))
        with self.context(), torch.device("meta"):
            self.model = config.build()
        shapes = {name: it.shape for name, it in self.model.named_parameters()}
        self.model._apply_fsdp = lambda **_: None
        self.model.parallelize(
            parallelism_context=self.meshes,
            precision=PrecisionConfig(param_dtype="float32"),
            parallelism=parallelism,
            local_compile=LocalCompileConfig(),
            activation_remat=FullActivationRematConfig() if args.recompute else None,
            dump_folder="",
        )
        torch.manual_seed(1000 * seed + dist.get_rank())
        with self.context(), torch.no_grad():
            self.model.to_empty(device="cpu").init_weights()
        self._shards = {name for name, it in self.model.named_parameters() if it.shape != shapes[name]}
        self._replicated = [it for name, it in self.model.named_parameters() if name not in self._shards]
        for weight in self._replicated:
            dist.broadcast(weight.data, 0)
        self.optimizer = torch.optim.AdamW(
            self.model.parameters(), betas=(0.9, 0.95), weight_decay=0.01, fused=True
        )
        register_moe_load_balancing_hook(self.optimizer, [self.model], self.meshes)
        self._loads = []
        for layer in self.model.layers.values():
            layer.feed_forward.router.register_forward_hook(
                lambda *call: self._loads.append(call[2][2].sum(0))
            )

    def logits(self, tokens_BS):
        positions_T = torch.arange(tokens_BS.shape[1]).repeat(len(tokens_BS))
        denominators = torch.tensor([tokens_BS.numel()])
        logits_TV = self.model(tokens_BS.flatten(), positions_T, aux_loss_denominators=denominators)
        if self.meshes.tp_enabled:
            logits_TV = torch.cat(dist.nn.all_gather(logits_TV, self.meshes.get_mesh("tp").get_group()), -1)
        return logits_TV.unflatten(0, tokens_BS.shape)

    def take_loads(self):
        loads, self._loads = self._loads, []
        return loads

    def update(self):
        sum_gradients(self._replicated)
        self.optimizer.step()
        self.optimizer.zero_grad()

    def _state(self):
        """A checkpoint keeps one copy of each name, so shards go under their rank's."""
        state = self.model.state_dict()
        return {f"{dist.get_rank()}:" * (name in self._shards) + name: it for name, it in state.items()}

    def save(self, folder):
        dcp.save(self._state(), checkpoint_id=folder)

    def load(self, folder):
        dcp.load(state := self._state(), checkpoint_id=folder)
        self.model.load_state_dict({name.rpartition(":")[2]: it for name, it in state.items()})
