"""Megatron-Core's `GPTModel` on CPU ranks, with expert parallelism and its all-to-all dispatcher.

Megatron takes a GPU for granted, so its device, streams and generators are pointed at the CPU before it is imported.
"""

import contextlib
import typing
import warnings

import torch
import torch.distributed as dist
import typing_extensions

# What it needs of Python 3.12.
typing.override, warn = typing_extensions.override, warnings.warn
warnings.warn = lambda *arguments, skip_file_prefixes=(), **keywords: warn(*arguments, **keywords)
torch.cuda.current_device = lambda: "cpu"
torch.cuda.Stream = type("Stream", (), {"__init__": lambda *_, **__: None})
torch.cuda.synchronize = lambda *_: None

from megatron.core import dist_checkpointing, parallel_state, tensor_parallel
from megatron.core.distributed.finalize_model_grads import (
    _update_router_expert_bias,
    reset_model_temporary_tensors,
)
from megatron.core.models.common.embeddings import RotaryEmbedding
from megatron.core.models.gpt import GPTModel
from megatron.core.models.gpt.gpt_layer_specs import get_gpt_layer_local_spec
from megatron.core.transformer.moe.moe_utils import MoEAuxLossAutoScaler
from megatron.core.transformer.moe.token_dispatcher import MoEAlltoAllTokenDispatcher
from megatron.core.transformer.transformer_config import TransformerConfig

from gradients import sum_gradients
from trimtab.torch.megatron import steer


def splits_as_lists(dispatcher, point, tokens_per_expert=None):
    for name in ("input_splits", "output_splits", "output_splits_tp"):
        if point == dispatcher.cuda_dtoh_point and torch.is_tensor(splits := getattr(dispatcher, name, None)):
            setattr(dispatcher, name, splits.tolist())
    return tokens_per_expert


MoEAlltoAllTokenDispatcher._maybe_dtoh_and_synchronize = splits_as_lists
RotaryEmbedding._get_cached_emb = lambda self, length, offset, *_: self._get_emb_and_scale(length, offset)
# Nothing here is random after the weights are drawn.
tensor_parallel.random.CudaRNGStatesTracker.fork = lambda *_: contextlib.nullcontext()
tensor_parallel.random._get_cuda_rng_state = lambda *_, **__: None
tensor_parallel.random._set_cuda_rng_state = lambda *_, **__: None


def model_config(args, rule):
    return TransformerConfig(
        num_layers=args.layers,
        hidden_size=args.hidden,
        num_attention_heads=args.hidden // 32,
        hidden_dropout=0.0,
        attention_dropout=0.0,
        normalization="RMSNorm",
        qk_layernorm=True,
        gated_linear_unit=True,
        activation_func=torch.nn.functional.silu,
        add_bias_linear=False,
        use_cpu_initialization=True,
        transformer_impl="local",
        expert_model_parallel_size=dist.get_world_size(),
        num_moe_experts=args.experts,
        moe_ffn_hidden_size=args.width,
        moe_grouped_gemm=False,
        moe_token_dispatcher_type="alltoall",
        moe_router_topk=args.top_k,
        moe_router_score_function=args.score,
        moe_router_load_balancing_type="aux_loss" if rule.name == "aux" else "none",
        moe_aux_loss_coeff=rule.number("aux") or 0.0,
        moe_router_enable_expert_bias=rule.name == "bias" or args.own_bias,
        moe_router_bias_update_rate=rule.number("bias") or 1e-3,
        moe_expert_capacity_factor=rule.capacity_factor,
        **(dict(recompute_granularity="selective", recompute_modules=["moe"]) if args.recompute else {}),
    )


class Trainer:
    context = contextlib.nullcontext

    def __init__(self, args, vocab, rule, seed):
        self.data_ranks, self.data_rank = dist.get_world_size(), dist.get_rank()
        if not parallel_state.model_parallel_is_initialized():
            parallel_state.initialize_model_parallel(expert_model_parallel_size=self.data_ranks)
        torch.manual_seed(1000 * seed + self.data_rank)
        spec = get_gpt_layer_local_spec(
            num_experts=args.experts, moe_grouped_gemm=False, qk_layernorm=True, normalization="RMSNorm"
        )
        self.model = GPTModel(
            model_config(args, rule), spec, vocab, args.seq_len, position_embedding_type="rope"
        )
        self._dense = [it for name, it in self.model.named_parameters() if ".experts." not in name]
        for weight in self._dense:
            dist.broadcast(weight.data, 0)
        if rule.name == "steer":
            steer(self.model, **rule.steer_options(seed))
        self.optimizer = torch.optim.AdamW(
            self.model.parameters(), betas=(0.9, 0.95), weight_decay=0.01, fused=True
        )
        MoEAuxLossAutoScaler.set_loss_scale(torch.tensor(1.0))
        self._loads = []
        for layer in self.model.decoder.layers:
            layer.mlp.router.register_forward_hook(lambda *call: self._loads.append(call[2][1].sum(0)))

    def logits(self, tokens_BS):
        later_SS = torch.ones(tokens_BS.shape[1], tokens_BS.shape[1], dtype=torch.bool).triu(1)
        return self.model(tokens_BS, None, later_SS[None, None])

    def take_loads(self):
        loads, self._loads = self._loads, []
        return loads

    def update(self):
        sum_gradients(self._dense)
        _update_router_expert_bias([self.model], self.model.config)
        reset_model_temporary_tensors(self.model.config, [self.model])
        self.optimizer.step()
        self.optimizer.zero_grad()

    def save(self, folder):
        dist_checkpointing.save(self.model.sharded_state_dict(), folder)

    def load(self, folder):
        self.model.load_state_dict(dist_checkpointing.load(self.model.sharded_state_dict(), folder))
