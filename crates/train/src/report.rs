//! Each host's report of a step, and the token accounting that a step must pass before it is saved.
//!
//! A step passes only if, in every layer, what senders routed is exactly what experts processed plus what the
//! drop log lists as dropped, forward and backward, and if all hosts hold the same replicated state. Dropped and
//! rerouted assignments are counted from the same records that are published, so the counts cannot differ from them.
//! Where microbatches are dealt, each must also be in the gradient sums of exactly one replica of each layer.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use trimtab_balance::{LayerAssignments, LogRecord, decode_log, encode_log, visit_log};
use trimtab_job::{Breakdown, Job, LayerRecord, SourceRecord, StepRecord};
use trimtab_model::MetricSums;

use super::TrainError;
use crate::dealing::Units;

/// What all hosts know of a step, and know alike.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StepSummary {
    /// Complete but for what only single hosts know.
    pub(super) record: StepRecord,
    pub(super) source_names: Vec<String>,
    /// By rank.
    pub(super) speeds: Vec<f64>,
    /// Whether the microbatches were dealt, and so the reports must list them.
    pub(super) is_dealt: bool,
}

/// What one host alone knows of a step.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HostReport {
    pub(super) step: u64,
    /// By layer. `dropped` counts only the records that have been taken out of `drops`.
    pub(super) assignments: Vec<LayerAssignments>,
    /// By layer: the rows that it computed with borrowed weights.
    pub(super) spilled: Vec<u64>,
    /// By layer: the rows that it computed. `assignments` has those of the parts that it has adopted in place of its own earlier ones.
    pub(super) loads: Vec<u64>,
    pub(super) units: Units,
    /// The encoded records of this host's dropped and rerouted assignments.
    pub(super) drops: Bytes,
    pub(super) sources: Vec<SourceRecord>,
    pub(super) metrics: MetricSums,
    pub(super) replica_hash: blake3::Hash,
    /// The first of this host's expert tensors that the update left not finite, with its chunk.
    pub(super) not_finite: Option<(u32, String)>,
    pub(super) seconds: Breakdown,
    pub(super) bytes_sent: u64,
}

impl StepSummary {
    /// For a step that a fault has interrupted.
    pub fn note_recomputed(&mut self, microbatches: usize) {
        self.record.recomputed_microbatches = microbatches as u64;
    }
}

impl HostReport {
    /// The size of this host's encoded drop records.
    pub fn drop_bytes(&self) -> usize {
        self.drops.len()
    }

    /// Takes out the encoded drop records, for the host to keep itself, and adds them to its token accounting.
    /// Also returns how many of them are of drops, and how many of rerouted assignments.
    pub fn take_drops(&mut self) -> Result<(Bytes, [u64; 2]), TrainError> {
        let encoded = std::mem::replace(&mut self.drops, encode_log(Vec::new()).into());
        let (mut counts, refused) = ([0; 2], |why| TrainError::Refused(format!("{why}")));
        visit_log(self.step, &encoded, |record| {
            counts[usize::from(record.rerouted().is_some())] += 1;
            self.assignments.get_mut(record.assignment().0 as usize).map(|layer| layer.add_logged(record))
        })
        .map_err(refused)?;
        Ok((encoded, counts))
    }
}

/// Checks a step against every host's report, given in order of rank with the hosts' ids.
///
/// Returns the step's record, whose `digest` and `saved_at` are left to the saver, and the encoded drop
/// records that were left in the reports.
pub fn check_step(
    job: &Job,
    summary: StepSummary,
    host_ids: &[String],
    reports: Vec<HostReport>,
) -> Result<(StepRecord, Bytes), TrainError> {
    let StepSummary { mut record, source_names, speeds, is_dealt } = summary;
    let step = record.step;
    let belongs = |report: &HostReport| {
        report.step == step && [report.assignments.len(), report.loads.len()] == [record.layers.len(); 2]
    };
    if reports.len() != speeds.len() || host_ids.len() != speeds.len() || !reports.iter().all(belongs) {
        return Err(TrainError::Refused(format!("not every host has reported on step {step}")));
    }
    if is_dealt {
        let (units, layout) = (reports.iter().map(|report| &report.units), job.spec.batch_layout_at(step));
        Units::check(&job.description(), layout.microbatches, units).map_err(TrainError::Refused)?;
    }
    let mut drops = Vec::new();
    for report in &reports {
        drops.extend(read_drop_log(step, &report.drops)?);
    }
    let room = room_below_the_mean(&reports);
    for (layer, figures) in record.layers.iter_mut().enumerate() {
        let assignments = job.spec.tokens_at(step) as u64 * job.spec.model.top_k as u64;
        check_layer(layer, figures, assignments, &reports, &drops)
            .map_err(|problem| TrainError::Refused(format!("in layer {layer}, {problem}")))?;
        figures.spilled = reports.iter().filter_map(|report| report.spilled.get(layer)).sum();
        figures.host_load = by_name(host_ids, host_loads(&reports, &room, layer));
    }
    for (id, report) in host_ids.iter().zip(&reports) {
        let inherited = record.layers.iter().zip(&report.loads).map(|(it, own)| it.host_load[id] - own);
        if inherited.clone().any(|rows| rows > 0) {
            record.inherited_load.insert(id.clone(), inherited.collect());
        }
    }
    check_replicas(host_ids, &Vec::from_iter(reports.iter().map(|report| report.replica_hash)))?;
    if let Some((_, tensor)) = reports.iter().filter_map(|report| report.not_finite.clone()).min() {
        return Err(TrainError::Diverged { step, tensor });
    }

    let mut sources = vec![SourceRecord::default(); source_names.len()];
    for (source, part) in reports.iter().flat_map(|report| report.sources.iter().enumerate()) {
        sources[source].tokens += part.tokens;
        sources[source].dropped += part.dropped;
    }
    record.sources = by_name(&source_names, sources);
    let mut metrics = MetricSums::default();
    reports.iter().for_each(|report| metrics.merge(&report.metrics));
    record.metrics = metrics.means();
    record.host_speed =
        by_name(host_ids, speeds.iter().map(|speed| ((speed * 100.0).round() / 100.0) as f32));
    record.seconds = Breakdown::mean(reports.iter().map(|report| &report.seconds));
    record.bytes_sent = reports.iter().map(|report| report.bytes_sent).sum();
    Ok((record, encode_log(drops).into()))
}

