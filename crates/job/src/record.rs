//! What users see of a step. Field names are part of the public interface: add, never rename.
//!
//! No field is skipped or flattened, so a record travels in postcard as well as in JSON.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::Spike;

/// One saved step, as `run --json` and `steps --json` print it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct StepRecord {
    /// Counts from 1.
    pub step: u64,
    /// Unix time in seconds. The saver fills it in.
    pub saved_at: f64,
    /// How long the step waited for the next one that `save.every` saves; 0 for that one. The saver fills it in.
    #[serde(default)]
    pub save_delay_seconds: f64,
    /// Covers weights, optimizer state, biases, controller state and data position. The saver fills it in.
    pub digest: String,
    /// Tokens in the step's batch.
    pub tokens: u64,
    /// Mean cross-entropy of the batch, in nats, without any balance term or term of `add_loss`.
    pub loss: f64,
    /// Held-out loss weighted by the mixture in force, on steps that evaluate.
    pub heldout_loss: Option<f64>,
    /// Routing figures of each layer.
    pub layers: Vec<LayerRecord>,
    /// Held-out loss of each source; empty on steps that do not evaluate.
    pub heldout_by_source: BTreeMap<String, f64>,
    /// Held-out loss of each of `eval.sets`, with its sources weighted by their sizes; empty on steps that do not evaluate.
    #[serde(default)]
    pub heldout_by_set: BTreeMap<String, f64>,
    /// The learning rate that the step applied.
    pub learning_rate: f64,
    /// Norm of the whole gradient, before clipping.
    pub gradient_norm: f64,
    /// Tokens and drops of each data source in the batch.
    pub sources: BTreeMap<String, SourceRecord>,
    /// Each host's measured speed over the median host's, smoothed; keyed by process id.
    pub host_speed: BTreeMap<String, f32>,
    /// Where the step's time went: the mean over its hosts.
    pub seconds: Breakdown,
    /// Bytes that the step's hosts sent each other, saving aside.
    pub bytes_sent: u64,
    /// If a fault interrupted the step, the microbatches that had to be computed afterwards.
    #[serde(default)]
    pub recomputed_microbatches: u64,
    /// By layer, the part of a host's `host_load` that it took over finished from hosts that left within the step. Usually empty.
    #[serde(default)]
    pub inherited_load: BTreeMap<String, Vec<u64>>,
    /// What a model of the user's own gave to `log_metric` and `add_loss`: the mean over the step's tokens, by name.
    /// Null if it is not finite.
    #[serde(default)]
    pub metrics: BTreeMap<String, Option<f64>>,
    /// The latest spike of the loss, up to this step.
    #[serde(default)]
    pub spike: Option<Spike>,
    /// Whether `spikes.skip_above` left the weights and the optimizer's state as they were.
    #[serde(default)]
    pub update_skipped: bool,
}

impl StepRecord {
    /// When the step had been computed and checked, in Unix seconds. A job's speed is measured between these.
    pub fn finished_at(&self) -> f64 {
        self.saved_at - self.save_delay_seconds
    }

    /// Assignments of a token to an expert, over all layers, before capacity.
    pub fn assignments(&self) -> u64 {
        self.layers.iter().flat_map(|layer| &layer.demand).sum()
    }

    /// Assignments dropped, over all layers.
    pub fn dropped(&self) -> u64 {
        self.layers.iter().map(|layer| layer.dropped).sum()
    }

    /// The share of assignments dropped, from 0 to 1.
    pub fn dropped_share(&self) -> f64 {
        self.dropped() as f64 / self.assignments().max(1) as f64
    }

    /// The share of assignments rerouted, from 0 to 1.
    pub fn rerouted_share(&self) -> f64 {
        self.layers.iter().map(|layer| layer.rerouted).sum::<u64>() as f64 / self.assignments().max(1) as f64
    }

    /// The busiest host's load in all layers together, over the mean.
    pub fn busiest_host(&self) -> f64 {
        let mut loads = BTreeMap::<&str, u64>::new();
        for (host, load) in self.layers.iter().flat_map(|layer| &layer.host_load) {
            *loads.entry(host).or_default() += load;
        }
        peak_over_mean(loads.values()).max(1.0)
    }

    /// The same in the worst single layer. It means nothing in a pipeline, whose hosts have only some layers.
    pub fn busiest_host_in_a_layer(&self) -> f64 {
        self.layers.iter().map(|layer| peak_over_mean(layer.host_load.values())).fold(1.0, f64::max)
    }

    /// The hottest expert's demand over its share, in the worst layer.
    pub fn hottest_expert(&self) -> f64 {
        self.layers.iter().map(|layer| peak_over_mean(layer.demand.iter())).fold(1.0, f64::max)
    }
}

