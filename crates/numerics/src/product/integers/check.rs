//! Notices a processor's errors within one piece of a product of integers: a panel of rows times a panel of columns, over
//! one span.
//!
//! Integer sums are exact. So with weights `u` for the rows and `w` for the columns, the weighted sums add up to
//! `Σk (Σi u[i] a[i][k]) (Σj w[j] b[k][j])`, modulo 2^32. The inner sums [lie with the factors](super::factor_sums).
//! Each sum has its own weight and each piece its own checksum, so that errors do not cancel.
//!
//! Scaling a sum to `f32` rounds, and so has no exact checksum. The kernel does that twice instead.
//!
//! Invariants:
//! - It changes no bit of a result.
//! - On sound hardware it never fails, whatever the factors hold.
//! - A product that fails it does not return, so no caller can forget to look.
#![allow(clippy::needless_range_loop)]

use std::mem::MaybeUninit;
use std::ops::Range;

use super::SPAN_BLOCKS_MAX;
use super::bytes::{BIAS_OF_SEVEN, halves};
use super::factor_sums::{LINES, Sums, Weights, only_within};
use super::multipliers::ByteSums;
use super::tiles::ROWS;
use crate::product::factors::{Factor, PANEL, SCALE_ROWS};
use crate::{LANES, Vector};

/// The payload of the panic with which a product of integers ends if it has failed its check.
#[derive(Clone, Copy, Debug)]
pub struct WrongProduct;

/// What lies beside the words of one factor of a piece.
pub(super) struct Side<'a> {
    /// At least a panel's, and then the further rows of the span's sections, which have this length.
    pub scales: &'a [f32],
    row_len: usize,
    sums: Sums<'a>,
    weights: &'a Weights,
    /// Its rows or columns.
    count: usize,
}

impl<'a> Side<'a> {
    #[inline(always)]
    pub fn of(
        Factor { scales, shape, .. }: &Factor<'a>,
        section: usize,
        outer: &Range<usize>,
        sums: Sums<'a>,
    ) -> Self {
        let scales = &scales[shape.scale_of(section, outer.start)..];
        assert!(scales.len() >= PANEL);
        Self {
            scales,
            row_len: shape.scales_to_offsets,
            sums,
            weights: Weights::of(shape),
            count: outer.len(),
        }
    }

    /// It includes the rows that only fill up a tile.
    #[cold]
    pub fn has_nan(&self) -> bool {
        self.scales[..self.count.next_multiple_of(ROWS)].iter().any(|scale| scale.is_nan())
    }

    #[inline(always)]
    fn offsets<V: Vector>(&self, section: usize) -> [V; LINES] {
        V::load_each(self.scales[(section * SCALE_ROWS + 1) * self.row_len..][..PANEL].as_chunks().0, 0)
    }
}

/// What the sums of one piece start from, and what they add up to.
#[repr(C, align(64))]
pub(super) struct Check {
    /// Of the rows and of the columns: for each block if sums are kept in halves, or else for the plain form and for Winograd's.
    pub offsets: [[[f32; PANEL]; 2]; SPAN_BLOCKS_MAX],
    /// The weights of its rows, and zeros after them.
    pub of_rows: [f32; PANEL],
    /// For each column, its sums times the weights of their rows.
    pub by_column: [f32; PANEL],
    /// The bits in which any two results that should be equal have differed.
    pub differences: [f32; LANES],
    /// Tile by tile, the sums over the slices so far. The checksum covers them, since it takes only finished sums.
    pub partial_sums: MaybeUninit<[[f32; PANEL]; PANEL]>,
}

impl Check {
    #[inline(always)]
    pub fn new() -> Self {
        Self {
            offsets: [[[0.0; PANEL]; 2]; _],
            of_rows: [0.0; PANEL],
            by_column: [0.0; PANEL],
            differences: [0.0; LANES],
            partial_sums: MaybeUninit::uninit(),
        }
    }

