//! The token embedding. A token chunk adds to the gradient of only those rows that it uses.

use trimtab_model::UnitGradient;
use trimtab_numerics::{View, ViewMut, add_scaled, dispatch, write_twice};

use crate::model::Model;
use crate::weights::StageWeights;

impl Model {
    /// Returns the first hidden states. Tokens must lie within the vocabulary.
    pub fn embed(&self, weights: &StageWeights, tokens_t: &[u32]) -> Vec<f32> {
        let (hidden, factor) = (self.config.hidden, self.config.embedding_multiplier as f32);
        let mut hidden_td = vec![0.0; tokens_t.len() * hidden];
        write_twice([ViewMut::one_row(&mut hidden_td)], |[mut rows]| {
            for (&token, row) in tokens_t.iter().zip(rows.row_mut(0).chunks_exact_mut(hidden)) {
                assert!((token as usize) < self.vocab);
                weights.unarranged.parameters.read(token as usize * hidden, row);
                row.iter_mut().for_each(|it| *it *= factor);
            }
        });
        hidden_td
    }

    /// Adds to each row once, with the sum over that token's positions in order.
    pub fn embed_backward(&self, tokens_t: &[u32], d_hidden_td: &[f32], gradient: &mut UnitGradient) {
        if !self.trains((0, self.layout.embedding)) {
            return;
        }
        let (hidden, d_hidden_td) = (self.config.hidden, View::new(d_hidden_td, self.config.hidden));
        let mut uses: Vec<u64> =
            (0..).zip(tokens_t).map(|(at, &token)| u64::from(token) << 32 | at).collect();
        uses.sort_unstable();
        let (token_of, d_row_of) = (|key: &u64| key >> 32, |key: u64| d_hidden_td.row(key as u32 as usize));
        let mut sum = vec![0.0; hidden];
        for uses in uses.chunk_by(|a, b| token_of(a) == token_of(b)) {
            write_twice([ViewMut::one_row(&mut sum)], |[mut sum]| {
                let sum = sum.row_mut(0);
                sum.copy_from_slice(d_row_of(uses[0]));
                for &key in &uses[1..] {
                    dispatch!(self.path(), add_scaled(sum, 1.0, d_row_of(key)));
                }
                sum.iter_mut().for_each(|it| *it *= self.config.embedding_multiplier as f32);
            });
            let offset = self.layout.embedding + token_of(&uses[0]) as usize * hidden;
            gradient.add(0, offset, hidden, View::new(&sum, hidden));
        }
    }
}
