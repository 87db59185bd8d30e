//! Figures over a job's last saved steps.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use trimtab_checkpoint::JobId;
use trimtab_coordinator::JobView;

use crate::api::{Recent, Spike, StepRecord};

const CACHED_JOBS_MAX: usize = 4096;

/// The figures last computed for each job. They are cached because the leader has only the records that it
/// committed itself in memory, and reading any other requires an inventory of all hosts.
#[derive(Default)]
pub(super) struct RecentCache(Mutex<BTreeMap<JobId, Cached>>);

struct Cached {
    /// Distinguishes a job from a deleted one that had the same id.
    submitted_at: f64,
    recent: Recent,
}

impl RecentCache {
    /// The cached figures, if they include the job's newest saved step.
    pub(super) fn get(&self, view: &JobView) -> Option<Recent> {
        let jobs = self.0.lock();
        let Cached { submitted_at, recent } = jobs.get(&view.id)?;
        (*submitted_at == view.submission.submitted_at && recent.to_step == view.saved_step)
            .then(|| recent.clone())
    }

    pub(super) fn insert(&self, view: &JobView, recent: &Recent) {
        let mut jobs = self.0.lock();
        if jobs.len() >= CACHED_JOBS_MAX && !jobs.contains_key(&view.id) {
            jobs.pop_first();
        }
        jobs.insert(
            view.id.clone(),
            Cached { submitted_at: view.submission.submitted_at, recent: recent.clone() },
        );
    }
}

/// `None` if there are no records. Those up to step `forked_at` say nothing of this job's speed, and may have evaluated other data.
pub(super) fn summarize(records: &[StepRecord], forked_at: u64) -> Option<Recent> {
    let (first, last) = (records.first()?, records.last()?);
    let dropped = records.iter().map(StepRecord::dropped).sum();
    let assignments: u64 = records.iter().map(StepRecord::assignments).sum();
    let overridden = records.iter().flat_map(|record| &record.layers).map(|layer| layer.overridden).sum();
    let rerouted = records.iter().flat_map(|record| &record.layers).map(|layer| layer.rerouted).sum();
    let layers = 0..last.layers.len();
    let layer_assignments = assignments / layers.len().max(1) as u64;
    let of_layer = |layer: usize| records.iter().filter_map(move |record| record.layers.get(layer));
    let assignments_per_token = last.assignments() / last.tokens.max(1);

    let mut sources: BTreeMap<&String, (u64, u64)> = BTreeMap::new();
    for (name, source) in records.iter().flat_map(|record| &record.sources) {
        let (dropped, assignments) = sources.entry(name).or_default();
        *dropped += source.dropped;
        *assignments += source.tokens * assignments_per_token;
    }
    let own = &records[records.partition_point(|record| record.step <= forked_at)..];
    let spike = last.spike.filter(|spike| spike.last_step.is_none_or(|step| step > forked_at));
    Some(Recent {
        // A fork has none of its parent's earlier steps.
        spike: spike.map(|it| Spike { kept_step: it.kept_step.filter(|&step| step >= forked_at), ..it }),
        // A first step is no outlier. It makes no update only in a job that only evaluates.
        skipped_updates: records.iter().filter(|record| record.update_skipped && record.step > 1).count(),
        from_step: first.step,
        to_step: last.step,
        loss: last.loss,
        heldout_loss: own.iter().rev().find_map(|record| record.heldout_loss),
        heldout_by_set: own.iter().flat_map(|record| record.heldout_by_set.clone()).collect(),
        tokens_per_second: median_speed(own),
        busiest_host: busiest_host(layers.clone().flat_map(of_layer).map(|layer| &layer.host_load)),
        overridden_share: share(overridden, assignments),
        rerouted_share: share(rerouted, assignments),
        dropped,
        dropped_share: share(dropped, assignments),
        dropped_share_by_layer: layers
            .map(|layer| share(of_layer(layer).map(|layer| layer.dropped).sum(), layer_assignments))
            .collect(),
        dropped_share_by_source: sources
            .into_iter()
            .map(|(name, (part, whole))| (name.clone(), share(part, whole)))
            .collect(),
    })
}

fn share(part: u64, whole: u64) -> f64 {
    part as f64 / whole.max(1) as f64
}

/// The median leaves out pauses and recoveries.
fn median_speed(records: &[StepRecord]) -> Option<f64> {
    let seconds_per_token =
        |pair: &[StepRecord]| (pair[1].finished_at() - pair[0].finished_at()) / pair[1].tokens as f64;
    let mut paces: Vec<f64> = records.windows(2).map(seconds_per_token).collect();
    paces.sort_by(f64::total_cmp);
    paces.get(paces.len() / 2).filter(|&&seconds| seconds > 0.0).map(|seconds| seconds.recip())
}

/// The most that any host's summed load is above the summed means of the steps that it took part in.
fn busiest_host<'a>(steps: impl Iterator<Item = &'a BTreeMap<String, u64>>) -> f64 {
    let mut sums: BTreeMap<&String, (f64, f64)> = BTreeMap::new();
    for loads in steps {
        let mean = share(loads.values().sum(), loads.len() as u64);
        for (host, &load) in loads {
            let (summed_load, summed_mean) = sums.entry(host).or_default();
            *summed_load += load as f64;
            *summed_mean += mean;
        }
    }
    sums.values().map(|(load, mean)| load / mean).fold(1.0, f64::max)
}

#[cfg(test)]
mod tests {
    use trimtab_job::{LayerRecord, SourceRecord};

    use super::*;

    fn record(step: u64, dropped: u64, loads: &[(&str, u64)]) -> StepRecord {
        let host_load = loads.iter().map(|&(host, load)| (host.into(), load)).collect();
        let layer = LayerRecord { demand: vec![120, 80], dropped, host_load, ..LayerRecord::default() };
        let sources = [("code", 75, 0), ("prose", 25, dropped)];
        StepRecord {
            step,
            saved_at: step as f64 * 2.0,
            tokens: 100,
            layers: vec![layer],
            sources: sources
                .map(|(name, tokens, dropped)| (name.into(), SourceRecord { tokens, dropped }))
                .into(),
            ..StepRecord::default()
        }
    }

    #[test]
    fn a_host_is_measured_against_the_steps_that_it_took_part_in() {
        let records =
            [record(1, 0, &[("a", 100), ("b", 100)]), record(2, 20, &[("a", 45), ("b", 45), ("c", 90)])];
        let recent = summarize(&records, 0).unwrap();
        assert_eq!((recent.busiest_host, recent.tokens_per_second), (1.5, Some(50.0)));
        assert_eq!(recent.dropped_share_by_layer, [0.05]);
        assert_eq!(Vec::from_iter(recent.dropped_share_by_source.into_values()), [0.0, 0.2]);
    }

    #[test]
    fn a_forks_speed_is_that_of_its_own_steps() {
        let parents = (1..=9).map(|step| record(step, 0, &[]));
        let own = (10..=12).map(|step| StepRecord {
            tokens: 1600,
            saved_at: step as f64 * 25.0,
            ..record(step, 0, &[])
        });
        let records = Vec::from_iter(parents.chain(own));
        assert_eq!(summarize(&records, 9).unwrap().tokens_per_second, Some(64.0));
        assert_eq!(summarize(&records[..10], 9).unwrap().tokens_per_second, None);
    }
}
