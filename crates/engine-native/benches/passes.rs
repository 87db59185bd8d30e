//! Nanoseconds a token in each call to the engine, on one core, with no routing decisions and no exchange.
//!
//! `cargo bench -p trimtab-engine-native -- [tide|tide-128|tide-1000|reef|large|abyss|vocab-150k] [bf16|f32|int8|int7] [logits] [forward] [sampled] [muon] [recompute] [unkept]`.
//! `activations`, `attention`, `gate-up`, `spans` and `longer` turn on those rules, and with `spare` routed experts keep their gate and up values.
//! `TRIMTAB_SIMD` picks the path. The calls come in the order of a real step and every expert has its own weights and
//! sums, so the caches are as cold as they would be there, and a profile of this program has a real step's proportions.

use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use trimtab_engine_native::NativeEngine;
use trimtab_model::*;
use trimtab_model::{ModelConfig, NativeJob};
use trimtab_numerics::{IntegerFactors, Path, Precision, Random};

/// The program's own allocator, since huge pages and the reuse of freed memory both show in the times.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const RUN_TIME: Duration = Duration::from_secs(10);
const CHUNK_TOKENS_MIN: usize = 1024;
const ROUTED_TOGETHER: usize = 128;
/// What one core computes in a step of the reference jobs, and how many experts of a layer it holds.
const STEP_TOKENS: usize = 4096;
const EXPERTS_HELD: usize = 8;

fn main() {
    let given = |word: &str| std::env::args().any(|argument| argument == word);
    let tide = ModelConfig::default();
    let reef = ModelConfig { layers: 8, hidden: 512, heads: 8, seq_len: 1024, ..tide.clone() };
    // One layer, and about that share of the words.
    let abyss = ModelConfig {
        layers: 1,
        hidden: 2560,
        heads: 20,
        kv_heads: Some(4),
        seq_len: 4096,
        experts: 64,
        top_k: 6,
        shared_experts: 2,
        expert_width: 1536,
        ..tide.clone()
    };
    let shapes = [
        ("abyss", abyss, 4096),
        ("tide-128", ModelConfig { experts: 512, ..tide.clone() }, 1024),
        ("tide-1000", ModelConfig { experts: 4000, ..tide.clone() }, 1024),
        ("reef", ModelConfig { experts: 64, top_k: 8, expert_width: 128, ..reef.clone() }, 32_768),
        (
            "large",
            ModelConfig { layers: 2, hidden: 1024, top_k: 4, expert_width: 704, ..reef.clone() },
            32_000,
        ),
        ("vocab-150k", tide.clone(), 150_000),
    ];
    let (name, model, vocab) =
        shapes.into_iter().find(|shape| given(shape.0)).unwrap_or(("tide", tide, 1024));
    let precision = [("bf16", Precision::Bf16), ("f32", Precision::F32)]
        .into_iter()
        .find_map(|(name, precision)| given(name).then_some(precision))
        .unwrap_or_default();
    let backward_factors = [("int8", IntegerFactors::Int8), ("int7", IntegerFactors::Int7)]
        .into_iter()
        .find_map(|(name, factors)| given(name).then_some(factors))
        .unwrap_or_default();
    println!("{name}, {precision:?}, backward {backward_factors:?}, {}", Path::chosen());
    let kind = if given("muon") { OptimizerKind::Muon } else { OptimizerConfig::default().kind };
    let job = NativeJob {
        lora: None,
        model: &model,
        vocab,
        precision,
        backward_factors,
        logit_factors: if given("logits") { backward_factors } else { IntegerFactors::Int16 },
        shortcuts: Shortcuts {
            rounds_activations: given("activations"),
            integer_attention: given("attention"),
            gate_and_up_of_bytes: given("gate-up"),
            long_spans: given("spans"),
            causal_order: given("causal"),
            longer_spans: given("longer"),
        },
        forward_factors: if given("forward") { backward_factors } else { IntegerFactors::Int16 },
        head_samples: if given("sampled") { 256 } else { 0 },
        optimizer: &OptimizerConfig { kind, ..Default::default() },
        steps: 9,
        seed: 1,
        logits_per_bias: None,
        rounds_without_bias: false,
    };
    let (engine, mut timer) = (NativeEngine::new(job), Timer::default());
    let held =
        Held::load(&engine, if given("unkept") { Directions::Neither } else { Directions::Both }, &mut timer);
    timer.print(&format!("ONCE A STEP, spread over {STEP_TOKENS} tokens"), STEP_TOKENS);
    let options = |unit| PassOptions {
        unit,
        step: 1,
        training: true,
        recompute: given("recompute"),
        target_share: 1.0,
        checks_model: false,
    };
    let tokens = model.seq_len.max(CHUNK_TOKENS_MIN);
    let work = Work { vocab, tokens, rows: if name == "abyss" { 512 } else { 256 }, keeps: given("spare") };
    // The first token chunk also makes the scratch and the sums.
    token_chunk(&engine, &held, work, options(0), &mut timer);
    let (start, mut timer, mut chunks) = (Instant::now(), Timer::default(), 0);
    while chunks < 2 || start.elapsed() < RUN_TIME {
        chunks += 1;
        token_chunk(&engine, &held, work, options(chunks as u64), &mut timer);
    }
    timer.print("ALL PASSES", chunks * tokens);
}

