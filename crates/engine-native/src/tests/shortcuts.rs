//! The cheaper arithmetic of [`Shortcuts`] is close to the plain one, and keeps all of its invariants.

use super::*;

const ALL: Shortcuts = Shortcuts {
    rounds_activations: true,
    integer_attention: true,
    gate_and_up_of_bytes: true,
    long_spans: true,
    causal_order: true,
    longer_spans: true,
};

pub(super) const OPTIONS: PassOptions = PassOptions {
    unit: 0,
    step: 1,
    training: true,
    recompute: false,
    target_share: 1.0,
    checks_model: false,
};

/// Wide enough to keep values, with several spans in a sequence and in the shared expert.
fn wide_sizes() -> ModelConfig {
    ModelConfig {
        layers: 1,
        hidden: 264,
        heads: 2,
        kv_heads: Some(1),
        head_dim: Some(40),
        seq_len: 384,
        expert_width: 590,
        init_std: 0.05,
        ..odd_sizes()
    }
}

/// The last span of a sequence is short, and documents begin within spans.
fn masked_sizes() -> ModelConfig {
    ModelConfig { layers: 2, dense_layers: 1, seq_len: 600, heads: 2, ..every_option() }
}

const DOCUMENT_STARTS: [u32; 4] = [0, 150, 530, 535];

pub(super) fn cheap_job<'a>(model: &'a ModelConfig, optimizer: &'a OptimizerConfig) -> NativeJob<'a> {
    NativeJob {
        backward_factors: IntegerFactors::Int7,
        shortcuts: ALL,
        ..job(model, VOCAB, Int16, optimizer)
    }
}

fn cheap_rig(config: &ModelConfig, sequences: usize, shortcuts: Shortcuts, path: Path) -> Rig {
    let start = |at: usize| *DOCUMENT_STARTS.iter().rfind(|&&it| it as usize <= at % config.seq_len).unwrap();
    Rig {
        engine: NativeEngine::on_path(
            NativeJob { shortcuts, ..cheap_job(config, &Default::default()) },
            path,
        ),
        document_starts_t: (0..sequences * config.seq_len).map(start).collect(),
        ..Rig::with(config, VOCAB, sequences, Int16, path)
    }
}

#[test]
fn each_changes_the_bits_and_stays_close() {
    let none = Shortcuts::default();
    for config in [wide_sizes(), masked_sizes()] {
        let step = |shortcuts| cheap_rig(&config, 2, shortcuts, Path::chosen()).step();
        let (plain, layout) = (step(none), ModelLayout::new(&config, VOCAB));
        for shortcuts in [
            Shortcuts { rounds_activations: true, ..none },
            Shortcuts { integer_attention: true, ..none },
            Shortcuts { gate_and_up_of_bytes: true, ..none },
            Shortcuts { long_spans: true, ..none },
            Shortcuts { longer_spans: true, ..none },
            ALL,
        ] {
            let cheap = step(shortcuts);
            assert!((cheap.loss / plain.loss - 1.0).abs() < 1e-3, "{shortcuts:?}");
            // The masked model is too narrow for a second span along any product with weights.
            assert!(cheap != plain || config.document_mask, "{shortcuts:?}");
            for (vector, layout) in layout.stages.iter().chain([&layout.expert]).enumerate() {
                let (plain, cheap) = (plain.gradient(vector), cheap.gradient(vector));
                for Tensor { name, range, .. } in
                    layout.tensors().iter().filter(|it| it.role != Role::RouterInput)
                {
                    let error = relative_error(&cheap[range.clone()], &plain[range.clone()]);
                    assert!(error < 0.15, "{shortcuts:?}, {name}: {error}");
                }
            }
        }
    }
}

#[test]
fn no_bit_depends_on_the_path_the_threads_or_what_is_kept() {
    for config in [wide_sizes(), masked_sizes(), latent_sizes(Some(25))] {
        let rig = |path| cheap_rig(&config, 2, ALL, path);
        let expected = rig(Path::chosen()).step();
        assert!(Path::available().into_iter().all(|path| rig(path).step() == expected));
        for (recompute, has_side_work) in [(true, false), (false, true), (true, true)] {
            assert!(Rig { recompute, has_side_work, ..rig(Path::chosen()) }.step() == expected);
        }
        let shared = || {
            sharing::join_team(std::rc::Rc::new(sharing::EagerTeam(3)));
            rig(Path::chosen()).step()
        };
        assert!(std::thread::scope(|scope| scope.spawn(shared).join().unwrap()) == expected);
    }
}

#[test]
fn expert_chunks_that_go_together_or_keep_bytes_change_no_bit() {
    let (config, optimizer) = (wide_sizes(), OptimizerConfig::default());
    compare_calls_to_an_expert(cheap_job(&config, &optimizer));
    compare_calls_to_an_expert(NativeJob {
        lora: Some(&LoraConfig::default()),
        ..cheap_job(&config, &optimizer)
    });
}

