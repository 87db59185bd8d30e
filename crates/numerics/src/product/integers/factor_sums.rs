//! The weighted sums over each panel of a factor of integers, from which a product's [checksum](super::check) follows.
//!
//! They are made once, when the factor is packed, and lie beside its scales: for each place in the depth, the sum of the
//! panel's integers there, each times the weight of its row or column, modulo 2^32.
//!
//! A bit that flips in a packed factor changes the checksum by a multiple of the other factor's sum, which may be zero. So a
//! product also [audits](audit) each panel right after its last use, which any one flipped bit fails.
#![allow(unsafe_code, clippy::needless_range_loop)]

use std::mem::MaybeUninit;
use std::ops::Range;

use super::bytes::{bias_of, flip_signs, halves};
use super::pieces::start_of;
use super::tiles::load;
use super::{BLOCK_WORDS, HALF, SPAN, SPAN_BLOCKS_MAX, SPAN_WORDS, WrongProduct, blocks_and_rest};
use crate::product::factors::{Factor, PANEL, SCALE_ROWS, Shape};
use crate::product::packing::Place;
use crate::{LANES, Path, Vector, dispatch};

/// The vectors of a panel.
pub(super) const LINES: usize = PANEL / LANES;
/// A section's sums take the place of a panel's columns in this row of its scales and in the next.
const FIRST_ROW: usize = 2;
/// Of weights, for each side of a product.
const SETS: usize = 16;
const _: () = assert!(SPAN == 2 * PANEL && HALF == LANES);

/// Those of the rows or the columns of a panel. They are odd, so one wrong sum always changes a checksum.
#[repr(align(64))]
pub(super) struct Weights {
    /// As `i32`, and so as the low halves of words.
    pub low: [f32; PANEL],
    high: [f32; PANEL],
    both: [f32; PANEL],
    /// The sum of all before each place.
    totals: [i32; PANEL + 1],
}

impl Weights {
    /// They differ among matrices of different sizes, so a lasting fault that cancels in one product does not in all.
    #[inline(always)]
    pub fn of(shape: &Shape) -> &'static Self {
        static ALL: [Weights; 2 * SETS] = {
            let (mut all, mut at) = ([const { Weights::new(0) }; _], 0);
            while at < 2 * SETS {
                all[at] = Weights::new(at * PANEL);
                at += 1;
            }
            all
        };
        &ALL[usize::from(shape.salt) % SETS * 2 + usize::from(shape.is_left)]
    }

    /// Distinct `i16` in no simple order. No total of the first few is a multiple of four, since a wrong offset changes
    /// the checksum by such a total.
    const fn new(first: usize) -> Self {
        let none = [0.0; PANEL];
        let (mut weights, mut at) = (Self { low: none, high: none, both: none, totals: [0; PANEL + 1] }, 0);
        while at < PANEL {
            // Each step is a bijection of 13 bits.
            let mixed = (first + at + 1) as u32 * 0x078d % (1 << 13);
            let mixed = (mixed ^ mixed >> 7) * 0x1b35 % (1 << 13);
            let weight = 4 * (mixed ^ mixed >> 6) + if at % 2 == 1 && at > 1 { 3 } else { 1 };
            (weights.low[at], weights.high[at]) = (f32::from_bits(weight), f32::from_bits(weight << 16));
            weights.both[at] = f32::from_bits(weight << 16 | weight);
            weights.totals[at + 1] = weights.totals[at] + weight as i32;
            at += 1;
        }
        weights
    }
}

/// One line of a panel's `values`, with zeros outside `places`.
#[inline(always)]
pub(super) fn only_within<V: Vector>(values: &[f32; PANEL], line: usize, places: &Range<usize>) -> V {
    let (zero, at) = (V::splat(0.0), line * LANES);
    zero.first_or(
        places.start.saturating_sub(at),
        V::read(values, at).first_or(places.end.saturating_sub(at), zero),
    )
}

/// The sums of one panel over one span, in rows that lie as a factor's scales do.
#[derive(Clone, Copy)]
pub(super) struct Sums<'a> {
    rows: &'a [f32],
    row_len: usize,
}

/// For the sums of a panel that a view has cut.
pub(super) type SumsRoom = Option<[f32; SPAN_BLOCKS_MAX * SCALE_ROWS * PANEL]>;

