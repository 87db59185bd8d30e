//! The factors of an expert's gradient, while they wait for the rest of their expert chunk, which another causal piece has.
//!
//! For each chunk of the width, a row has the gradients of its gate and up values, its inner values, and their checksum.
//! If the expert has biases, the row ends with two copies of its gate.
//!
//! Invariant: they come back exactly, in any other company of rows, and a bit that flips meanwhile is noticed.

use std::ops::Range;

use trimtab_numerics::{Checksum, ViewMut, expect_intact};

use crate::weights::ExpertWeights;

const CHECKSUM_VALUES: usize = size_of::<u64>() / size_of::<f32>();

pub(super) fn per_row(weights: &ExpertWeights) -> usize {
    start_of(weights, weights.width) + if weights.biases.is_empty() { 0 } else { 2 }
}

pub(super) fn write_gates(weights: &ExpertWeights, gates_r: &[f32], mut terms: ViewMut) {
    for (row, &gate) in gates_r.iter().enumerate() {
        terms.row_mut(row)[start_of(weights, weights.width)..].fill(gate);
    }
}

/// The inverse of [`write_gates`], as far as that has written any.
pub(super) fn read_gates(weights: &ExpertWeights, terms_r: &[&[f32]]) -> Vec<f32> {
    let copies = terms_r.iter().filter_map(|terms| terms[start_of(weights, weights.width)..].first_chunk());
    copies
        .inspect(|[gate, copy]| expect_intact(gate.to_bits() == copy.to_bits()))
        .map(|[gate, _]| *gate)
        .collect()
}

/// Where the terms of the chunk that begins at a `column` of the width begin.
fn start_of(weights: &ExpertWeights, column: usize) -> usize {
    3 * column + CHECKSUM_VALUES * column.div_ceil(weights.chunk_width)
}

fn checksum_of(matrices: &[ViewMut; 3], row: usize) -> [u32; CHECKSUM_VALUES] {
    let mut checksum = Checksum::default();
    matrices.iter().for_each(|it| checksum.add(it.row(row)));
    bytemuck::cast(checksum.finish())
}

pub(super) fn write(
    weights: &ExpertWeights,
    chunk: &Range<usize>,
    matrices: &[ViewMut; 3],
    mut terms: ViewMut,
) {
    for row in 0..terms.height() {
        let terms = &mut terms.row_mut(row)[start_of(weights, chunk.start)..start_of(weights, chunk.end)];
        let (values, checksum) = terms.split_at_mut(3 * chunk.len());
        values.chunks_mut(chunk.len()).zip(matrices).for_each(|(to, from)| to.copy_from_slice(from.row(row)));
        checksum.copy_from_slice(bytemuck::cast_slice(&checksum_of(matrices, row)));
    }
}

/// The inverse of [`write`].
pub(super) fn read(
    weights: &ExpertWeights,
    chunk: &Range<usize>,
    terms_r: &[&[f32]],
    matrices: &mut [ViewMut; 3],
) {
    for (row, terms) in terms_r.iter().enumerate() {
        let terms = &terms[start_of(weights, chunk.start)..start_of(weights, chunk.end)];
        let (values, checksum) = terms.split_at(3 * chunk.len());
        values
            .chunks(chunk.len())
            .zip(&mut *matrices)
            .for_each(|(from, to)| to.row_mut(row).copy_from_slice(from));
        expect_intact(checksum_of(matrices, row) == bytemuck::cast_slice::<_, u32>(checksum));
    }
}
