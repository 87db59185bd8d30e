//! Which hosts' speeds say something about their processors. Pure.
//!
//! A speed is modelled work over time, and the model errs otherwise for each kind of work. So in a pipeline a host is compared only with
//! those that have the same layers. The others are judged by the processor time that they get.

use std::collections::BTreeMap;

use trimtab_job::StepRecord;

use crate::state::health::symptoms::median;

/// The speed of each host in `record` that has a comparison, over the median one of its kind.
pub(super) fn comparable(record: &StepRecord, is_pipelined: bool) -> BTreeMap<&str, f64> {
    let speeds = record.host_speed.iter().map(|(id, &speed)| (id.as_str(), f64::from(speed)));
    if !is_pipelined {
        return speeds.collect();
    }
    let mut by_layers = BTreeMap::<Vec<bool>, Vec<(&str, f64)>>::new();
    for (id, speed) in speeds {
        let layers = record.layers.iter().map(|layer| layer.host_load.get(id) > Some(&0));
        by_layers.entry(layers.collect()).or_default().push((id, speed));
    }
    // The record does not say who has a part in the head, or in layers without experts.
    by_layers
        .retain(|layers, hosts| hosts.len() > 1 && layers.contains(&true) && layers.last() == Some(&false));
    let within_kind = |hosts: Vec<(_, f64)>| {
        let upper_median = median(hosts.iter().map(|(_, speed)| -speed)).map_or(1.0, |negated| -negated);
        hosts.into_iter().map(move |(id, speed)| (id, speed / upper_median))
    };
    by_layers.into_values().flat_map(within_kind).collect()
}

#[cfg(test)]
mod tests {
    use trimtab_job::LayerRecord;

    use super::*;

    /// Each host has its speed, and its one layer of three unless it has only the head.
    fn slow_hosts(hosts: &[(f32, Option<usize>)], is_pipelined: bool) -> Vec<String> {
        let named = || hosts.iter().enumerate().map(|(rank, host)| (format!("h{rank}"), host));
        let layer = |layer| LayerRecord {
            host_load: named().map(|(id, (_, own))| (id, 100 * u64::from(*own == Some(layer)))).collect(),
            ..LayerRecord::default()
        };
        let host_speed = named().map(|(id, (speed, _))| (id, *speed)).collect();
        let record = StepRecord { host_speed, layers: (0..3).map(layer).collect(), ..StepRecord::default() };
        let speeds = comparable(&record, is_pipelined).into_iter();
        speeds.filter(|(_, speed)| *speed < 0.7).map(|(id, _)| id.to_owned()).collect()
    }

    #[test]
    fn a_pipelines_host_is_slow_only_beside_others_with_the_same_layers() {
        let with_a_head = [(1.0, Some(0)), (1.0, Some(1)), (1.0, Some(2)), (0.14, None)];
        assert_eq!(slow_hosts(&with_a_head, true), [""; 0]);
        assert_eq!(slow_hosts(&with_a_head, false), ["h3"]);
        let wide =
            [(0.2, Some(0)), (0.2, Some(0)), (1.0, Some(1)), (0.2, Some(1)), (1.0, Some(2)), (0.2, Some(2))];
        assert_eq!(slow_hosts(&wide, true), ["h3"]);
    }
}
