//! The tensors of a user's own PyTorch model, and where their values lie in the job's flat vectors.
//!
//! `python/trimtab/torch/_checkpoint.py` writes this description when the job is submitted, so import
//! and export run none of the user's code. It is not trusted: once parsed, it covers every weight exactly once.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::Deserialize;
use serde_json::{Map, Value};

use crate::hugging_face::{TEXT, plain_config, quantization};
use crate::torch::stock_config;
use crate::weights::same_config::{first_difference, first_differing_argument};
use crate::weights::{FolderError, ModelFolder, TensorList};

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
    /// What the class assumes for the keys that a `config.json` leaves out.
    #[serde(default)]
    config_defaults: Map<String, Value>,
    /// Other names of its keys.
    #[serde(default)]
    config_aliases: Map<String, Value>,
    /// Whether the class's `save_pretrained` reorders values, so that these are the tensors of its `state_dict` instead.
    #[serde(default)]
    is_saved_rearranged: bool,
    /// Further names of dense tensors, each with the name under which the tensor is saved.
    #[serde(default)]
    tied: BTreeMap<String, String>,
    /// The buffers that a job does not save, because `model()` always builds them, with the CRC-32 of their bytes.
    #[serde(default)]
    constants: BTreeMap<String, u32>,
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

/// Of a tensor that no job saves: the number of its values, their weighted sum and their norm.
#[derive(Deserialize)]
struct Fingerprint(u64, f64, f64);