impl<'a> Sums<'a> {
    /// Over the panel of a view that begins at `first`.
    #[inline(always)]
    pub fn of(view: &Factor<'a>, sections: &Range<usize>, first: usize, room: &'a mut SumsRoom) -> Self {
        let (shape, end) = (&view.shape, first + PANEL);
        if shape.summed_outer.min(end) == shape.outer.min(end) {
            return Self::as_packed(view, sections.start, first);
        }
        let rows = room.get_or_insert_with(|| [0.0; _]);
        for (section, rows) in sections.clone().zip(rows.chunks_mut(SCALE_ROWS * PANEL)) {
            of_cut_panel(view, section, first, rows);
        }
        Self { rows, row_len: PANEL }
    }

    #[inline(always)]
    fn as_packed(view: &Factor<'a>, section: usize, first: usize) -> Self {
        Self {
            rows: &view.scales[view.shape.scale_of(section, first)..],
            row_len: view.shape.scales_to_offsets,
        }
    }

    /// Half of those of the span's `section`.
    #[inline(always)]
    pub fn half(&self, section: usize, half: usize) -> &'a [f32; PANEL] {
        &self.rows[(section * SCALE_ROWS + FIRST_ROW + half) * self.row_len..][..PANEL].as_chunks().0[0]
    }
}

/// What was packed, less what lies past the view's end. A view that begins within a panel is added up anew.
#[inline(never)]
fn of_cut_panel(view: &Factor, section: usize, first: usize, rows: &mut [f32]) {
    let (kept, packed) =
        (PANEL.min(view.shape.outer - first), PANEL.min(view.shape.summed_outer.saturating_sub(first)));
    add_up(
        Path::chosen(),
        view,
        [section, first],
        if packed > 0 { kept..packed } else { 0..kept },
        (rows, PANEL),
    );
    for half in 0..if packed > 0 { 2 } else { 0 } {
        let (all, sums) = (
            Sums::as_packed(view, section, first).half(0, half),
            &mut rows[(FIRST_ROW + half) * PANEL..][..PANEL],
        );
        for at in 0..PANEL {
            sums[at] = f32::from_bits(all[at].to_bits().wrapping_sub(sums[at].to_bits()));
        }
    }
}

/// Completes some of the depth of the panel that begins at `first`, whose words have been written.
pub(super) fn write_sums(
    path: Path,
    Place { words, scales, shape }: Place,
    depth: Range<usize>,
    first: usize,
) {
    for section in depth.start / SPAN..depth.end.div_ceil(SPAN) {
        let rows = (&mut scales[shape.scale_of(section, first)..], shape.scales_to_offsets);
        add_up(
            path,
            &Factor { words, scales: &[], shape },
            [section, first],
            0..PANEL.min(shape.outer - first),
            rows,
        );
    }
}

/// # Panics
///
/// With [`WrongProduct`], unless the panel of a view that begins at `first` still fits the sums that it was packed with.
#[inline(never)]
pub(super) fn audit(view: &Factor, mut sections: Range<usize>, first: usize) {
    if view.shape.summed_outer > first
        && !sections.all(|section| is_intact(Path::chosen(), view, section, first))
    {
        std::panic::resume_unwind(Box::new(WrongProduct));
    }
}

fn is_intact(path: Path, view: &Factor, section: usize, first: usize) -> bool {
    #[inline(always)]
    fn of_either<V: Vector>(view: &Factor, section: usize, first: usize) -> bool {
        match view.shape.rounding.is_to_bytes() {
            true => excess::<V, true>(view, section, first) as u8 == 0,
            false => excess::<V, false>(view, section, first) as u16 == 0,
        }
    }
    dispatch!(path, of_either(view, section, first))
}

/// The weighted sum of all integers in a section of a panel, less that of its packed sums. Only as many low bits count as
/// an integer has, so it takes one addition for each vector. The biases of bytes add up to a multiple of 256.
#[inline(always)]
fn excess<V: Vector, const BYTES: bool>(view: &Factor, section: usize, first: usize) -> u32 {
    let (shape, weights, zero) = (&view.shape, Weights::of(&view.shape), V::splat(0.0));
    let (outer, words) =
        (PANEL.min(shape.summed_outer - first), &view.words[start_of(view, section, first)..]);
    let (blocks, rest) = if BYTES { (1, 0) } else { blocks_and_rest(words_in(shape, section)) };
    let mut found = zero;
    if shape.word_step == 1 {
        for block in 0..blocks + usize::from(rest > 0) {
            let rows = words[block * shape.block_step..][..outer * BLOCK_WORDS].as_chunks::<BLOCK_WORDS>().0;
            for row in 0..outer {
                let second = if block < blocks { V::read(&rows[row], HALF) } else { zero };
                let both = add::<V, BYTES>(V::read(&rows[row], 0), second);
                found = found.add_word_products(as_halves::<V, BYTES>(both), V::splat(weights.both[row]));
            }
        }
    } else {
        let mut columns = [zero; LINES];
        for row in words[..(blocks * BLOCK_WORDS + rest) * PANEL].as_chunks::<PANEL>().0 {
            for line in 0..LINES {
                columns[line] = add::<V, BYTES>(columns[line], V::read(row, line * LANES));
            }
        }
        for line in 0..LINES {
            found = found.add_word_products(
                as_halves::<V, BYTES>(columns[line]),
                only_within(&weights.both, line, &(0..outer)),
            );
        }
    }
    let (sums, mut packed) = (Sums::as_packed(view, section, first), zero);
    for half in 0..2 {
        for line in 0..LINES {
            packed = packed.add_integers(V::read(sums.half(0, half), line * LANES));
        }
    }
    found.add_integers(packed.negate_integers()).sum_of_integers()
}

