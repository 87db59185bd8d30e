//! A sequence in causal pieces gives the bits of the whole one.

use std::sync::OnceLock;

use super::*;

const CAUSAL: Shortcuts = Shortcuts {
    rounds_activations: false,
    integer_attention: false,
    gate_and_up_of_bytes: false,
    long_spans: false,
    causal_order: true,
    longer_spans: false,
};
const SEQ_LEN: usize = 3 * PIECE_MULTIPLE;
/// One begins within the first piece and reaches into the last, and one lies within that.
const DOCUMENT_STARTS: [u32; 4] = [0, 150, 600, 700];

fn expert_chunks(model: &ModelDescription) -> Vec<ChunkSize> {
    [model.expert].into_iter().chain(model.expert_adapters).collect()
}

fn rig(job: NativeJob) -> Rig {
    let engine = NativeEngine::new(job);
    let sizes = engine.description().stages.iter().map(|it| it.chunks.iter().map(|it| it.parameters).sum());
    let sizes = Vec::from_iter(
        sizes.chain([expert_chunks(engine.description()).iter().map(|it| it.parameters).sum()]),
    );
    let draw = |size: usize| {
        (0..size as u64).map(|at| 0.1 * Random::new(size as u64, "weights").normal(at)).collect()
    };
    let start = |at: u32| *DOCUMENT_STARTS.iter().rfind(|&&it| it <= at).unwrap();
    Rig {
        engine,
        vectors: sizes.into_iter().map(draw).collect(),
        document_starts_t: (0..job.model.seq_len as u32).map(start).collect(),
        ..Rig::with(job.model, VOCAB, 1, Int16, Path::chosen())
    }
}

/// The loss and the gradients. A token's first choice is one expert, which keeps its values, and its others are dropped.
fn step_in(rig: &Rig, count: usize) -> (f64, Vec<Vec<ChunkGradient>>) {
    let (engine, description, tokens) = (&rig.engine, rig.engine.description(), rig.inputs_t.len() / count);
    let (layers, &ModelDescription { hidden, experts, top_k, .. }) = (description.moe_layers(), description);
    let (stages, expert) = (Vec::from_iter((0..=layers).map(|it| rig.stage(it))), &*rig.expert());
    let chunks = description.stages.iter().map(|stage| &stage.chunks[..]);
    let of_expert = expert_chunks(description);
    let chunks = Vec::from_iter(chunks.chain([&of_expert[..]]));
    let sums = Vec::from_iter(chunks.iter().map(|chunks| new_sums(chunks)));
    let sums = Vec::from_iter(&sums);
    let unit = |vectors| UnitGradient::new(&sums[vectors], 1 << 63);
    let options = PassOptions { recompute: rig.recompute, ..shortcuts::OPTIONS };
    let sequence = Examples {
        inputs_t: rig.inputs_t.clone(),
        targets_t: rig.targets_t.clone(),
        document_starts_t: rig.document_starts_t.clone(),
    };
    let pieces = engine.in_pieces().unwrap();
    let (mut passes, mut head) =
        (pieces.begin_passes(sequence.clone(), options, count), engine.begin_pass(sequence, options));

    let (mut sent, mut hidden_td) = (Vec::new(), Vec::new());
    for (piece, pass) in passes.iter_mut().enumerate() {
        for layer in 0..layers {
            pass.forward(&stages[..=layer], layer).unwrap();
            let mut scores_te = vec![0.0; tokens * experts];
            pass.score(&stages[..=layer], &Vec::from_iter(0..tokens as u32), &mut scores_te);
            let choices = piece * tokens * top_k..(piece + 1) * tokens * top_k;
            let experts_tk = Vec::from_iter(choices.map(|at| ((at + at / top_k + layer) % experts) as u32));
            pass.set_choices(&experts_tk, &Vec::from_iter(chosen_scores(&scores_te, &experts_tk, top_k)))
                .unwrap();
            let gates_t = Vec::from_iter(pass.gates().unwrap().into_iter().step_by(top_k));
            let (inputs_td, mut outputs_td) = (pass.expert_inputs().to_vec(), vec![0.0; tokens * hidden]);
            let units = ExpertUnits { kept: Some(OnceLock::new()), ..ExpertUnits::one(1) };
            engine.expert_forward(expert, &units, &inputs_td, &mut outputs_td).unwrap();
            outputs_td.iter_mut().enumerate().for_each(|(at, output)| *output *= gates_t[at / hidden]);
            pass.add_moe_output(&outputs_td).unwrap();
            sent.push((units, inputs_td, gates_t));
        }
        hidden_td.extend(pass.take_hidden().unwrap());
    }
    head.put_hidden(hidden_td).unwrap();
    let loss = head.loss_and_backward(&stages, &mut unit(0..layers + 1)).unwrap();
    let d_hidden_td = head.take_hidden().unwrap();

    let (aux_e, of_expert) = (Vec::from_iter((0..experts).map(|it| it as f32 / 9.0)), layers + 1..layers + 2);
    let mut left = vec![<[Vec<f32>; 3]>::default(); layers];
    for (pass, d_hidden_td) in passes.iter_mut().zip(d_hidden_td.chunks(tokens * hidden)).rev() {
        pass.put_hidden(d_hidden_td.to_vec()).unwrap();
        for layer in (0..layers).rev() {
            let ((units, inputs_td, mut gates_t), mut d_td) =
                (sent.pop().unwrap(), pass.d_moe_output().to_vec());
            if count == 1 {
                let gradients = &mut [unit(of_expert.clone())];
                engine
                    .expert_backward(expert, &units, &inputs_td, &mut d_td, &mut gates_t, gradients)
                    .unwrap();
            } else {
                let terms =
                    pieces.expert_backward_to_inputs(expert, &units, &inputs_td, &mut d_td, &mut gates_t);
                for (all, rows) in left[layer].iter_mut().zip([&inputs_td[..], pass.d_moe_output(), &terms]) {
                    all.splice(..0, rows.iter().copied());
                }
            }
            let d_gate = |at: usize| if at.is_multiple_of(top_k) { gates_t[at / top_k] } else { 0.0 };
            let d_gates_tk = &Vec::from_iter((0..tokens * top_k).map(d_gate));
            let moe = MoeGradient {
                d_inputs_td: &d_td,
                d_gates_tk,
                aux_e: rig.aux.then_some(&aux_e),
                bias_e: None,
            };
            pass.backward(&stages[..=layer], layer, moe, &mut unit(0..layer + 1)).unwrap();
        }
    }
    for [inputs_td, d_td, terms] in left.iter().filter(|_| count > 1) {
        let (terms_r, gradients) =
            (Vec::from_iter(terms.chunks(terms.len() / (count * tokens))), &mut [unit(of_expert.clone())]);
        pieces.expert_backward_to_weights(
            expert,
            &ExpertUnits::one(1),
            [inputs_td, d_td],
            &terms_r,
            gradients,
        );
    }
    let take =
        |(sums, chunks): (&GradientSums, &[ChunkSize])| (0..chunks.len()).map(|it| sums.take(it)).collect();
    (loss, sums.into_iter().zip(chunks).map(take).collect())
}