fn peak_over_mean<'a>(loads: impl ExactSizeIterator<Item = &'a u64>) -> f64 {
    let count = loads.len() as f64;
    let (peak, total) = loads.fold((0, 0), |(peak, total), &load| (load.max(peak), total + load));
    peak as f64 * count / total.max(1) as f64
}

/// How far one host has come within a step.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StepProgress {
    /// 0 until it has begun one.
    pub step: u64,
    /// Its work in that step, in parts of about equal length. A host with only a pipeline's head counts none.
    pub parts: u64,
    /// Those that it has computed.
    pub parts_done: u64,
    /// Whether it has only some of the layers.
    pub is_pipelined: bool,
}

/// One layer of a step: `sum(demand) = tokens * top_k = sum(host_load) + dropped`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct LayerRecord {
    /// Each expert's assignments before capacity and rerouting.
    pub demand: Vec<u64>,
    /// Assignments that no expert processed.
    pub dropped: u64,
    /// Assignments that went to another expert, because the one that they chose was full.
    #[serde(default)]
    pub rerouted: u64,
    /// Assignments that each host processed, as counted by that host, and its `inherited_load`; keyed by process id.
    pub host_load: BTreeMap<String, u64>,
    /// Assignments that the router would not have made without the bias.
    pub overridden: u64,
    /// Assignments processed by a host that holds no replica of their expert.
    pub spilled: u64,
    /// Each expert's saved bias in ten-thousandths, rounded: for plots. An export has the exact values.
    pub bias_e4: Vec<i32>,
    /// For each source, each expert's assignments in the held-out sample; empty on steps that do not evaluate.
    #[serde(default)]
    pub demand_by_source: BTreeMap<String, Vec<u64>>,
}

/// One data source's part in a step.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct SourceRecord {
    /// Tokens of the batch that came from this source.
    pub tokens: u64,
    /// Assignments of those tokens that were dropped, over all layers.
    pub dropped: u64,
}

/// Wall-clock seconds of a host's mean compute thread, by kind of work. Every moment of a step falls under exactly one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(default)]
pub struct Breakdown {
    /// Embedding, attention, combine and head, with their backward passes.
    pub dense: f64,
    /// Router scores and top-k.
    pub routing: f64,
    /// The controller's updates, capacity and the spill plan.
    pub steering: f64,
    /// The experts, forward and backward.
    pub experts: f64,
    /// Laying tokens, weights and gradients out for the wire, and the process's own share of moving bytes.
    pub exchange: f64,
    /// The gradient's norm, the update, and the checksums and hashes of the state.
    pub optimizer: f64,
    /// Computing a sample of another host's units again, and verifying the weights in use.
    #[serde(default)]
    pub checking: f64,
    /// Waiting for earlier steps to be saved.
    pub saving: f64,
    /// Held-out evaluation.
    pub evaluation: f64,
    /// No task was ready, and the machine had an idle core.
    pub waiting: f64,
    /// The machine's cores were taken by the kernel, by other processes or by the hypervisor.
    pub kernel: f64,
}

impl Breakdown {
    /// Each kind of work with its name, in the order of the fields.
    pub fn parts(&self) -> [(&'static str, f64); 11] {
        [
            ("dense", self.dense),
            ("routing", self.routing),
            ("steering", self.steering),
            ("experts", self.experts),
            ("exchange", self.exchange),
            ("optimizer", self.optimizer),
            ("checking", self.checking),
            ("saving", self.saving),
            ("evaluation", self.evaluation),
            ("waiting", self.waiting),
            ("kernel", self.kernel),
        ]
    }

    /// The same kinds in the same order as [`Self::parts`].
    pub fn parts_mut(&mut self) -> [&mut f64; 11] {
        let Self {
            dense,
            routing,
            steering,
            experts,
            exchange,
            optimizer,
            checking,
            saving,
            evaluation,
            waiting,
            kernel,
        } = self;
        [
            dense, routing, steering, experts, exchange, optimizer, checking, saving, evaluation, waiting,
            kernel,
        ]
    }

    /// The mean over hosts, to the microsecond.
    pub fn mean<'a>(hosts: impl ExactSizeIterator<Item = &'a Self> + Clone) -> Self {
        let mut mean = Self::default();
        for (index, part) in mean.parts_mut().into_iter().enumerate() {
            let sum: f64 = hosts.clone().map(|host| host.parts()[index].1).sum();
            *part = (sum / hosts.len() as f64 * 1e6).round() / 1e6;
        }
        mean
    }

    /// The whole step.
    pub fn total(&self) -> f64 {
        self.parts().iter().map(|(_, seconds)| seconds).sum()
    }
}
