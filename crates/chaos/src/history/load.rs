//! The promise of balance: over any 100 saved steps, no host processes more than 1.3 times the mean.
//!
//! A host's load over a window is its summed load, over the summed means of the steps that it took part in.
//! A host that took part in all of them is also judged by the rows that the hosts counted themselves, without any that they inherited.
//! Each layer is judged alone, since each has its own barrier; the sum over layers then holds too. In a pipeline
//! a host has only some layers, so that sum is judged, and so is each layer whose hosts are known to be due equal shares.

use std::collections::BTreeMap;
use std::ops::Range;

use super::Step;
use super::promise::{Expected, Promise, Violation};

const WINDOW_STEPS: usize = 100;
const LOAD_RATIO_MAX: f64 = 1.3;

/// The highest load of any host in any window.
#[derive(Clone, Debug, PartialEq)]
pub struct Busiest {
    /// Its load over the mean.
    pub ratio: f64,
    /// Its process id.
    pub host: String,
    /// The layer, or `None` for all together.
    pub layer: Option<usize>,
    /// The window's first step.
    pub from_step: u64,
}

/// Searches every window of consecutive `steps`. A run shorter than a window is one window.
pub fn worst_window(steps: &[&Step], expected: &Expected) -> Option<Busiest> {
    let own_rows = Vec::from_iter(steps.iter().map(|step| without_inherited_load(step)));
    let (own_rows, length) = (Vec::from_iter(&own_rows), WINDOW_STEPS.min(steps.len()).max(1));
    let as_published = steps.windows(length).filter_map(|window| busiest_in(window, 1, expected));
    let as_counted = own_rows.windows(length).filter_map(|window| busiest_in(window, length, expected));
    as_published.chain(as_counted).max_by(|a, b| a.ratio.total_cmp(&b.ratio))
}

fn without_inherited_load(step: &Step) -> Step {
    let mut own = step.clone();
    for (host, inherited) in &step.inherited_load {
        let loads = own.layers.iter_mut().filter_map(|layer| layer.host_load.get_mut(host));
        loads.zip(inherited).for_each(|(load, &rows)| *load = load.saturating_sub(rows));
    }
    own.inherited_load.clear();
    own
}

/// Among the hosts that were judged in at least `steps_min` steps.
fn busiest_in(window: &[&Step], steps_min: usize, expected: &Expected) -> Option<Busiest> {
    let mut sums: BTreeMap<(Option<usize>, &str), (u64, f64, usize)> = BTreeMap::new();
    for step in window {
        for (index, layer) in step.layers.iter().enumerate() {
            let all = Vec::from_iter(layer.host_load.iter().map(|(host, &load)| (host.as_str(), load)));
            let judged = match expected.may_be_pipelined {
                true => vec![(None, all), (Some(index), equal_holders(step, index, expected))],
                false => vec![(Some(index), all)],
            };
            for (key, hosts) in judged {
                let mean = hosts.iter().map(|(_, load)| load).sum::<u64>() as f64 / hosts.len() as f64;
                for (host, load) in hosts {
                    let (loads, means, steps) = sums.entry((key, host)).or_default();
                    *loads += load;
                    *means += mean;
                    *steps += 1;
                }
            }
        }
    }
    let ((layer, host), ratio) = sums
        .into_iter()
        .filter(|&(_, (_, means, steps))| steps >= steps_min && means > 0.0)
        .map(|(key, (loads, means, _))| (key, loads as f64 / means))
        .max_by(|a, b| a.1.total_cmp(&b.1))?;
    Some(Busiest { ratio, host: host.to_owned(), layer, from_step: window[0].step })
}

/// The loads of the hosts that hold a layer, if the record shows that they hold equal parts of it. They do if every host has
/// every layer, or if the job has one group and no cut falls inside this layer.
fn equal_holders<'a>(step: &'a Step, layer: usize, expected: &Expected) -> Vec<(&'a str, u64)> {
    let (loads, layers) = (&step.layers[layer].host_load, step.layers.len());
    let load =
        |host: &str, layer: usize| step.layers.get(layer).and_then(|it| it.host_load.get(host).copied());
    let has_own = |host: &str, layer: usize| {
        load(host, layer)
            > Some(step.inherited_load.get(host).and_then(|it| it.get(layer)).copied().unwrap_or(0))
    };
    // A host inherits rows in all layers of those that have left, so only its own show which it holds, if it has any.
    let holds = |host: &str, mut some: Range<usize>| match (0..layers).any(|it| has_own(host, it)) {
        true => some.all(|it| has_own(host, it)),
        false => some.all(|it| load(host, it) > Some(0)),
    };
    let holders = loads.iter().filter(|&(_, &load)| load > 0).map(|(host, &load)| (host.as_str(), load));
    let has_one_stage = loads.keys().all(|host| holds(host, 0..layers));
    let has_one_group = loads.len() < 2 * expected.group_size_min;
    let is_uncut = holders.clone().all(|(host, _)| holds(host, layer.saturating_sub(1)..layer + 2));
    holders.filter(|_| has_one_stage || has_one_group && is_uncut).collect()
}

pub(super) fn hosts_level(steps: &[&Step], expected: &Expected) -> Result<(), Violation> {
    match worst_window(steps, expected) {
        Some(busiest) if busiest.ratio > LOAD_RATIO_MAX => {
            Err(Promise::HostsLevel.broken(format!("{busiest:?}")))
        }
        _ => Ok(()),
    }
}
