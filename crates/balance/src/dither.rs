//! Noise that lets a bias split tokens whose scores are equal.
//!
//! The noise is a pure function of (seed, step, layer, token index, expert): the same on any host,
//! and blind to the data. Its tail is exponential, so among experts that tie, load grows about as
//! `exp(bias / scale)` however many they are.

use trimtab_numerics::Random;

use crate::tile::{Column, TILE_ROWS};

/// The noise of one layer in one step.
#[derive(Clone, Debug)]
pub(crate) struct Dither {
    /// A token's noise passes each further multiple of this half as often.
    pub scale: f32,
    tokens: Random,
    expert_salts: Vec<u32>,
}

impl Dither {
    pub fn new(random: Random, experts: usize, scale: f32) -> Self {
        let salts = random.fork(0);
        let expert_salts = (0..experts as u64).map(|expert| salts.bits(expert) as u32).collect();
        Self { scale, tokens: random.fork(1), expert_salts }
    }

    /// What sets apart the noise of each token of a tile.
    #[inline(always)]
    pub fn token_salts(&self, first_token: u64) -> Column<u32> {
        let mut salts = [0; TILE_ROWS];
        for (row, salt) in salts.iter_mut().enumerate() {
            *salt = self.tokens.bits(first_token.wrapping_add(row as u64)) as u32;
        }
        salts
    }

    /// Adds the noise of one expert.
    #[inline(always)]
    pub fn add_to(&self, biased: &mut Column<f32>, token_salts: &Column<u32>, expert: usize) {
        const BITS_OF_2_TO_THE_31: u32 = (127 + 31) << 23;
        let (expert_salt, scale) = (self.expert_salts[expert], self.scale / (1 << 23) as f32);
        for (value, token_salt) in biased.iter_mut().zip(token_salts) {
            let uniform = ((token_salt ^ expert_salt).wrapping_mul(0x9e37_79b1) >> 1 | 1) as i32;
            // A float's bits are its logarithm, near enough.
            let minus_log = BITS_OF_2_TO_THE_31.wrapping_sub((uniform as f32).to_bits()) as i32;
            *value += minus_log as f32 * scale;
        }
    }
}
