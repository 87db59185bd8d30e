//! The promise of balance: over any 100 saved steps, no host processes more than 1.3 times the mean.
//!
//! A host's load over a window is its summed load, over the summed means of the steps that it took part in.
//! Each layer is judged alone, since each has its own barrier; the sum over layers then holds too. In a job that may
//! run as a pipeline, a host has only some layers, and that sum is judged.

use std::collections::BTreeMap;

use super::Step;
use super::promise::{Promise, Violation};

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
pub fn worst_window(steps: &[&Step], may_be_pipelined: bool) -> Option<Busiest> {
    let windows = steps.windows(WINDOW_STEPS.min(steps.len()).max(1));
    windows
        .filter_map(|window| busiest_in(window, may_be_pipelined))
        .max_by(|a, b| a.ratio.total_cmp(&b.ratio))
}

fn busiest_in(window: &[&Step], may_be_pipelined: bool) -> Option<Busiest> {
    let mut sums: BTreeMap<(Option<usize>, &str), (u64, f64)> = BTreeMap::new();
    for (index, layer) in window.iter().flat_map(|step| step.layers.iter().enumerate()) {
        let mean = layer.host_load.values().sum::<u64>() as f64 / layer.host_load.len() as f64;
        for (host, load) in &layer.host_load {
            let (loads, means) = sums.entry(((!may_be_pipelined).then_some(index), host)).or_default();
            *loads += load;
            *means += mean;
        }
    }
    let ((layer, host), ratio) = sums
        .into_iter()
        .map(|(key, (loads, means))| (key, loads as f64 / means))
        .max_by(|a, b| a.1.total_cmp(&b.1))?;
    Some(Busiest { ratio, host: host.to_owned(), layer, from_step: window[0].step })
}

pub(super) fn hosts_level(steps: &[&Step], may_be_pipelined: bool) -> Result<(), Violation> {
    match worst_window(steps, may_be_pipelined) {
        Some(busiest) if busiest.ratio > LOAD_RATIO_MAX => {
            Err(Promise::HostsLevel.broken(format!("{busiest:?}")))
        }
        _ => Ok(()),
    }
}
