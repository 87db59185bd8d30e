//! Reduces any number of step records to a few hundred points for plotting.
//!
//! No step is skipped, so one bad step in 100,000 still shows as a peak. When there are too many points,
//! neighbours are merged in pairs, so memory does not grow with the job.
//!
//! A [`Span`] is saved with each sealed file. If you change its fields, raise `SUMMARY_FORMAT` in `sealed.rs`.

mod changes;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trimtab_job::StepRecord;
use trimtab_model::METRICS_MAX;
use utoipa::ToSchema;

use self::changes::{Changes, keep_last};

/// In a bucket, the losses of `eval.sets` lie among those of the sources, under names that no source can have. Summaries
/// that were saved without them therefore stay readable.
const SET_PREFIX: &str = "set:";
/// About the width of a plot in pixels.
const POINTS_MAX: usize = 400;
const HEAT_ROWS_MAX: usize = 256;
const RECOVERIES_MAX: usize = 100;
/// A wait between two saves is a recovery if it is longer than twice the work of either step, plus this.
const RECOVERY_SLACK_SECONDS: f64 = 1.5;

/// A run of saved steps, summarised for plotting.
#[derive(Clone, Serialize, ToSchema)]
pub struct Timeline {
    /// The first step.
    pub from_step: u64,
    /// The last step summarised so far. If it is short of what was asked for, ask again.
    pub to_step: u64,
    /// Steps in a usual point. Each point says which it has.
    pub steps_per_point: u64,
    /// In order.
    pub points: Vec<Point>,
    /// Layers in the model.
    pub layers: usize,
    /// Experts in a layer.
    pub experts: usize,
    /// A row of a heat map shows the most extreme of this many consecutive experts.
    pub experts_per_row: usize,
    /// For each point and row of the chosen layer: mean demand, in percent of an even share.
    pub demand_percent: Vec<Vec<i32>>,
    /// For each point and row of the chosen layer: the bias at the point's last step, in ten-thousandths.
    pub bias_e4: Vec<Vec<i32>>,
    /// The newest hundred, oldest first.
    pub recoveries: Vec<Interruption>,
}

/// Consecutive steps.
#[derive(Clone, Serialize, ToSchema)]
pub struct Point {
    /// The first of them.
    pub first_step: u64,
    /// The last of them.
    pub last_step: u64,
    /// Mean training loss.
    pub loss: f32,
    /// The newest held-out loss among them.
    pub heldout_loss: Option<f32>,
    /// The same for each source.
    pub heldout_by_source: BTreeMap<String, f32>,
    /// The same for each of `eval.sets`.
    pub heldout_by_set: BTreeMap<String, f32>,
    /// The mean learning rate.
    pub learning_rate: f32,
    /// The mean norm of the gradient, before clipping.
    pub gradient_norm: f32,
    /// That norm in the worst step.
    pub gradient_norm_peak: f32,
    /// Tokens per second, less the share dropped. Time spent on recoveries is included.
    pub goodput: Option<f32>,
    /// The mean share of assignments dropped.
    pub dropped_share: f32,
    /// That share in the worst step.
    pub dropped_share_peak: f32,
    /// The mean share of assignments rerouted.
    pub rerouted_share: f32,
    /// The busiest host's load in all layers over the mean, in the worst step.
    pub busiest_host: f32,
    /// The hottest expert's demand over its share, in the worst step and layer.
    pub hottest_expert: f32,
    /// Mean seconds of a step, by kind of work.
    pub seconds: BTreeMap<String, f32>,
    /// The mean of each of the model's own metrics, over the steps that have it.
    pub metrics: BTreeMap<String, f32>,
}

/// A change of hosts or a pause in saving, as the step records show it.
#[derive(Clone, Serialize, ToSchema)]
pub struct Interruption {
    /// The first step saved afterwards.
    pub step: u64,
    /// The first step finished afterwards, which is earlier if not every step is saved.
    pub first_step: u64,
    /// When `step` was saved, in Unix seconds.
    pub saved_at: f64,
    /// Since the save before.
    pub gap_seconds: f64,
    /// How many hosts computed `first_step`.
    pub hosts: usize,
    /// Hosts of the step before that are not among them.
    pub left: Vec<String>,
    /// Hosts among them that are new.
    pub joined: Vec<String>,
    /// What went wrong, or why hosts left, for the latest ones.
    pub cause: Option<String>,
    /// The part of the gap beyond what the steps would have taken anyway.
    pub lost_seconds: f64,
    /// How many finished steps were computed again, if that is on record.
    pub recomputed_steps: Option<u64>,
}

