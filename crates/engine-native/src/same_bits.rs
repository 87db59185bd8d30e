//! Rule 1 for the passes: neither the path, nor what a scratch held before, nor a row's neighbours change a bit.

use trimtab_numerics::{Path, Random};

use crate::Precision::{Bf16, F32, Int16};
use crate::*;

const VOCAB: usize = 203;
const SEQUENCES: usize = 3;

fn odd_sizes() -> ModelConfig {
    ModelConfig {
        layers: 1,
        hidden: 69,
        heads: 3,
        seq_len: 45,
        experts: 19,
        top_k: 3,
        expert_width: 83,
        shared_experts: 1,
        gate: Gate::Sigmoid,
        init_std: 0.1,
    }
}

fn model(config: &ModelConfig, precision: Precision) -> Model {
    Model::new(config, VOCAB, (SEQUENCES * config.seq_len) as u64, precision)
}

fn on_path(mut model: Model, path: Path) -> Model {
    model.products.path = path;
    model
}

fn draws(count: usize, bound: usize) -> Vec<u32> {
    (0..count as u64).map(|index| Random::new(1, "test").below(index, bound as u64) as u32).collect()
}

fn bits(values: &[f32]) -> impl Iterator<Item = i64> {
    values.iter().map(|value| value.to_bits().into())
}

/// Every pass once, with one expert standing in for all, and an update. Returns all that they produced.
fn step(
    model: &Model,
    mut dense: Vec<f32>,
    aux: bool,
    scratch: &mut Scratch,
) -> Result<Vec<i64>, OutOfRange> {
    let ModelConfig { hidden, top_k, experts, seq_len, .. } = *model.config();
    let (tokens, chosen) =
        (draws(SEQUENCES * seq_len + 1, VOCAB), draws(SEQUENCES * seq_len * top_k, experts));
    let (inputs, targets) = (&tokens[..tokens.len() - 1], &tokens[1..]);
    let (mut weights, mut expert, mut tape) = <(DenseWeights, ExpertWeights, Tape)>::default();
    model.load_dense(&dense, &mut weights);
    model.load_expert(&model.initial_expert(1, 0, 0), &mut expert);
    let (mut gradient, mut expert_gradient) =
        (vec![0; dense.len()], vec![0; model.expert_layout().parameters()]);

    let (mut stream, mut all_scores) = (vec![0.0; inputs.len() * hidden], vec![0.0; inputs.len() * experts]);
    model.embed(&weights, inputs, &mut stream);
    model.layer_forward(&weights, 0, &mut stream, &mut tape, scratch);
    model.router_scores(&weights, 0, tape.normed(), &mut all_scores, scratch);
    let scores: Vec<f32> =
        (0..chosen.len()).map(|at| all_scores[at / top_k * experts + chosen[at] as usize]).collect();
    let sent: Vec<f32> = tape.normed().chunks(hidden).flat_map(|row| row.repeat(top_k)).collect();
    let (mut rows, mut d_scores, mut losses) = (sent.clone(), scores.clone(), vec![0; SEQUENCES]);
    model.expert_forward(&expert, &sent, &mut rows, scratch);
    model.combine(&scores, &rows, &mut stream);
    model.head_losses(&weights, &stream, targets, &mut losses, scratch)?;
    assert_eq!(
        model.head_backward(&weights, &mut stream, targets, &mut gradient, scratch)?,
        losses.iter().sum::<i64>()
    );

    model.combine_backward(&scores, &stream, &mut rows, &mut d_scores);
    model.expert_backward(&expert, &sent, &mut rows, &mut expert_gradient, scratch)?;
    let aux = aux.then_some(&all_scores[..experts]);
    let routed =
        RoutedGradient { experts: &chosen, scores: &scores, d_scores: &d_scores, d_inputs: &rows, aux };
    model.layer_backward(&weights, 0, &tape, &routed, &mut stream, &mut gradient, scratch)?;
    model.embed_backward(inputs, &stream, &mut gradient)?;

    let (norm, mut first, mut second) =
        (model.squared_norm(&gradient), vec![0.0; dense.len()], vec![0.0; dense.len()]);
    AdamW::new(model, &OptimizerConfig::default(), 1, 10, norm)
        .update(&gradient, &mut dense, &mut first, &mut second)
        .unwrap();
    let floats = [all_scores, stream, dense, first, second].concat();
    Ok([losses, gradient, expert_gradient, norm.0.into(), bits(&floats).collect()].concat())
}

