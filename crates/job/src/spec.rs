//! The keys of a job file, and their defaults.

use std::collections::BTreeMap;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use trimtab_balance::BalanceConfig;
use trimtab_data::{DataConfig, Packing};
use trimtab_model::torch::TorchConfig;
use trimtab_model::weights::BaseModel;
use trimtab_model::{Family, LoraConfig, ModelConfig, OptimizerConfig};
use trimtab_numerics::{IntegerFactors, Precision, RowPrecision};

use crate::parse::apply_override;
use crate::{ForkPoint, InitConfig, Rules, SweepConfig, TokensPerStep};

/// A job file. Make one with [`JobSpec::parse`], which also checks it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct JobSpec {
    /// What people call the job. Several jobs may share a name.
    #[serde(default = "default_name")]
    pub name: String,
    /// Keys the initial weights, the order of the data and all other randomness.
    #[serde(default = "default_seed")]
    pub seed: u64,
    /// The last step. Steps count from 1.
    pub steps: u64,
    /// In a job file, passes over the data in place of `steps`. Binding turns it into those.
    pub epochs: Option<f64>,
    /// What `steps = 0` becomes: its one step changes no weight, and is there to hold the evaluation.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub only_evaluates: bool,
    /// Tokens in the global batch: a multiple of `model.seq_len`.
    pub tokens_per_step: TokensPerStep,
    /// Hosts wanted; without it, whoever starts the job chooses. Never changes the result.
    pub hosts: Option<usize>,
    /// The fewest hosts to go on with; see [`JobSpec::min_hosts`].
    pub min_hosts: Option<usize>,
    /// Higher goes first. Never changes the result.
    #[serde(default)]
    pub priority: i32,
    /// The changes of bits that it has got. Binding fills them in.
    #[serde(default)]
    pub rules: Rules,
    /// The model's sizes.
    #[serde(default)]
    pub model: ModelConfig,
    /// Adapters that are trained in place of the model.
    pub lora: Option<LoraConfig>,
    /// How the model in `model.code` is run.
    pub torch: Option<TorchConfig>,
    /// The optimizer and its schedule.
    #[serde(default)]
    pub optimizer: OptimizerConfig,
    /// The controller and the experts' capacity.
    #[serde(default)]
    pub balance: BalanceConfig,
    /// How tokens travel.
    #[serde(default)]
    pub exchange: ExchangeConfig,
    /// How the batch is cut, and how the hosts share it.
    #[serde(default)]
    pub parallelism: ParallelismConfig,
    /// How finely the model computes.
    #[serde(default)]
    pub numerics: NumericsConfig,
    /// How steps are saved.
    #[serde(default)]
    pub save: SaveConfig,
    /// What is trained on.
    pub data: DataConfig,
    /// When and on how much held-out loss is measured.
    #[serde(default)]
    pub eval: EvalConfig,
    /// How much of the work is computed twice.
    #[serde(default, skip_serializing_if = "ChecksConfig::is_default")]
    pub checks: ChecksConfig,
    /// What is done about outliers among the steps.
    #[serde(default, skip_serializing_if = "SpikesConfig::is_default")]
    pub spikes: SpikesConfig,
    /// The group that it is compared with. A fork leaves it.
    pub sweep: Option<SweepConfig>,
    /// Weights to start from; without it, they are drawn from the seed.
    pub init: Option<InitConfig>,
    /// What that folder declared beside its weights, for exports. Binding fills it in, and forks inherit it.
    pub base: Option<BaseModel>,
    /// The saved step that this job goes on from. Only [`Job::fork`](crate::Job::fork) sets it.
    pub fork: Option<ForkPoint>,
    /// By dotted key, what an earlier version saved this job with and this one no longer offers.
    #[serde(skip)]
    pub retired: toml::Table,
    /// The dotted keys that a job file with `[init]` has left out, and whose values only binding the job settles.
    #[serde(skip)]
    pub left_out: Vec<String>,
}

const USUAL_EPSILON: f64 = 1e-8;
/// The gradients of attention's queries and keys fall with the fourth power of smaller weights.
const USUAL_INIT_STD_MIN: f64 = 0.005;

fn default_name() -> String {
    "job".to_owned()
}

fn default_seed() -> u64 {
    1
}

impl JobSpec {
    /// The fewest hosts to go on with: `min_hosts`, or else `save.copies`, and at most `hosts`.
    pub fn min_hosts(&self) -> usize {
        self.min_hosts.unwrap_or(self.save.copies).min(self.hosts.unwrap_or(usize::MAX))
    }

