//! A checksum that keeps up with memory, for finding flipped bits.
//!
//! Every step is a bijection of the state, and of the value that it takes in, so changing any one value always
//! changes the result.

use crate::{LANES, Path, Vector, View, dispatch, for_lanes};

/// Enough independent lanes that no addition waits for the one before it.
const WIDTH: usize = 4 * LANES;

/// The checksum of some runs of values.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Checksum([u32; WIDTH]);

impl Default for Checksum {
    fn default() -> Self {
        Self([0; WIDTH])
    }
}

impl Checksum {
    /// Reads the bits of `values`.
    #[inline]
    pub fn add(&mut self, values: &[f32]) {
        self.add_rows(View::one_row(values));
    }

    /// Reads the bits of a matrix, without what lies between its rows. The result depends on whether anything does.
    pub fn add_rows(&mut self, rows: View) {
        dispatch!(Path::chosen(), add_rows(bytemuck::cast_mut(&mut self.0), rows));
    }

    /// That of one matrix.
    pub fn of_rows(rows: View) -> Self {
        let mut checksum = Self::default();
        checksum.add_rows(rows);
        checksum
    }

    /// The result.
    pub fn finish(self) -> u64 {
        self.0
            .iter()
            .fold(0, |sum: u64, &lane| sum.wrapping_mul(0x9e37_79b9_7f4a_7c15).wrapping_add(lane.into()))
    }
}

#[inline(always)]
fn add_rows<V: Vector>(lanes: &mut [[f32; LANES]; WIDTH / LANES], rows: View) {
    let [mut a, mut b, mut c, mut d] =
        [V::load(&lanes[0]), V::load(&lanes[1]), V::load(&lanes[2]), V::load(&lanes[3])];
    let (count, len) = match rows.stride == rows.width() {
        true => (1, rows.height() * rows.width()),
        false => (rows.height(), rows.width()),
    };
    for row in 0..count {
        let (whole, rest) = rows.values[row * rows.stride..][..len].as_chunks::<WIDTH>();
        for values in whole {
            a = a.rotate_bits().add_integers(V::read(values, 0));
            b = b.rotate_bits().add_integers(V::read(values, LANES));
            c = c.rotate_bits().add_integers(V::read(values, 2 * LANES));
            d = d.rotate_bits().add_integers(V::read(values, 3 * LANES));
        }
        for_lanes!(rest.len(), |at| [a, b, c, d] =
            [b, c, d, a.rotate_bits().add_integers(V::read(rest, at))]);
    }
    // An iterator here is not always inlined, and a call would move the lanes to memory.
    a.store(&mut lanes[0]);
    b.store(&mut lanes[1]);
    c.store(&mut lanes[2]);
    d.store(&mut lanes[3]);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_flipped_bit_changes_it() {
        let of = |values: &[f32]| {
            let mut checksum = Checksum::default();
            values.chunks(150).for_each(|run| checksum.add(run));
            checksum.finish()
        };
        let values: Vec<f32> = (0..310).map(|index| (index % 7) as f32).collect();
        for (index, bit) in (0..values.len()).flat_map(|index| (0..32).map(move |bit| (index, bit))) {
            let mut flipped = values.clone();
            flipped[index] = f32::from_bits(values[index].to_bits() ^ 1 << bit);
            assert_ne!(of(&flipped), of(&values), "{index} {bit}");
        }
    }
}
