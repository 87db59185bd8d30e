//! A step's record as named numbers, for TensorBoard, W&B and MLflow alike.

use crate::api::StepRecord;

/// Takes step records in order. The first after a gap has no speed.
#[derive(Default)]
pub struct Scalars {
    /// The last step, and when it finished.
    previous: Option<(u64, f64)>,
}

impl Scalars {
    /// The names and values of the next step.
    pub fn of(&mut self, record: &StepRecord) -> Vec<(String, f64)> {
        let before = self.previous.replace((record.step, record.finished_at()));
        let before = before.filter(|(step, _)| step + 1 == record.step);
        scalars(record, before.map(|(_, before)| record.finished_at() - before))
    }
}

fn scalars(record: &StepRecord, gap_seconds: Option<f64>) -> Vec<(String, f64)> {
    let kept_tokens = record.tokens as f64 * (1.0 - record.dropped_share());
    let overall = [
        ("loss/train", Some(record.loss)),
        ("loss/heldout", record.heldout_loss),
        ("optimizer/learning_rate", Some(record.learning_rate)),
        ("optimizer/gradient_norm", Some(record.gradient_norm)),
        ("balance/dropped_share", Some(record.dropped_share())),
        ("balance/rerouted_share", Some(record.rerouted_share())),
        ("balance/busiest_host", Some(record.busiest_host())),
        ("balance/hottest_expert", Some(record.hottest_expert())),
        ("speed/goodput", gap_seconds.filter(|&seconds| seconds > 0.0).map(|seconds| kept_tokens / seconds)),
        ("speed/hosts", record.layers.first().map(|layer| layer.host_load.len() as f64)),
    ];
    let mut scalars: Vec<_> =
        overall.into_iter().filter_map(|(tag, value)| Some((tag.into(), value?))).collect();
    scalars
        .extend(record.heldout_by_source.iter().map(|(source, &loss)| (format!("heldout/{source}"), loss)));
    scalars
        .extend(record.metrics.iter().filter_map(|(name, &mean)| Some((format!("metrics/{name}"), mean?))));
    scalars.extend(record.heldout_by_set.iter().map(|(set, &loss)| (format!("heldout_sets/{set}"), loss)));
    scalars.extend(record.seconds.parts().map(|(kind, seconds)| (format!("seconds/{kind}"), seconds)));
    for (index, layer) in record.layers.iter().enumerate() {
        let assignments = layer.demand.iter().sum::<u64>().max(1) as f64;
        let counts = [
            ("dropped", layer.dropped),
            ("rerouted", layer.rerouted),
            ("overridden", layer.overridden),
            ("spilled", layer.spilled),
        ];
        scalars.extend(
            counts.map(|(what, count)| (format!("layer{index}/{what}_share"), count as f64 / assignments)),
        );
    }
    scalars
}