    /// For a piece of so many whole blocks.
    #[inline(always)]
    pub fn begin<V: Vector>(&mut self, sides: &[Side; 2], sums: Option<ByteSums>, blocks: usize) {
        let zero = V::splat(0.0);
        zero.store(&mut self.differences);
        for line in 0..LINES {
            only_within::<V>(&sides[0].weights.low, line, &(0..sides[0].count))
                .write(&mut self.of_rows, line * LANES);
            zero.write(&mut self.by_column, line * LANES);
        }
        for side in 0..2 {
            let [mut plain, mut crossed] = [[zero; LINES]; 2];
            for block in 0..if sums.is_some() { blocks } else { blocks.min(1) } {
                let offsets = sides[side].offsets::<V>(block);
                for line in 0..LINES {
                    let offsets = offsets[line];
                    match sums {
                        None => crossed[line] = offsets,
                        Some(ByteSums::Halves) => offsets.write(&mut self.offsets[block][side], line * LANES),
                        Some(ByteSums::Whole) => plain[line] = plain[line].add_integers(offsets),
                        Some(ByteSums::Crossed) => {
                            plain[line] = plain[line].add_word_products(offsets, halves(-BIAS_OF_SEVEN, 0));
                            crossed[line] =
                                crossed[line].add_word_products(offsets, halves(-2 * BIAS_OF_SEVEN, -1));
                        }
                    }
                }
            }
            for line in 0..if sums == Some(ByteSums::Halves) { 0 } else { LINES } {
                plain[line].write(&mut self.offsets[0][side], line * LANES);
                crossed[line].write(&mut self.offsets[1][side], line * LANES);
            }
        }
    }