/// What is saved of an [`Interruption`].
#[derive(Clone, Serialize, Deserialize)]
struct Gap {
    step: u64,
    saved_at: f64,
    gap_seconds: f64,
    hosts: usize,
    left: Vec<String>,
    joined: Vec<String>,
    cause: Option<String>,
}

impl Timeline {
    /// How long a step took at `step`. One that follows a fault may count the wait, so it is the lesser of two points.
    pub fn step_seconds(&self, step: u64) -> f64 {
        let place = self.points.partition_point(|point| point.last_step < step);
        let seconds = self.points.iter().skip(place).take(2).map(|point| point.seconds.values().sum::<f32>());
        seconds.reduce(f32::min).map_or(0.0, f64::from)
    }

    /// A fork's first step comes long after its parent's, and perhaps on other hosts, with nothing gone wrong.
    pub fn note_fork_at(&mut self, step: u64) {
        self.recoveries.retain(|it| it.first_step != step + 1);
    }
}

/// The points of a run of steps that grows at its end.
pub struct Summary {
    from_step: u64,
    /// A point has the spans that begin within one multiple of this.
    steps_per_point: u64,
    buckets: Vec<Bucket>,
    changes: Changes,
    previous: Option<Edge>,
}

/// Consecutive steps, reduced to what one point of a plot needs.
#[derive(Clone, Serialize, Deserialize)]
pub struct Span {
    first: Edge,
    last: Edge,
    bucket: Bucket,
    recoveries: VecDeque<Gap>,
}

/// What it takes to time a step against its neighbour in another span.
#[derive(Clone, Serialize, Deserialize)]
struct Edge {
    step: u64,
    saved_at: f64,
    finished_at: f64,
    work_seconds: f64,
    kept_tokens: f64,
    /// Sorted.
    hosts: Arc<[String]>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Bucket {
    first_step: u64,
    steps: u64,
    loss_sum: f64,
    heldout_loss: Option<f64>,
    heldout_by_source: BTreeMap<String, f32>,
    learning_rate_sum: f64,
    gradient_norm_sum: f64,
    gradient_norm_peak: f64,
    /// The tokens of the steps for which the time of the previous save is known.
    timed_tokens: f64,
    timed_seconds: f64,
    dropped_share_sum: f64,
    dropped_share_peak: f64,
    rerouted_share_sum: f64,
    busiest_host: f64,
    hottest_expert: f64,
    seconds_sums: BTreeMap<String, f64>,
    /// Each with its number of steps.
    metric_sums: BTreeMap<String, (f64, u64)>,
    layers: Vec<BucketLayer>,
}

#[derive(Clone, Serialize, Deserialize)]
struct BucketLayer {
    demand_sums: Vec<f32>,
    bias_e4: Vec<i32>,
}

impl Span {
    /// The span of one step.
    pub fn of(record: &StepRecord) -> Self {
        let edge = Edge {
            step: record.step,
            saved_at: record.saved_at,
            finished_at: record.finished_at(),
            work_seconds: record.seconds.total(),
            kept_tokens: record.tokens as f64 * (1.0 - record.dropped_share()),
            hosts: record.layers.iter().take(1).flat_map(|layer| layer.host_load.keys().cloned()).collect(),
        };
        Self { first: edge.clone(), last: edge, bucket: Bucket::of(record), recoveries: VecDeque::new() }
    }

    /// The span of `later` and the steps just before it.
    pub(crate) fn join(earlier: Option<Self>, mut later: Self) -> Self {
        let Some(Self { first, last, mut bucket, mut recoveries }) = earlier else { return later };
        later.follow(&last);
        bucket.absorb(later.bucket);
        recoveries.extend(later.recoveries);
        keep_last(&mut recoveries, RECOVERIES_MAX);
        Self { first, last: later.last, bucket, recoveries }
    }

