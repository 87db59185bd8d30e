//! Nanoseconds a token in each pass, on one core, with no routing decisions and no exchange.
//!
//! `cargo bench -p trimtab-engine-native -- [tide|tide-128|tide-1000|large|vocab-32k|vocab-150k] [bf16|f32]`. `TRIMTAB_SIMD` picks
//! the path.

use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use trimtab_engine_native::{
    DenseWeights, ExpertWeights, Model, ModelConfig, Precision, RoutedGradient, Scratch, Tape,
};
use trimtab_numerics::{Path, Random};

const TOKENS: f64 = 65_536.0;
const PASS_TIME: Duration = Duration::from_secs(2);
const PACK_TOKENS: usize = 1024;
const BLOCK_ROWS: usize = 512;

fn main() {
    let given = |word: &str| std::env::args().any(|argument| argument == word);
    let tide = ModelConfig::default();
    let shapes = [
        ("tide-128", ModelConfig { experts: 512, ..tide }, 1024),
        ("tide-1000", ModelConfig { experts: 4000, ..tide }, 1024),
        ("large", ModelConfig { hidden: 256, heads: 4, layers: 4, top_k: 4, seq_len: 512, ..tide }, 1024),
        ("vocab-32k", ModelConfig { hidden: 256, heads: 4, ..tide }, 32_000),
        ("vocab-150k", tide.clone(), 150_000),
    ];
    let (name, config, vocab) =
        shapes.into_iter().find(|shape| given(shape.0)).unwrap_or(("tide", tide, 1024));
    let precision = [("bf16", Precision::Bf16), ("f32", Precision::F32)]
        .into_iter()
        .find_map(|(name, precision)| given(name).then_some(precision))
        .unwrap_or_default();
    println!("{name}, {precision:?}, {}", Path::chosen());
    let total = passes(&Model::new(&config, vocab, 1 << 18, precision), vocab);
    println!("{total:8.0} ns a token, {:.0} tokens/s", 1e9 / total);
}

/// Prints and returns the processor's nanoseconds a token of the fastest call. All passes see the same tokens, so a profile of this
/// program has a real step's proportions.
fn time(name: &str, calls_per_token: f64, mut pass: impl FnMut()) -> f64 {
    let timed = |_| {
        let start = clock_gettime(ClockId::ThreadCPUTime);
        pass();
        let spent = clock_gettime(ClockId::ThreadCPUTime) - start;
        (spent.tv_sec as f64 * 1e9 + spent.tv_nsec as f64) * calls_per_token
    };
    let start = Instant::now();
    let calls =
        (0..(TOKENS * calls_per_token) as usize).take_while(|&call| call < 3 || start.elapsed() < PASS_TIME);
    let nanoseconds = calls.map(timed).fold(f64::INFINITY, f64::min);
    println!("{nanoseconds:8.0} {name}");
    nanoseconds
}

fn passes(model: &Model, vocab: usize) -> f64 {
    let ModelConfig { hidden, top_k, experts, layers, .. } = *model.config();
    let (random, choices) = (Random::new(1, "bench"), PACK_TOKENS * top_k);
    let draw = |len, bound| {
        (0..len as u64).map(|index| random.below(index, bound as u64) as u32).collect::<Vec<_>>()
    };
    let (tokens, chosen) = (draw(PACK_TOKENS, vocab), draw(choices, experts));
    let rows: Vec<f32> =
        (0..choices * hidden).map(|index| random.normal(index as u64) as f32 * 0.1).collect();
    let (mut weights, mut expert, mut tape, mut scratch) =
        <(DenseWeights, ExpertWeights, Tape, Scratch)>::default();
    let (weights, scratch, parameters) = (&mut weights, &mut scratch, model.initial_expert(1, 0, 0));
    model.load_dense(&model.initial_dense(1), weights);
    let mut gradient = vec![0; model.dense_layout().parameters().max(parameters.len())];
    let (mut stream, mut outputs) = (vec![0.0; PACK_TOKENS * hidden], rows.clone());
    let (scores, mut d_scores, mut all_scores) =
        (vec![0.5; choices], vec![0.0; choices], vec![0.0; 128 * experts]);
    let (pack, block) = (&rows[..PACK_TOKENS * hidden], &rows[..BLOCK_ROWS * hidden]);
    let (once, each_layer) = (1.0 / PACK_TOKENS as f64, layers as f64 / PACK_TOKENS as f64);
    let each_block = (layers * top_k) as f64 / BLOCK_ROWS as f64;

    time("embedding, both ways", once, || {
        model.embed(weights, &tokens, &mut stream);
        model.embed_backward(&tokens, &stream, &mut gradient).unwrap();
    }) + time("layer forward", each_layer, || {
        stream.copy_from_slice(pack);
        model.layer_forward(weights, 0, &mut stream, &mut tape, scratch);
    }) + time("router scores", each_layer, || {
        pack.chunks(128 * hidden)
            .for_each(|rows| model.router_scores(weights, 0, rows, &mut all_scores, scratch));
    }) + time("loading an expert, twice a block", each_block, || {
        model.load_expert_forward(&parameters, &mut expert);
        model.load_expert(&parameters, &mut expert)
    }) + time("experts forward", each_block, || {
        model.expert_forward(&expert, block, &mut outputs[..block.len()], scratch)
    }) + time("gates, both ways", each_layer, || {
        model.combine(&scores, &rows, &mut stream);
        model.combine_backward(&scores, pack, &mut outputs, &mut d_scores);
    }) + time("head, both ways", once, || {
        stream.copy_from_slice(pack);
        model.head_backward(weights, &mut stream, &tokens, &mut gradient, scratch).unwrap();
    }) + time("experts backward", each_block, || {
        outputs[..block.len()].copy_from_slice(block);
        model.expert_backward(&expert, block, &mut outputs[..block.len()], &mut gradient, scratch).unwrap();
    }) + time("layer backward", each_layer, || {
        stream.copy_from_slice(pack);
        let routed = RoutedGradient {
            experts: &chosen,
            scores: &scores,
            d_scores: &d_scores,
            d_inputs: &rows,
            aux: None,
        };
        model.layer_backward(weights, 0, &tape, &routed, &mut stream, &mut gradient, scratch).unwrap();
    })
}
