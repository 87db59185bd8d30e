//! The form in which a chunk's weights are replicated, together with the scales of its gradient.
//!
//! ```text
//! a 12-bit integer for each weight | an exponent for each block of weights | a gradient exponent for each block
//! ```
//!
//! Every host computes with this form, the owner included, so where an expert runs cannot change a bit. A replica
//! keeps its copy, and from step to step only the differences travel. A job that rounds nothing, or trains a user's
//! own model, has each weight's `f32` in place of the integers.
//!
//! A frozen chunk's copy is only a bfloat16 or an `f32` for each weight. Its owner keeps, sends and saves those very bytes.
//!
//! Invariant: every use of a copy ends by checking it against the checksum that its owner made.

use crate::{Path, Precision, SCALE_BLOCK, power_of_two, unbiased};
use bytes::{Buf, Bytes};

use crate::wire::packing::{pack_into, unpack_with};

/// The largest weight of a block becomes an integer of at most two to the power of one more than this.
const FRACTION_BITS: i16 = 10;
/// A block has outliers if its largest weight has an exponent that is more than this above their mean exponent.
const USUAL_SPREAD_BITS: i16 = 3;
/// Such a block may then fill its words.
const OUTLIER_BITS_MAX: i16 = 4;
/// Stands for a block that holds a value that is not finite.
const NOT_FINITE: i16 = i16::MAX;
/// Adding it rounds to an integer, and leaves that in the low bits.
const SHIFTER: f32 = 12_582_912.0;
const CHECKSUM_BYTES: usize = size_of::<u32>();

/// From weights to their integers, and the exponents of their blocks.
type Round = fn(&[f32], &mut [i16], &mut [i16]);

/// What the receiver of a copy must know beforehand.
#[derive(Clone, Copy)]
pub struct CopyShape {
    /// Weights in the chunk.
    pub parameters: usize,
    /// Whether the weights are left as they are.
    pub is_exact: bool,
    /// Whether they never change, and get no gradient.
    pub is_frozen: bool,
}

/// One chunk's rounded weights and gradient scales, with their checksum.
#[derive(Clone)]
pub struct WorkingCopy {
    shape: CopyShape,
    words: Vec<i16>,
    /// In place of the words: the checksum, and the frozen weights.
    frozen: Bytes,
    checksum: u32,
}

/// A copy does not match its checksum.
pub struct Damaged;

impl CopyShape {
    fn blocks(self) -> usize {
        if self.is_frozen { 0 } else { self.parameters.div_ceil(SCALE_BLOCK) }
    }

    fn frozen_precision(self) -> Precision {
        if self.is_exact { Precision::F32 } else { Precision::Bf16 }
    }

    fn words(self) -> usize {
        self.blocks() + if self.is_exact { 2 * self.parameters } else { self.parameters + self.blocks() }
    }
}

impl WorkingCopy {
    /// Rounds `weights` to the nearest integers, unless `is_exact`.
    pub fn new(weights: &[f32], gradient_exponents: &[i16], is_exact: bool) -> Self {
        Self::rounded_by((!is_exact).then_some(round_blocks), weights, gradient_exponents)
    }

    /// For weights that began as a published model's. Their rounding is unbiased, and a block with outliers gets up to 16 bits.
    pub fn unbiased(weights: &[f32], gradient_exponents: &[i16]) -> Self {
        Self::rounded_by(Some(round_blocks_unbiased), weights, gradient_exponents)
    }

    fn rounded_by(round: Option<Round>, weights: &[f32], gradient_exponents: &[i16]) -> Self {
        let shape = CopyShape { parameters: weights.len(), is_exact: round.is_none(), is_frozen: false };
        let words = || {
            let mut words = vec![0; shape.words()];
            let (of_weights, of_gradient) = words.split_at_mut(shape.words() - shape.blocks());
            of_gradient.copy_from_slice(gradient_exponents);
            if let Some(round) = round {
                let (integers, exponents) = of_weights.split_at_mut(weights.len());
                round(weights, integers, exponents);
            } else {
                of_weights.copy_from_slice(bytemuck::cast_slice(weights));
            }
            words
        };
        // A checksum of the words themselves would vouch for a bit that flipped while they were being written.
        let checksum = checksum_of(&words());
        Self { shape, words: words(), frozen: Bytes::new(), checksum }
    }

    /// The copy of a frozen chunk, whose `weights` are little-endian bfloat16 or `f32`.
    pub fn frozen(weights: &[u8], precision: Precision) -> Self {
        let shape = CopyShape {
            parameters: weights.len() / precision.value_bytes(),
            is_exact: precision == Precision::F32,
            is_frozen: true,
        };
        let checksum = crc32fast::hash(weights);
        Self {
            shape,
            words: Vec::new(),
            frozen: [&checksum.to_le_bytes(), weights].concat().into(),
            checksum,
        }
    }

