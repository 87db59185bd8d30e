//! A PEFT folder that a job goes on from. [`super::peft`] says how its tensors are laid out.
//!
//! Invariants:
//! - A folder is taken only if the job's adapters add to each matrix what PEFT adds with it. A key of its settings that is
//!   in use and is not known here refuses it.
//! - A routed expert's share of the digest is that of its own matrices, so it is the same on any hosts.

use std::collections::{BTreeSet, VecDeque};
use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;
use serde_json::Value;
use trimtab_numerics::tiles;

use super::import::READ_VALUES;
use super::{
    AdapterGroup, ExportFile, FolderError, ModelFolder, OpenFile, TensorList, TensorSum, name_in_peft,
};
use crate::lora::{EMBEDDING, HEAD};
use crate::{ChunkId, LoraConfig, ModelLayout, Role, Tensor, TensorPart};

/// These say where adapters are, which the tensors show too, or change nothing in what they compute.
const IDLE_KEYS: [&str; 19] = [
    "auto_mapping",
    "base_model_name_or_path",
    "ensure_weight_tying",
    "exclude_modules",
    "inference_mode",
    "layers_pattern",
    "layers_to_transform",
    "lora_alpha",
    "lora_dropout",
    "megatron_core",
    "modules_to_save",
    "modules_to_tie",
    "peft_version",
    "qalora_group_size",
    "r",
    "revision",
    "target_modules",
    "target_parameters",
    "task_type",
];
/// The others also change the base's weights.
const PLAIN_STARTS: [&str; 3] = ["gaussian", "eva", "orthogonal"];
const ORIGINAL: &str = ".original_module.";
const GATE_AND_UP: &str = "gate_up_proj";
const MERGE: &str = "merge it into its base with PEFT, and start from that model";
/// Both of a layer's, for two layers.
const KEPT_TENSORS: usize = 4;

/// A PEFT folder, open for reading.
#[derive(Debug)]
pub struct AdapterFolder {
    folder: ModelFolder,
    /// The section that has these adapters.
    pub lora: LoraConfig,
    /// Whether PEFT keeps a trained embedding tied to the head.
    keeps_tie: bool,
    /// The last `B` of routed experts that were read. Each expert has values all over those.
    kept: Mutex<VecDeque<(String, Arc<Vec<f32>>)>>,
}

impl AdapterFolder {
    /// Reads its settings and the names of its tensors.
    pub fn open(path: &Path, open: OpenFile) -> Result<Self, FolderError> {
        let config = ModelFolder::json_in(path, ExportFile::AdapterConfig, &open)?;
        let folder =
            ModelFolder::open_files(path, [ExportFile::AdapterWeights.name().to_owned()].into(), open)?;
        let lora = lora_of(&config, &folder).map_err(|problem| folder.error(problem))?;
        Ok(Self { folder, lora, keeps_tie: config["ensure_weight_tying"] == true, kept: Mutex::default() })
    }

    /// With the names of `model`. Qwen3.5 and Gemma 4 are tuned both in their whole class and as a language model alone.
    pub fn into_names_of(self, model: &ModelLayout) -> Self {
        Self { folder: self.folder.with_language_model(&name_in_peft(""), model.is_nested()), ..self }
    }

