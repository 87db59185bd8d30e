//! Whole steps through the [`Engine`] trait. Gradients are right, and no bit depends on the path, on recomputing, on
//! what the scratch held before, or on a row's neighbours.

use std::sync::Arc;

use trimtab_model::*;
use trimtab_numerics::Precision::{self, Bf16, F32, Int16};
use trimtab_numerics::{IntegerFactors, Path, Random, sharing};

use crate::*;

mod causal_order;
mod shortcuts;

const VOCAB: usize = 203;
const END_OF_TEXT: u32 = 5;
/// What an integer of 1 means in the tests' gradient sums.
const EXPONENT: i16 = -20;

fn odd_sizes() -> ModelConfig {
    ModelConfig {
        gate: Gate::Sigmoid,
        layers: 2,
        hidden: 69,
        heads: 3,
        seq_len: 45,
        experts: 19,
        top_k: 3,
        expert_width: 83,
        shared_experts: 1,
        init_std: 0.1,
        ..ModelConfig::default()
    }
}

/// All that GLM-4.5 has, with tied embeddings and a document mask.
fn every_option() -> ModelConfig {
    ModelConfig {
        layers: 4,
        heads: 6,
        kv_heads: Some(2),
        head_dim: Some(34),
        qk_norm: true,
        attention_bias: true,
        rope_theta: 500.0,
        rotary_dim: Some(10),
        dense_layers: 2,
        dense_width: Some(140),
        routed_scaling_factor: 2.5,
        tie_embeddings: true,
        norm_eps: 1e-3,
        vocab: Some(VOCAB + 9),
        document_mask: true,
        end_of_text: Some(END_OF_TEXT),
        ..odd_sizes()
    }
}

/// DeepSeek-V3 with YaRN, over several tiles of tokens.
fn latent_sizes(q_lora_rank: Option<usize>) -> ModelConfig {
    let rope_scaling = Some(RopeScaling::Yarn {
        factor: 4.0,
        original_max_position_embeddings: 40,
        attention_factor: None,
        beta_fast: None,
        beta_slow: None,
        mscale: Some(1.0),
        mscale_all_dim: Some(0.5),
        truncate: true,
    });
    ModelConfig {
        family: Some(Family::DeepseekV3),
        seq_len: 140,
        head_dim: Some(39),
        rotary_dim: Some(18),
        value_head_dim: Some(13),
        kv_lora_rank: Some(21),
        q_lora_rank,
        rope_scaling,
        ..odd_sizes()
    }
}

/// OLMoE's norms and gates, with Granite's factors.
fn scaled_sizes() -> ModelConfig {
    ModelConfig {
        family: Some(Family::Olmoe),
        qk_norm: true,
        kv_heads: Some(1),
        normalize_gates: Some(false),
        embedding_multiplier: 2.0,
        attention_multiplier: Some(0.3),
        residual_multiplier: 0.7,
        logits_scaling: 0.8,
        ..softmax_sizes()
    }
}

/// gpt-oss, with a window that ends within a tile, and a clamp that some values reach.
fn windowed_sizes() -> ModelConfig {
    ModelConfig {
        family: Some(Family::GptOss),
        layer_types: vec![LayerType::SlidingAttention, LayerType::FullAttention],
        sliding_window: Some(11),
        swiglu_limit: Some(1.5),
        attention_bias: true,
        kv_heads: Some(1),
        shared_experts: 0,
        ..softmax_sizes()
    }
}

/// Qwen3-Next, with a tile that is shorter than the convolution, and states that take strips of every width.
fn linear_sizes() -> ModelConfig {
    ModelConfig {
        family: Some(Family::Qwen3Next),
        layer_types: vec![LayerType::LinearAttention, LayerType::FullAttention],
        linear_attention: Some(LinearAttention {
            key_heads: 2,
            value_heads: 4,
            key_dim: 35,
            value_dim: 70,
            conv_kernel: 4,
        }),
        seq_len: 130,
        qk_norm: true,
        rotary_dim: Some(6),
        ..softmax_sizes()
    }
}

/// Gemma 4, with a cap that some logits come near.
fn sandwich_sizes() -> ModelConfig {
    ModelConfig {
        family: Some(Family::Gemma4),
        layer_types: vec![LayerType::SlidingAttention, LayerType::FullAttention],
        sliding_window: Some(11),
        full_attention: Some(FullAttention {
            head_dim: 40,
            kv_heads: 1,
            rope_theta: 300.0,
            rotary_dim: 10,
            values_are_keys: true,
        }),
        qk_norm: true,
        logit_softcap: Some(2.0),
        // The norm of the rig's only expert would otherwise cancel its gate.
        norm_eps: 0.05,
        ..softmax_sizes()
    }
}

