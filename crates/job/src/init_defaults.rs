//! The keys that a job file leaves to its `init.path`: the model and its engine, and settings that suit trained weights.
//!
//! Invariants:
//! - A key that the job file names is never changed.
//! - A client fills in what it can, and leaves the rest out of what it submits, for a server that sees the folder.
//! - A job that began before there were defaults for tuning keeps those of pre-training when its job file is submitted again.
//!   It is known by having no `base`. Any other job has such a value only because its user named it.

use std::path::Path;

use serde_json::Value as Json;
use toml::{Table, Value};
use trimtab_balance::{BalanceConfig, ControllerKind};
use trimtab_model::torch::{STOCK_CODE, stock_config};
use trimtab_model::weights::check_needs_no_code;
use trimtab_model::{Family, LoraConfig, ModelConfig, OptimizerConfig, hugging_face};

use crate::{JobError, JobSpec};

/// The default of TRL's trainer for supervised fine-tuning. That of pre-training undoes much of what a model has learned.
const TUNING_RATE: f64 = 2e-5;
/// Adapters start at zero and are few, so they need a higher one.
const ADAPTER_RATE: f64 = 2e-4;

/// The `init.path` of a job file that has not been checked yet.
pub(crate) fn named_folder(job: &Table) -> Option<&Path> {
    job.get("init")?.get("path")?.as_str().map(Path::new)
}

/// Its `init.adapter`.
pub(crate) fn named_adapter(job: &Table) -> Option<&Path> {
    job.get("init")?.get("adapter")?.as_str().map(Path::new)
}

/// Adds the keys of `lora` that a job file with an `init.adapter` leaves out.
pub(crate) fn fill_in_lora(job: &mut Table, lora: &LoraConfig) {
    for (key, value) in Table::try_from(lora).expect("it has been checked") {
        set_default(job, "lora", &key, value);
    }
}

/// Adds to a job file that has an `init.path`. `config` is that folder's `config.json`, if this machine can read it.
/// Returns the job's [`JobSpec::left_out`].
pub(crate) fn fill_in(job: &mut Table, config: Option<Json>) -> Result<Vec<String>, JobError> {
    let mut left_out = Vec::new();
    // A trained router's choices are a part of what the model has learned, so nothing overrides them.
    let is_unsteered =
        job.get("balance").and_then(|it| it.get("controller")).is_none_or(|it| it.as_str() == Some("none"));
    let rate = if job.contains_key("lora") { ADAPTER_RATE } else { TUNING_RATE };
    let tuning = [("optimizer", "lr", rate.into()), ("balance", "controller", "none".into())];
    let capacity = is_unsteered.then(|| ("balance", "capacity_factor", f64::INFINITY.into()));
    for (section, key, value) in tuning.into_iter().chain(capacity) {
        left_out.extend(set_default(job, section, key, value));
    }

    let code = job.get("model").and_then(|model| model.get("code"));
    match (config, code.map(Value::as_str)) {
        (None, None) => {
            let all = Table::try_from(ModelConfig::default()).expect("the defaults are TOML");
            let is_unnamed = |key: &&String| job.get("model").is_none_or(|model| model.get(key).is_none());
            left_out.extend(all.keys().filter(is_unnamed).map(|key| format!("model.{key}")));
        }
        (Some(config), None) if is_for_the_built_in_engine(&config) => {
            for (key, value) in built_in_keys(&config)? {
                left_out.extend(set_default(job, "model", &key, value).filter(|_| key == "init_std"));
            }
        }
        (Some(config), None | Some(Some(STOCK_CODE))) => {
            stock_keys(config)?
                .into_iter()
                .for_each(|(key, value)| drop(set_default(job, "model", &key, value)));
        }
        _ => {}
    }
    Ok(left_out)
}

/// Returns the dotted key, unless the job has it already.
fn set_default(job: &mut Table, section: &str, key: &str, value: Value) -> Option<String> {
    let keys = job.entry(section).or_insert_with(|| Table::new().into()).as_table_mut()?;
    (!keys.contains_key(key)).then(|| {
        keys.insert(key.into(), value);
        format!("{section}.{key}")
    })
}

/// A file that names no class at all gets that engine's complaint, unless it comes with code.
fn is_for_the_built_in_engine(config: &Json) -> bool {
    config["model_type"].as_str().map_or(config["trimtab"].is_null(), |name| Family::named(name).is_some())
}

/// The length of sequences is the job's own.
pub(crate) fn built_in_keys(config: &Json) -> Result<Table, JobError> {
    let (model, vocab) = hugging_face::parse_config(config)
        .map_err(|error| JobError::key("init.path", format!("cannot be used: {error}")))?;
    let mut keys =
        Table::try_from(ModelConfig { vocab: Some(vocab), ..model }).expect("sizes that fit in 32 bits");
    keys.remove("seq_len");
    Ok(keys)
}

/// The keys with which the PyTorch engine builds the class that `config` names.
fn stock_keys(config: Json) -> Result<Table, JobError> {
    check_needs_no_code(&config).map_err(|problem| JobError::key("init.path", problem))?;
    hugging_face::check_quantization(&config)
        .map_err(|error| JobError::key("init.path", format!("cannot be used: {error}")))?;
    let vocab = [&config, &config["text_config"]].into_iter().find_map(|keys| keys["vocab_size"].as_i64());
    let args = Table::from_iter([("config_json".into(), stock_config(config).into())]);
    let keys = [("code".into(), STOCK_CODE.into()), ("args".into(), args.into())];
    Ok(keys.into_iter().chain(vocab.map(|rows| ("vocab".into(), rows.into()))).collect())
}

impl JobSpec {
    /// This spec, and each that has the defaults of pre-training in place of some of those for tuning.
    pub(crate) fn with_defaults_of_pre_training(&self) -> Vec<Self> {
        let usual =
            Self { optimizer: Default::default(), balance: Default::default(), base: None, ..self.clone() };
        let mut specs = vec![self.clone()];
        for (key, is_for_tuning) in [
            ("optimizer.lr", self.optimizer.lr == TUNING_RATE),
            ("balance.controller", self.balance.controller == ControllerKind::None),
            ("balance.capacity_factor", self.balance.capacity_factor.is_infinite()),
        ] {
            for mut spec in specs.clone().into_iter().filter(|_| is_for_tuning && self.init.is_some()) {
                (spec.left_out, spec.base) = (vec![key.into()], None);
                spec.settle_left_out(Some(&usual));
                specs.push(spec);
            }
        }
        specs
    }

    /// Settles the keys that were left out, for a job that goes on with `earlier` if there is one.
    pub(crate) fn settle_left_out(&mut self, earlier: Option<&Self>) {
        fn keep<T: PartialEq>(value: &mut T, earlier: T, of_pre_training: T) {
            if earlier == of_pre_training {
                *value = earlier;
            }
        }
        let (left_out, usual) = (std::mem::take(&mut self.left_out), BalanceConfig::default());
        let Some(Self { optimizer, balance, model, base: None, .. }) = earlier else { return };
        for key in left_out {
            match key.as_str() {
                "optimizer.lr" => keep(&mut self.optimizer.lr, optimizer.lr, OptimizerConfig::default().lr),
                "balance.controller" => {
                    keep(&mut self.balance.controller, balance.controller, usual.controller)
                }
                "balance.capacity_factor" => {
                    keep(&mut self.balance.capacity_factor, balance.capacity_factor, usual.capacity_factor)
                }
                "model.init_std" => {
                    keep(&mut self.model.init_std, model.init_std, ModelConfig::default().init_std)
                }
                _ => {}
            }
        }
    }
}