impl Fingerprint {
    /// As in `python/trimtab/torch/_unsaved.py`. One of another size, such as a longer mask, cannot be compared.
    fn differs_from(&self, other: &Self) -> bool {
        self.0 == other.0 && (self.1 - other.1).abs().max((self.2 - other.2).abs()) > 1e-5 * other.2
    }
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
                fills(&layer.expert, sizes.expert_parameters)
                    && fills(std::slice::from_ref(&layer.bias), sizes.experts)
            });
        let mut names = BTreeSet::from(["__metadata__".to_owned()]);
        (fits && model.tensors().into_iter().all(|(name, _)| names.insert(name))).then_some(model)
    }

    /// The keys of an export's `config.json`.
    pub fn config(&self) -> Value {
        self.config.clone().into()
    }

    /// The names that its `state_dict` has beside those of [`Self::tensors`].
    pub fn other_names(&self) -> impl Iterator<Item = &String> {
        self.tied.keys().chain(self.constants.keys())
    }

    /// Whether it is of a class of transformers.
    pub fn has_class(&self) -> bool {
        self.config.contains_key("model_type")
    }

    /// Fails, with the remedy, if `folder` seems to be in an order that only the model's class can read.
    pub fn check_format_of(&self, folder: &ModelFolder) -> Result<(), FolderError> {
        let missing =
            self.parts().find(|(_, it)| self.is_saved_rearranged && !it.is_added && !folder.has(&it.name));
        missing.map_or(Ok(()), |(_, TensorPart { name, .. })| {
            Err(folder.error(format!(
                "has no tensor {name}. This class rearranges its weights when it saves them, so load the folder with \
                 transformers, and save it again with `save_pretrained(folder, save_original_format=False)`"
            )))
        })
    }

    /// Fails if `folder` has a tensor that this model would ignore, and that makes a difference.
    pub fn check_tensors_of(&self, folder: &ModelFolder) -> Result<(), FolderError> {
        let mut known: BTreeSet<String> = self.tensors().into_iter().map(|(name, _)| name).collect();
        for (name, saved_as) in self.tied.iter().filter(|(name, _)| folder.has(name)) {
            if folder.has(saved_as) && folder.checksum(name)? != folder.checksum(saved_as)? {
                let problem = format!(
                    "has other values in {name} than in {saved_as}, and the job's model ties the two; untie them there"
                );
                return Err(folder.error(problem));
            }
            known.insert(name.clone());
        }
        for (name, &checksum) in self.constants.iter().filter(|(name, _)| folder.has(name)) {
            if folder.checksum(name)? != checksum {
                return Err(folder.error(format!(
                    "has other values in the buffer {name} than model() builds. A job loads only finite float32 buffers \
                     outside the experts, so let model() build these values"
                )));
            }
            known.insert(name.clone());
        }
        self.check_unsaved_of(folder)?;
        folder.check_has_only(&known)
    }

    /// Fails if `folder` is the export of a model in which a tensor that no job saves had other values.
    fn check_unsaved_of(&self, folder: &ModelFolder) -> Result<(), FolderError> {
        let unsaved = |config: &Value| -> BTreeMap<String, Fingerprint> {
            serde_json::from_value(config["trimtab"]["unsaved"].clone()).unwrap_or_default()
        };
        let (theirs, ours) = (unsaved(&folder.config()?), unsaved(&self.config()));
        let differing =
            ours.iter().find(|&(name, our)| theirs.get(name).is_some_and(|it| it.differs_from(our)));
        differing.map_or(Ok(()), |(name, _)| {
            Err(folder.error(format!(
                "was trained with other values in {name} than model() builds now, and a job neither saves nor loads that \
                 tensor. If model() draws it at random, give this job the seed in the folder's config.json. If you mean \
                 to change it, remove it from `unsaved` there"
            )))
        })
    }

    /// Fails if `folder` has a `config.json` that computes something else. A model that `is_stock` is its class alone.
    pub fn check_config_of(&self, folder: &ModelFolder, is_stock: bool) -> Result<(), FolderError> {
        let declared = plain_config(folder.config()?);
        let built_from = self.config.get("trimtab").and_then(|it| it["args"]["config_json"].as_str());
        // A class may respell what it reads. One that has read this very file computes what transformers does with it.
        if is_stock
            && quantization(&declared).is_none()
            && built_from == Some(&stock_config(declared.clone()))
        {
            return Ok(());
        }
        let Value::Object(theirs) = declared else { return Ok(()) };
        let differing = if self.has_class() && theirs.contains_key("model_type") {
            // The job's class may be only the language model of the folder's.
            let text = theirs.get("text_config").and_then(Value::as_object);
            let text = text.filter(|it| it.get("model_type") == self.config.get("model_type"));
            // A job has only text, and its exports describe the other modalities as the folder does.
            let mut ours = self.config.clone();
            if ours.contains_key(TEXT) {
                ours.retain(|key, part| key == TEXT || part.get("model_type").is_none());
            }
            first_difference(text.unwrap_or(&theirs), &ours, &self.config_defaults, &self.config_aliases)
        } else {
            // All that is known of a hand-written model is what `model()` was called with.
            let order = |config: &Map<String, Value>| config.get("trimtab")?.get("key_order").cloned();
            let our_order = order(&self.config).unwrap_or("sorted tables".into());
            let other_order =
                order(&theirs).filter(|it| *it != our_order).map(|it| ("key_order".into(), it, our_order));
            let args = |config: &Map<String, Value>| config.get("trimtab")?["args"].as_object().cloned();
            let Some((mut theirs, mut ours)) = args(&theirs).zip(args(&self.config)) else { return Ok(()) };
            for key in Vec::from_iter(theirs.keys().chain(ours.keys()).cloned()) {
                theirs.entry(&key).or_insert("its default".into());
                ours.entry(key).or_insert("its default".into());
            }
            first_differing_argument(&theirs, &ours).or(other_order)
        };
        differing.map_or(Ok(()), |(key, their, our)| {
            Err(folder.error(format!(
                "has {key} = {their} in its config.json, and the job's model has {our}, so it would compute something \
                 else with these weights; give your model that value, or edit config.json if you mean to change it"
            )))
        })
    }

    /// The names of the tensors that choose the experts.
    ///
    /// The model does not say which those are. They lie beside a layer's experts, in a module that is called `gate` or `router`,
    /// or else in one that has a row or a column for each expert.
    pub fn router_tensors(&self) -> BTreeSet<String> {
        let is_named = |name: &str| name.split('.').any(|it| it == "gate" || it == "router");
        let has_rows = |it: &Tensor| it.shape.len() <= 2 && it.shape.contains(&self.experts);
        let mut names = BTreeSet::from_iter(
            self.dense.iter().filter(|it| is_named(&it.name) && has_rows(it)).map(|it| it.name.clone()),
        );
        for name in self.layers.iter().filter_map(|layer| Some(&layer.expert.first()?.name)) {
            let below = |block: &str| {
                let with_module =
                    |it: &'_ Tensor| Some(it.name.strip_prefix(block)?.split('.').next()?.to_owned());
                Vec::from_iter(self.dense.iter().filter_map(|it| Some((with_module(it)?, it))))
            };
            let blocks = name.rmatch_indices('.').map(|(at, _)| &name[..=at]).chain([""]);
            let beside =
                blocks.map(below).find(|all| all.iter().any(|(_, it)| has_rows(it))).unwrap_or_default();
            let has_named = beside.iter().any(|(module, it)| is_named(module) && has_rows(it));
            let routers =
                beside.iter().filter(|(module, it)| has_rows(it) && (is_named(module) || !has_named));
            let routers = BTreeSet::from_iter(routers.map(|(module, _)| module));
            names.extend(
                beside.iter().filter(|(module, _)| routers.contains(module)).map(|(_, it)| it.name.clone()),
            );
        }
        names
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