pub(crate) fn job<'a>(
    model: &'a ModelConfig,
    vocab: usize,
    precision: Precision,
    optimizer: &'a OptimizerConfig,
) -> NativeJob<'a> {
    NativeJob {
        lora: None,
        model,
        vocab,
        precision,
        head_samples: 0,
        backward_factors: IntegerFactors::Int16,
        logit_factors: IntegerFactors::Int16,
        shortcuts: Default::default(),
        forward_factors: IntegerFactors::Int16,
        optimizer,
        steps: 10,
        seed: 1,
        logits_per_bias: None,
        rounds_without_bias: false,
    }
}

fn draws(purpose: &str, count: usize, bound: usize) -> Vec<u32> {
    (0..count as u64).map(|index| Random::new(1, purpose).below(index, bound as u64) as u32).collect()
}

fn bits(values: &[f32]) -> Vec<u32> {
    values.iter().map(|value| value.to_bits()).collect()
}

fn new_sums(chunks: &[ChunkSize]) -> GradientSums {
    let exponents: Vec<_> =
        chunks.iter().map(|it| vec![EXPONENT; it.parameters.div_ceil(SCALE_BLOCK)]).collect();
    GradientSums::new(
        chunks.iter().zip(&exponents).map(|(chunk, exponents)| (chunk.parameters, &exponents[..])),
    )
}

/// A model with one token chunk. One expert stands in for all, and tokens choose experts by their position.
struct Rig {
    engine: NativeEngine,
    /// The stages' parameters, and then the expert's.
    vectors: Vec<Vec<f32>>,
    inputs_t: Vec<u32>,
    document_starts_t: Vec<u32>,
    targets_t: Vec<u32>,
    aux: bool,
    recompute: bool,
    /// Whether the shared experts run in calls of their own.
    has_side_work: bool,
    kept: Directions,
    routed_together: usize,
}

/// All that a step produced.
#[derive(PartialEq)]
struct Outcome {
    loss: f64,
    aux_loss: f64,
    logits: Vec<u32>,
    /// For each of the rig's vectors.
    gradients: Vec<Vec<ChunkGradient>>,
}

impl Outcome {
    fn gradient(&self, vector: usize) -> Vec<f32> {
        let sums = self.gradients[vector].iter().flat_map(|chunk| &chunk.sums);
        sums.map(|&sum| sum as f32 * trimtab_numerics::power_of_two(EXPONENT)).collect()
    }
}

impl Rig {
    fn new(config: &ModelConfig, precision: Precision) -> Self {
        Self::with(config, VOCAB, 3, precision, Path::chosen())
    }

    fn with(model: &ModelConfig, vocab: usize, sequences: usize, precision: Precision, path: Path) -> Self {
        Self::with_arithmetic(model, vocab, sequences, (precision, IntegerFactors::Int16), path)
    }

    fn with_arithmetic(
        model: &ModelConfig,
        vocab: usize,
        sequences: usize,
        (precision, backward_factors): (Precision, IntegerFactors),
        path: Path,
    ) -> Self {
        let optimizer = &Default::default();
        let job = NativeJob { backward_factors, ..job(model, vocab, precision, optimizer) };
        let engine = NativeEngine::on_path(job, path);
        let initial = |chunk| {
            let mut weights = vec![0.0; engine.description().size_of(chunk).parameters];
            engine.initial_weights(chunk, &mut weights).unwrap();
            weights
        };
        let stage = |(stage, it): (usize, &Stage)| {
            (0..it.chunks.len()).flat_map(|index| initial(ChunkId::Dense { stage, index })).collect()
        };
        let mut vectors: Vec<Vec<f32>> = engine.description().stages.iter().enumerate().map(stage).collect();
        vectors.push(initial(ChunkId::Expert { layer: 0, expert: 0 }));
        let [inputs_t, targets_t] =
            ["inputs", "targets"].map(|it| draws(it, sequences * model.seq_len, vocab));
        // The first document has one token, and the others have 19.
        let start = |position: u32| position.checked_sub(1).map_or(0, |it| it / 19 * 19 + 1);
        let document_starts_t = (0..inputs_t.len()).map(|it| start((it % model.seq_len) as u32)).collect();
        Self {
            engine,
            vectors,
            inputs_t,
            document_starts_t,
            targets_t,
            aux: false,
            recompute: false,
            has_side_work: false,
            kept: Directions::Both,
            routed_together: usize::MAX,
        }
    }