    /// This spec with the keys that cannot change the result set to fixed values.
    pub fn result_keys(&self) -> Self {
        // What is harmless is blanked, so that a key added later counts unless someone says otherwise.
        let mut spec = Self {
            name: String::new(),
            hosts: None,
            min_hosts: None,
            priority: 0,
            rules: self.rules.of_result(),
            save: SaveConfig::default(),
            eval: EvalConfig::default(),
            base: None,
            sweep: None,
            checks: ChecksConfig::default(),
            torch: self.torch.as_ref().map(TorchConfig::result_keys),
            ..self.clone()
        };
        spec.balance.spill = true;
        spec.data.packing.take_if(|packing| *packing == Packing::Wrapped);
        (spec.data.truncated_share, spec.data.stop_tokens, spec.data.doubt) = (None, None, None);
        spec.model.family.take_if(|family| *family == Family::usual_for(self.model.gate));
        spec.model.frozen_in_f32.take_if(|weights| *weights == Default::default());
        spec.numerics = spec.numerics.without_plain_values();
        let ParallelismConfig { microbatch_tokens, partition_tokens, .. } = self.parallelism;
        spec.parallelism = ParallelismConfig { microbatch_tokens, partition_tokens, ..Default::default() };
        spec.paths_mut().for_each(|(_, path)| path.clear());
        spec.model.code.iter_mut().for_each(PathBuf::clear);
        spec
    }

    /// The first protocol whose processes can read all its keys, unless those of protocol 14 can.
    pub fn protocol_needed(&self) -> Option<u32> {
        let has_keys_of_protocol_16 = self.data.doubt.is_some()
            || self.only_evaluates
            || self.parallelism.whole_layers.is_some()
            || self.balance.steer.logits
            || self.probe().is_some_and(|probe| probe.routers_have_own_inputs)
            || self.balance.steer.slack > 0.0
            || self.lora.as_ref().is_some_and(|lora| !lora.modules_to_save.is_empty())
            || self.init.as_ref().is_some_and(|init| init.adapter.is_some())
            || self.base.as_ref().is_some_and(BaseModel::has_side_files)
            || self.base.iter().flat_map(|base| &base.adapted).any(|it| it.rope_scaling.is_some())
            || self.model.family.is_some_and(|family| family >= Family::Glm4MoeLite);
        let of_keys = has_keys_of_protocol_16.then_some(16).or(self.has_keys_of_protocol_15().then_some(15));
        of_keys.max(self.rules.protocol_needed().filter(|&protocol| protocol > 14))
    }

    fn has_keys_of_protocol_15(&self) -> bool {
        self.model.frozen_in_f32.is_some()
            || self.has_own_model_of_protocol_15()
            || self
                .data
                .position
                .as_ref()
                .is_some_and(|it| !it.left_sources.is_empty() || it.phases.is_some())
    }

    /// What the factors of matrix products are rounded to.
    pub fn factors(&self) -> Precision {
        let exact = self.exchange.precision == RowPrecision::F32;
        self.numerics.factors.unwrap_or(if exact { Precision::F32 } else { Precision::Int16 })
    }

    /// Whether weights are used as they are, and gradients are summed far more finely than training needs.
    pub fn rounds_nothing(&self) -> bool {
        self.factors() == Precision::F32
    }

    /// Whether working copies hold the weights as they are. Those of a user's own model do, because values that are
    /// rounded together may there be of any size, such as a mask of -1e9 beside RoPE's frequencies.
    pub fn has_exact_weights(&self) -> bool {
        self.rounds_nothing() || self.model.code.is_some()
    }

    /// Whether the optimizer may make a gradient's weakest directions as strong as any. Muon does, and a user's own may.
    pub fn may_magnify_rounding(&self) -> bool {
        self.optimizer.kind == trimtab_model::OptimizerKind::Muon
            || self.probe().is_some_and(|probe| probe.has_own_optimizer)
    }

    /// Whether the optimizer makes full updates of gradients below AdamW's usual epsilon.
    pub fn small_gradients_count(&self) -> bool {
        self.may_magnify_rounding() || self.optimizer.eps < USUAL_EPSILON
    }

    /// Whether small gradients count, and the weights are small or of a size that no key gives.
    pub(crate) fn expects_tiny_gradients(&self) -> bool {
        let is_drawn = self.model.code.is_none() && self.init.is_none() && self.fork.is_none();
        self.small_gradients_count() && (!is_drawn || self.model.init_std < USUAL_INIT_STD_MIN)
    }