    /// Fails unless it has exactly the adapters of a job with `lora`, whose layers have so many `experts`.
    pub fn check_fits(
        &self,
        lora: &LoraConfig,
        model: &ModelLayout,
        experts: usize,
    ) -> Result<(), FolderError> {
        let LoraConfig { rank, targets, .. } = &self.lora;
        if (lora.rank, lora.alpha()) != (*rank, self.lora.alpha()) {
            let alpha = self.lora.alpha();
            return Err(self
                .folder
                .error(format!("needs lora.rank = {rank} and lora.alpha = {alpha}; set those")));
        }
        if let Err(error) = model.check_targets(&self.lora) {
            return Err(self.folder.error(format!("cannot be trained, since {error}; or {MERGE}")));
        }
        let of_experts =
            (1..model.stages.len()).map(|stage| AdapterGroup::of_experts(model, stage - 1, experts));
        let groups =
            (0..model.stages.len()).map(|stage| AdapterGroup::of_stage(model, stage)).chain(of_experts);
        let ours = BTreeSet::from_iter(groups.flat_map(|group| group.tensors()).chain(self.tables(model)));
        let mut theirs = BTreeSet::from_iter(self.folder.described().map(|(name, shape, _)| (name, shape)));
        theirs.retain(|(name, _)| self.copied_table(name, model).is_none());
        let saved = &self.lora.modules_to_save;
        if !saved.is_empty() && model.has_tied_head() && !self.keeps_tie {
            return Err(self.folder.error(format!("has untied the head from the embedding; {MERGE}")));
        }
        if !saved.is_empty()
            && self.tables(model).count() < if model.has_tied_head() { 1 } else { saved.len() }
        {
            return Err(self.folder.error(format!("needs lora.modules_to_save = {saved:?}; set that")));
        }
        let adapts_down = targets.iter().flatten().any(|it| it == "experts.down_proj");
        // The names of the tensors do not say which projection a single adapter of the routed experts is for.
        let problem = match (ours.difference(&theirs).next(), theirs.difference(&ours).next()) {
            (Some((name, shape)), _) => format!("has no tensor {name} of shape {shape:?}"),
            (_, Some((name, _))) => format!("has {name}, which the job's adapters lack"),
            _ if adapts_down != model.expert_of(0).adapters().iter().any(|it| it.module != GATE_AND_UP) => {
                "adapts another projection of the routed experts".to_owned()
            }
            _ => return Ok(()),
        };
        let remedy = match targets {
            Some(targets) if lora.targets.as_ref() != Some(targets) => {
                format!("set lora.targets = {targets:?}")
            }
            _ => {
                format!(
                    "name its own base in init.path. If it adapts only some layers, or has LoRA matrices on the head, {MERGE}"
                )
            }
        };
        Err(self.folder.error(format!("{problem}; {remedy}")))
    }

    /// Fails unless its copies of the embedding and the head are what the job has anyway. PEFT would load them into `base`.
    pub fn check_copies_of(&self, base: &ModelFolder, model: &ModelLayout) -> Result<(), FolderError> {
        for (name, shape, _) in self.folder.described() {
            let Some(table) = self.copied_table(&name, model) else { continue };
            let (folder, original) = match self.lora.saves(&table.name, model.has_tied_head()) {
                // Only a model whose adapter is switched off computes with this one.
                true if name.contains(ORIGINAL) => continue,
                true => (&self.folder, name_in_peft(&table.name)),
                false => (base, table.name.clone()),
            };
            let mut is_same = shape == table.shape;
            for piece in tiles(table.shape.iter().product(), READ_VALUES) {
                let [mut ours, mut theirs] = [(); 2].map(|()| vec![0.0; piece.len()]);
                if is_same {
                    folder.read_values(&original, &shape, piece.start, &mut ours)?;
                    self.folder.read_values(&name, &shape, piece.start, &mut theirs)?;
                    is_same = ours == theirs;
                }
            }
            if !is_same {
                return Err(self.folder.error(format!(
                    "has other values in {name} than {original} has; name the model that it was trained with in init.path, \
                     after any change of its vocabulary, or {MERGE}"
                )));
            }
        }
        Ok(())
    }