    /// What [`Self::frozen`] was given, if it made this copy. They share its memory.
    pub fn frozen_weights(&self) -> Option<Bytes> {
        self.shape.is_frozen.then(|| self.frozen.slice(CHECKSUM_BYTES..))
    }

    /// Whether it is a frozen chunk's.
    pub fn is_frozen(&self) -> bool {
        self.shape.is_frozen
    }

    /// The checksum that its owner made.
    pub fn checksum(&self) -> u32 {
        self.checksum
    }

    /// Weights in the chunk.
    pub fn parameters(&self) -> usize {
        self.shape.parameters
    }

    /// For each block, the exponent of what an integer of 1 means in the gradient sums.
    pub fn gradient_exponents(&self) -> &[i16] {
        &self.words[self.words.len() - self.shape.blocks()..]
    }

    /// The same weights, with every gradient scale multiplied by two to the power of `shift`.
    pub fn with_gradient_shift(&self, shift: i16) -> Result<Self, Damaged> {
        let mut copy = self.clone();
        copy.check()?;
        let first = copy.words.len() - self.shape.blocks();
        copy.words[first..].iter_mut().for_each(|exponent| *exponent = (*exponent + shift).clamp(-126, 126));
        Ok(Self { checksum: checksum_of(&copy.words), ..copy })
    }

    /// Writes the rounded weights.
    pub fn read_weights(&self, weights: &mut [f32]) -> Result<(), Damaged> {
        self.read_unchecked(0, weights);
        self.check()
    }

    /// Writes those from `first` on. The caller sees to the check.
    pub fn read_unchecked(&self, first: usize, weights: &mut [f32]) {
        assert!(first + weights.len() <= self.shape.parameters);
        if self.shape.is_frozen {
            let precision = self.shape.frozen_precision();
            let bytes = &self.frozen[CHECKSUM_BYTES + precision.value_bytes() * first..];
            return precision.decode(&bytes[..precision.value_bytes() * weights.len()], weights);
        }
        if self.shape.is_exact {
            let halves = &self.words[2 * first..][..2 * weights.len()];
            return bytemuck::cast_slice_mut(weights).copy_from_slice(halves);
        }
        let (integers, exponents) = self.words.split_at(self.shape.parameters);
        let next = first.next_multiple_of(SCALE_BLOCK).min(first + weights.len());
        let (in_first_block, rest) = weights.split_at_mut(next - first);
        Path::chosen().run(
            #[inline(always)]
            || {
                scale_blocks(&integers[first..], &exponents[first / SCALE_BLOCK..], in_first_block);
                scale_blocks(&integers[next..], &exponents[next / SCALE_BLOCK..], rest);
            },
        );
    }

    /// Reads the whole copy from memory, and compares it with its checksum.
    pub fn check(&self) -> Result<(), Damaged> {
        let checksum =
            self.frozen.get(CHECKSUM_BYTES..).map_or_else(|| checksum_of(&self.words), crc32fast::hash);
        if checksum == self.checksum { Ok(()) } else { Err(Damaged) }
    }

    /// What turns `old`, or nothing, into this copy.
    pub fn difference_from(&self, old: Option<&Self>) -> Result<Bytes, Damaged> {
        match old {
            _ if !self.shape.is_frozen => {}
            Some(_) => return Ok(self.frozen.slice(..CHECKSUM_BYTES)),
            None => return self.check().map(|()| self.frozen.clone()),
        }
        let mut packed = self.checksum.to_le_bytes().to_vec();
        pack_into(
            &mut packed,
            self.words.len(),
            #[inline(always)]
            |start, run| {
                run.iter_mut().zip(&self.words[start..]).for_each(|(value, &new)| *value = i32::from(new));
                let old = old.map_or(&[][..], |old| &old.words[start..]);
                run.iter_mut()
                    .zip(old)
                    .for_each(|(value, &old)| *value = i32::from((*value as i16).wrapping_sub(old)));
            },
        );
        self.check().and(old.map_or(Ok(()), Self::check)).map(|()| packed.into())
    }

    /// Applies what [`Self::difference_from`] made. The result is unchecked until it is used.
    pub fn after(old: Option<Self>, shape: CopyShape, mut difference: &[u8]) -> Option<Self> {
        let checksum = difference.try_get_u32_le().ok()?;
        if shape.is_frozen {
            let copy = old.unwrap_or_else(|| Self::frozen(difference, shape.frozen_precision()));
            return (copy.parameters() == shape.parameters && copy.checksum == checksum).then_some(copy);
        }
        let mut words = old.map_or_else(|| vec![0; shape.words()], |old| old.words);
        unpack_with(
            difference,
            words.len(),
            #[inline(always)]
            |start, run| {
                words[start..]
                    .iter_mut()
                    .zip(run)
                    .for_each(|(word, &change)| *word = word.wrapping_add(change as i16));
            },
        )?;
        Some(Self { shape, words, frozen: Bytes::new(), checksum })
    }
}

