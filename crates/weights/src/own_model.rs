//! The tensors of a user's own PyTorch model, and where their values lie in the job's flat vectors.
//!
//! `Model.checkpoint` in `python/trimtab/torch/_model.py` writes this description when the job is submitted, so import
//! and export run none of the user's code. It is not trusted: once parsed, it covers every weight exactly once.

use std::collections::BTreeSet;
use std::ops::Range;

use serde::Deserialize;
use serde_json::{Map, Value};

use crate::TensorList;

/// In the name of an expert's tensor, stands for its number. Without it, a layer's experts are stacked in one tensor.
const EXPERT_NUMBER: &str = "{expert}";
/// Keeps the header of an export within what the safetensors library reads.
const NAME_BYTES_MAX: usize = 50_000_000;
/// What a tensor takes in that header besides its name, at most.
const HEADER_BYTES_PER_TENSOR: usize = 64;
const DIMENSIONS_MAX: usize = 8;

/// The sizes that the rest of the job gives the model.
#[derive(Clone, Copy, Debug)]
pub struct OwnModelSizes {
    /// MoE layers.
    pub layers: usize,
    /// Routed experts in each.
    pub experts: usize,
    /// The length of the dense vector.
    pub dense_parameters: usize,
    /// The length of one expert's vector.
    pub expert_parameters: usize,
}

/// A flat vector of the model.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Vector {
    /// All weights outside the routed experts.
    Dense,
    /// A routed expert, by its layer and its number.
    Expert(usize, usize),
    /// A layer's selection bias.
    Bias(usize),
}

/// Consecutive values of a tensor that are also consecutive in a vector.
#[derive(Clone, Debug, PartialEq)]
pub struct TensorPart {
    /// The tensor's name in a model folder.
    pub name: String,
    /// The whole tensor's shape.
    pub shape: Vec<usize>,
    /// The index of the first value in the tensor.
    pub first: usize,
    /// Where the values lie in the vector.
    pub in_vector: Range<usize>,
    /// Whether the model's class has no such tensor. A folder that lacks it then means zeros.
    pub is_added: bool,
}

/// The tensors of one job's model.
#[derive(Clone, Debug, Deserialize)]
pub struct OwnModel {
    config: Map<String, Value>,
    dense: Vec<Tensor>,
    layers: Vec<Layer>,
    #[serde(skip)]
    experts: usize,
}

#[derive(Clone, Debug, Deserialize)]
struct Layer {
    expert: Vec<Tensor>,
    bias: Tensor,
}

#[derive(Clone, Debug, Deserialize)]
struct Tensor {
    name: String,
    shape: Vec<usize>,
    #[serde(default)]
    is_added: bool,
}

impl Tensor {
    /// Whether its sizes can be multiplied in any order, even if one of them is zero.
    fn has_plain_shape(&self) -> bool {
        let product = self.shape.iter().fold(1, |product: usize, &size| product.saturating_mul(size.max(1)));
        self.shape.len() <= DIMENSIONS_MAX && product <= u32::MAX as usize
    }

    fn values(&self) -> usize {
        self.shape.iter().fold(1, |product, &size| product.saturating_mul(size))
    }
}

impl OwnModel {
    /// `None` unless `json` describes a model of these sizes, whose tensors all have different names.
    pub fn parse(json: &str, sizes: OwnModelSizes) -> Option<Self> {
        let model = Self { experts: sizes.experts, ..serde_json::from_str(json).ok()? };
        let fills = |tensors: &[Tensor], values| {
            tensors.iter().all(|tensor| tensor.has_plain_shape())
                && tensors.iter().map(Tensor::values).fold(0, usize::saturating_add) == values
        };
        let of_experts = model.layers.iter().flat_map(|layer| &layer.expert);
        let name_bytes: usize = of_experts.map(|it| it.name.len() + HEADER_BYTES_PER_TENSOR).sum();
        let fits = model.layers.len() == sizes.layers
            && name_bytes.saturating_mul(sizes.experts) <= NAME_BYTES_MAX
            && fills(&model.dense, sizes.dense_parameters)
            && model.layers.iter().all(|layer| {
                fills(&layer.expert, sizes.expert_parameters) && layer.bias.shape == [sizes.experts]
            });
        let mut names = BTreeSet::from(["__metadata__".to_owned()]);
        (fits && model.tensors().into_iter().all(|(name, _)| names.insert(name))).then_some(model)
    }

