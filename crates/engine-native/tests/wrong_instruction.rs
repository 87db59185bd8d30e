//! One floating-point instruction of a unit rounds the wrong way. The unit must then fail a check, or give the same bits.
//!
//! The processor traps at each instruction whose result is inexact, and then takes a single step over it. So the fault
//! needs no help from the code under test, and reaches all of its arithmetic. The handlers need a process of their own.
#![cfg(all(target_arch = "x86_64", target_os = "linux"))]
#![allow(unsafe_code)]

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};

use trimtab_engine_native::NativeEngine;
use trimtab_model::*;
use trimtab_numerics::wire::RowFormat;
use trimtab_numerics::{IntegerFactors, Precision, Random, RowPrecision, WrongProduct, WrongValues};

/// So many of a unit's instructions are wrong, one at a time.
const TRIALS: u64 = 100;
/// Bits of MXCSR, and the flag for single steps.
const INEXACT_IS_MASKED: u32 = 1 << 12;
const ROUNDING: [u32; 2] = [1 << 13, 1 << 14];
const SINGLE_STEP: i64 = 1 << 8;

thread_local! {
    /// The inexact instructions that are still to come, up to and with the wrong one.
    static COUNTDOWN: Cell<u64> = const { Cell::new(0) };
    static WRONG_ROUNDING: Cell<u32> = const { Cell::new(0) };
}

extern "C" fn on_trap(signal: i32, _: *mut libc::siginfo_t, context: *mut libc::ucontext_t) {
    // SAFETY: the kernel passes the thread's saved registers, and loads them again when this returns.
    let (registers, control) =
        unsafe { (&mut (*context).uc_mcontext.gregs, &mut (*(*context).uc_mcontext.fpregs).mxcsr) };
    *control &= !(INEXACT_IS_MASKED | ROUNDING[0] | ROUNDING[1]);
    if signal == libc::SIGFPE {
        COUNTDOWN.set(COUNTDOWN.get().saturating_sub(1));
        *control |= INEXACT_IS_MASKED | if COUNTDOWN.get() == 0 { WRONG_ROUNDING.get() } else { 0 };
        registers[libc::REG_EFL as usize] |= SINGLE_STEP;
    } else {
        *control |= if COUNTDOWN.get() == 0 { INEXACT_IS_MASKED } else { 0 };
        registers[libc::REG_EFL as usize] &= !SINGLE_STEP;
    }
}

/// Returns what was left of the last countdown. Zero ends the traps.
fn count_down_from(instructions: u64) -> u64 {
    let left = COUNTDOWN.replace(instructions);
    WRONG_ROUNDING.set(ROUNDING[instructions as usize % 2]);
    // SAFETY: zeros are a valid `sigaction`, and the handler touches only its context and two plain thread-locals.
    unsafe {
        let action = libc::sigaction {
            sa_sigaction: on_trap as *const () as usize,
            sa_flags: libc::SA_SIGINFO,
            ..std::mem::zeroed()
        };
        libc::sigaction(libc::SIGFPE, &action, std::ptr::null_mut());
        libc::sigaction(libc::SIGTRAP, &action, std::ptr::null_mut());
        libc::raise(libc::SIGTRAP);
    }
    left
}