    fn stage(&self, stage: usize) -> Arc<dyn Weights> {
        self.engine.load_stage(stage, &Parameters::exact(&self.vectors[stage]), self.kept).unwrap()
    }

    fn expert(&self) -> Arc<dyn Weights> {
        self.engine
            .load_expert(0, 0, &Parameters::exact(&self.vectors[self.vectors.len() - 1]), Directions::Both)
            .unwrap()
    }

    fn step(&self) -> Outcome {
        let (engine, description, tokens) = (&self.engine, self.engine.description(), self.inputs_t.len());
        let (layers, &ModelDescription { hidden, experts, top_k, .. }) =
            (description.moe_layers(), description);
        let load = |stage| self.stage(stage);
        let (stages, expert): (Vec<_>, _) = ((0..=layers).map(load).collect(), self.expert());
        let chunks = description.stages.iter().map(|stage| &stage.chunks[..]);
        let chunks: Vec<_> = chunks.chain([std::slice::from_ref(&description.expert)]).collect();
        let sums: Vec<_> = chunks.iter().map(|chunks| new_sums(chunks)).collect();
        let sums: Vec<_> = sums.iter().collect();
        let aux_e: Vec<f32> = draws("aux", experts, 100).iter().map(|&draw| draw as f32 / 50.0).collect();

        let options = PassOptions {
            unit: 0,
            step: 1,
            training: true,
            recompute: self.recompute,
            target_share: 1.0,
            checks_model: false,
        };
        let examples = Examples {
            inputs_t: self.inputs_t.clone(),
            targets_t: self.targets_t.clone(),
            document_starts_t: self.document_starts_t.clone(),
        };
        let mut pass = engine.begin_native_pass(examples, options);
        let (mut sent, mut aux_loss) = (Vec::new(), 0.0);
        for layer in 0..layers {
            if self.has_side_work {
                pass.forward_to_router(&stages[..=layer], layer).unwrap();
                pass.side_forward(&stages[..=layer]);
            } else {
                pass.forward(&stages[..=layer], layer).unwrap();
            }
            let mut scores_te = vec![0.0; tokens * experts];
            for run in trimtab_numerics::tiles(tokens, self.routed_together) {
                let of_run = &mut scores_te[run.start * experts..run.end * experts];
                pass.score(&stages[..=layer], &Vec::from_iter(run.map(|token| token as u32)), of_run);
            }
            for scores in scores_te.chunks(experts) {
                let weighted: f32 = scores.iter().zip(&aux_e).map(|(score, c)| score * c).sum();
                aux_loss += f64::from(weighted / scores.iter().sum::<f32>());
            }
            let experts_tk =
                Vec::from_iter((0..tokens * top_k).map(|at| ((at + at / top_k + layer) % experts) as u32));
            let scores_tk = Vec::from_iter(trimtab_model::chosen_scores(&scores_te, &experts_tk, top_k));
            pass.set_choices(&experts_tk, &scores_tk).unwrap();
            // A token's first choice is kept, and the others are dropped.
            let gates_t: Vec<f32> = pass.gates().unwrap().into_iter().step_by(top_k).collect();
            let (inputs_td, mut outputs_td) = (pass.expert_inputs().to_vec(), vec![0.0; tokens * hidden]);
            engine.expert_forward(&*expert, &ExpertUnits::one(1), &inputs_td, &mut outputs_td).unwrap();
            outputs_td.iter_mut().enumerate().for_each(|(at, output)| *output *= gates_t[at / hidden]);
            pass.add_moe_output(&outputs_td).unwrap();
            sent.push((inputs_td, gates_t));
        }
        let (logits, losses) = (bits(&pass.logits(&stages)), pass.losses(&stages).unwrap());
        let unit = |vectors| UnitGradient::new(&sums[vectors], 1 << 63);
        let loss = pass.loss_and_backward(&stages, &mut unit(0..layers + 1)).unwrap();
        assert!(loss.is_nan() || loss == losses.iter().sum::<f64>());
        for (layer, (inputs_td, mut gates_t)) in sent.into_iter().enumerate().rev() {
            let (mut d_td, gradient) = (pass.d_moe_output().to_vec(), &mut unit(layers + 1..layers + 2));
            engine
                .expert_backward(
                    &*expert,
                    &ExpertUnits::one(1),
                    &inputs_td,
                    &mut d_td,
                    &mut gates_t,
                    std::slice::from_mut(gradient),
                )
                .unwrap();
            let d_gate = |at: usize| if at.is_multiple_of(top_k) { gates_t[at / top_k] } else { 0.0 };
            let d_gates_tk = &(0..tokens * top_k).map(d_gate).collect::<Vec<_>>();
            let moe = MoeGradient {
                d_inputs_td: &d_td,
                d_gates_tk,
                aux_e: self.aux.then_some(&aux_e),
                bias_e: None,
            };
            let gradient = &mut unit(0..layer + 1);
            if self.has_side_work {
                pass.side_backward(&stages[..=layer], gradient);
            }
            pass.backward(&stages[..=layer], layer, moe, gradient).unwrap();
        }
        let take = |(sums, chunks): (&&GradientSums, &[ChunkSize])| {
            let take = |(index, size): (usize, &ChunkSize)| {
                let mut chunk = sums.take(index);
                chunk.sums.resize(size.parameters, 0);
                chunk
            };
            chunks.iter().enumerate().map(take).collect()
        };
        let aux_loss = if self.aux { aux_loss } else { 0.0 };
        Outcome { loss, aux_loss, logits, gradients: sums.iter().zip(chunks).map(take).collect() }
    }

