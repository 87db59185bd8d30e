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
    pub fn add(&mut self, values: &[f32]) {
        let (whole, rest) = values.as_chunks::<WIDTH>();
        Path::chosen().run(
            #[inline(always)]
            || {
                let mut lanes = self.0;
                for values in whole {
                    add_lanes(&mut lanes, values);
                }
                self.0 = lanes;
            },
        );
        add_lanes(&mut self.0, rest);
    }

    /// Reads the bits of a matrix, without what lies between its rows.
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
    for row in 0..rows.height() {
        let (whole, rest) = rows.row(row).as_chunks::<WIDTH>();
        for values in whole {
            a = a.rotate_bits().add_integers(V::read(values, 0));
            b = b.rotate_bits().add_integers(V::read(values, LANES));
            c = c.rotate_bits().add_integers(V::read(values, 2 * LANES));
            d = d.rotate_bits().add_integers(V::read(values, 3 * LANES));
        }
        for_lanes!(rest.len(), |at| [a, b, c, d] =
            [b, c, d, a.rotate_bits().add_integers(V::read(rest, at))]);
    }
    for (sum, lanes) in [a, b, c, d].into_iter().zip(lanes) {
        sum.store(lanes);
    }
}

#[inline(always)]
fn add_lanes(lanes: &mut [u32; WIDTH], values: &[f32]) {
    for (lane, value) in lanes.iter_mut().zip(values) {
        *lane = lane.rotate_left(7).wrapping_add(value.to_bits());
    }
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
