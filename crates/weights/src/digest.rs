//! The digest of a model's weights: the hash of the sum of its tensors' hashes.
//!
//! A sum, so that each host hashes only the tensors that it loads, and one all-reduce checks them
//! all. It covers names and f32 values, and not how they are spread over files. It guards against
//! accidents, not against someone who chooses the weights to collide.

/// The sum of the hashes of some tensors. Sums over disjoint sets add, with wrapping.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TensorSum(pub [i64; 4]);

impl TensorSum {
    /// Adds one tensor.
    pub fn add(&mut self, name: &str, values: &[f32]) {
        let hash = blake3::keyed_hash(blake3::hash(name.as_bytes()).as_bytes(), bytemuck::cast_slice(values));
        for (sum, word) in self.0.iter_mut().zip(hash.as_bytes().as_chunks().0) {
            *sum = sum.wrapping_add(i64::from_le_bytes(*word));
        }
    }

    /// The digest in hex, once every tensor of the model is in the sum.
    pub fn digest(&self) -> String {
        blake3::hash(self.0.map(i64::to_le_bytes).as_flattened()).to_string()
    }
}
