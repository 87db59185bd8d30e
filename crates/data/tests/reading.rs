//! Batches and the held-out sample, on data sets whose every token is its own index in its file.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use trimtab_data::{
    BatchShape, Batches, DataConfig, DataError, Dataset, DatasetWriter, Heldout, NO_LOSS, Order, Phase,
};

const SHAPE: BatchShape = BatchShape { sequences: 10, seq_len: 50 };

fn counting(folder: &Path, sources: &[(&str, u32)]) -> Arc<Dataset> {
    let mut writer = DatasetWriter::create(folder, 100_000, b"{}").unwrap();
    for (name, tokens) in sources {
        writer.add_source(name, [Ok((0..*tokens).collect())]).unwrap();
    }
    Arc::new(writer.finish().unwrap())
}

fn batches(data: &Arc<Dataset>, order: Order, mixture: Vec<Phase>, seed: u64) -> Batches {
    Batches::new(data.clone(), &DataConfig { order, mixture, ..plain() }, seed, SHAPE).unwrap()
}

fn plain() -> DataConfig {
    serde_json::from_str(r#"{"path": "unused"}"#).unwrap()
}

fn read_step(batches: &Batches, step: u64) -> Result<Vec<(usize, Vec<u32>)>, DataError> {
    let read = |sequence| batches.read(step, sequence).map(|it| (it.source, it.tokens));
    (0..SHAPE.sequences).map(read).collect()
}

/// The inputs of the first `steps` steps, end to end.
fn inputs(batches: &Batches, steps: u64) -> Vec<u32> {
    let sequences = (1..=steps).flat_map(|step| read_step(batches, step).unwrap());
    sequences.flat_map(|(_, tokens)| tokens.into_iter().take(SHAPE.seq_len)).collect()
}

#[test]
fn a_pass_visits_every_training_token_once_and_no_held_out_one() {
    let folder = tempfile::tempdir().unwrap();
    let data = counting(folder.path(), &[("a", 30_000)]);
    let steps_in_pass = 28_500 / 500;
    let sequential = inputs(&batches(&data, Order::Sequential, vec![], 1), 2 * steps_in_pass);
    let (train, again) = sequential.split_at(28_500);
    assert!(train.is_sorted_by(|a, b| a < b) && train == again);

    let mut shuffled = inputs(&batches(&data, Order::Shuffled, vec![], 1), 2 * steps_in_pass);
    assert!(shuffled[..500] != inputs(&batches(&data, Order::Shuffled, vec![], 2), 1));
    assert!(shuffled[..28_500] != shuffled[28_500..]);
    for pass in shuffled.chunks_mut(28_500) {
        assert!(!pass.is_sorted());
        pass.sort();
        assert!(pass == train);
    }

    let (sample, mut seen) = (Heldout::new(data, &plain(), 1000, 50).unwrap(), BTreeSet::new());
    for sequence in 0..sample.sequences() {
        seen.extend(sample.read(sequence).unwrap().tokens);
    }
    assert_eq!(seen.len(), 20 * 51);
    assert!(seen.iter().all(|token| train.binary_search(token).is_err()));
    assert!(*seen.first().unwrap() < 15_000 && *seen.last().unwrap() > 29_000);
}

#[test]
fn the_mixture_changes_at_its_step_and_a_source_shorter_than_a_sequence_wraps() {
    let folder = tempfile::tempdir().unwrap();
    let data = counting(folder.path(), &[("tiny", 40), ("big", 9000)]);
    let phase = |from_step, big, tiny| Phase {
        sequences_per_step: None,
        from_step,
        weights: [("big".into(), big), ("tiny".into(), tiny)].into(),
    };
    let batches = batches(&data, Order::Shuffled, vec![phase(1, 7.0, 3.0), phase(5, 0.0, 0.1)], 1);
    for (step, from_tiny) in [(1, 3), (4, 3), (5, 10), (1 << 31, 10)] {
        let tiny: Vec<_> =
            read_step(&batches, step).unwrap().into_iter().filter(|(source, _)| *source == 1).collect();
        assert_eq!(tiny.len(), from_tiny);
        assert!(tiny.iter().all(|(_, tokens)| tokens.windows(2).all(|pair| pair[1] == (pair[0] + 1) % 38)));
        assert!((batches.weights(step)[1] - from_tiny as f64 / 10.0).abs() < 1e-9);
    }
    assert_eq!(Heldout::new(data, &plain(), 1000, 50).unwrap().sequences_of(1), 1);
}

#[test]
fn a_loss_mask_hides_targets_and_changes_no_input() {
    let folder = tempfile::tempdir().unwrap();
    // The largest vocabulary that two bytes hold without a mask.
    let mut writer = DatasetWriter::create(folder.path(), 1 << 16, b"{}").unwrap();
    let is_target = |token: u32| token % 7 < 3;
    writer
        .add_conversations("chat", [Ok((0..1 << 16).map(|token| (token, is_target(token))).collect())])
        .unwrap();
    writer.add_source("text", [Ok((0..1 << 16).collect())]).unwrap();
    let data = Arc::new(writer.finish().unwrap());
    let (batches, sample) =
        (batches(&data, Order::Shuffled, vec![], 1), Heldout::new(data, &plain(), 500, 50).unwrap());
    for (is_heldout, sequence) in
        [false, true].into_iter().flat_map(|it| (0..10).map(move |index| (it, index)))
    {
        let found = if is_heldout { sample.read(sequence) } else { batches.read(1, sequence) }.unwrap();
        let (tokens, inputs, targets, is_text) =
            (&found.tokens, found.inputs(), found.targets.clone(), found.source == 1);
        let expected =
            tokens[1..].iter().map(|&token| if is_text || is_target(token) { token } else { NO_LOSS });
        assert!(
            inputs == &tokens[..50] && expected.eq(targets) && tokens.iter().all(|token| *token < 1 << 16)
        );
    }
}

#[test]
fn a_file_that_changes_while_it_is_open_gives_an_error() {
    let damages: [fn(&File); 3] = [
        |file| file.write_all_at(&[7], 0).unwrap(),
        |file| file.set_len(3).unwrap(),
        |file| file.set_len(0).unwrap(),
    ];
    for (name, damage) in
        ["a.tokens", "a.sums"].into_iter().flat_map(|name| damages.map(|damage| (name, damage)))
    {
        let folder = tempfile::tempdir().unwrap();
        let data = counting(folder.path(), &[("a", 9000)]);
        let batches = batches(&data, Order::Sequential, vec![], 1);
        read_step(&batches, 1).unwrap();
        damage(&File::options().write(true).open(folder.path().join(name)).unwrap());
        assert!(matches!(read_step(&batches, 1), Err(DataError::Damaged { .. })));
        assert!(data.verify_all().is_err());
        assert!(Dataset::open(folder.path()).and_then(|data| data.verify_all()).is_err());
    }
}

#[test]
fn tokens_from_another_data_set_are_refused_even_with_their_own_checksums() {
    let (ours, theirs) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    counting(ours.path(), &[("a", 9000)]);
    trimtab_data::write_synthetic(theirs.path(), 100_000, &[("a", 9000)]).unwrap();
    for name in ["a.tokens", "a.sums"] {
        fs::copy(theirs.path().join(name), ours.path().join(name)).unwrap();
    }
    let data = Arc::new(Dataset::open(ours.path()).unwrap());
    assert!(read_step(&batches(&data, Order::Shuffled, vec![], 1), 1).is_err());
}

#[test]
fn a_token_file_that_is_cut_short_during_its_check_is_an_error_and_kills_nothing() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("data");
    let data = trimtab_data::write_synthetic(&path, 256, &[("text", 4_000_000)]).unwrap();
    for name in ["text.tokens", "text.sums"] {
        let (file, whole) = (path.join(name), std::fs::read(path.join(name)).unwrap());
        for delay_us in (0..20).map(|attempt| attempt * 200) {
            std::thread::scope(|scope| {
                let check = scope.spawn(|| while data.verify_all().is_ok() {});
                std::thread::sleep(std::time::Duration::from_micros(delay_us));
                std::fs::File::create(&file).unwrap();
                check.join().unwrap();
            });
            std::fs::write(&file, &whole).unwrap();
        }
    }
    data.verify_all().unwrap();
}

#[test]
fn a_huge_tokenizer_is_refused_without_being_read() {
    let folder = tempfile::tempdir().unwrap();
    let data = trimtab_data::write_synthetic(&folder.path().join("data"), 256, &[("text", 1000)]).unwrap();
    let tokenizer = std::fs::File::options().write(true).open(data.path().join("tokenizer.json")).unwrap();
    tokenizer.set_len(100_000_001).unwrap();
    assert!(data.tokenizer_json().unwrap_err().to_string().contains("use a smaller tokenizer"));
}

#[test]
fn the_refusal_of_a_file_that_is_no_manifest_does_not_quote_it() {
    let folder = tempfile::tempdir().unwrap();
    for secret in ["\"7654321\"", "7654321abc"] {
        std::fs::write(folder.path().join("dataset.json"), secret).unwrap();
        let refusal = Dataset::open(folder.path()).unwrap_err().to_string();
        assert!(refusal.contains("manifest") && !refusal.contains("7654321"), "{refusal}");
    }
}