#[inline(always)]
fn add<V: Vector, const BYTES: bool>(a: V, b: V) -> V {
    if BYTES { a.add_bytes(b) } else { a.add_words(b) }
}

#[inline(always)]
fn as_halves<V: Vector, const BYTES: bool>(words: V) -> V {
    if BYTES { words.byte_products(halves(0x0101, 0x0101)) } else { words }
}

/// Those of one row or column of 16-bit integers.
#[inline(always)]
pub(super) fn words_in(shape: &Shape, section: usize) -> usize {
    SPAN_WORDS.min(shape.words(shape.depth) - section * SPAN_WORDS)
}

/// Writes to `rows`, as for [`Sums`], the sums over some `places` of the panel that begins at `first`.
fn add_up(path: Path, factor: &Factor, at: [usize; 2], places: Range<usize>, rows: (&mut [f32], usize)) {
    #[inline(always)]
    fn of_either<V: Vector>(
        factor: &Factor,
        at: [usize; 2],
        places: Range<usize>,
        rows: (&mut [f32], usize),
    ) {
        match factor.shape.rounding.is_to_bytes() {
            true => add_up_runs::<V, true>(factor, at, places, rows),
            false => add_up_runs::<V, false>(factor, at, places, rows),
        }
    }
    dispatch!(path, of_either(factor, at, places, rows));
}

#[inline(always)]
fn add_up_runs<V: Vector, const BYTES: bool>(
    factor: &Factor,
    [section, first]: [usize; 2],
    places: Range<usize>,
    (rows, row_len): (&mut [f32], usize),
) {
    let (shape, start, zero) = (&factor.shape, start_of(factor, section, first), V::splat(0.0));
    let (weights, (runs, values)) = (Weights::of(shape), if BYTES { (2, 4) } else { (4, 2) });
    let (blocks, rest) = if BYTES { (1, 0) } else { blocks_and_rest(words_in(shape, section)) };
    for run in 0..runs {
        let word = run * HALF;
        let lanes = (blocks * BLOCK_WORDS + rest).saturating_sub(word);
        // A row's last run is padded, and the audit reads all of it.
        let lanes = if shape.word_step == 1 { lanes.next_multiple_of(HALF) } else { lanes };
        let at = start + word / BLOCK_WORDS * shape.block_step + word % BLOCK_WORDS * shape.word_step;
        let (flips, bias) = if BYTES { flips_and_bias(shape, run) } else { (zero, 0) };
        let terms = match shape.word_step {
            _ if lanes == 0 => [zero; 4],
            1 => over_rows::<V, BYTES>(&factor.words[at..], &places, flips, weights),
            _ => over_columns::<V, BYTES>(&factor.words[at..], &places, flips, weights),
        };
        let total = weights.totals[places.end] - weights.totals[places.start];
        let unbias = V::splat(f32::from_bits((-i32::from(bias) * total) as u32));
        for value in 0..values {
            let line = run * values + value;
            let row = &mut rows[(FIRST_ROW + line / LINES) * row_len..][..PANEL];
            terms[value].add_integers(unbias).first_or(lanes, zero).write(row, line % LINES * LANES);
        }
    }
}

/// With these bits flipped, the bytes of a run are unsigned, and too large by the bias.
#[inline(always)]
fn flips_and_bias<V: Vector>(shape: &Shape, run: usize) -> (V, i16) {
    match run == usize::from(shape.is_left) {
        true => (flip_signs(V::splat(0.0)), 128),
        false => (V::splat(0.0), bias_of(shape)),
    }
}

