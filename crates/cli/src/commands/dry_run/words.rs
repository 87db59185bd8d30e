//! An estimate, for people.

use indicatif::{HumanBytes, HumanCount};
use trimtab_pool::api::{Alternative, Estimate, Fleet, ParallelPlan};

use super::DryRun;
use crate::commands::client::duration;

pub(super) fn describe(estimate: &Estimate, flags: &DryRun) -> String {
    let Estimate { wanted, fewest, plan, fleet, .. } = estimate;
    let kinds = match fleet.spot_hosts {
        0 => String::new(),
        spot => format!(", {spot} of them spot hosts"),
    };
    let mut lines = vec![
        format!("{} parameters on {} hosts{kinds}", HumanCount(estimate.parameters), wanted.hosts),
        format!(
            "time     about {}, at {} tokens/s",
            duration(estimate.total_seconds),
            HumanCount(estimate.tokens_per_second as u64)
        ),
        format!("step     about {:.2} s", estimate.step_seconds),
    ];
    lines.extend(estimate.churn.map(|churn| {
        format!(
            "churn    {:.1} lost hosts an hour, which is 6% of the spot hosts, take {:.0}% of that time",
            churn.losses_per_hour,
            100.0 * churn.lost_share
        )
    }));
    lines.extend([
        format!("assumed  {}", describe_fleet(fleet, flags)),
        format!(
            "hosts    at least {}, with {} of memory each",
            fewest.hosts,
            HumanBytes(fewest.memory_bytes)
        ),
        format!("memory   {} a host", HumanBytes(plan.memory_bytes)),
        format!(
            "disk     {} a host, with its part of {} of history",
            HumanBytes(wanted.disk_used_bytes),
            HumanBytes(estimate.history_bytes)
        ),
        format!(
            "stable   {} of room on all stable hosts together, or {} with an archive",
            HumanBytes(estimate.stable_disk_bytes),
            HumanBytes(estimate.stable_disk_with_archive_bytes)
        ),
        format!("written  {} a host and day", HumanBytes(estimate.saving.written_bytes_per_day)),
        format!(
            "sent     {} of tokens and {} of weights and gradients a host and step",
            HumanBytes(plan.token_bytes),
            HumanBytes(plan.weight_bytes)
        ),
        format!("plan     {} microbatches a step, in {}", plan.microbatches, describe_plan(plan)),
    ]);
    lines.extend(estimate.alternatives.iter().filter(|_| flags.alternatives).map(describe_alternative));
    lines.extend(plan.forced_spill.then(|| {
        "hosts would spill although `balance.spill` is false, since their loads could otherwise not be kept level".to_owned()
    }));
    lines.extend(estimate.saving.advised_every.map(|every| {
        format!(
            "saving would take about {:.0}% of the time; `save.every = {every}` brings that to 5%, and a fault then \
             costs up to {every} steps",
            100.0 * estimate.saving.share
        )
    }));
    lines.join("\n")
}

fn describe_fleet(fleet: &Fleet, flags: &DryRun) -> String {
    let Fleet { machines, threads, thread_gflops, link_mb_per_s, .. } = fleet;
    let measured = if flags.thread_gflops.is_none() { " as measured here" } else { "" };
    let threads = format!(
        "{threads} thread{} a host of {thread_gflops:.0} GFLOP/s{measured}",
        if *threads == 1 { "" } else { "s" }
    );
    match machines {
        1 => format!("one machine, and {threads}"),
        _ => format!("{machines} machines with links of {link_mb_per_s:.0} MB/s, and {threads}"),
    }
}

fn describe_alternative(other: &Alternative) -> String {
    let memory = HumanBytes(other.plan.memory_bytes);
    let verdict = match (other.keeps_hosts_level, other.fits_memory) {
        (false, _) => "the hosts' loads would not be level".to_owned(),
        (_, false) => format!("{memory} a host leaves too little room"),
        _ => format!("about {:.2} s, and {memory} a host", other.step_seconds),
    };
    format!("  not    {}: {verdict}", describe_plan(&other.plan))
}

fn describe_plan(plan: &ParallelPlan) -> String {
    let ParallelPlan { expert_parallel_groups: groups, expert_parallel_size: size, .. } = plan;
    let stages = match plan.pipeline_stages {
        0 | 1 => String::new(),
        _ if plan.whole_layers => " that hold whole layers".to_owned(),
        stages => format!(" and {stages} pipeline stages"),
    };
    format!(
        "{groups} replica group{} of up to {size} hosts{stages}, with {} in flight in each{}",
        if *groups == 1 { "" } else { "s" },
        plan.microbatches_in_flight,
        if plan.recompute { ", recomputing activations" } else { "" }
    )
}