#[test]
fn every_path_gives_the_same_bits_whatever_the_scratch_held() {
    let mut used = Scratch::default();
    let large = model(&ModelConfig { hidden: 96, seq_len: 160, ..odd_sizes() }, F32);
    let large_integers = model(large.config(), Int16);
    let softmax = ModelConfig { gate: Gate::Softmax, hidden: 66, ..odd_sizes() };
    let top_1 = |config| ModelConfig { seq_len: 1, top_k: 1, ..config };
    for config in [odd_sizes(), ModelConfig::default(), top_1(odd_sizes()), softmax.clone(), top_1(softmax)] {
        for (precision, aux) in [(Int16, false), (Bf16, false), (F32, false), (Int16, true), (Bf16, true)] {
            let dense = model(&config, precision).initial_dense(1);
            let expected =
                step(&model(&config, precision), dense.clone(), aux, &mut Scratch::default()).unwrap();
            for path in Path::available() {
                step(&large, large.initial_dense(2), true, &mut used).unwrap();
                step(&large, vec![f32::NAN; large.dense_layout().parameters()], true, &mut used).unwrap_err();
                step(&large_integers, vec![f32::NAN; large.dense_layout().parameters()], true, &mut used)
                    .unwrap_err();
                let found =
                    step(&on_path(model(&config, precision), path), dense.clone(), aux, &mut used).unwrap();
                assert!(found == expected, "{path}, {precision:?}, {config:?}");
            }
        }
    }
}

#[test]
fn a_row_does_not_depend_on_the_rows_beside_it() {
    [Int16, Bf16].into_iter().for_each(check_rows_apart);
}

fn check_rows_apart(precision: Precision) {
    let (model, hidden) = (model(&odd_sizes(), precision), odd_sizes().hidden);
    let (mut expert, mut scratch) = <(ExpertWeights, Scratch)>::default();
    model.load_expert(&model.initial_expert(1, 0, 0), &mut expert);
    let inputs: Vec<f32> = draws(150 * hidden, 1000).iter().map(|draw| *draw as f32 / 500.0 - 1.0).collect();
    let mut in_runs_of = |rows: usize| {
        let (mut outputs, mut d_rows) = (inputs.clone(), inputs.clone());
        let mut gradient = vec![0; model.expert_layout().parameters()];
        let runs = outputs.chunks_mut(rows * hidden).zip(d_rows.chunks_mut(rows * hidden));
        for (inputs, (outputs, d_rows)) in inputs.chunks(rows * hidden).zip(runs) {
            model.expert_forward(&expert, inputs, outputs, &mut scratch);
            model.expert_backward(&expert, inputs, d_rows, &mut gradient, &mut scratch).unwrap();
        }
        bits(&[outputs, d_rows].concat()).collect::<Vec<_>>()
    };
    assert!(in_runs_of(150) == in_runs_of(1) && in_runs_of(150) == in_runs_of(7));
}

#[test]
fn a_later_token_does_not_touch_an_earlier_one() {
    let (model, ModelConfig { hidden, seq_len, .. }) = (model(&odd_sizes(), Int16), odd_sizes());
    let (mut weights, mut tape, mut scratch) = <(DenseWeights, Tape, Scratch)>::default();
    model.load_dense(&model.initial_dense(1), &mut weights);
    let mut logits_of = |tokens: &[u32]| {
        let mut stream = vec![0.0; seq_len * hidden];
        model.embed(&weights, tokens, &mut stream);
        model.layer_forward(&weights, 0, &mut stream, &mut tape, &mut scratch);
        bits(&model.logits(&weights, &stream, &mut scratch)).collect::<Vec<_>>()
    };
    let mut tokens = draws(seq_len, VOCAB - 1);
    for position in (1..seq_len).rev() {
        let before = logits_of(&tokens);
        tokens[position] += 1;
        let (after, changed) = (logits_of(&tokens), position * VOCAB);
        assert!(before[..changed] == after[..changed] && before != after, "{position}");
    }
}

#[test]
fn a_value_out_of_range_is_named() {
    [Int16, Bf16].into_iter().for_each(check_naming);
}

fn check_naming(precision: Precision) {
    let model = model(&odd_sizes(), precision);
    let failure = |tensor: &str, factor: f32| {
        let mut dense = model.initial_dense(1);
        let tensor = model.dense_layout().tensors().iter().find(|it| it.name == tensor).unwrap();
        dense[tensor.range.clone()].iter_mut().for_each(|weight| *weight *= factor);
        let error = step(&model, dense, false, &mut Scratch::default()).unwrap_err();
        assert_ne!(error.code, 0);
        model.describe(error)
    };
    assert_eq!(failure("model.layers.0.self_attn.q_proj.weight", f32::NAN), "the loss");
    assert_eq!(failure("model.embed_tokens.weight", 1e30), "the loss");

    let (mut expert, rows) = (ExpertWeights::default(), vec![1e6; odd_sizes().hidden]);
    model.load_expert(&model.initial_expert(1, 0, 0), &mut expert);
    let mut gradient = vec![0; model.expert_layout().parameters()];
    let error =
        model.expert_backward(&expert, &rows, &mut rows.clone(), &mut gradient, &mut Scratch::default());
    assert_eq!(model.describe(error.unwrap_err()), "the gradient of an expert's gate_proj.weight");
}