    /// The expert's state after two updates, and what the optimizer then says of its gradients.
    fn updated(&self, outcome: &Outcome) -> Vec<u32> {
        let (chunk, vector) = (ChunkId::Expert { layer: 0, expert: 0 }, self.vectors.len() - 1);
        let mut state = self.vectors[vector].clone();
        state.resize(self.engine.description().expert.state_values, 0.0);
        (1..=2)
            .for_each(|step| self.engine.update(chunk, step, &outcome.gradient(vector), &mut state).unwrap());
        bits(&[self.engine.gradient_rms(chunk, 2, &state), state].concat())
    }
}

fn softmax_sizes() -> ModelConfig {
    ModelConfig { gate: trimtab_model::Gate::Softmax, hidden: 66, ..odd_sizes() }
}

/// Long enough for several tiles of queries, keys and words.
fn long_sizes() -> ModelConfig {
    ModelConfig {
        layers: 1,
        hidden: 136,
        heads: 2,
        seq_len: 300,
        experts: 70,
        expert_width: 150,
        ..odd_sizes()
    }
}

#[test]
fn every_path_gives_the_same_bits_whatever_the_scratch_held() {
    let short = ModelConfig { seq_len: 1, top_k: 1, ..odd_sizes() };
    let soil = [F32, Int16].map(|precision| {
        let mut rig = Rig { aux: true, ..Rig::with(&long_sizes(), 2100, 2, precision, Path::chosen()) };
        rig.vectors.iter_mut().for_each(|vector| vector.fill(f32::NAN));
        rig
    });
    for (config, vocab) in [
        (odd_sizes(), VOCAB),
        (ModelConfig::default(), 256),
        (short, VOCAB),
        (every_option(), VOCAB),
        (latent_sizes(Some(25)), VOCAB),
        (scaled_sizes(), VOCAB),
        (windowed_sizes(), VOCAB),
        (linear_sizes(), VOCAB),
        (sandwich_sizes(), VOCAB),
        (softmax_sizes(), VOCAB),
        (ModelConfig { top_k: 1, ..softmax_sizes() }, VOCAB),
        (long_sizes(), 2001),
    ] {
        for (precision, aux) in [(Int16, false), (Bf16, true), (F32, false), (Int16, true)] {
            let run = |path| {
                let rig = Rig { aux, ..Rig::with(&config, vocab, 2, precision, path) };
                let outcome = rig.step();
                (rig.updated(&outcome), outcome)
            };
            let expected = std::thread::scope(|scope| scope.spawn(|| run(Path::chosen())).join().unwrap());
            for path in Path::available() {
                assert!(soil.iter().all(|rig| rig.step().loss.is_nan()));
                assert!(run(path) == expected, "{path}, {precision:?}, {config:?}");
            }
        }
    }
}

#[test]
fn threads_that_share_every_loop_change_no_bit() {
    let wide = ModelConfig { hidden: 530, kv_heads: Some(1), head_dim: Some(40), ..long_sizes() };
    for (config, precision, recompute) in [
        (wide, Int16, false),
        (ModelConfig { layers: 3, seq_len: 400, ..every_option() }, Int16, true),
        (ModelConfig { seq_len: 300, ..scaled_sizes() }, Bf16, false),
        (latent_sizes(Some(25)), F32, false),
        (linear_sizes(), Int16, false),
        (ModelConfig { seq_len: 300, ..sandwich_sizes() }, Int16, false),
        (ModelConfig { seq_len: 400, sliding_window: Some(270), ..windowed_sizes() }, Int16, true),
    ] {
        let step = || Rig { recompute, ..Rig::new(&config, precision) }.step();
        let shared = || {
            sharing::join_team(std::rc::Rc::new(sharing::EagerTeam(3)));
            step()
        };
        assert!(std::thread::scope(|scope| scope.spawn(shared).join().unwrap()) == step(), "{config:?}");
    }
}

