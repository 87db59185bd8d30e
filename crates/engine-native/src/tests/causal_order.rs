//! The causal order of sums is as exact as the other.

use super::*;

const CAUSAL: Shortcuts = Shortcuts {
    rounds_activations: false,
    integer_attention: false,
    gate_and_up_of_bytes: false,
    long_spans: false,
    causal_order: true,
    longer_spans: false,
};
const SEQ_LEN: usize = 768;
/// Documents begin within tiles, and one reaches over several.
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