    /// Times its first step, now that the one before is known.
    fn follow(&mut self, before: &Edge) {
        self.bucket.timed_tokens += self.first.kept_tokens;
        self.bucket.timed_seconds += (self.first.finished_at - before.finished_at).max(0.0);
        recovery_between(before, &self.first).into_iter().for_each(|found| self.recoveries.push_front(found));
    }
}

impl Summary {
    /// A summary that has no step yet.
    pub fn starting_at(from_step: u64) -> Self {
        Self {
            from_step,
            steps_per_point: 1,
            buckets: Vec::new(),
            changes: Changes::default(),
            previous: None,
        }
    }

    /// The step that it starts at.
    pub fn first_step(&self) -> u64 {
        self.from_step
    }

    /// The first step that it lacks.
    pub fn next_step(&self) -> u64 {
        self.previous.as_ref().map_or(self.from_step, |edge| edge.step + 1)
    }

    /// Adds a span that begins at [`Summary::next_step`].
    pub fn push(&mut self, mut span: Span) {
        assert_eq!(span.first.step, self.next_step(), "steps are summarised in order");
        self.previous.iter().for_each(|previous| span.follow(previous));
        self.changes.push(self.previous.as_ref(), &span);
        while (span.first.step - self.from_step) / self.steps_per_point >= POINTS_MAX as u64 {
            self.steps_per_point *= 2;
            std::mem::take(&mut self.buckets).into_iter().for_each(|bucket| self.add(bucket));
        }
        self.add(span.bucket);
        self.previous = Some(span.last);
    }

    fn add(&mut self, bucket: Bucket) {
        let point = |bucket: &Bucket| (bucket.first_step - self.from_step) / self.steps_per_point;
        match self.buckets.last_mut() {
            Some(last) if point(last) == point(&bucket) => last.absorb(bucket),
            _ => self.buckets.push(bucket),
        }
    }

    /// With the heat maps of `layer`, which are empty if there is no such layer.
    pub fn timeline(&self, layer: usize) -> Timeline {
        let layers = self.buckets.last().map_or(&[][..], |bucket| &bucket.layers);
        let experts = layers.first().map_or(0, |layer| layer.demand_sums.len());
        let experts_per_row = experts.div_ceil(HEAT_ROWS_MAX).max(1);
        let heat = || self.buckets.iter().filter_map(|bucket| bucket.layers.get(layer));
        Timeline {
            from_step: self.from_step,
            to_step: self.next_step() - 1,
            steps_per_point: self.steps_per_point,
            points: self.buckets.iter().map(Bucket::point).collect(),
            layers: layers.len(),
            experts,
            experts_per_row,
            demand_percent: heat()
                .map(|layer| extremes(&layer.demand_percent(), experts_per_row, 100))
                .collect(),
            bias_e4: heat().map(|layer| extremes(&layer.bias_e4, experts_per_row, 0)).collect(),
            recoveries: self.interruptions(self.from_step, u64::MAX),
        }
    }

    /// Notes that the leader has seen a recovery end with `step`. That counts only while its save is among the last few.
    pub fn note_recovery(&mut self, step: u64) {
        self.changes.note_recovery(step);
    }

    /// The newest hundred whose saves have any of these steps, oldest first.
    pub fn interruptions(&self, from_step: u64, to_step: u64) -> Vec<Interruption> {
        let within = self.changes.found.iter().filter(|it| it.step >= from_step && it.first_step <= to_step);
        let mut newest = Vec::from_iter(within.rev().take(RECOVERIES_MAX).cloned());
        newest.reverse();
        newest
    }
}

impl Bucket {
    fn of(record: &StepRecord) -> Self {
        let dropped_share = record.dropped_share();
        let layers = record.layers.iter().map(|layer| BucketLayer {
            demand_sums: layer.demand.iter().map(|&demand| demand as f32).collect(),
            bias_e4: layer.bias_e4.clone(),
        });
        Self {
            first_step: record.step,
            steps: 1,
            loss_sum: record.loss,
            heldout_loss: record.heldout_loss,
            heldout_by_source: record
                .heldout_by_source
                .iter()
                .map(|(name, &loss)| (name.clone(), loss as f32))
                .chain(
                    record
                        .heldout_by_set
                        .iter()
                        .map(|(name, &loss)| (format!("{SET_PREFIX}{name}"), loss as f32)),
                )
                .collect(),
            learning_rate_sum: record.learning_rate,
            gradient_norm_sum: record.gradient_norm,
            gradient_norm_peak: record.gradient_norm,
            timed_tokens: 0.0,
            timed_seconds: 0.0,
            dropped_share_sum: dropped_share,
            dropped_share_peak: dropped_share,
            rerouted_share_sum: record.rerouted_share(),
            busiest_host: record.busiest_host(),
            hottest_expert: record.hottest_expert(),
            seconds_sums: record.seconds.parts().map(|(kind, seconds)| (kind.to_owned(), seconds)).into(),
            metric_sums: record
                .metrics
                .iter()
                .filter_map(|(name, &it)| Some((name.clone(), (it?, 1))))
                .collect(),
            layers: layers.collect(),
        }
    }