#[derive(Clone, Copy)]
struct Work {
    vocab: usize,
    /// Of a token chunk.
    tokens: usize,
    /// Of an expert chunk.
    rows: usize,
    keeps: bool,
}

/// The processor's time in each kind of call.
#[derive(Default)]
struct Timer {
    nanoseconds: Vec<(&'static str, f64)>,
}

impl Timer {
    fn time<R>(&mut self, name: &'static str, call: impl FnOnce() -> R) -> R {
        let start = clock_gettime(ClockId::ThreadCPUTime);
        let result = call();
        let spent = clock_gettime(ClockId::ThreadCPUTime) - start;
        let index = self.nanoseconds.iter().position(|call| call.0 == name).unwrap_or_else(|| {
            self.nanoseconds.push((name, 0.0));
            self.nanoseconds.len() - 1
        });
        self.nanoseconds[index].1 += spent.tv_sec as f64 * 1e9 + spent.tv_nsec as f64;
        result
    }

    /// Prints nanoseconds a token.
    fn print(&self, total_name: &str, tokens: usize) {
        let total = (total_name, self.nanoseconds.iter().map(|call| call.1).sum());
        for (name, nanoseconds) in self.nanoseconds.iter().copied().chain([total]) {
            println!("{:10.0} {name}", nanoseconds / tokens as f64);
        }
    }
}

/// The weights and gradient sums of one host.
struct Held {
    stages: Vec<std::sync::Arc<dyn Weights>>,
    stage_sums: Vec<GradientSums>,
    experts: Vec<(std::sync::Arc<dyn Weights>, GradientSums)>,
}

impl Held {
    fn load(engine: &dyn Engine, kept: Directions, timer: &mut Timer) -> Self {
        let description = engine.description();
        let initial = |chunk| {
            let mut weights = vec![0.0; description.size_of(chunk).parameters];
            engine.initial_weights(chunk, &mut weights).unwrap();
            weights
        };
        let sums = |chunks: &[ChunkSize]| {
            let largest = chunks.iter().map(|it| it.parameters).max().unwrap_or(0);
            let exponents = vec![-12; largest.div_ceil(SCALE_BLOCK)];
            GradientSums::new(
                chunks.iter().map(|it| (it.parameters, &exponents[..it.parameters.div_ceil(SCALE_BLOCK)])),
            )
        };
        let mut held = Self { stages: Vec::new(), stage_sums: Vec::new(), experts: Vec::new() };
        for (stage, Stage { chunks, .. }) in description.stages.iter().enumerate() {
            let values = (0..chunks.len()).flat_map(|index| initial(ChunkId::Dense { stage, index }));
            let parameters = &Parameters::exact(&Vec::from_iter(values));
            held.stages
                .push(timer.time("load_stage", || engine.load_stage(stage, parameters, kept).unwrap()));
            held.stage_sums.push(sums(chunks));
            timer.time("checksum", || held.stages[stage].checksum());
        }
        let chunk = ChunkId::Expert { layer: 0, expert: 0 };
        let (parameters, mut state) = (initial(chunk), vec![0.1; description.expert.state_values]);
        let copy = Parameters::exact(&parameters);
        for _ in 0..description.moe_layers() * EXPERTS_HELD {
            let weights =
                timer.time("load_expert", || engine.load_expert(0, 0, &copy, Directions::Both).unwrap());
            timer.time("checksum", || weights.checksum());
            timer.time("update of experts", || {
                engine.update(chunk, 1, &parameters, &mut state).unwrap();
                engine.gradient_rms(chunk, 1, &state)
            });
            held.experts.push((weights, sums(&[description.expert])));
        }
        held
    }
}

/// Every expert chunk takes the first rows of the token chunk, and one expert's results stand in for all.
fn token_chunk(engine: &dyn Engine, held: &Held, work: Work, options: PassOptions, timer: &mut Timer) {
    let Work { vocab, tokens, rows, keeps } = work;
    let ModelDescription { hidden, experts, top_k, .. } = *engine.description();
    let (layers, stages, random) =
        (held.stages.len() - 1, &held.stages[..], Random::new(options.unit, "bench"));
    let draw = |first: u64| (first..).take(tokens).map(|at| random.below(at, vocab as u64) as u32).collect();
    let stage_sums: Vec<_> = held.stage_sums.iter().collect();
    let expert_chunks = |layer: usize| {
        let chunks = tokens * top_k / rows;
        (0..chunks)
            .map(move |chunk| (chunk, &held.experts[layer * EXPERTS_HELD + chunk * EXPERTS_HELD / chunks]))
    };
    let (mut pass, chunk_len) =
        (engine.begin_pass(trimtab_model::Examples::unmasked(draw(0), draw(1)), options), rows * hidden);
    let (mut rows_td, mut sent) = (vec![0.0; tokens * hidden], Vec::new());
    let units = |_| ExpertUnits { kept: keeps.then(Default::default), ..ExpertUnits::one(1) };
    let units = Vec::from_iter((0..layers).map(|_| Vec::from_iter(expert_chunks(0).map(units))));
    let place = |chunk: usize| chunk % (tokens / rows) * chunk_len;
    for layer in 0..layers {
        timer.time("layers forward", || pass.forward(stages, layer).unwrap());
        let experts_tk = Vec::from_iter((0..tokens * top_k).map(|at| (at * 37 % experts) as u32));
        let (mut scores_te, mut scores_tk) = (vec![0.0; ROUTED_TOGETHER * experts], Vec::new());
        timer.time("routing and gates", || {
            for (first, chosen) in
                (0..).step_by(ROUTED_TOGETHER).zip(experts_tk.chunks(ROUTED_TOGETHER * top_k))
            {
                pass.score(stages, &Vec::from_iter(first..first + ROUTED_TOGETHER as u32), &mut scores_te);
                scores_tk.extend(trimtab_model::chosen_scores(&scores_te, chosen, top_k));
            }
            pass.set_choices(&experts_tk, &scores_tk).unwrap();
            pass.gates().unwrap()
        });
        sent.push(pass.expert_inputs()[..chunk_len].to_vec());
        timer.time("experts forward", || {
            for (chunk, (weights, _)) in expert_chunks(layer) {
                engine
                    .expert_forward(
                        &**weights,
                        &units[layer][chunk],
                        &sent[layer],
                        &mut rows_td[place(chunk)..][..chunk_len],
                    )
                    .unwrap();
            }
        });
        timer.time("layers forward", || pass.add_moe_output(&rows_td).unwrap());
    }
    timer.time("head, both ways", || {
        pass.loss_and_backward(stages, &mut UnitGradient::new(&stage_sums, 0)).unwrap()
    });
    let mut gates_tk = vec![0.0; tokens * top_k];
    for layer in (0..layers).rev() {
        gates_tk.fill(1.0 / top_k as f32);
        timer.time("experts backward", || {
            for ((chunk, (weights, sums)), gates_r) in expert_chunks(layer).zip(gates_tk.chunks_mut(rows)) {
                let (d_rows_rd, sums) = (&mut rows_td[place(chunk)..][..chunk_len], [sums]);
                d_rows_rd.copy_from_slice(&pass.d_moe_output()[..chunk_len]);
                let gradient = &mut UnitGradient::new(&sums, 0);
                engine
                    .expert_backward(
                        &**weights,
                        &units[layer][chunk],
                        &sent[layer],
                        d_rows_rd,
                        gates_r,
                        std::slice::from_mut(gradient),
                    )
                    .unwrap();
            }
        });
        let moe = MoeGradient { d_inputs_td: &rows_td, d_gates_tk: &gates_tk, aux_e: None, bias_e: None };
        let gradient = &mut UnitGradient::new(&stage_sums[..=layer], 0);
        timer.time("layers backward", || pass.backward(stages, layer, moe, gradient).unwrap());
    }
}
