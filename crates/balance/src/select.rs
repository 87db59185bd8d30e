//! Top-k over biased scores: the hot loop of routing.
//!
//! A row's choices depend on that row alone. They come best first, the lower expert wins a tie,
//! and they are distinct experts whatever the scores hold, NaN included.

use trimtab_numerics::Random;

/// Keys are compared in runs of this many, which compilers turn into vectors.
const LANES: usize = 16;
/// Keys in a tile: few enough to stay in the first-level cache through all passes.
const TILE_KEYS: usize = 2048;
/// The key of padding and of an expert already chosen. No score maps to it.
const TAKEN: i32 = i32::MIN;

/// Chooses each row's `top_k` experts by `score + bias`, as evaluation and exported models do.
///
/// `scores` is `[rows][experts]` and `chosen` is `[rows][top_k]`.
pub fn top_k(scores: &[f32], bias: &[f32], top_k: usize, chosen: &mut [u32]) {
    Selector { bias, top_k, dither: None }.select(scores, 0, chosen, None);
}

/// Noise that is a pure function of (token, expert), added to scores so that equal ones differ.
#[derive(Clone, Debug)]
pub(crate) struct Dither {
    /// The noise is uniform between plus and minus this.
    pub amplitude: f32,
    tokens: Random,
    expert_salts: Vec<u32>,
}

impl Dither {
    pub fn new(random: Random, experts: usize, amplitude: f32) -> Self {
        let salts = random.fork(0);
        let expert_salts = (0..experts as u64).map(|expert| salts.bits(expert) as u32).collect();
        Self { amplitude, tokens: random.fork(1), expert_salts }
    }

    #[inline(always)]
    fn add_to(&self, token: u64, biased: &mut [f32]) {
        let token_salt = self.tokens.bits(token) as u32;
        let scale = self.amplitude / (1u32 << 31) as f32;
        for (value, expert_salt) in biased.iter_mut().zip(&self.expert_salts) {
            let noise = (token_salt ^ expert_salt).wrapping_mul(0x9e37_79b1) as i32;
            *value += noise as f32 * scale;
        }
    }
}

/// One way of choosing experts.
pub(crate) struct Selector<'a> {
    pub bias: &'a [f32],
    pub top_k: usize,
    pub dither: Option<&'a Dither>,
}

impl Selector<'_> {
    /// Fills `chosen` for consecutive tokens, adds their margins to `histogram`, and returns how
    /// many of the choices the raw scores would not have made.
    pub fn select(
        &self,
        scores: &[f32],
        first_token: u64,
        chosen: &mut [u32],
        mut histogram: Option<crate::margins::Histogram<'_>>,
    ) -> u64 {
        let (experts, top_k) = (self.bias.len(), self.top_k);
        assert!(top_k <= experts && scores.len() * top_k == chosen.len() * experts);
        let stride = experts.next_multiple_of(LANES);
        let tile_rows = (TILE_KEYS / stride).max(1);
        let mut biased = vec![0.0; tile_rows * experts];
        let mut keys = vec![TAKEN; tile_rows * stride];
        let mut last_keys = vec![0; tile_rows];
        let mut overridden = 0;
        let tiles = scores.chunks(tile_rows * experts).zip(chosen.chunks_mut(tile_rows * top_k));
        for ((scores, chosen), first_token) in tiles.zip((first_token..).step_by(tile_rows)) {
            let rows = scores.len() / experts;
            for row in 0..rows {
                let biased = &mut biased[row * experts..][..experts];
                self.bias_row(&scores[row * experts..][..experts], first_token + row as u64, biased);
                for (key, &value) in keys[row * stride..].iter_mut().zip(&*biased) {
                    *key = flip_negative(value.to_bits() as i32).max(TAKEN + 1);
                }
            }
            // Rows are the inner loop so that the processor can overlap their chains of reductions.
            for choice in 0..top_k {
                for (row, keys) in keys.chunks_exact_mut(stride).take(rows).enumerate() {
                    last_keys[row] = greatest(keys);
                    let expert = position(keys, last_keys[row]);
                    keys[expert as usize] = TAKEN;
                    chosen[row * top_k + choice] = expert;
                }
            }
            if let Some(histogram) = &mut histogram {
                for (row, keys) in keys.chunks_exact(stride).take(rows).enumerate() {
                    let (last_choice, runner_up) = (value_of(last_keys[row]), value_of(greatest(keys)));
                    histogram.add_row(&biased[row * experts..][..experts], last_choice, runner_up);
                }
            }
            for (scores, chosen) in scores.chunks_exact(experts).zip(chosen.chunks_exact(top_k)) {
                for &expert in chosen {
                    overridden += u64::from(count_above(scores, scores[expert as usize]) >= top_k as u32);
                }
            }
        }
        overridden
    }

    #[inline(always)]
    fn bias_row(&self, scores: &[f32], token: u64, biased: &mut [f32]) {
        for ((biased, score), bias) in biased.iter_mut().zip(scores).zip(self.bias) {
            *biased = score + bias;
        }
        if let Some(dither) = self.dither {
            dither.add_to(token, biased);
        }
    }
}

/// Maps a float's bits to an integer that sorts as the float does. It is its own inverse.
#[inline(always)]
fn flip_negative(bits: i32) -> i32 {
    bits ^ ((bits >> 31) & i32::MAX)
}

#[inline(always)]
fn value_of(key: i32) -> f32 {
    f32::from_bits(flip_negative(key) as u32)
}

#[inline(always)]
fn greatest(keys: &[i32]) -> i32 {
    keys.iter().copied().fold(TAKEN, i32::max)
}

#[inline(always)]
fn position(keys: &[i32], wanted: i32) -> u32 {
    keys.iter()
        .zip(0..)
        .map(|(&key, index)| if key == wanted { index } else { u32::MAX })
        .fold(u32::MAX, u32::min)
}

#[inline(always)]
fn count_above(scores: &[f32], bar: f32) -> u32 {
    scores.iter().fold(0, |count, &score| count.wrapping_add(u32::from(score > bar)))
}