    /// The table that a tensor repeats. PEFT saves a tied one under both its names, and all of them under several once the
    /// vocabulary has been resized.
    fn copied_table<'a>(&self, name: &str, model: &'a ModelLayout) -> Option<&'a Tensor> {
        let plain = name.replace(ORIGINAL, ".").replace(".modules_to_save.", ".");
        let is_tied_head = model.has_tied_head() && plain == name_in_peft("lm_head.weight");
        let table = model.tables().find(|it| is_tied_head || name_in_peft(&it.name) == plain)?;
        let is_read =
            self.lora.saves(&table.name, model.has_tied_head()) && name == name_in_peft(&table.name);
        (!is_read).then_some(table)
    }

    /// The trained embedding and head, as far as it replaces those of the base.
    fn tables(&self, model: &ModelLayout) -> impl Iterator<Item = (String, Vec<usize>)> {
        let tables = model.trained_tables().filter(|it| self.lora.saves(&it.name, model.has_tied_head()));
        tables.map(|it| (name_in_peft(&it.name), it.shape.clone()))
    }

    /// Reads what it has of a chunk, and returns their share of the digest.
    pub fn read(
        &self,
        model: &ModelLayout,
        experts: usize,
        chunk: ChunkId,
        weights: &mut [f32],
    ) -> Result<TensorSum, FolderError> {
        let has = |part: &TensorPart| {
            part.role.is_of_adapter() || self.lora.saves(&part.name, model.has_tied_head())
        };
        let (mut sum, parts) = (TensorSum::default(), model.parts_of(chunk).filter(has));
        let ChunkId::Adapters { layer, expert } = chunk else {
            for part in parts {
                let name = name_in_peft(&part.name);
                sum += self.folder.read(&name, &part.shape, part.first, &mut weights[part.in_chunk])?;
            }
            return Ok(sum);
        };
        let group = AdapterGroup::of_experts(model, layer, experts);
        let adapters = model.expert_of(layer).adapters().iter().flat_map(|it| [it, it]);
        for ((part, (name, shape)), adapter) in parts.zip(group.tensors()).zip(adapters) {
            let values = &mut weights[part.in_chunk];
            if part.role == Role::AdapterA {
                self.folder.read_values(&name, &shape, expert * values.len(), values)?;
            } else {
                let all = self.whole(name, &shape)?;
                let theirs = all[expert..].iter().step_by(experts);
                group.order_of_b(adapter).zip(theirs).for_each(|(index, value)| values[index] = *value);
            }
            sum += TensorSum::of(&part.name, 0, values);
        }
        Ok(sum)
    }

    /// The sum of what [`Self::read`] returns for all chunks.
    pub fn sum(&self, model: &ModelLayout, experts: usize) -> Result<TensorSum, FolderError> {
        let dense = (0..model.stages.len()).flat_map(|stage| AdapterGroup::of_stage(model, stage).tensors());
        let mut sum = self.folder.sum(TensorList::from_iter(dense.chain(self.tables(model))))?;
        let mut weights = vec![0.0; model.place_of(ChunkId::Adapters { layer: 0, expert: 0 }).1.len()];
        for layer in 0..model.stages.len() - 1 {
            for expert in 0..experts {
                sum += self.read(model, experts, ChunkId::Adapters { layer, expert }, &mut weights)?;
            }
        }
        Ok(sum)
    }

    fn whole(&self, name: String, shape: &[usize]) -> Result<Arc<Vec<f32>>, FolderError> {
        let mut kept = self.kept.lock();
        if let Some((_, values)) = kept.iter().find(|(other, _)| *other == name) {
            return Ok(values.clone());
        }
        kept.truncate(KEPT_TENSORS - 1);
        let mut values = vec![0.0; shape.iter().product()];
        self.folder.read_values(&name, shape, 0, &mut values)?;
        kept.push_front((name, Arc::new(values)));
        Ok(kept[0].1.clone())
    }
}

