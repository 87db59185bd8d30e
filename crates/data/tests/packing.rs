//! Packed conversations, on a data set whose every token is the number of its conversation.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;

use serde_json::json;
use trimtab_data::{
    BatchShape, Batches, DataConfig, DataError, Dataset, DatasetWriter, Heldout, NO_LOSS, Sequence,
};
use trimtab_numerics::Random;

const SEQ_LEN: usize = 100;
const CONVERSATIONS: u32 = 3000;

/// Every hundredth is longer than a sequence, and some of those have a prompt that is.
fn length(number: u32) -> usize {
    let longest = if number.is_multiple_of(100) { 400 } else { 80 };
    2 + Random::new(1, "lengths").below(number.into(), longest) as usize
}

/// The first token asks for a loss too, as where the assistant opens a conversation.
fn is_target(number: u32, position: usize) -> bool {
    position == 0 || position >= length(number) / 2
}

fn write(folder: &Path) -> Arc<Dataset> {
    let mut writer = DatasetWriter::create(folder, CONVERSATIONS as usize, b"{}").unwrap();
    let conversation = |it| Ok((0..length(it)).map(|position| (it, is_target(it, position))).collect());
    writer.add_conversations("chat", (0..CONVERSATIONS).map(conversation)).unwrap();
    Arc::new(writer.finish().unwrap())
}

fn config(order: &str) -> DataConfig {
    serde_json::from_value(json!({"path": "unused", "packing": "whole", "order": order})).unwrap()
}

fn batches(data: &Arc<Dataset>, order: &str) -> Result<Batches, DataError> {
    Batches::new(data.clone(), &config(order), 1, BatchShape { sequences: 1, seq_len: SEQ_LEN })
}

/// Checks that a sequence is conversations from their starts on, and then padding without a loss. Returns their numbers.
fn conversations_in(sequence: &Sequence) -> Vec<u32> {
    // Were this token to end a document, each of the first conversation's would.
    let starts = Vec::from_iter(sequence.document_starts(Some(sequence.tokens[0])));
    let (mut numbers, mut start) = (Vec::new(), 0);
    while start <= SEQ_LEN && !numbers.contains(&sequence.tokens[start]) {
        let number = sequence.tokens[start];
        let end = start + length(number).min(SEQ_LEN + 1);
        assert!(sequence.tokens[start..end].iter().all(|token| *token == number));
        for (position, &document_start) in starts.iter().enumerate().take(end).skip(start) {
            let has_loss = position + 1 < end && is_target(number, position + 1 - start);
            assert_eq!(sequence.targets[position], if has_loss { number } else { NO_LOSS });
            assert_eq!(document_start as usize, start);
        }
        numbers.push(number);
        start = end;
    }
    assert!(sequence.tokens.starts_with(&sequence.tokens[start..]), "padding repeats the text");
    assert!(sequence.targets[start - 1..].iter().all(|target| *target == NO_LOSS));
    numbers
}

#[test]
fn a_pass_has_each_answer_once_with_its_prompt_and_none_that_is_held_out() {
    let folder = tempfile::tempdir().unwrap();
    let data = write(folder.path());
    let sample = Heldout::new(data.clone(), &config("shuffled"), usize::MAX, SEQ_LEN).unwrap();
    let held_out = BTreeSet::from_iter(
        (0..sample.sequences()).flat_map(|it| conversations_in(&sample.read(it).unwrap())),
    );
    assert!((145..=150).contains(&held_out.len()), "{}", held_out.len());
    let trained =
        Vec::from_iter((0..CONVERSATIONS).filter(|it| length(*it) / 2 <= SEQ_LEN && !held_out.contains(it)));
    assert!(trained.len() + held_out.len() < CONVERSATIONS as usize);
    let tokens: usize = trained.iter().map(|it| length(*it).min(SEQ_LEN + 1)).sum();

    for order in ["shuffled", "sequential"] {
        let (batches, mut step) = (batches(&data, order).unwrap(), 0);
        let passes = [(); 2].map(|()| {
            let mut seen = Vec::new();
            while seen.len() < trained.len() {
                step += 1;
                seen.extend(conversations_in(&batches.read(step, 0).unwrap()));
            }
            seen
        });
        assert!(
            step as usize / 2 * (SEQ_LEN + 1) < tokens * 103 / 100,
            "too much padding in {step} sequences"
        );
        assert_eq!(passes[0] == passes[1], order == "sequential");
        for mut pass in passes {
            let is_nearly_sorted =
                pass.iter().zip(&trained).all(|(found, sorted)| found.abs_diff(*sorted) < 400);
            assert_eq!(is_nearly_sorted, order == "sequential");
            pass.sort();
            assert!(pass == trained);
        }
        assert!(!conversations_in(&batches.read(1 << 40, 0).unwrap()).is_empty());
    }
}

#[test]
fn saved_jobs_keep_their_layout() {
    let folder = tempfile::tempdir().unwrap();
    let (batches, mut hasher) = (batches(&write(folder.path()), "shuffled").unwrap(), blake3::Hasher::new());
    for token in (1..2000).flat_map(|step| batches.read(step, 0).unwrap().tokens) {
        hasher.update(&token.to_le_bytes());
    }
    assert_eq!(&hasher.finalize().to_hex()[..16], "eaa97707a9ec5094");
}

#[test]
fn a_changed_index_is_an_error() {
    let folder = tempfile::tempdir().unwrap();
    let (data, path) = (write(folder.path()), folder.path().join("chat.index"));
    let mut index = std::fs::read(&path).unwrap();
    index[9000] ^= 1;
    std::fs::write(path, index).unwrap();
    assert!(batches(&data, "shuffled").unwrap_err().to_string().contains("chat.index"));
    assert!(data.verify_all().is_err());
}