#[test]
fn pieces_change_no_bit() {
    let (optimizer, lora) = (&OptimizerConfig::default(), &LoraConfig::default());
    let long = |config| ModelConfig { seq_len: SEQ_LEN, ..config };
    let wide =
        ModelConfig { layers: 1, hidden: 264, heads: 2, kv_heads: Some(1), expert_width: 590, ..odd_sizes() };
    let masked = ModelConfig { layers: 3, dense_layers: 1, heads: 4, ..every_option() };
    let [wide, masked, latent, scaled] = [wide, masked, latent_sizes(Some(25)), scaled_sizes()].map(long);
    let windowed = ModelConfig { sliding_window: Some(300), ..windowed_sizes() };
    let [windowed, linear, sandwich] = [windowed, linear_sizes(), sandwich_sizes()].map(long);
    let plain = |model, precision| NativeJob { shortcuts: CAUSAL, ..job(model, VOCAB, precision, optimizer) };
    let cheap = |model| {
        let job = shortcuts::cheap_job(model, optimizer);
        NativeJob { shortcuts: Shortcuts { longer_spans: false, ..job.shortcuts }, ..job }
    };
    let longer = ModelConfig { seq_len: 6 * PIECE_MULTIPLE, ..wide.clone() };
    for (case, (job, recompute, aux)) in [
        (cheap(&wide), false, false),
        (cheap(&masked), true, true),
        (plain(&masked, Int16), false, false),
        (plain(&latent, Bf16), true, false),
        (plain(&scaled, F32), false, true),
        (NativeJob { lora: Some(lora), ..plain(&masked, Int16) }, false, false),
        (plain(&windowed, Int16), false, false),
        (plain(&linear, Int16), true, false),
        (plain(&sandwich, Int16), false, false),
        (shortcuts::cheap_job(&longer, optimizer), false, false),
    ]
    .into_iter()
    .enumerate()
    {
        let (rig, whole) = (Rig { recompute, aux, ..rig(job) }, step_in(&Rig { aux, ..rig(job) }, 1));
        assert!(whole.0.is_finite() && whole.1[0].iter().any(|it| it.bound > 1), "case {case}");
        let in_pieces = || {
            if case % 2 == 1 {
                sharing::join_team(std::rc::Rc::new(sharing::EagerTeam(2)));
            }
            step_in(&rig, 3)
        };
        assert!(std::thread::scope(|scope| scope.spawn(in_pieces).join().unwrap()) == whole, "case {case}");
    }
}

#[test]
fn the_causal_order_changes_only_the_last_bits_of_gradients() {
    compare_orders(ModelConfig { seq_len: SEQ_LEN, layers: 3, dense_layers: 1, heads: 4, ..every_option() });
    compare_orders(ModelConfig { seq_len: SEQ_LEN, ..windowed_sizes() });
}

fn compare_orders(config: ModelConfig) {
    let optimizer = &Default::default();
    let [plain, causal] = [Shortcuts::default(), CAUSAL]
        .map(|shortcuts| rig(NativeJob { shortcuts, ..job(&config, VOCAB, F32, optimizer) }).step());
    assert!(plain.logits == causal.logits && plain != causal);
    let quantum = trimtab_numerics::power_of_two(EXPONENT);
    for vector in 0..plain.gradients.len() {
        let (plain, causal) = (plain.gradient(vector), causal.gradient(vector));
        let largest = plain.iter().fold(0.0, |most, it| it.abs().max(most));
        assert!(
            plain.iter().zip(causal).all(|(a, b)| (a - b).abs() <= 1e-5 * largest + quantum),
            "vector {vector}"
        );
    }
}
