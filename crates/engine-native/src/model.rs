//! What all layers share.

use trimtab_numerics::{Path, Precision, Products};

use crate::layers::Rope;
use crate::{ModelConfig, ModelLayout};

/// A model's sizes and tables. It holds no weights, never changes, and is shared by threads.
pub(crate) struct Model {
    pub config: ModelConfig,
    pub vocab: usize,
    pub precision: Precision,
    /// For products with weights, and for the weights' gradients.
    pub products: Products,
    pub layout: ModelLayout,
    pub rope: Rope,
}

impl Model {
    pub fn new(config: &ModelConfig, vocab: usize, precision: Precision, path: Path) -> Self {
        Self {
            config: config.clone(),
            vocab,
            precision,
            products: Products { path, rounding: precision.rounding() },
            layout: ModelLayout::new(config, vocab),
            rope: Rope::new(config),
        }
    }

    pub fn path(&self) -> Path {
        self.products.path
    }
}