/// Loads a model of one layer. The result takes a sequence through it and one expert, and gives all bits that come out.
fn unit_of(job: NativeJob) -> impl Fn() -> Vec<u32> {
    let (engine, layout, ModelConfig { seq_len: tokens, hidden, experts, top_k, .. }) =
        (NativeEngine::new(job), job.layout(), job.model.clone());
    let sizes = [&layout.stages[0], &layout.stages[1], layout.expert_of(0)].map(|it| it.parameters());
    let weights = |vector: usize| {
        let mut values = vec![0.0; sizes[vector]];
        Random::new(vector as u64, "weights").fill_normal(0, 0.4, &mut values);
        Parameters::exact(&values)
    };
    let stages = [0, 1].map(|it| engine.load_stage(it, &weights(it), Directions::Both).unwrap());
    let expert = engine.load_expert(0, 0, &weights(2), Directions::Both).unwrap();
    move || {
        let sums = sizes.map(|it| GradientSums::new([(it, &vec![-26; it.div_ceil(SCALE_BLOCK)][..])]));
        let (sums, tokens_t, units) =
            (sums.each_ref(), Vec::from_iter(0..tokens as u32), ExpertUnits::one(0));
        let options = PassOptions {
            unit: 0,
            step: 1,
            training: true,
            recompute: false,
            target_share: 1.0,
            checks_model: false,
        };
        let mut pass = engine.begin_pass(
            Examples::unmasked(tokens_t.iter().map(|it| it % 2).collect(), tokens_t.clone()),
            options,
        );
        let (mut scores_te, mut outputs_td) = (vec![0.0; tokens * experts], vec![0.0; tokens * hidden]);
        pass.forward(&stages[..1], 0).unwrap();
        pass.score(&stages[..1], &tokens_t, &mut scores_te);
        let experts_tk = Vec::from_iter((0..tokens * top_k).map(|at| (at % experts) as u32));
        pass.set_choices(&experts_tk, &Vec::from_iter(chosen_scores(&scores_te, &experts_tk, top_k)))
            .unwrap();
        let (gates_tk, inputs_td) = (pass.gates().unwrap(), pass.expert_inputs().to_vec());
        let rows = RowFormat::new(RowPrecision::Int8, hidden).encode_all(0, &inputs_td);
        engine.expert_forward(&*expert, &units, &inputs_td, &mut outputs_td).unwrap();
        pass.add_moe_output(&outputs_td).unwrap();
        let loss = pass.loss_and_backward(&stages, &mut UnitGradient::new(&sums[..2], 0)).unwrap();
        let (mut d_td, mut gates_t) = (pass.d_moe_output().to_vec(), gates_tk[..tokens].to_vec());
        engine
            .expert_backward(
                &*expert,
                &units,
                &inputs_td,
                &mut d_td,
                &mut gates_t,
                &mut [UnitGradient::new(&sums[2..], 0)],
            )
            .unwrap();
        let aux_e = (top_k == 1).then(|| &scores_te[..experts]);
        let moe = MoeGradient { d_inputs_td: &d_td, d_gates_tk: &gates_tk, aux_e, bias_e: None };
        pass.backward(&stages[..1], 0, moe, &mut UnitGradient::new(&sums[..1], 0)).unwrap();
        let values = [scores_te, gates_tk, outputs_td, d_td, gates_t].concat().into_iter().map(f32::to_bits);
        let gradients = sums.map(|it| it.take(0));
        trimtab_numerics::expect_intact(gradients.iter().all(ChunkGradient::is_intact));
        let sums = gradients.into_iter().flat_map(|it| it.sums).map(|sum| sum as u32);
        values.chain(sums).chain(rows.into_iter().map(u32::from)).chain([loss.to_bits() as u32]).collect()
    }
}

fn check(job: NativeJob) {
    let unit = unit_of(job);
    let expected = unit();
    count_down_from(u64::MAX);
    let sound = unit();
    let instructions = u64::MAX - count_down_from(0);
    assert!(sound == expected);
    let (mut caught, mut missed) = (0, Vec::new());
    for wrong in (1..=instructions).step_by(instructions.div_ceil(TRIALS) as usize | 1) {
        count_down_from(wrong);
        let outcome = catch_unwind(AssertUnwindSafe(&unit));
        count_down_from(0);
        match outcome {
            Ok(bits) => missed.extend((bits != expected).then_some(wrong)),
            Err(panic) if panic.is::<WrongValues>() || panic.is::<WrongProduct>() => caught += 1,
            Err(panic) => std::panic::resume_unwind(panic),
        }
    }
    println!("{caught} caught, among {instructions} instructions");
    assert!(missed.is_empty() && caught > 10, "{caught} caught, but not {missed:?} of {instructions}");
}

fn small() -> ModelConfig {
    ModelConfig {
        layers: 1,
        hidden: 16,
        heads: 2,
        seq_len: 3,
        experts: 5,
        expert_width: 16,
        ..ModelConfig::default()
    }
}