fn checksum_of(words: &[i16]) -> u32 {
    crc32fast::hash(bytemuck::cast_slice(words))
}

fn round_blocks(weights: &[f32], integers: &mut [i16], exponents: &mut [i16]) {
    round_each_block(
        (weights, integers, exponents),
        #[inline(always)]
        |_, _| 0,
        #[inline(always)]
        |_, weight, factor| weight.mul_add(factor, SHIFTER).to_bits() as i16,
    );
}

fn round_blocks_unbiased(weights: &[f32], integers: &mut [i16], exponents: &mut [i16]) {
    round_each_block(
        (weights, integers, exponents),
        #[inline(always)]
        |weights, largest| {
            // Zeros say nothing of the others' size, and fp4 has many.
            let below =
                |weight: &f32| if *weight == 0.0 { 0 } else { largest - (weight.abs().to_bits() >> 23) };
            let spread = (weights.iter().map(below).sum::<u32>() / weights.len() as u32) as i16;
            (spread - USUAL_SPREAD_BITS).clamp(0, OUTLIER_BITS_MAX)
        },
        #[inline(always)]
        |index, weight, factor| {
            // The offset is added to the fraction alone, or a large integer would leave it too few bits.
            let nearest = weight.mul_add(factor, SHIFTER);
            let fraction = weight.mul_add(factor, SHIFTER - nearest) + unbiased::offset(index);
            (nearest + (fraction + SHIFTER - SHIFTER)).min(SHIFTER + f32::from(i16::MAX)).to_bits() as i16
        },
    );
}

/// `more_bits` gets a block and its largest biased exponent. `round` gets a weight's index, the weight and its block's factor.
#[inline(always)]
fn round_each_block(
    (weights, integers, exponents): (&[f32], &mut [i16], &mut [i16]),
    more_bits: impl Fn(&[f32], u32) -> i16,
    round: impl Fn(u32, f32, f32) -> i16,
) {
    let blocks = weights.chunks(SCALE_BLOCK).zip(integers.chunks_mut(SCALE_BLOCK)).zip(exponents);
    Path::chosen().run(
        #[inline(always)]
        || {
            for (block, ((weights, integers), exponent)) in blocks.enumerate() {
                // Comparing bits keeps a NaN.
                let biased =
                    weights.iter().fold(0, |largest, weight| weight.abs().to_bits().max(largest)) >> 23;
                let bits = FRACTION_BITS + more_bits(weights, biased);
                *exponent = if biased == 255 { NOT_FINITE } else { (biased as i16 - 127 - bits).max(-126) };
                let (factor, first) = (power_of_two(-*exponent), (block * SCALE_BLOCK) as u32);
                for (at, (integer, &weight)) in integers.iter_mut().zip(weights).enumerate() {
                    let index = first.wrapping_add(at as u32);
                    *integer = if biased == 255 { 0 } else { round(index, weight, factor) };
                }
            }
        },
    );
}

#[inline(always)]
fn scale_blocks(integers: &[i16], exponents: &[i16], weights: &mut [f32]) {
    let (blocks, rest) = weights.as_chunks_mut::<SCALE_BLOCK>();
    for (block, weights) in blocks.iter_mut().enumerate() {
        // A copy cannot overlap `weights`, so the compiler needs no test for that.
        let integers = integers.as_chunks::<SCALE_BLOCK>().0[block];
        scale_block(&integers, exponents[block], weights);
        // Keeps the compiler from vectorising across blocks instead, with gathers.
        std::hint::black_box(());
    }
    if !rest.is_empty() {
        scale_block(&integers[blocks.len() * SCALE_BLOCK..], exponents[blocks.len()], rest);
    }
}