    /// The keys of an export's `config.json`.
    pub fn config(&self) -> Value {
        self.config.clone().into()
    }

    /// The parts of one vector, in order.
    pub fn parts_of(&self, vector: Vector) -> impl Iterator<Item = TensorPart> {
        let tensors = match vector {
            Vector::Dense => &self.dense,
            Vector::Expert(layer, _) => &self.layers[layer].expert,
            Vector::Bias(layer) => std::slice::from_ref(&self.layers[layer].bias),
        };
        let mut end = 0;
        tensors.iter().map(move |tensor| {
            let Tensor { mut name, mut shape, is_added } = tensor.clone();
            let (mut first, values) = (0, tensor.values());
            match vector {
                Vector::Expert(_, expert) if name.contains(EXPERT_NUMBER) => {
                    name = name.replace(EXPERT_NUMBER, &expert.to_string());
                }
                Vector::Expert(_, expert) => {
                    shape.insert(0, self.experts);
                    first = expert * values;
                }
                _ => {}
            }
            end += values;
            TensorPart { name, shape, first, in_vector: end - values..end, is_added }
        })
    }

    /// All parts in the order of an export, in which each tensor's values are consecutive.
    pub fn parts(&self) -> impl Iterator<Item = (Vector, TensorPart)> {
        let of = |vector| self.parts_of(vector).map(move |part| (vector, part));
        let experts =
            self.layers.iter().enumerate().flat_map(move |(layer, Layer { expert: tensors, .. })| {
                let all = (0..self.experts).flat_map(|expert| of(Vector::Expert(layer, expert)).enumerate());
                let mut parts: Vec<_> = all.collect();
                parts.sort_by_key(|&(index, _)| {
                    (!tensors[index].name.contains(EXPERT_NUMBER)).then_some(index)
                });
                parts.into_iter().map(|(_, part)| part)
            });
        experts.chain(of(Vector::Dense)).chain((0..self.layers.len()).map(Vector::Bias).flat_map(of))
    }

    /// The name and shape of every tensor, in the order of an export.
    pub fn tensors(&self) -> TensorList {
        self.parts().filter(|(_, part)| part.first == 0).map(|(_, part)| (part.name, part.shape)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SIZES: OwnModelSizes =
        OwnModelSizes { layers: 1, experts: 2, dense_parameters: 6, expert_parameters: 5 };
    const JSON: &str = r#"{"config": {}, "dense": [{"name": "d", "shape": [2, 3]}], "layers": [{
        "expert": [{"name": "stacked", "shape": [2]}, {"name": "e{expert}", "shape": [3]}],
        "bias": {"name": "b", "shape": [2]}}]}"#;

    #[test]
    fn a_stacked_tensor_takes_its_values_from_every_expert() {
        let model = OwnModel::parse(JSON, SIZES).unwrap();
        let found = model
            .parts()
            .map(|(vector, it)| format!("{}+{} {vector:?} {:?}", it.name, it.first, it.in_vector));
        let expected = [
            "e0+0 Expert(0, 0) 2..5",
            "e1+0 Expert(0, 1) 2..5",
            "stacked+0 Expert(0, 0) 0..2",
            "stacked+2 Expert(0, 1) 0..2",
            "d+0 Dense 0..6",
            "b+0 Bias(0) 0..2",
        ];
        assert_eq!(found.collect::<Vec<_>>(), expected);
        assert_eq!(model.tensors()[2], ("stacked".into(), vec![2, 2]));
    }

    #[test]
    fn a_description_that_does_not_fit_the_job_is_refused() {
        let huge = "[4294967296, 4294967296, 6]";
        for (old, new) in
            [("[2, 3]", "[2, 4]"), ("[2, 3]", huge), ("[3]", "[0]"), ("\"d\"", "\"e1\""), ("{}", "1")]
        {
            assert!(OwnModel::parse(&JSON.replace(old, new), SIZES).is_none(), "{new}");
        }
        assert!(OwnModel::parse(JSON, OwnModelSizes { layers: 2, ..SIZES }).is_none());
    }
}