    /// Whether all sums over so many sections were right.
    #[inline(always)]
    pub fn passes<V: Vector>(&self, [left, right]: &[Side; 2], sections: usize) -> bool {
        let (mut found, mut expected) = (V::splat(0.0), V::splat(0.0));
        for line in 0..LINES {
            let weights = only_within(&right.weights.low, line, &(0..right.count));
            found = found.add_integers(V::read(&self.by_column, line * LANES).multiply_integers(weights));
        }
        for half in 0..2 * sections {
            let (left, right) = (left.sums.half(half / 2, half % 2), right.sums.half(half / 2, half % 2));
            for line in 0..LINES {
                expected = expected.add_integers(
                    V::read(left, line * LANES).multiply_integers(V::read(right, line * LANES)),
                );
            }
        }
        found.add_integers(expected.negate_integers()).sum_of_integers()
            | V::load(&self.differences).largest_bits()
            == 0
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::panic::{AssertUnwindSafe, catch_unwind};

    use super::super::multipliers::{Multiplier, PortableBytes};
    use super::super::{multiply, pieces};
    use super::*;
    use crate::path::Portable;
    use crate::{Left, Path, Products, Random, Right, Rounding, View, ViewMut};

    /// Sizes that leave a partial tile, panel and span.
    const OUTER: usize = 70;
    const DEPTH: usize = 170;

    fn values() -> Vec<f32> {
        let random = Random::new(1, "values");
        (0..(OUTER * DEPTH) as u64).map(|index| random.normal(index)).collect()
    }

    fn every_kind() -> impl Iterator<Item = Products> {
        let roundings =
            [Rounding::Int16, Rounding::Int16By512, Rounding::Int8, Rounding::Int7, Rounding::Int7By512];
        Path::available_for_integers()
            .into_iter()
            .flat_map(move |path| roundings.map(|rounding| Products { path, rounding }))
    }

    fn factors(products: Products, values: &[f32]) -> (Left, Right) {
        let mut factors = <(Left, Right)>::default();
        factors.0.pack(products, View::new(values, DEPTH));
        factors.1.pack(products, View::new(values, OUTER));
        factors
    }

    /// The bits of a product, unless it fails its check.
    fn checked(left: Factor, right: Factor, multiply: impl FnOnce(ViewMut)) -> Option<Vec<u32>> {
        let mut out = vec![0.0; left.shape.outer * right.shape.outer];
        let outcome = catch_unwind(AssertUnwindSafe(|| multiply(ViewMut::new(&mut out, right.shape.outer))));
        outcome.map_err(|panic| assert!(panic.is::<WrongProduct>())).ok()?;
        Some(out.into_iter().map(f32::to_bits).collect())
    }

    fn product(path: Path, left: Factor, right: Factor) -> Option<Vec<u32>> {
        checked(left, right, |out| multiply(path, left, right, out, false))
    }

    /// The errors of several sums can cancel, as in Winograd's form if the sign of a zero in the padding flips.
    #[test]
    fn bits_that_flip_in_a_packed_factor_are_caught_on_every_path() {
        let random = Random::new(2, "flips");
        for path in Path::available_for_integers() {
            let (left, right) = factors(Products { path, rounding: Rounding::Int16 }, &values());
            for sound in [[left.all().0, right.all().0], [right.transposed().0, right.all().0]] {
                let (expected, mut caught, mut missed) = (product(path, sound[0], sound[1]).unwrap(), 0, 0);
                for (flip, side) in (0..400).zip([0, 1].into_iter().cycle()) {
                    let (mut words, mut flipped) = (sound[side].words.to_vec(), sound);
                    let at = random.bits(flip) as usize % words.len();
                    words[at] = f32::from_bits(words[at].to_bits() ^ 1 << (flip / 2 % 32));
                    flipped[side].words = &words;
                    match product(path, flipped[0], flipped[1]) {
                        Some(found) if found == expected => {}
                        Some(_) => {
                            let is_sign_of_a_zero = [1 << 15, 1 << 31].contains(&words[at].to_bits());
                            assert!(side == 1 && is_sign_of_a_zero, "{path}: flip {flip} was missed");
                            missed += 1;
                        }
                        None => caught += 1,
                    }
                }
                assert!(caught > 100 && missed <= 1, "{path}: {caught} and {missed}");
            }
        }
    }

    /// A flipped byte changes the checksum by a multiple of the other factor's sum at its depth, which is seldom zero.
    #[test]
    fn bits_that_flip_in_packed_bytes_are_caught_99_times_in_100() {
        let random = Random::new(2, "flips");
        for products in every_kind().filter(|it| it.rounding.is_to_bytes()) {
            let (left, right) = factors(products, &values());
            let sound = [left.all().0, right.all().0];
            let (expected, mut caught, mut missed) =
                (product(products.path, sound[0], sound[1]).unwrap(), 0, 0);
            for (flip, side) in (0..1000).zip([0, 1].into_iter().cycle()) {
                let (mut words, mut flipped) = (sound[side].words.to_vec(), sound);
                let at = random.bits(flip) as usize % words.len();
                words[at] = f32::from_bits(words[at].to_bits() ^ 1 << (flip / 2 % 32));
                flipped[side].words = &words;
                match product(products.path, flipped[0], flipped[1]) {
                    Some(found) => missed += usize::from(found != expected),
                    None => caught += 1,
                }
            }
            assert!(caught > 300 && missed * 100 <= caught, "{products:?}: {caught} and {missed}");
        }
    }

    /// The two rows cancel in a plain sum, which would expect zero whatever the other factor holds.
    #[test]
    fn errors_that_cancel_in_the_checksum_are_caught() {
        let (products, mut factors) =
            (Products { path: Path::PORTABLE, rounding: Rounding::Int16 }, <(Left, Right)>::default());
        factors.0.pack(products, View::new(&[[1.0; DEPTH], [-1.0; DEPTH]].concat(), DEPTH));
        factors.1.pack(products, View::new(&values(), OUTER));
        let (left, right) = (factors.0.all().0, factors.1.all().0);
        let (mut words, mut flipped) = (right.words.to_vec(), right);
        words[0] = f32::from_bits(words[0].to_bits() ^ 1 << 8);
        flipped.words = &words;
        let expected = product(products.path, left, right).unwrap();
        assert!(
            product(products.path, left, flipped).is_none_or(|it| it == expected),
            "a wrong product has passed"
        );
    }

    /// Four rows cancel in the weighted sums of one factor, so only the audit can find a flip in the other.
    #[test]
    fn a_flip_is_caught_where_the_other_factors_weighted_sums_are_zero() {
        let products = Products { path: Path::PORTABLE, rounding: Rounding::Int16 };
        let pack = |rows: &[f32]| {
            let mut factors = <(Left, Right)>::default();
            let columns = Vec::from_iter((0..DEPTH * PANEL).map(|at| rows[at % PANEL]));
            factors.0.pack(
                products,
                View::new(&rows.iter().flat_map(|&it| [it; DEPTH]).collect::<Vec<_>>(), DEPTH),
            );
            factors.1.pack(products, View::new(&columns, PANEL));
            factors
        };
        let ones = pack(&[1.0; PANEL]);
        for side in [0, 1] {
            let mut factors = [ones.0.all().0, ones.1.all().0];
            let weights = Weights::of(&factors[side].shape).low.map(f32::to_bits);
            let pairs = Vec::from_iter((0..PANEL).flat_map(|a| (0..a).map(move |b| [a, b])));
            let sum = |pair: &[usize; 2]| weights[pair[0]] + weights[pair[1]];
            let equal =
                |plus| pairs.iter().find(|&it| it != plus && sum(it) == sum(plus)).map(|it| (plus, it));
            let ((plus, minus), mut signs) = (pairs.iter().find_map(equal).unwrap(), [0.0; PANEL]);
            (signs[plus[0]], signs[plus[1]], signs[minus[0]], signs[minus[1]]) = (1.0, 1.0, -1.0, -1.0);
            let cancelling = pack(&signs);
            factors[side] = [cancelling.0.all().0, cancelling.1.all().0][side];
            assert!(product(products.path, factors[0], factors[1]).is_some());
            let mut words = factors[1 - side].words.to_vec();
            words[0] = f32::from_bits(words[0].to_bits() ^ 1 << 8);
            factors[1 - side].words = &words;
            assert!(product(products.path, factors[0], factors[1]).is_none(), "side {side} has passed");
        }
    }

    thread_local! {
        /// The multiplications and the scalings that are still to be right.
        static RIGHT_BEFORE: Cell<[i64; 2]> = const { Cell::new([-1; 2]) };
    }

    struct Faulty<M>(M);

    impl<M> Faulty<M> {
        fn err_in_time(kind: usize, value: Portable) -> Portable {
            let (mut counts, mut lanes) = (RIGHT_BEFORE.get(), [0.0; LANES]);
            value.store(&mut lanes);
            lanes[0] = f32::from_bits(lanes[0].to_bits() ^ u32::from(counts[kind] == 0) << 12);
            counts[kind] -= 1;
            RIGHT_BEFORE.set(counts);
            Portable::load(&lanes)
        }
    }

    impl<M: Multiplier<V = Portable>> Multiplier for Faulty<M> {
        type V = Portable;
        const IS_UNROLLED: bool = M::IS_UNROLLED;
        const BYTES: Option<ByteSums> = M::BYTES;

        fn add_offsets(a: Portable, b: Portable) -> Portable {
            M::add_offsets(a, b)
        }

        fn whole(sum: Portable) -> Portable {
            M::whole(sum)
        }

        fn add(sum: Portable, a: Portable, b: Portable) -> Portable {
            Self::err_in_time(0, M::add(sum, a, b))
        }

        fn times_scale(sum: Portable, scale: Portable) -> Portable {
            Self::err_in_time(1, Portable::times_scale(sum, scale))
        }
    }

    /// Its first lane is always too large by as much as its second is too small.
    struct Cancelling;

    impl Multiplier for Cancelling {
        type V = Portable;
        const IS_UNROLLED: bool = false;

        #[inline(never)]
        fn add(sum: Portable, a: Portable, b: Portable) -> Portable {
            let errors = Portable::load_partial(&[1 << 12, -1i32 << 12].map(|it| f32::from_bits(it as u32)));
            sum.add_word_products(a, b).add_integers(errors)
        }
    }

    #[test]
    fn wrong_multiplications_that_cancel_are_caught() {
        let (left, right) = factors(Products { path: Path::PORTABLE, rounding: Rounding::Int16 }, &values());
        let (left, right) = (left.all().0, right.all().0);
        let found = checked(left, right, |out| pieces::multiply::<Cancelling>(left, right, out, false));
        assert!(
            found.is_none() || found == product(Path::PORTABLE, left, right),
            "a wrong product has passed"
        );
    }

    thread_local! {
        /// The sums that are still to be right before one is too large, and before one is too small.
        static BEFORE_OPPOSITES: Cell<[i64; 2]> = const { Cell::new([-1; 2]) };
    }

    /// The first lane of two finished sums is wrong by opposite amounts.
    struct Opposites;

    impl Multiplier for Opposites {
        type V = Portable;
        const IS_UNROLLED: bool = false;

        #[inline(never)]
        fn whole(sum: Portable) -> Portable {
            let [up, down] = BEFORE_OPPOSITES.get();
            BEFORE_OPPOSITES.set([up - 1, down - 1]);
            let error = (i32::from(up == 0) - i32::from(down == 0)) << 12;
            sum.add_integers(Portable::load_partial(&[f32::from_bits(error as u32)]))
        }
    }

    #[test]
    fn errors_of_one_lane_that_cancel_between_rows_columns_or_spans_are_caught() {
        let (left, right) = factors(Products { path: Path::PORTABLE, rounding: Rounding::Int16 }, &values());
        let (left, right) = (left.all().0, right.all().0);
        let erring_after = |counts| {
            BEFORE_OPPOSITES.set(counts);
            checked(left, right, |out| pieces::multiply::<Opposites>(left, right, out, false))
        };
        let (expected, sums) = (erring_after([-1; 2]).unwrap(), -1 - BEFORE_OPPOSITES.get()[0]);
        for counts in (0..sums).flat_map(|down| [[0, down], [sums / 3, down]]) {
            assert!(erring_after(counts).is_none_or(|it| it == expected), "{counts:?} have passed");
        }
        assert!(erring_after([0, 1]).is_none());
    }

    thread_local! {
        /// What is added to every vector of finished sums.
        static LASTING_ERRORS: Cell<[i32; LANES]> = const { Cell::new([0; LANES]) };
    }

    struct Lasting;

    impl Multiplier for Lasting {
        type V = Portable;
        const IS_UNROLLED: bool = false;

        #[inline(never)]
        fn whole(sum: Portable) -> Portable {
            sum.add_integers(Portable::load(&LASTING_ERRORS.get().map(|it| f32::from_bits(it as u32))))
        }
    }

    #[test]
    fn a_lasting_fault_that_cancels_in_one_product_does_not_in_those_of_other_sizes() {
        let (products, values) = (Products { path: Path::PORTABLE, rounding: Rounding::Int16 }, values());
        let factors = [32, 64, 96, 128].map(|depth| {
            let mut factors = <(Left, Right)>::default();
            factors.0.pack(products, View::new(&values[..depth * PANEL], depth));
            factors.1.pack(products, View::new(&values[..depth * PANEL], PANEL));
            factors
        });
        for (up, down) in (0..LANES).flat_map(|up| (0..up).map(move |down| (up, down))) {
            LASTING_ERRORS.set(std::array::from_fn(|it| (i32::from(it == up) - i32::from(it == down)) << 21));
            let is_caught = |(left, right): &(Left, Right)| {
                let (left, right) = (left.all().0, right.all().0);
                checked(left, right, |out| pieces::multiply::<Lasting>(left, right, out, false)).is_none()
            };
            assert!(factors.iter().any(is_caught), "lanes {up} and {down} have passed everywhere");
        }
    }

    #[test]
    fn one_wrong_multiplication_or_scaling_gives_no_wrong_product() {
        check_wrong_steps::<Portable>(Rounding::Int16, DEPTH);
        check_wrong_steps::<Portable>(Rounding::Int16By512, DEPTH);
        check_wrong_steps::<PortableBytes>(Rounding::Int7, crate::SPAN);
    }

    fn check_wrong_steps<M: Multiplier<V = Portable>>(rounding: Rounding, depth: usize) {
        let (left, right) = factors(Products { path: Path::PORTABLE, rounding }, &values());
        let (mut left, mut right) = (left.all().0, right.all().0);
        (left.shape.depth, right.shape.depth) = (depth, depth);
        let erring_after = |counts| {
            RIGHT_BEFORE.set(counts);
            checked(left, right, |out| pieces::multiply::<Faulty<M>>(left, right, out, false))
        };
        let expected = erring_after([-1; 2]).unwrap();
        for (kind, all) in RIGHT_BEFORE.get().map(|count| -1 - count).into_iter().enumerate() {
            let mut caught = 0;
            for trial in 0..101 {
                let mut counts = [-1; 2];
                counts[kind] = all * trial / 101;
                match erring_after(counts) {
                    Some(found) => assert!(found == expected, "{counts:?}"),
                    None => caught += 1,
                }
            }
            assert!(caught > 50, "{kind}: {caught}");
        }
    }

    #[test]
    fn sound_products_pass_with_any_part_of_their_factors_and_with_any_nan() {
        let mut with_nan = values();
        with_nan[..8 * DEPTH].fill(f32::from_bits(0x7fc0_7fff));
        for (products, values) in every_kind().flat_map(|it| [(it, values()), (it, with_nan.clone())]) {
            let (path, (left, right)) = (products.path, factors(products, &values));
            for rows in [0..OUTER, 0..33, 16..OUTER, 64..67, 64..OUTER] {
                for columns in [0..OUTER, 0..17, 0..64, 0..65, 64..OUTER] {
                    let found = product(path, left.rows(rows.clone()).0, right.columns(columns.clone()).0);
                    assert!(found.is_some(), "{products:?} {rows:?} {columns:?}");
                }
            }
        }
    }
}