/// Adds each value of some `words` to its own term, given their weights as low halves and as high ones.
#[inline(always)]
fn add_values<V: Vector, const BYTES: bool>(terms: &mut [V; 4], words: V, flips: V, [low, high]: [V; 2]) {
    for odd in 0..if BYTES { 2 } else { 1 } {
        let mut values = words;
        if BYTES {
            values = V::splat(0.0)
                .or_difference(words, flips)
                .byte_products(halves(1 << (8 * odd), 1 << (8 * odd)));
        }
        terms[2 * odd] = terms[2 * odd].add_word_products(values, low);
        terms[2 * odd + 1] = terms[2 * odd + 1].add_word_products(values, high);
    }
}

/// One run of a factor whose rows lie one after another.
#[inline(always)]
fn over_rows<V: Vector, const BYTES: bool>(
    words: &[f32],
    rows: &Range<usize>,
    flips: V,
    weights: &Weights,
) -> [V; 4] {
    let (words, mut terms) = (words[..(rows.end - 1) * BLOCK_WORDS + HALF].as_ptr(), [V::splat(0.0); 4]);
    for row in rows.start..rows.end.min(PANEL) {
        // SAFETY: `words` was just cut after the last row's run.
        let line = unsafe { load(words, row * BLOCK_WORDS) };
        add_values::<V, BYTES>(
            &mut terms,
            line,
            flips,
            [V::splat(weights.low[row]), V::splat(weights.high[row])],
        );
    }
    terms
}

/// One run of a factor whose columns lie side by side.
#[inline(always)]
fn over_columns<V: Vector, const BYTES: bool>(
    words: &[f32],
    columns: &Range<usize>,
    flips: V,
    weights: &Weights,
) -> [V; 4] {
    let (words, zero, count) = (&words[..HALF * PANEL], V::splat(0.0), if BYTES { 4 } else { 2 });
    let mut of_lines = [[zero; 2]; LINES];
    for line in 0..LINES {
        of_lines[line] =
            [only_within(&weights.low, line, columns), only_within(&weights.high, line, columns)];
    }
    // Unless it is hidden, the compiler copies the whole array to set each vector.
    let mut by_word = [[MaybeUninit::<V>::uninit(); HALF]; 4];
    let by_word = std::hint::black_box(&mut by_word);
    for word in 0..HALF {
        let mut terms = [zero; 4];
        for line in 0..LINES {
            add_values::<V, BYTES>(
                &mut terms,
                V::read(words, word * PANEL + line * LANES),
                flips,
                of_lines[line],
            );
        }
        for term in 0..count {
            by_word[term][word].write(terms[term]);
        }
    }
    let mut terms = [zero; 4];
    for term in 0..count {
        // SAFETY: the loop above has written all words of so many terms.
        terms[term] = V::sums::<true>(unsafe { &*by_word[term].as_ptr().cast() });
    }
    terms
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Left, Products, Random, Right, Rounding, View};

    #[test]
    fn every_path_finds_the_same_weighted_sums_and_every_flipped_word() {
        let values = Vec::from_iter((0..SPAN as u64 * 51).map(|at| Random::new(1, "values").normal(at)));
        for rounding in [Rounding::Int16, Rounding::Int8, Rounding::Int7] {
            let (products, (mut left, mut right)) =
                (Products { path: Path::PORTABLE, rounding }, <(Left, Right)>::default());
            let factors = [
                left.pack(products, View::new(&values, SPAN)).0,
                right.pack(products, View::new(&values, 51)).0,
            ];
            let audited = |path, view: &Factor| {
                let mut sums = [0.0; SCALE_ROWS * PANEL];
                add_up(path, view, [0, 0], 0..view.shape.outer, (&mut sums, PANEL));
                is_intact(path, view, 0, 0).then(|| sums.map(f32::to_bits))
            };
            for (path, factor) in Path::available().into_iter().flat_map(|path| factors.map(|it| (path, it)))
            {
                let (shape, view) = (factor.shape, factor.outer(0..40));
                assert!(
                    audited(path, &view).is_some() && audited(path, &view) == audited(Path::PORTABLE, &view)
                );
                for (outer, word) in
                    (0..51).flat_map(|outer| (0..shape.words(SPAN)).map(move |word| (outer, word)))
                {
                    let at = shape.start_of(outer)
                        + word / BLOCK_WORDS * shape.block_step
                        + word % BLOCK_WORDS * shape.word_step;
                    let mut words = view.words.to_vec();
                    words[at] = f32::from_bits(words[at].to_bits() ^ 1 << ((outer + word) % 32));
                    assert!(
                        audited(path, &Factor { words: &words, ..view }).is_none(),
                        "{path} {outer} {word}"
                    );
                }
            }
        }
    }
}
