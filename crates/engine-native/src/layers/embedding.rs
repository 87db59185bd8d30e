//! The token embedding. Each token is a unit of its own, so a pack never touches rows that it does not use.

use trimtab_numerics::{Vector, dispatch};

use crate::{DenseWeights, Model, OutOfRange};

impl Model {
    /// Starts a pack's `stream`. Tokens must lie within the vocabulary.
    pub fn embed(&self, weights: &DenseWeights, tokens: &[u32], stream: &mut [f32]) {
        assert_eq!(stream.len(), tokens.len() * self.config.hidden);
        for (token, row) in tokens.iter().zip(stream.chunks_exact_mut(self.config.hidden)) {
            row.copy_from_slice(weights.row_at(self.embedding_of(*token)));
        }
    }

    /// Ends a pack's backward pass.
    pub fn embed_backward(
        &self,
        tokens: &[u32],
        d_stream: &[f32],
        gradient: &mut [i64],
    ) -> Result<(), OutOfRange> {
        dispatch!(self.path(), Self::add_to_embeddings(self, tokens, d_stream, gradient))
    }

    #[inline(always)]
    fn add_to_embeddings<V: Vector>(
        &self,
        tokens: &[u32],
        d_stream: &[f32],
        gradient: &mut [i64],
    ) -> Result<(), OutOfRange> {
        let mut sums = self.dense_sums(gradient, tokens.len());
        for (token, d_row) in tokens.iter().zip(d_stream.chunks_exact(self.config.hidden)) {
            sums.add_token::<V>(self.embedding_of(*token), d_row, 1.0)?;
        }
        Ok(())
    }

    fn embedding_of(&self, token: u32) -> usize {
        assert!((token as usize) < self.vocab);
        self.offsets.embedding + token as usize * self.config.hidden
    }
}
