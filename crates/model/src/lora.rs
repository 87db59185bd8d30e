//! Low-rank adapters (LoRA, arXiv 2106.09685): the `[lora]` section, and what an adapter adds to its matrix.
//!
//! Invariant: training and exports add an adapter to its matrix with the same function, so a merged export has exactly the
//! weights that the job has computed with. `journal/decisions/models/frozen-weights-and-adapters.md` says why.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use trimtab_numerics::{Left, Matrix, Path, Products, Right, Rounding, View, ViewMut, with_room};

use crate::ConfigError;
use crate::config::require;

const RANK_MAX: usize = 512;
pub(crate) const EMBEDDING: &str = "embed_tokens";
pub(crate) const HEAD: &str = "lm_head";
const NAMES_MAX: usize = 64;
const NAME_BYTES_MAX: usize = 128;

/// The `[lora]` section. It freezes the whole model, and trains adapters in its place.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LoraConfig {
    /// PEFT's `r`.
    pub rank: usize,
    /// An adapter is multiplied by this over `rank`. Without it, that factor is 1.
    pub alpha: Option<f64>,
    /// The ends of the names of the modules that get adapters. Without it, all projections do.
    pub targets: Option<Vec<String>>,
    /// As in PEFT, modules that are trained whole and saved with the adapters. Only the embedding and the head can be.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub modules_to_save: Vec<String>,
}

impl Default for LoraConfig {
    fn default() -> Self {
        Self { rank: 8, alpha: None, targets: None, modules_to_save: Vec::new() }
    }
}

impl LoraConfig {
    /// Checks each key by itself.
    pub fn validate(&self) -> Result<(), ConfigError> {
        let (rank, alpha) = (self.rank, self.alpha());
        require(
            (1..=RANK_MAX).contains(&rank),
            "lora.rank",
            format!("is {rank}: set it from 1 to {RANK_MAX}"),
        )?;
        let remedy = format!("is {alpha}: set it above 0, such as twice lora.rank");
        require(alpha > 0.0 && (alpha as f32).is_normal(), "lora.alpha", remedy)?;
        let saved = &self.modules_to_save;
        let is_known = saved.len() <= 2 && saved.iter().all(|it| it == EMBEDDING || it == HEAD);
        require(is_known, "lora.modules_to_save", format!("may have only {EMBEDDING:?} and {HEAD:?}"))?;
        let Some(targets) = &self.targets else { return Ok(()) };
        require(
            !targets.is_empty(),
            "lora.targets",
            "is empty: name a module, such as \"q_proj\", or leave it out".into(),
        )?;
        check_names("lora.targets", targets)
    }

    /// Whether the tensor of this name is trained whole. An embedding that `is_tied` is the head too.
    pub(crate) fn saves(&self, tensor: &str, is_tied: bool) -> bool {
        let names = |module: &str| self.modules_to_save.iter().any(|it| it == module);
        match tensor.rsplit('.').nth(1) {
            Some(EMBEDDING) => names(EMBEDDING) || is_tied && names(HEAD),
            Some(HEAD) => names(HEAD),
            _ => false,
        }
    }

    /// PEFT's `lora_alpha`.
    pub fn alpha(&self) -> f64 {
        self.alpha.unwrap_or(self.rank as f64)
    }
}

/// Bounds the work of comparing `names` with those of all tensors.
pub(crate) fn check_names(key: &'static str, names: &[String]) -> Result<(), ConfigError> {
    let fit = names.len() <= NAMES_MAX && names.iter().all(|name| name.len() <= NAME_BYTES_MAX);
    require(fit, key, format!("may have at most {NAMES_MAX} entries of {NAME_BYTES_MAX} bytes each"))
}

/// One adapter in a flat vector. It turns a frozen matrix `W` into `W + scale * B * A`.
#[derive(Clone, Debug)]
pub struct Adapter {
    /// The name of `W`'s module. A routed expert's is that of the tensor in which transformers stacks it.
    pub module: String,
    /// Where `W` lies. A routed expert's gate and up projections are one matrix here, as they are in transformers.
    pub matrix: Range<usize>,
    /// The columns of `W` and of `A`.
    pub inputs: usize,
    /// The rows of `A`.
    pub rank: usize,
    /// `lora.alpha` over `lora.rank`.
    pub scale: f32,
    /// Where `A` lies, and then `B`.
    pub values: Range<usize>,
}

impl Adapter {
    /// `A` and `B`, given the adapter's values.
    pub fn factors<'a>(&self, values: &'a [f32]) -> [View<'a>; 2] {
        let (a, b) = values.split_at(self.rank * self.inputs);
        [View::new(a, self.inputs), View::new(b, self.rank)]
    }

    /// The row and the column of `W` that lie at `offset` of the vector.
    pub fn corner_at(&self, offset: usize) -> [usize; 2] {
        let index = offset - self.matrix.start;
        [index / self.inputs, index % self.inputs]
    }

    /// Adds to a run of `weights` that begins at `offset` of the vector, as far as it overlaps `W`.
    pub fn add_to_run(&self, values: &[f32], offset: usize, weights: &mut [f32]) {
        let (mut start, end) = (offset.max(self.matrix.start), self.matrix.end.min(offset + weights.len()));
        while start < end {
            let width = (self.inputs - self.corner_at(start)[1]).min(end - start);
            let count = if width == self.inputs { (end - start) / width * width } else { width };
            self.add_to(
                Path::chosen(),
                values,
                start,
                ViewMut::new(&mut weights[start - offset..][..count], width),
            );
            start += count;
        }
    }

    /// Adds to the `block` of `W` that begins at `offset` of the vector. How `W` is cut into blocks changes no bit.
    pub fn add_to(&self, path: Path, values: &[f32], offset: usize, block: ViewMut) {
        let (products, [a, b]) = (Products { path, rounding: Rounding::F32 }, self.factors(values));
        let [first_row, first_column] = self.corner_at(offset);
        with_room(|(scaled, left, right): &mut (Matrix, Left, Right)| {
            let mut scaled = scaled.shaped(block.height(), self.rank);
            for row in 0..block.height() {
                scaled
                    .row_mut(row)
                    .iter_mut()
                    .zip(b.row(first_row + row))
                    .for_each(|(to, b)| *to = self.scale * b);
            }
            let a = right.pack(products, a.columns(first_column..first_column + block.width()));
            products.multiply_add(left.pack(products, scaled.view()), a, block);
        });
    }
}