    fn absorb(&mut self, later: Self) {
        self.steps += later.steps;
        self.loss_sum += later.loss_sum;
        self.heldout_loss = later.heldout_loss.or(self.heldout_loss);
        self.heldout_by_source.extend(later.heldout_by_source);
        self.learning_rate_sum += later.learning_rate_sum;
        self.gradient_norm_sum += later.gradient_norm_sum;
        self.gradient_norm_peak = self.gradient_norm_peak.max(later.gradient_norm_peak);
        self.timed_tokens += later.timed_tokens;
        self.timed_seconds += later.timed_seconds;
        self.dropped_share_sum += later.dropped_share_sum;
        self.rerouted_share_sum += later.rerouted_share_sum;
        self.dropped_share_peak = self.dropped_share_peak.max(later.dropped_share_peak);
        self.busiest_host = self.busiest_host.max(later.busiest_host);
        self.hottest_expert = self.hottest_expert.max(later.hottest_expert);
        for (kind, seconds) in later.seconds_sums {
            *self.seconds_sums.entry(kind).or_default() += seconds;
        }
        for (name, (sum, steps)) in later.metric_sums {
            if self.metric_sums.len() < METRICS_MAX || self.metric_sums.contains_key(&name) {
                let total = self.metric_sums.entry(name).or_default();
                *total = (total.0 + sum, total.1 + steps);
            }
        }
        for (layer, later) in self.layers.iter_mut().zip(later.layers) {
            layer.demand_sums.iter_mut().zip(later.demand_sums).for_each(|(sum, demand)| *sum += demand);
            layer.bias_e4 = later.bias_e4;
        }
    }

    fn point(&self) -> Point {
        let mean = |sum: f64| (sum / self.steps as f64) as f32;
        let losses = || self.heldout_by_source.clone().into_iter();
        Point {
            first_step: self.first_step,
            last_step: self.first_step + self.steps - 1,
            loss: mean(self.loss_sum),
            heldout_loss: self.heldout_loss.map(|loss| loss as f32),
            heldout_by_source: losses().filter(|(name, _)| !name.starts_with(SET_PREFIX)).collect(),
            heldout_by_set: losses()
                .filter_map(|(name, it)| Some((name.strip_prefix(SET_PREFIX)?.into(), it)))
                .collect(),
            learning_rate: mean(self.learning_rate_sum),
            gradient_norm: mean(self.gradient_norm_sum),
            gradient_norm_peak: self.gradient_norm_peak as f32,
            goodput: (self.timed_seconds > 0.0).then(|| (self.timed_tokens / self.timed_seconds) as f32),
            dropped_share: mean(self.dropped_share_sum),
            dropped_share_peak: self.dropped_share_peak as f32,
            rerouted_share: mean(self.rerouted_share_sum),
            busiest_host: self.busiest_host as f32,
            hottest_expert: self.hottest_expert as f32,
            seconds: self.seconds_sums.iter().map(|(kind, &sum)| (kind.clone(), mean(sum))).collect(),
            metrics: self
                .metric_sums
                .iter()
                .map(|(name, &(sum, steps))| (name.clone(), (sum / steps as f64) as f32))
                .collect(),
        }
    }
}

impl BucketLayer {
    fn demand_percent(&self) -> Vec<i32> {
        let share = self.demand_sums.iter().sum::<f32>() / self.demand_sums.len() as f32;
        self.demand_sums.iter().map(|demand| (100.0 * demand / share).round() as i32).collect()
    }
}

/// Of each `per_row` values, the one furthest from `neutral`.
fn extremes(values: &[i32], per_row: usize, neutral: i32) -> Vec<i32> {
    values
        .chunks(per_row)
        .filter_map(|row| row.iter().copied().max_by_key(|value| value.abs_diff(neutral)))
        .collect()
}

impl Gap {
    fn between(before: &Edge, after: &Edge) -> Self {
        let (old, new) = (&before.hosts, &after.hosts);
        let only_in = |these: &[String], those: &[String]| {
            these.iter().filter(|host| those.binary_search(host).is_err()).cloned().collect()
        };
        Self {
            step: after.step,
            saved_at: after.saved_at,
            gap_seconds: after.finished_at - before.finished_at,
            hosts: new.len(),
            left: only_in(old, new),
            joined: only_in(new, old),
            cause: None,
        }
    }
}

fn recovery_between(before: &Edge, after: &Edge) -> Option<Gap> {
    let usual_seconds_max = 2.0 * before.work_seconds.max(after.work_seconds) + RECOVERY_SLACK_SECONDS;
    let is_late = after.finished_at - before.finished_at > usual_seconds_max;
    (before.hosts != after.hosts || is_late).then(|| Gap::between(before, after))
}

#[cfg(test)]
pub(crate) mod tests {
    use trimtab_job::{Breakdown, LayerRecord};