/// How many rows each host lacks to the mean over all layers.
fn room_below_the_mean(reports: &[HostReport]) -> Vec<u64> {
    let rows: u64 = reports.iter().flat_map(|it| &it.assignments).map(|it| it.forward.count as u64).sum();
    let mean = rows.div_ceil(reports.len() as u64);
    reports.iter().map(|report| mean.saturating_sub(report.loads.iter().sum())).collect()
}

/// Each host's rows in a layer. Those of hosts that left within the step count for the hosts that took their places, which
/// are the ones with `room`.
fn host_loads(reports: &[HostReport], room: &[u64], layer: usize) -> Vec<u64> {
    let rows: u64 = reports.iter().map(|it| it.assignments[layer].forward.count as u64).sum();
    let mut orphaned = rows.saturating_sub(reports.iter().map(|it| it.loads[layer]).sum());
    let mut room_left: u64 = room.iter().sum();
    let load = |(report, &room): (&HostReport, &u64)| {
        let share = (u128::from(orphaned) * u128::from(room) / u128::from(room_left.max(1))) as u64;
        (orphaned, room_left) = (orphaned - share, room_left - room);
        report.loads[layer] + share
    };
    reports.iter().zip(room).map(load).collect()
}

/// Decodes the drop log that [`check_step`] gave for `step`. Each kind of record is in order of layer, token and expert.
pub fn read_drop_log(step: u64, bytes: &[u8]) -> Result<Vec<LogRecord>, TrainError> {
    decode_log(step, bytes).map_err(|error| TrainError::BadChunk(format!("in step {step}, {error}")))
}

pub(super) fn by_name<T>(names: &[String], values: impl IntoIterator<Item = T>) -> BTreeMap<String, T> {
    names.iter().cloned().zip(values).collect()
}

/// Fails unless all hosts have the same hash, naming one that differs from a majority if there is one.
fn check_replicas(host_ids: &[String], hashes: &[blake3::Hash]) -> Result<(), TrainError> {
    let Some(other) = hashes.iter().position(|hash| *hash != hashes[0]) else { return Ok(()) };
    let is_outvoted = |hash| 2 * hashes.iter().filter(|&other| other == hash).count() <= hashes.len();
    match hashes.iter().position(is_outvoted) {
        Some(rank) if !hashes.iter().all(is_outvoted) => {
            Err(TrainError::Corrupt { rank, what: "its replica of the dense weights and biases".into() })
        }
        _ => Err(TrainError::Refused(format!(
            "{} and {} hold different dense weights or biases",
            host_ids[0], host_ids[other]
        ))),
    }
}

fn check_layer(
    layer: usize,
    figures: &LayerRecord,
    assignments: u64,
    reports: &[HostReport],
    drops: &[LogRecord],
) -> Result<(), String> {
    let mut sum = LayerAssignments::default();
    reports.iter().for_each(|report| sum.merge(&report.assignments[layer]));
    drops
        .iter()
        .filter(|record| record.assignment().0 as usize == layer)
        .for_each(|&record| sum.add_logged(record));
    sum.check().map_err(|error| error.to_string())?;
    let counted = [sum.routed.count as u64, sum.routed.count as u64, sum.dropped.count as u64, sum.rerouted];
    if counted != [assignments, figures.demand.iter().sum(), figures.dropped, figures.rerouted] {
        return Err("the token accounting differs from the counts that the hosts exchanged".to_owned());
    }
    Ok(())
}