    /// The folders that the job reads, each with its key.
    pub fn paths_mut(&mut self) -> impl Iterator<Item = (&'static str, &mut PathBuf)> {
        let (init, adapter) = self.init.as_mut().map(|init| (&mut init.path, init.adapter.as_mut())).unzip();
        let sets = self.eval.sets.values_mut().map(|path| ("eval.sets", path));
        [("data.path", &mut self.data.path)]
            .into_iter()
            .chain(init.map(|path| ("init.path", path)))
            .chain(adapter.flatten().map(|path| ("init.adapter", path)))
            .chain(sets)
    }

    /// The spec as it is saved. [`JobSpec::parse_saved`] gives it back.
    pub fn to_toml(&self) -> String {
        if self.retired.is_empty() && !self.rules.has_keys() {
            return toml::to_string(self).expect("a checked spec holds only values that TOML has");
        }
        // They go back to their places, where the version that had them still finds them.
        let mut table = self.to_current_table();
        for (key, value) in &self.retired {
            apply_override(&mut table, &format!("{key}={value}")).expect("it was read from there");
        }
        table.to_string()
    }
}

/// The `[exchange]` section.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ExchangeConfig {
    /// What rows are rounded to on their way to and from experts, whether they travel or stay.
    pub precision: RowPrecision,
}

/// The `[parallelism]` section. Whatever is left out is chosen by cost. Only the first two keys change the result.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ParallelismConfig {
    /// About how many tokens visit the experts together.
    pub microbatch_tokens: Option<usize>,
    /// The fewest tokens that are routed independently of the rest of the batch.
    pub partition_tokens: Option<usize>,
    /// About how many hosts share one replica of the experts.
    pub expert_parallel_size: Option<usize>,
    /// Into about how many runs of layers a replica group is cut.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub pipeline_stages: Option<usize>,
    /// Whether each host holds all experts of its layers, so that only hidden states travel.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub whole_layers: Option<bool>,
    /// Microbatches that a replica group works on at once.
    pub microbatches_in_flight: Option<usize>,
    /// Whether activations are recomputed in the backward pass.
    // It saves the memory of the activations, and costs a second forward pass. Neither was measured for this key alone.
    // It is off unless the job would not fit otherwise. Set it if a host runs out of memory although the estimate fits.
    // No journal entry weighs the key; journal/decisions/step/planning-for-memory.md has the plans.
    pub recompute: Option<bool>,
}

/// The `[numerics]` section.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NumericsConfig {
    /// Overrides [`JobSpec::factors`].
    // `bf16` is faster on the portable path, and `f32` rounds nothing. They are off because integers made the passes
    // 1.36 times as fast as bfloat16 on a Zen 3, and are more exact than that. Choose `bf16` on ARM or without AVX2,
    // and `f32` to compare with another trainer. See journal/decisions/arithmetic/integer-products.md.
    pub factors: Option<Precision>,
    /// The factors of both backward products of attention's projections, the MLPs and the experts.
    pub backward_factors: Option<IntegerFactors>,
    /// The factors of the head's forward product.
    // `int7` makes that product about 1.7 times as fast. It is off because no study has trained with it, and it raises the
    // loss that a trained model reports by about 0.2%. Turn it on where the vocabulary is large for the model, and compare
    // the exports. See journal/decisions/arithmetic/forward-products-of-bytes.md.
    pub logit_factors: Option<IntegerFactors>,
    /// The factors of the forward products of attention's projections, the MLPs and the experts.
    // `int7` makes those products about 1.7 times as fast. It is off because it raises a trained model's loss by over 1%, and
    // has not been through the study. Try it when training from scratch. See journal/decisions/arithmetic/forward-products-of-bytes.md.
    pub forward_factors: Option<IntegerFactors>,
    /// About how many words of each token the head's backward pass takes. With 0 it takes them all.
    pub head_samples: Option<usize>,
}