    use super::*;

    pub(crate) fn record(step: u64, experts: usize) -> StepRecord {
        let host_load = [("a".into(), 50), ("b".into(), 50)].into();
        let layer = LayerRecord {
            demand: vec![10; experts],
            bias_e4: vec![0; experts],
            host_load,
            ..Default::default()
        };
        let seconds = Breakdown { dense: 2.0, ..Breakdown::default() };
        StepRecord {
            step,
            saved_at: 2.0 * step as f64,
            tokens: 100,
            layers: vec![layer],
            seconds,
            ..Default::default()
        }
    }

    #[test]
    fn one_bad_step_and_one_hot_expert_show_in_a_long_job() {
        let mut summary = Summary::starting_at(1);
        for step in 1..=100_000 {
            let mut record = record(step, 512);
            record.layers[0].demand[301] = 30;
            if step == 77_777 {
                record.layers[0].host_load.insert("a".into(), 150);
                record.gradient_norm = 9.0;
            }
            summary.push(Span::of(&record));
        }
        let Timeline { points, demand_percent, recoveries, .. } = summary.timeline(0);
        assert!(points.len() <= POINTS_MAX && recoveries.is_empty());
        assert!(points.windows(2).all(|pair| pair[1].first_step == pair[0].last_step + 1));
        assert_eq!((points[0].first_step, points.last().unwrap().last_step), (1, 100_000));
        for (point, column) in points.iter().zip(demand_percent) {
            let is_bad = (point.first_step..=point.last_step).contains(&77_777);
            assert_eq!((point.busiest_host, point.goodput), (if is_bad { 1.5 } else { 1.0 }, Some(50.0)));
            assert_eq!(point.gradient_norm_peak, if is_bad { 9.0 } else { 0.0 });
            assert_eq!((column.len(), column[149], column[150]), (256, 100, 299));
        }
    }

    #[test]
    fn pauses_and_changes_of_hosts_are_recoveries_but_a_long_step_is_not() {
        let mut records: Vec<StepRecord> = (5..=9).map(|step| record(step, 4)).collect();
        records[1..].iter_mut().for_each(|record| record.saved_at += 20.0);
        records[1].seconds.evaluation = 20.0;
        records[3..].iter_mut().for_each(|record| record.saved_at += 9.0);
        records[4].layers[0].host_load.remove("b");
        let mut summary = Summary::starting_at(5);
        records.into_iter().for_each(|record| summary.push(Span::of(&record)));
        let found = summary
            .timeline(0)
            .recoveries
            .into_iter()
            .map(|found| (found.step, found.gap_seconds, found.left));
        assert_eq!(Vec::from_iter(found), [(8, 11.0, vec![]), (9, 2.0, vec!["b".to_owned()])]);
        assert_eq!(
            Vec::from_iter(summary.timeline(0).recoveries.iter().map(|it| it.lost_seconds)),
            [9.0, 0.0]
        );
    }
}