#[inline(always)]
fn scale_block(integers: &[i16], exponent: i16, weights: &mut [f32]) {
    let scale = if exponent == NOT_FINITE { f32::NAN } else { power_of_two(exponent) };
    for (at, weight) in weights.iter_mut().enumerate() {
        *weight = f32::from(integers[at]) * scale;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn weights(shift: f32) -> Vec<f32> {
        (0..1000).map(|at| ((at * 37 % 101) as f32 - 50.3) * 1e-3 * (1 + at / 64) as f32 + shift).collect()
    }

    fn read(copy: &WorkingCopy) -> Result<Vec<f32>, Damaged> {
        let mut weights = vec![0.0; copy.parameters()];
        copy.read_weights(&mut weights).map(|()| weights)
    }

    #[test]
    fn a_weight_is_within_a_2048th_of_its_blocks_largest_and_a_nan_stays() {
        let mut weights = weights(0.0);
        let rounded = read(&WorkingCopy::new(&weights, &[0; 16], false)).ok().unwrap();
        for (block, rounded) in weights.chunks(SCALE_BLOCK).zip(rounded.chunks(SCALE_BLOCK)) {
            let bound = block.iter().fold(0.0, |largest, weight| weight.abs().max(largest)) / 2048.0;
            assert!(block.iter().zip(rounded).all(|(weight, rounded)| (weight - rounded).abs() <= bound));
        }
        assert_eq!(read(&WorkingCopy::new(&weights, &[0; 16], true)).ok(), Some(weights.clone()));
        weights[70] = f32::INFINITY;
        assert!(read(&WorkingCopy::new(&weights, &[0; 16], false)).ok().unwrap()[70].is_nan());
    }

    /// How far the rounded weights have moved on average, as a part of the `update` by which each has.
    fn seen_part(grid: &[f32], update: f32, round: impl Fn(&[f32]) -> Vec<f32>) -> f64 {
        let signs = Vec::from_iter((0..grid.len()).map(|at| if at % 3 == 0 { -1.0 } else { 1.0 }));
        let moved = Vec::from_iter(grid.iter().zip(&signs).map(|(weight, sign)| weight + sign * update));
        let moves = round(&moved)
            .into_iter()
            .zip(round(grid))
            .zip(signs)
            .map(|((new, old), sign)| sign * (new - old));
        moves.map(f64::from).sum::<f64>() / grid.len() as f64 / f64::from(update)
    }

    #[test]
    fn a_small_update_of_weights_on_any_grid_is_seen_in_full_and_only_once() {
        let (mut normal, exponents) = (vec![0.0; 1 << 20], vec![0; 1 << 14]);
        crate::Random::new(1, "grid").fill_normal(0, 0.2, &mut normal);
        let nearest = |weights: &[f32]| read(&WorkingCopy::new(weights, &exponents, false)).ok().unwrap();
        let unbiased = |weights: &[f32]| read(&WorkingCopy::unbiased(weights, &exponents)).ok().unwrap();
        let then_to_bf16 = |weights: &[f32]| {
            let mut weights = unbiased(weights);
            crate::round_to_bf16_unbiased(Path::chosen(), 0, &mut weights);
            weights
        };
        // The fractions of bfloat16, fp8 and fp4.
        for bits in [7, 3, 1] {
            let grid = Vec::from_iter(
                normal.iter().map(|it| f32::from_bits(it.to_bits() >> (23 - bits) << (23 - bits))),
            );
            assert!((seen_part(&grid, 4e-6, nearest) - 1.0).abs() > 0.3, "{bits}");
            for part in [seen_part(&grid, 4e-6, unbiased), seen_part(&grid, 4e-6, then_to_bf16)] {
                assert!((part - 1.0).abs() < 0.1, "{bits}: {part}");
            }
        }
    }

    #[test]
    fn an_outlier_leaves_its_neighbours_more_bits() {
        for outlier in [300.0, 511.999_97, -511.999_97] {
            let mut weights = Vec::from_iter((0..64).map(|at| 0.5 + 0.0123 * at as f32));
            weights[9] = outlier;
            let rounded = read(&WorkingCopy::unbiased(&weights, &[0])).ok().unwrap();
            assert!(
                weights.iter().zip(rounded).all(|(weight, rounded)| (weight - rounded).abs() < 1.0 / 64.0)
            );
            weights[9] = f32::NAN;
            assert!(read(&WorkingCopy::unbiased(&weights, &[0])).ok().unwrap()[9].is_nan());
        }
    }

    #[test]
    fn a_small_update_takes_few_bytes_and_damage_at_either_end_is_noticed() {
        let [old, new] = [0.0, 1e-4].map(|shift| WorkingCopy::new(&weights(shift), &[-20; 16], false));
        let difference = new.difference_from(Some(&old)).ok().unwrap();
        assert!(difference.len() < 600, "{} bytes", difference.len());
        let replica = WorkingCopy::after(Some(old.clone()), old.shape, &difference).unwrap();
        assert_eq!(read(&replica).ok(), read(&new).ok());

        let mut damaged = old;
        damaged.words[500] ^= 4;
        assert!(new.difference_from(Some(&damaged)).is_err());
        assert!(read(&WorkingCopy::after(Some(damaged), new.shape, &difference).unwrap()).is_err());
    }
}
