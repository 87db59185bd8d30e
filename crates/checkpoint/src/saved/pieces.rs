//! Fills the gaps in a job's history, from the files that were merged into the lost ones or from those that absorbed them.
//!
//! Invariant: each list of files still covers the same steps, or the same bytes of a drop log, each exactly once.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;

use super::fork::{Names, Share};
use super::history::{self, Section};
use super::{Manifest, Segment};
use crate::files::{File, FileId};

/// One file of the records, of the drops or of a rank's drop log.
#[derive(Clone)]
pub struct Piece {
    /// Which of those it is part of, in that order.
    list: usize,
    /// Its steps, or its bytes in a drop log.
    range: Range<u64>,
    /// The file.
    pub file: FileId,
    index: Option<Section>,
}

const LISTS_OF_STEPS: usize = 2;

impl Piece {
    /// No earlier step has history in it.
    pub fn first_step(&self) -> u64 {
        if self.list < LISTS_OF_STEPS { self.range.start } else { 1 }
    }

    /// What stands for a `range` of this lost piece. No content has its name.
    fn gap(&self, range: Range<u64>) -> Self {
        let (step, bytes) = match self.list < LISTS_OF_STEPS {
            true => (range.end - 1, self.file.bytes),
            false => (self.file.step, range.end - range.start),
        };
        let file = Names { job: &self.file.job, step }.lost(&self.file, Share::Bytes(bytes));
        Self { list: self.list, range, file, index: None }
    }
}

/// The history that `manifest` names, in order.
pub fn pieces(manifest: &Manifest) -> Vec<Piece> {
    let mut pieces = Vec::new();
    for (list, segments) in [&manifest.records, &manifest.drops].into_iter().enumerate() {
        for Segment { first_step, file, index } in segments.iter().cloned() {
            pieces.push(Piece { list, range: first_step..file.step.saturating_add(1), file, index });
        }
    }
    for (rank, log) in manifest.drop_logs.iter().enumerate() {
        let mut end = 0_u64;
        for file in log.iter().cloned() {
            let range = end..end.saturating_add(file.bytes);
            end = range.end;
            pieces.push(Piece { list: LISTS_OF_STEPS + rank, range, file, index: None });
        }
    }
    pieces
}

/// The inverse of [`pieces`].
pub fn set_pieces(manifest: &mut Manifest, pieces: Vec<Piece>) {
    (manifest.records, manifest.drops) = Default::default();
    manifest.drop_logs.iter_mut().for_each(Vec::clear);
    for Piece { list, range, file, index } in pieces {
        match list {
            0 => manifest.records.push(Segment { first_step: range.start, file, index }),
            1 => manifest.drops.push(Segment { first_step: range.start, file, index }),
            _ => manifest.drop_logs[list - LISTS_OF_STEPS].push(file),
        }
    }
}

/// The pieces of one history, as its earlier manifests named them.
#[derive(Default)]
pub struct Earlier(BTreeMap<(usize, u64, u64), Piece>);

impl Earlier {
    /// The first piece of each range stays.
    pub fn add(&mut self, piece: Piece) {
        self.0.entry((piece.list, piece.range.start, piece.range.end)).or_insert(piece);
    }

    /// Those that lie inside `lost`, by their starts, and the longest of each start first.
    pub fn inside(&self, lost: &Piece) -> Vec<&Piece> {
        let Piece { list, range, .. } = lost;
        let later = self.0.range((*list, range.start, 0)..).map(|(_, piece)| piece);
        let begun = later.take_while(|it| it.list == *list && it.range.start < range.end);
        let mut inside = Vec::from_iter(begun.filter(|it| it.range.end <= range.end && !it.range.is_empty()));
        inside.sort_by_key(|it| (it.range.start, std::cmp::Reverse(it.range.end)));
        inside
    }
}

/// What takes the place of `lost`, given the readable pieces [inside](Earlier::inside) it. Each says whether it is a gap.
pub fn fill(lost: &Piece, inside: &[&Piece]) -> Vec<(Piece, bool)> {
    if inside.is_empty() {
        return vec![(lost.clone(), true)];
    }
    let (mut filled, mut end) = (Vec::new(), lost.range.start);
    for &piece in inside {
        if piece.range.start >= end {
            filled.extend((piece.range.start > end).then(|| (lost.gap(end..piece.range.start), true)));
            filled.push((piece.clone(), false));
            end = piece.range.end;
        }
    }
    filled.extend((end < lost.range.end).then(|| (lost.gap(end..lost.range.end), true)));
    filled
}

/// Those of the `wanted` pieces that were merged into `later`. It begins where one of `all` does, and only the right cut has a
/// piece's hash. A sealed file comes with its `unsealed` records.
pub fn cut_out(later: &File, unsealed: Option<Vec<Bytes>>, wanted: &[&Piece], all: &[Piece]) -> Vec<File> {
    let content = later.bytes();
    let unsealed = unsealed.unwrap_or_else(|| history::entries(content.clone()).collect());
    let cut = |piece: &Piece, start: u64| {
        let range = piece.range.start.checked_sub(start)? as usize..(piece.range.end - start) as usize;
        let part = match piece.list < LISTS_OF_STEPS {
            true => history::join(&[], unsealed.get(range)?),
            false => Bytes::copy_from_slice(content.get(range)?),
        };
        File::checked(&piece.file, part)
    };
    let find = |piece: &&Piece| {
        all.iter().filter(|it| it.list == piece.list).find_map(|it| cut(piece, it.range.start))
    };
    wanted.iter().filter_map(find).collect()
}