/// The `[save]` section. Never changes the result.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SaveConfig {
    /// Hosts that hold each part of a step before it counts as saved.
    pub copies: usize,
    /// The job stalls while the hosts that could keep its copies are in fewer racks than this.
    // No saved step is then lost with one rack, even just after another has returned. The leader's default is 2 with three
    // racks or more, and otherwise 1, since a pool of two would stand still whenever either is away. Set it to 2 there if racks
    // are lost with their disks. See journal/decisions/saving/repair-at-once.md.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub min_racks: Option<usize>,
    /// Save every step that is a multiple of this, every kept step, and the last.
    // Skipping saves gains what saving costs, which was nothing measurable for tide at 262,144 tokens a step, and 35%
    // and 57% of the processor time of two jobs with small batches. It is off because a fault then costs up to this
    // many steps. Raise it when `--dry-run` advises that. See journal/decisions/saving/save-interval.md.
    pub every: u64,
    /// Also keep every step that is a multiple of this, for export; 0 keeps only the newest.
    // Kept steps can be exported and forked later. That is no gain in speed, and none was measured. It is off because
    // each takes a whole checkpoint's disk space until the job is deleted. Set it if you may want to go back. No
    // journal entry weighs it; journal/decisions/saving/forks.md says how such steps are used.
    pub keep_every: u64,
    /// Saves from one snapshot of a chunk to the next. Those between store only its gradients, so 1 keeps no log.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub snapshot_every: Option<u64>,
    /// Overrides [`SaveConfig::rollback_share`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub rollback_share: Option<f64>,
}

impl SaveConfig {
    /// The part of each disk's free space that may go to the steps which are kept in case the loss spikes.
    pub fn rollback_share(&self) -> f64 {
        self.rollback_share.unwrap_or(0.25)
    }

    /// The first step after `step` that is saved, in a job of `steps`.
    pub fn next_after(&self, step: u64, steps: u64) -> u64 {
        let next_multiple = |interval| (step + 1).checked_next_multiple_of(interval).unwrap_or(steps);
        next_multiple(self.every).min(next_multiple(self.keep_every)).min(steps).max(step + 1)
    }

    /// The mean number of steps from one save to the next. Kept steps are saved too, so those differ.
    pub fn mean_interval_steps(&self) -> f64 {
        let (mut divisor, mut rest) = (self.every, self.keep_every);
        while rest > 0 {
            (divisor, rest) = (rest, divisor % rest);
        }
        let (every, keep_every) = (self.every as f64, self.keep_every as f64);
        if self.keep_every == 0 { every } else { every * keep_every / (every + keep_every - divisor as f64) }
    }

    /// Whether `step` stays after later ones are saved.
    pub fn keeps(&self, step: u64) -> bool {
        self.keep_every > 0 && step.is_multiple_of(self.keep_every)
    }
}

impl Default for SaveConfig {
    fn default() -> Self {
        Self {
            copies: 2,
            min_racks: None,
            every: 1,
            keep_every: 0,
            snapshot_every: None,
            rollback_share: None,
        }
    }
}

/// The `[eval]` section. Never changes the result.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct EvalConfig {
    /// Steps between evaluations; 0 evaluates only at the last.
    pub every: u64,
    /// The size of the held-out sample, over all sources.
    pub tokens: usize,
    /// Further data sets by name, each of which gives a held-out sample of that size.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub sets: BTreeMap<String, PathBuf>,
    /// Binding fills in their digests.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub digests: BTreeMap<String, String>,
}

impl EvalConfig {
    /// Whether held-out loss is measured after `step`, in a job of `steps`.
    pub fn is_due(&self, step: u64, steps: u64) -> bool {
        step == steps || (self.every > 0 && step.is_multiple_of(self.every))
    }
}

impl Default for EvalConfig {
    fn default() -> Self {
        Self { every: 100, tokens: 65_536, sets: BTreeMap::new(), digests: BTreeMap::new() }
    }
}

/// The `[spikes]` section.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SpikesConfig {
    /// A step makes no update if its loss or its gradient's norm is so many standard deviations above the recent ones.
    // It keeps a bad batch out of the weights, with no rollback. It is off because it changes the result, and may skip a
    // few sound steps. Set it to 6 for long runs on data that nobody has read. See journal/decisions/step/loss-spikes.md.
    pub skip_above: Option<f64>,
}

impl SpikesConfig {
    fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

/// The `[checks]` section. Never changes the result.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ChecksConfig {
    /// One unit of work in so many is computed again on another host.
    // With 1, every error within a unit is found, also outside the integer products and in a user's own model. That is
    // off because it doubles the arithmetic. Turn it on for machines that you have reason to distrust. See
    // journal/decisions/arithmetic/silent-data-corruption.md.
    pub one_in: u64,
}

impl ChecksConfig {
    fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

impl Default for ChecksConfig {
    fn default() -> Self {
        Self { one_in: 64 }
    }
}
