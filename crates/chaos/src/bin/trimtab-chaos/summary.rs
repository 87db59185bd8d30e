//! The table of faults that landed, and of how long the job took to get over each kind.

use std::collections::BTreeMap;

use trimtab_chaos::nemesis::{Fault, Landed};

pub fn print<'a>(landed: impl Iterator<Item = &'a Landed>) {
    let mut by_fault: BTreeMap<Fault, Vec<Option<f64>>> =
        Fault::ALL.into_iter().map(|fault| (fault, Vec::new())).collect();
    landed.for_each(|landed| by_fault.entry(landed.fault).or_default().push(landed.recovery_s));
    println!("{:<22}{:>7}   seconds until two more steps were saved: median, worst", "fault", "landed");
    for (fault, recoveries) in &by_fault {
        let seconds: Vec<f64> = recoveries.iter().flatten().copied().collect();
        let times = format!("{:>8.1}{:>7.1}", quantile(&seconds, 0.5), quantile(&seconds, 1.0));
        println!(
            "{:<22}{:>7}{}",
            format!("{fault:?}"),
            recoveries.len(),
            if seconds.is_empty() { "" } else { &times }
        );
    }
    println!("{:<22}{:>7}", "all", by_fault.values().map(Vec::len).sum::<usize>());
}

/// The least of `values` that at least `share` of them do not exceed; NaN if there are none.
fn quantile(values: &[f64], share: f64) -> f64 {
    let mut sorted = values.to_vec();
    sorted.sort_by(f64::total_cmp);
    let rank = (share * sorted.len() as f64).ceil() as usize;
    sorted.get(rank.saturating_sub(1)).copied().unwrap_or(f64::NAN)
}