/// The keys of `[lora]` for the settings and the tensors of a folder.
fn lora_of(config: &Value, folder: &ModelFolder) -> Result<LoraConfig, String> {
    let refuse = |key: &str| {
        format!("has {key} = {:.200} in its adapter_config.json; {MERGE}", config[key].to_string())
    };
    let rank = config.get("r").map_or(Some(8), Value::as_u64).ok_or_else(|| refuse("r"))? as usize;
    let alpha =
        config.get("lora_alpha").map_or(Some(8.0), Value::as_f64).ok_or_else(|| refuse("lora_alpha"))?;
    let entries = |key: &str| config[key].as_object().into_iter().flatten();
    // PEFT joins the adapters of the experts' gate and up projections into one of twice the rank.
    let is_joined = entries("rank_pattern").next().is_some();
    let doubles = |key, usual: f64| {
        entries(key).count() == usize::from(is_joined)
            && entries(key).all(|(name, it)| name.ends_with(GATE_AND_UP) && it.as_f64() == Some(2.0 * usual))
    };
    let is_known = |key: &str, value: &Value| match key {
        "peft_type" => value == "LORA",
        "rank_pattern" => doubles("rank_pattern", rank as f64) && doubles("alpha_pattern", alpha),
        "alpha_pattern" => doubles("alpha_pattern", alpha),
        "init_lora_weights" => value.is_boolean() || PLAIN_STARTS.iter().any(|it| value == it),
        _ => {
            let is_empty = value.as_object().is_some_and(|it| it.is_empty())
                || value.as_array().is_some_and(Vec::is_empty);
            IDLE_KEYS.contains(&key) || is_empty || value.is_null() || value == false || value == "none"
        }
    };
    let keys = config.as_object().into_iter().flatten().map(|(key, _)| key.as_str());
    if let Some(key) = ["peft_type"].into_iter().chain(keys).find(|key| !is_known(key, &config[key])) {
        return Err(refuse(key));
    }

    let (mut targets, mut wrappers) = (BTreeSet::new(), 0);
    for (name, ..) in folder.described() {
        let Some(module) = name.strip_suffix(".lora_A.weight") else { continue };
        match Vec::from_iter(module.rsplit('.').take(3))[..] {
            ["experts", ..] => wrappers = wrappers.max(1),
            ["base_layer", "experts", ..] => wrappers = 2,
            [_, _, "experts"] => {
                return Err(format!(
                    "has {name}, as PEFT saved it for transformers 4; load it with PEFT and transformers 5, and save it again"
                ));
            }
            [own, around, ..] => _ = targets.insert(format!("{around}.{own}")),
            _ => {}
        }
    }
    let is_down =
        wrappers == 1 && !config["target_parameters"].to_string().contains(GATE_AND_UP) && !is_joined;
    let gate_and_up = if is_joined { &["gate_proj", "up_proj"][..] } else { &[GATE_AND_UP] };
    let gate_and_up = gate_and_up.iter().filter(|_| wrappers > 0 && !is_down);
    let down = (wrappers == 2 || is_down).then_some(&"down_proj");
    targets.extend(gate_and_up.chain(down).map(|it| format!("experts.{it}")));
    if targets.is_empty() {
        return Err(
            "has no LoRA matrices in its adapter_model.safetensors; name the folder of a LoRA adapter".into(),
        );
    }
    let saved: Option<Vec<String>> =
        serde_json::from_value(config["modules_to_save"].clone()).map_err(|_| refuse("modules_to_save"))?;
    // PEFT takes any end of a module's path, and an entry that names no module of the model does nothing.
    let has = |module: &str| folder.described().any(|(name, ..)| name.split('.').any(|it| it == module));
    let is_saved = |module: &&str| [EMBEDDING, HEAD].contains(module) || has(module);
    let saved = saved.iter().flatten().filter_map(|it| it.rsplit('.').next()).filter(is_saved);
    let saved = BTreeSet::from_iter(saved.map(str::to_owned));
    let lora = LoraConfig {
        modules_to_save: saved.into_iter().collect(),
        rank,
        alpha: Some(alpha),
        targets: Some(targets.into_iter().collect()),
    };
    lora.validate().map(|()| lora).map_err(|error| format!("cannot be trained, since {error}; or {MERGE}"))
}