#[test]
fn neither_recomputing_nor_the_runs_of_routing_change_a_bit() {
    for (config, precision) in [
        (odd_sizes(), Int16),
        (odd_sizes(), Bf16),
        (odd_sizes(), F32),
        (every_option(), Int16),
        (latent_sizes(None), Int16),
        (windowed_sizes(), Int16),
        (linear_sizes(), Int16),
        (sandwich_sizes(), Int16),
    ] {
        let rig = || Rig::new(&config, precision);
        assert!(rig().step() == Rig { recompute: true, ..rig() }.step());
        assert!(rig().step() == Rig { routed_together: 7, ..rig() }.step());
    }
}

#[test]
fn arranging_a_stage_at_each_use_changes_no_bit() {
    for config in [odd_sizes(), every_option(), latent_sizes(Some(25))] {
        let rig = || Rig::new(&config, Int16);
        for (kept, recompute) in
            [(Directions::Neither, true), (Directions::Neither, false), (Directions::Forward, false)]
        {
            assert!(rig().step() == Rig { kept, recompute, ..rig() }.step());
        }
    }
}

/// Each tensor is moved along its own gradient, where the slope of the loss must be that gradient's norm.
#[test]
fn every_tensors_gradient_is_the_slope_of_the_loss() {
    let one_choice = ModelConfig { top_k: 1, shared_experts: 0, ..odd_sizes() };
    for (config, vocab, aux) in [
        (odd_sizes(), VOCAB, true),
        (one_choice, VOCAB, false),
        (softmax_sizes(), VOCAB, true),
        (ModelConfig { top_k: 1, ..softmax_sizes() }, VOCAB, false),
        (latent_sizes(None), VOCAB, false),
        (latent_sizes(Some(25)), VOCAB, false),
        (scaled_sizes(), VOCAB, false),
        (windowed_sizes(), VOCAB, true),
        (linear_sizes(), VOCAB, false),
        (sandwich_sizes(), VOCAB, true),
        (
            ModelConfig { family: Some(Family::Qwen35Moe), document_mask: true, ..linear_sizes() },
            VOCAB,
            false,
        ),
        (ModelConfig { seq_len: 150, ..windowed_sizes() }, VOCAB, false),
        // The head takes these in one band of tokens, and in several.
        (long_sizes(), 2001, false),
        (long_sizes(), 700, false),
    ] {
        let mut rig = Rig { aux, ..Rig::with(&config, vocab, 2, F32, Path::chosen()) };
        rig.targets_t.iter_mut().step_by(5).for_each(|target| *target = IGNORED_TARGET);
        let (outcome, layout) = (rig.step(), ModelLayout::new(&config, vocab));
        for (vector, layout) in layout.stages.iter().chain([&layout.expert]).enumerate() {
            let (original, gradient) = (rig.vectors[vector].clone(), outcome.gradient(vector));
            for Tensor { name, range, .. } in layout
                .tensors()
                .iter()
                .filter(|it| !it.range.is_empty() && !matches!(it.role, Role::RouterInput | Role::Constant))
            {
                let norm = gradient[range.clone()].iter().map(|value| value * value).sum::<f32>().sqrt();
                let [before, after] = [-0.01, 0.01].map(|distance| {
                    range.clone().for_each(|at| rig.vectors[vector][at] += distance * gradient[at] / norm);
                    let moved = rig.step();
                    rig.vectors[vector].clone_from(&original);
                    moved.loss + moved.aux_loss
                });
                let slope = (after - before) / 0.02;
                assert!((slope / f64::from(norm) - 1.0).abs() < 0.005, "{name}: {slope} against {norm}");
            }
        }
    }
}

#[test]
fn rounded_products_stay_close_to_exact_ones() {
    let step = |precision| Rig::with(&long_sizes(), 2001, 2, precision, Path::chosen()).step();
    let (exact, layout) = (step(F32), ModelLayout::new(&long_sizes(), 2001));
    for rounded in [Int16, Bf16].map(step) {
        assert!((rounded.loss / exact.loss - 1.0).abs() < 1e-4);
        for (vector, layout) in layout.stages.iter().chain([&layout.expert]).enumerate() {
            let (exact, rounded) = (exact.gradient(vector), rounded.gradient(vector));
            for Tensor { name, range, .. } in layout.tensors() {
                let error = relative_error(&rounded[range.clone()], &exact[range.clone()]);
                assert!(error < 0.02, "{name}: {error}");
            }
        }
    }
}

