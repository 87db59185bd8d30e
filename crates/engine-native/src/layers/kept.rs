//! Gate and up values that wait for the backward pass.
//!
//! Invariants:
//! - The backward pass sees the same values whether they were kept or computed again, and each row is rounded by itself.
//! - A bit that flips while they wait is noticed.

use trimtab_numerics::{Checksum, RowPrecision, View, ViewMut, bands, expect_intact, overwrite_twice, twice};

use crate::model::Model;

/// A checksum, as the values that follow the rows.
const CHECKSUM_VALUES: usize = size_of::<u64>() / size_of::<f32>();

impl Model {
    /// Encodes some gate and up values. The result holds bits, and not numbers.
    pub(super) fn keep(&self, matrices: [View; 2]) -> Vec<f32> {
        let (height, row_bytes) = (matrices[0].height(), self.kept_precision.bytes(matrices[0].width()));
        let values = (2 * height * row_bytes).div_ceil(size_of::<f32>());
        let mut kept = vec![0.0; values + CHECKSUM_VALUES];
        let encode = |kept: &mut [f32]| {
            for (matrix, bytes) in
                matrices.iter().zip(bytemuck::cast_slice_mut(kept).chunks_mut(height * row_bytes))
            {
                self.kept_precision.encode(*matrix, bytes, row_bytes);
            }
        };
        // What is only copied is checked from end to end, and needs no second run.
        let checksum = if self.rounds_kept_values() {
            twice(|| {
                encode(&mut kept);
                checksum_of(&[View::one_row(&kept[..values])])
            })
        } else {
            encode(&mut kept);
            checksum_of(&matrices)
        };
        kept[values..].copy_from_slice(bytemuck::cast_slice(&checksum));
        kept
    }

    /// The inverse of [`Self::keep`].
    pub(super) fn restore(&self, kept: &[f32], mut matrices: [ViewMut; 2]) {
        let (encoded, checksum) = kept.split_at(kept.len() - CHECKSUM_VALUES);
        let (height, row_bytes) = (matrices[0].height(), self.kept_precision.bytes(matrices[0].width()));
        for (matrix, bytes) in
            matrices.iter_mut().zip(bytemuck::cast_slice(encoded).chunks(height * row_bytes))
        {
            for rows in bands(matrix.view()) {
                let bytes = &bytes[rows.start * row_bytes..];
                let mut decode =
                    || self.kept_precision.decode(bytes, row_bytes, matrix.rows_mut(rows.clone()));
                if self.rounds_kept_values() { overwrite_twice(decode) } else { _ = decode() }
            }
        }
        let found = match self.rounds_kept_values() {
            true => checksum_of(&[View::one_row(encoded)]),
            false => checksum_of(&matrices.each_ref().map(|it| it.view())),
        };
        expect_intact(found == bytemuck::cast_slice::<_, u32>(checksum));
    }

    /// Turns values that were computed again into what keeping them would have given.
    pub(super) fn round_as_kept(&self, [mut gate, mut up]: [ViewMut; 2]) {
        for rows in bands(gate.view()).filter(|_| self.rounds_kept_values()) {
            let kept = self.keep([gate.rows(rows.clone()), up.rows(rows.clone())]);
            self.restore(&kept, [gate.rows_mut(rows.clone()), up.rows_mut(rows)]);
        }
    }

    fn rounds_kept_values(&self) -> bool {
        self.kept_precision != RowPrecision::F32
    }
}

fn checksum_of(matrices: &[View]) -> [u32; CHECKSUM_VALUES] {
    let mut checksum = Checksum::default();
    matrices.iter().for_each(|it| checksum.add_rows(*it));
    bytemuck::cast(checksum.finish())
}

#[cfg(test)]
mod tests {
    use std::panic::{AssertUnwindSafe, catch_unwind};

    use trimtab_model::{NativeJob, Shortcuts};
    use trimtab_numerics::{Path, Precision, WrongValues};

    use super::*;

    #[test]
    fn a_flipped_bit_is_noticed_in_either_form() {
        let ((config, optimizer), values) =
            (Default::default(), Vec::from_iter((0..96).map(|it| it as f32 + 0.3)));
        for rounds_activations in [false, true] {
            let shortcuts = Shortcuts { rounds_activations, ..Default::default() };
            let job = NativeJob { shortcuts, ..crate::tests::job(&config, 16, Precision::Int16, &optimizer) };
            let model = Model::new(job, Path::chosen());
            let restore =
                |kept: &[f32]| model.restore(kept, [[0.0; 96]; 2].each_mut().map(|it| ViewMut::new(it, 48)));
            let kept = model.keep([View::new(&values, 48); 2]);
            restore(&kept);
            for at in 0..kept.len() {
                let mut damaged = kept.clone();
                damaged[at] = f32::from_bits(kept[at].to_bits() ^ 1 << (at % 32));
                assert!(
                    catch_unwind(AssertUnwindSafe(|| restore(&damaged))).unwrap_err().is::<WrongValues>()
                );
            }
        }
    }
}