fn job<'a>(model: &'a ModelConfig, precision: Precision, optimizer: &'a OptimizerConfig) -> NativeJob<'a> {
    let (lora, head_samples, backward_factors, logit_factors, forward_factors) = Default::default();
    NativeJob {
        lora,
        model,
        vocab: 16,
        precision,
        head_samples,
        backward_factors,
        shortcuts: Default::default(),
        logit_factors,
        forward_factors,
        optimizer,
        steps: 1,
        seed: 1,
        logits_per_bias: None,
        rounds_without_bias: false,
    }
}

#[test]
fn no_wrong_instruction_passes_with_integers_biases_and_a_shared_expert() {
    let model = ModelConfig {
        gate: Gate::Sigmoid,
        qk_norm: true,
        attention_bias: true,
        shared_experts: 1,
        ..small()
    };
    check(job(&model, Precision::Int16, &OptimizerConfig::default()));
}

#[test]
fn no_wrong_instruction_passes_with_floats_multipliers_and_an_auxiliary_loss() {
    let (family, [embedding_multiplier, residual_multiplier, logits_scaling]) =
        (Some(Family::Olmoe), [1.1, 0.7, 0.9]);
    let model = ModelConfig {
        family,
        qk_norm: true,
        top_k: 1,
        embedding_multiplier,
        residual_multiplier,
        logits_scaling,
        ..small()
    };
    check(job(&model, Precision::F32, &OptimizerConfig::default()));
}

#[test]
fn no_wrong_instruction_passes_with_latent_attention_and_adapters() {
    let model = ModelConfig {
        family: Some(Family::DeepseekV3),
        gate: Gate::Sigmoid,
        q_lora_rank: Some(4),
        kv_lora_rank: Some(4),
        rotary_dim: Some(4),
        ..small()
    };
    check(NativeJob {
        lora: Some(&LoraConfig::default()),
        ..job(&model, Precision::F32, &OptimizerConfig::default())
    });
}

#[test]
fn no_wrong_instruction_passes_with_sinks_a_window_and_clamped_experts() {
    let mut model = ModelConfig { family: Some(Family::GptOss), sliding_window: Some(2), ..small() };
    model.fill_in_family(&|_| false);
    check(job(&model, Precision::Int16, &OptimizerConfig::default()));
}

#[test]
fn no_wrong_instruction_passes_with_linear_or_gated_attention() {
    for layer_type in [LayerType::LinearAttention, LayerType::FullAttention] {
        let mut model =
            ModelConfig { family: Some(Family::Qwen3Next), layer_types: vec![layer_type], ..small() };
        model.fill_in_family(&|_| false);
        check(job(&model, Precision::Int16, &OptimizerConfig::default()));
    }
}

#[test]
fn no_wrong_instruction_passes_with_sandwich_norms_and_capped_logits() {
    let mut model = ModelConfig { family: Some(Family::Gemma4), logit_softcap: Some(2.0), ..small() };
    model.fill_in_family(&|_| false);
    check(job(&model, Precision::Int16, &OptimizerConfig::default()));
}

#[test]
fn no_wrong_instruction_passes_with_bytes_and_a_sampled_head() {
    let (model, optimizer) = (ModelConfig { expert_width: 72, ..small() }, OptimizerConfig::default());
    let plain = job(&model, Precision::Int16, &optimizer);
    check(NativeJob { vocab: 256, head_samples: 16, backward_factors: IntegerFactors::Int7, ..plain });
}

#[test]
fn no_wrong_instruction_passes_with_rounded_activations_and_integers_in_attention() {
    let (model, optimizer) = (ModelConfig { expert_width: 40, ..small() }, OptimizerConfig::default());
    let shortcuts = Shortcuts { rounds_activations: true, integer_attention: true, ..Default::default() };
    let plain = job(&model, Precision::Int16, &optimizer);
    check(NativeJob { shortcuts, backward_factors: IntegerFactors::Int7, ..plain });
}