#[test]
fn forward_products_of_bytes_are_close_and_the_same_on_every_path() {
    let wide_latent = ModelConfig { kv_lora_rank: Some(70), ..latent_sizes(Some(130)) };
    for config in [every_option(), wide_latent] {
        let (mut rig, optimizer) = (Rig::new(&config, Int16), OptimizerConfig::default());
        let exact = rig.step();
        let job =
            NativeJob { forward_factors: IntegerFactors::Int7, ..job(&config, VOCAB, Int16, &optimizer) };
        let mut step = |path| {
            rig.engine = NativeEngine::on_path(job, path);
            rig.step()
        };
        let rounded = step(Path::chosen());
        assert!(Path::available().into_iter().all(|path| step(path) == rounded));
        assert!(rounded.logits != exact.logits && (rounded.loss / exact.loss - 1.0).abs() < 0.01);
    }
}

#[test]
fn backward_products_of_bytes_are_close_and_the_same_on_every_path() {
    let wide_latent = ModelConfig { kv_lora_rank: Some(70), ..latent_sizes(Some(130)) };
    for config in [long_sizes(), ModelConfig { seq_len: 70, ..every_option() }, wide_latent, scaled_sizes()] {
        let step = |factors, path| Rig::with_arithmetic(&config, VOCAB, 2, (Int16, factors), path).step();
        let (exact, layout) = (step(IntegerFactors::Int16, Path::chosen()), ModelLayout::new(&config, VOCAB));
        for (factors, bound) in [(IntegerFactors::Int8, 0.06), (IntegerFactors::Int7, 0.1)] {
            let rounded = step(factors, Path::chosen());
            assert!(Path::available().into_iter().all(|path| step(factors, path) == rounded));
            assert!(rounded.logits == exact.logits && rounded != exact);
            for (vector, layout) in layout.stages.iter().chain([&layout.expert]).enumerate() {
                let (exact, rounded) = (exact.gradient(vector), rounded.gradient(vector));
                for Tensor { name, range, .. } in
                    layout.tensors().iter().filter(|it| it.role != Role::RouterInput)
                {
                    let error = relative_error(&rounded[range.clone()], &exact[range.clone()]);
                    assert!(error < bound, "{factors:?}, {name}: {error}");
                }
            }
        }
    }
}

fn relative_error(rounded: &[f32], exact: &[f32]) -> f32 {
    let squares: f32 = rounded.iter().zip(exact).map(|(rounded, exact)| (rounded - exact).powi(2)).sum();
    (squares / exact.iter().map(|exact| exact * exact).sum::<f32>()).sqrt()
}

#[test]
fn ignored_targets_give_no_loss_and_no_gradient() {
    let mut rig = Rig::new(&odd_sizes(), Int16);
    rig.targets_t.fill(IGNORED_TARGET);
    let outcome = rig.step();
    assert_eq!(outcome.loss, 0.0);
    let is_zero = |chunk: &ChunkGradient| chunk.bound <= 2 && chunk.sums.iter().all(|&sum| sum == 0);
    assert!(outcome.gradients.iter().flatten().all(is_zero));
}

#[test]
fn a_row_does_not_depend_on_the_rows_beside_it() {
    for rig in [Int16, Bf16].map(|precision| Rig::new(&odd_sizes(), precision)) {
        let (expert, hidden, sums) =
            (rig.expert(), odd_sizes().hidden, new_sums(&[rig.engine.description().expert]));
        let inputs: Vec<f32> =
            draws("rows", 150 * hidden, 1000).iter().map(|&it| it as f32 / 500.0 - 1.0).collect();
        let in_runs_of = |rows: usize| {
            let (mut outputs, mut d_rows, mut gates) =
                (inputs.clone(), inputs.clone(), inputs[..150].to_vec());
            for run in trimtab_numerics::tiles(150, rows) {
                let (at, vectors) = (run.start * hidden..run.end * hidden, [&sums]);
                let (inputs, gradient) = (&inputs[at.clone()], &mut UnitGradient::new(&vectors, 0));
                rig.engine
                    .expert_forward(&*expert, &ExpertUnits::one(0), inputs, &mut outputs[at.clone()])
                    .unwrap();
                rig.engine
                    .expert_backward(
                        &*expert,
                        &ExpertUnits::one(0),
                        inputs,
                        &mut d_rows[at],
                        &mut gates[run],
                        std::slice::from_mut(gradient),
                    )
                    .unwrap();
            }
            bits(&[outputs, d_rows, gates].concat())
        };
        assert!(in_runs_of(150) == in_runs_of(1) && in_runs_of(150) == in_runs_of(7));
    }
}