#[test]
fn a_token_touches_only_the_rest_of_its_document() {
    let config = masked_sizes();
    let (mut rig, words) = (cheap_rig(&config, 1, ALL, Path::chosen()), config.padded_vocab(VOCAB));
    let mut before = rig.step().logits;
    for (position, end) in [(100, 150), (149, 150), (200, 530), (383, 530), (500, 530), (534, 535)] {
        rig.inputs_t[position] = (rig.inputs_t[position] + 1) % VOCAB as u32;
        let (after, [start, end]) = (rig.step().logits, [position * words, end * words]);
        assert!(before[..start] == after[..start] && before[end..] == after[end..], "{position}");
        assert!(before[end - words..end] != after[end - words..end], "{position}");
        before = after;
    }
    // Nor does the start of a later document.
    rig.document_starts_t[420..530].fill(420);
    assert!(before[..420 * words] == rig.step().logits[..420 * words]);
}

#[test]
fn what_leaves_a_stage_is_bfloat16_in_both_directions() {
    let rig = cheap_rig(&odd_sizes(), 1, ALL, Path::chosen());
    let (stages, tokens) = ([0, 1, 2].map(|it| rig.stage(it)), rig.inputs_t.len());
    let mut pass =
        rig.engine.begin_pass(Examples::unmasked(rig.inputs_t.clone(), rig.targets_t.clone()), OPTIONS);
    let (rows_td, thirds_tk) =
        (vec![0.1; tokens * odd_sizes().hidden], vec![0.3; tokens * odd_sizes().top_k]);
    let check = |values: &[f32]| {
        assert!(values.iter().all(|it| it.to_bits() as u16 == 0) && values.iter().any(|&it| it != 0.0));
    };
    for layer in 0..2 {
        pass.forward(&stages, layer).unwrap();
        pass.set_choices(&vec![0; thirds_tk.len()], &thirds_tk).unwrap();
        pass.add_moe_output(&rows_td).unwrap();
        check(pass.d_moe_output());
    }
    pass.loss_and_backward(&stages, &mut UnitGradient::discarded()).unwrap();
    check(pass.d_moe_output());
    let moe = MoeGradient { d_inputs_td: &rows_td, d_gates_tk: &thirds_tk, aux_e: None, bias_e: None };
    pass.backward(&stages, 1, moe, &mut UnitGradient::discarded()).unwrap();
    check(&pass.take_hidden().unwrap());
}

#[test]
fn an_evaluation_takes_gate_and_up_from_sixteen_bits() {
    let config =
        ModelConfig { layers: 2, dense_layers: 1, dense_width: Some(100), seq_len: 20, ..wide_sizes() };
    let loss = |gate_and_up_of_bytes, training, kept| {
        let rig =
            Rig { kept, ..cheap_rig(&config, 1, Shortcuts { gate_and_up_of_bytes, ..ALL }, Path::chosen()) };
        let (stages, mut outputs_td) = ([0, 1].map(|it| rig.stage(it)), vec![0.0; 20 * config.hidden]);
        let examples = Examples::unmasked(rig.inputs_t.clone(), rig.targets_t.clone());
        let mut pass = rig.engine.begin_pass(examples, PassOptions { training, ..OPTIONS });
        let units = ExpertUnits::one(if training { 1 } else { EVALUATION_UNIT });
        pass.forward(&stages, 0).unwrap();
        rig.engine.expert_forward(&*rig.expert(), &units, pass.expert_inputs(), &mut outputs_td).unwrap();
        pass.add_moe_output(&outputs_td).unwrap();
        pass.losses(&stages).unwrap()
    };
    let plain = loss(false, true, Directions::Both);
    assert_ne!(loss(true, true, Directions::Both), plain);
    assert!([Directions::Both, Directions::Neither].iter().all(|&kept| loss(true, false, kept) == plain));
}

/// A fork can name 8 bits, which have no long spans, and keep its rules.
#[test]
fn forward_products_may_have_longer_spans_than_backward_ones() {
    let (config, optimizer) = (ModelConfig { seq_len: 20, ..wide_sizes() }, Default::default());
    let rig = || cheap_rig(&config, 1, ALL, Path::chosen());
    for (forward_factors, longer_spans) in [(IntegerFactors::Int16, true), (IntegerFactors::Int7, false)] {
        let job = NativeJob {
            forward_factors,
            backward_factors: IntegerFactors::Int8,
            shortcuts: Shortcuts { longer_spans, ..ALL },
            ..cheap_job(&config, &optimizer)
        };
        let loss = Rig { engine: NativeEngine::new(job), ..rig() }.step().loss;
        assert!((loss / rig().step().loss - 1.0).abs() < 0.01, "{forward_factors:?}");
    }
}

#[test]
fn windows_biases_linear_attention_and_further_norms_take_all_of_them() {
    for config in [windowed_sizes(), linear_sizes(), sandwich_sizes()] {
        let config = ModelConfig { seq_len: 600, expert_width: 590, ..config };
        let rig = |shortcuts| cheap_rig(&config, 1, shortcuts, Path::chosen());
        let (plain, cheap) = (rig(Shortcuts::default()).step(), rig(ALL).step());
        assert!((cheap.loss / plain.loss - 1.0).abs() < 1e-3, "{:?}", config.family);
        for vector in 0..plain.gradients.len() {
            let error = relative_error(&cheap.gradient(vector), &plain.gradient(vector));
            assert!(error < 0.15, "{:?}, vector {vector}: {error}", config.family);
        }
        assert!(Rig { recompute: true, ..rig(ALL) }.step() == cheap, "{:?}", config.family);
    }
}