#[test]
fn expert_chunks_that_go_together_or_keep_their_gate_and_up_values_change_no_bit() {
    let (config, optimizer) = (ModelConfig { expert_width: 150, ..odd_sizes() }, OptimizerConfig::default());
    let job = NativeJob { backward_factors: IntegerFactors::Int7, ..job(&config, VOCAB, Int16, &optimizer) };
    compare_calls_to_an_expert(job);
    compare_calls_to_an_expert(NativeJob {
        model: &ModelConfig { expert_width: 150, ..windowed_sizes() },
        ..job
    });
    compare_calls_to_an_expert(NativeJob { lora: Some(&LoraConfig::default()), ..job });
}

fn compare_calls_to_an_expert(job: NativeJob) {
    let (engine, hidden, parameters) =
        (NativeEngine::new(job), job.model.hidden, job.layout().expert_of(0).parameters());
    let weights =
        Vec::from_iter(draws("weights", parameters, 1000).iter().map(|&it| it as f32 / 5000.0 - 0.1));
    let expert = engine.load_expert(0, 0, &Parameters::exact(&weights), Directions::Both).unwrap();
    let inputs = Vec::from_iter(draws("rows", 150 * hidden, 1000).iter().map(|&it| it as f32 / 500.0 - 1.0));
    let results = |rows: usize, together: usize, keeps: bool, forward_inputs: &[f32]| {
        let (sums, mut d_rows, mut gates) = (
            [&new_sums(&[ChunkSize::trained(parameters, parameters)])],
            inputs.clone(),
            inputs[..150].to_vec(),
        );
        for run in trimtab_numerics::tiles(150, together) {
            let keys = Vec::from_iter(run.clone().step_by(rows).map(|row| (row as u64) << 56 | 1));
            let mut gradients = Vec::from_iter(keys.iter().map(|&key| UnitGradient::new(&sums, key)));
            let units = &ExpertUnits { step: 0, keys, rows, kept: keeps.then(Default::default) };
            let at = run.start * hidden..run.end * hidden;
            engine
                .expert_forward(&*expert, units, &forward_inputs[at.clone()], &mut vec![0.0; at.len()])
                .unwrap();
            let (inputs, d_rows) = (&inputs[at.clone()], &mut d_rows[at]);
            engine.expert_backward(&*expert, units, inputs, d_rows, &mut gates[run], &mut gradients).unwrap();
        }
        (bits(&[d_rows, gates].concat()), sums[0].take(0))
    };
    for (rows, together) in [(4, 128), (16, 128), (64, 128), (256, 256)] {
        let singly = results(rows, rows, false, &inputs);
        assert!(
            [false, true].iter().all(|&keeps| results(rows, together, keeps, &inputs) == singly),
            "{rows}"
        );
        assert!(results(rows, together, true, &vec![0.0; inputs.len()]) != singly, "nothing was kept");
    }
}

#[test]
fn a_later_token_does_not_touch_an_earlier_one() {
    for (config, positions) in [
        (odd_sizes(), (1..45).step_by(1)),
        (long_sizes(), (1..300).step_by(21)),
        (linear_sizes(), (2..130).step_by(21)),
    ] {
        let mut rig = Rig::with(&config, VOCAB, 1, Int16, Path::chosen());
        let mut before = rig.step().logits;
        for position in positions.rev() {
            rig.inputs_t[position] = (rig.inputs_t[position] + 1) % VOCAB as u32;
            let (after, changed) = (rig.step().logits, position * VOCAB);
            assert!(before[..changed] == after[..changed] && before != after, "{position}");
            before = after;
        }
    }
}

#[test]
fn a_run_that_diverges_is_not_hidden() {
    let layout = ModelLayout::new(&odd_sizes(), VOCAB);
    for precision in [Int16, Bf16] {
        for (name, factor) in
            [("model.layers.0.self_attn.q_proj.weight", f32::NAN), ("model.embed_tokens.weight", 1e30)]
        {
            let mut rig = Rig::new(&odd_sizes(), precision);
            let tensor = layout.stages[0].tensors().iter().find(|it| it.name == name).unwrap();
            rig.vectors[0][tensor.range.clone()].iter_mut().for_each(|weight| *weight *= factor);
            let outcome = rig.step();
            assert!(
                outcome.loss.is_nan() && outcome.gradients.iter().all(|it| it[0].not_finite_at.is_some())
            );
        }
    }
    let (rig, parameters) = (Rig::new(&odd_sizes(), F32), layout.expert.parameters());
    let mut gradient = vec![0.0; parameters];
    gradient[parameters - 1] = f32::INFINITY;
    let error = rig.engine.update(
        ChunkId::Expert { layer: 1, expert: 2 },
        1,
        &gradient,
        &mut vec![0.0; 3 * parameters],
    );
    assert_eq!(error.unwrap_err().0, "model.layers.1.mlp.experts.2.down_proj.weight is no longer finite");
}

#[test]
fn the_optimizer_knows_the_size_of_a_steady_gradient() {
    let (rig, chunk) = (Rig::new(&odd_sizes(), F32), ChunkId::Dense { stage: 2, index: 0 });
    let size = rig.engine.description().size_of(chunk);
    let gradient: Vec<f32> = (0..size.parameters).map(|at| -((at / SCALE_BLOCK) as f32)).collect();
    let mut state = vec![0.0; size.state_values];
    assert!(rig.engine.gradient_rms(chunk, 0, &state).iter().all(|&rms| rms == 0.0));
    for step in 1..4 {
        rig.engine.update(chunk, step, &gradient, &mut state).unwrap();
        let rms = rig.engine.gradient_rms(chunk, step, &state);
        assert_eq!(rms.len(), size.parameters.div_ceil(SCALE_BLOCK));
        assert!(rms.iter().enumerate().all(|(block, rms)| (rms - block as f32).abs() <= 1e-5 * rms));
    }
}

#[test]
fn a_changed_parameter_changes_the_checksum() {
    for config in [
        odd_sizes(),
        every_option(),
        latent_sizes(Some(25)),
        windowed_sizes(),
        linear_sizes(),
        sandwich_sizes(),
    ] {
        check_checksums(&config, Directions::Both);
        check_checksums(&config, Directions::Neither);
    }
}

fn check_checksums(config: &ModelConfig, kept: Directions) {
    let (mut rig, layout) = (Rig { kept, ..Rig::new(config, Int16) }, ModelLayout::new(config, VOCAB));
    let checksum = |rig: &Rig, vector: usize| match vector {
        3 => rig.expert().checksum(),
        _ => rig.stage(vector).checksum(),
    };
    for (vector, layout) in layout.stages.iter().chain([&layout.expert]).enumerate() {
        for tensor in
            layout.tensors().iter().filter(|it| !it.range.is_empty() && it.role != Role::RouterInput)
        {
            let before = checksum(&rig, vector);
            assert_eq!(before, checksum(&rig, vector));
            rig.vectors[vector][tensor.range.end - 1] += 1.0;
            assert_ne!(before, checksum(&rig, vector), "{}", tensor.name);
        }
    }
}

#[test]
fn a_document_does_not_see_the_one_before_it() {
    for (document_mask, config) in
        [true, false].into_iter().flat_map(|it| [(it, every_option()), (it, linear_sizes())])
    {
        let config = ModelConfig { document_mask, ..config };
        let mut rig = Rig::with(&config, VOCAB, 1, Int16, Path::chosen());
        let before = rig.step().logits;
        rig.inputs_t[18] += 1;
        let (after, next_document) = (rig.step().logits, 20 * config.padded_vocab(VOCAB));
        assert!(before != after);
        assert_eq!(before[next_document..] == after[next_document..], document_mask);
    }
}

#[test]
fn muon_has_whole_matrices_and_gives_the_same_bits_on_every_path() {
    let (model, optimizer) = (
        &ModelConfig { layers: 3, hidden: 150, ..every_option() },
        &OptimizerConfig { kind: OptimizerKind::Muon, ..Default::default() },
    );
    for precision in [Int16, Bf16, F32] {
        let job = job(model, VOCAB, precision, optimizer);
        let updated = |path| {
            let engine = NativeEngine::on_path(job, path);
            let dense = (0..engine.description().stages[0].chunks.len())
                .map(|index| ChunkId::Dense { stage: 0, index });
            let update = |chunk| {
                let size = engine.description().size_of(chunk);
                let gradient: Vec<f32> =
                    draws("gradient", size.parameters, 999).iter().map(|&it| it as f32 - 499.5).collect();
                let mut state = vec![0.0; size.state_values];
                engine.update(chunk, 1, &gradient, &mut state).unwrap();
                assert!(engine.gradient_rms(chunk, 1, &state).iter().all(|&rms| rms > 0.0));
                bits(&state)
            };
            dense.chain([ChunkId::Expert { layer: 0, expert: 0 }]).map(update).collect::<Vec<_>>()
        };
        let expected = updated(Path::chosen());
        assert!(Path::available().into_iter().all(|path| updated(path) == expected), "{precision:?}");
    }
}
