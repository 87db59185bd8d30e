//! What a job would need of its hosts, and how long it would take on them. Pure.

use std::collections::BTreeSet;

use trimtab_checkpoint::saved::history::SEAL_BYTES;
use trimtab_job::Job;
use trimtab_job::placement::{
    Candidate, HostShape, JobBytes, MachineSpeeds, Parallelism, footprint, resident_bytes,
};

use super::save_cost::save_cost;
use crate::api::{Alternative, Churn, Estimate, Fleet, HostNeeds, ParallelPlan};

/// The share of the spot hosts that is taken to be replaced each hour.
const REPLACED_PER_HOUR: f64 = 0.06;

/// What a job needs of each host, and how it would run on `hosts`. If it wants more, they are taken to be like the last,
/// each on a machine of its own. `sources` are the names in its data set.
pub fn estimate(job: &Job, sources: &[&str], hosts: &[HostShape], speeds: MachineSpeeds) -> Estimate {
    let copies = |hosts: usize| job.spec.save.copies.min(hosts) as u64;
    let hosts_wanted = trimtab_coordinator::hosts_wanted(job);
    let like = hosts.last().copied().unwrap_or(HostShape::uniform(1, 1, 1)[0]);
    let more = (hosts.len() as u32..).map(|number| HostShape { rack: number, machine: number, ..like });
    let hosts: Vec<HostShape> = hosts.iter().copied().chain(more).take(hosts_wanted).collect();
    let threads = hosts.iter().map(|host| host.threads as usize).min().unwrap_or(1);
    let needs = |hosts| {
        let footprint = footprint(job, hosts);
        // Records lie with rank 0 until they are sealed, and are then spread over the hosts.
        let all_bytes = job.spec.records_bytes(hosts, sources, SEAL_BYTES);
        let sealed_bytes = all_bytes.saturating_sub(SEAL_BYTES).saturating_mul(copies(hosts));
        let records_bytes = all_bytes.min(SEAL_BYTES).saturating_add(sealed_bytes / hosts.max(1) as u64);
        HostNeeds {
            hosts,
            memory_bytes: footprint.memory.bytes(threads),
            disk_bytes: footprint.disk_bytes.saturating_add(records_bytes),
            disk_with_archive_bytes: footprint.disk_needed_bytes(true).saturating_add(records_bytes),
            disk_after_loss_bytes: footprint
                .disk_after_loss_bytes
                .max(footprint.disk_bytes)
                .saturating_add(records_bytes),
            disk_used_bytes: footprint.disk_used_bytes.saturating_add(records_bytes),
        }
    };
    let wanted = needs(hosts_wanted);
    let parameters = footprint(job, 1).parameters;
    let mut candidates = Parallelism::candidates(&job.to_plan_at_its_largest(), &hosts);
    let parallelism = candidates.remove(0).parallelism;
    let machines = BTreeSet::from_iter(hosts.iter().map(|host| host.machine)).len();
    let unsaved_seconds = parallelism.work.seconds_on(machines, speeds);
    let limit_bytes = hosts.iter().map(|host| host.memory_bytes).max().unwrap_or(0);
    let memory_bytes = resident_bytes(job, wanted.hosts, parallelism.memory_bytes, limit_bytes);
    let saving = save_cost(job, wanted.hosts, threads, unsaved_seconds);
    let history_bytes = job
        .spec
        .records_bytes(wanted.hosts, sources, SEAL_BYTES)
        .saturating_mul(copies(wanted.hosts))
        .saturating_add(job.spec.forced_drops_disk_bytes(wanted.hosts));
    let kind = |it: &Candidate| (it.parallelism.has_whole_layers(), it.parallelism.pipeline_stages.ilog2());
    candidates.sort_by_key(kind);
    // The best from each doubling shows the trend.
    candidates.dedup_by_key(|it| kind(it));
    let alternative = |Candidate { parallelism, is_uneven, excess_bytes, .. }| {
        let memory_bytes = resident_bytes(job, wanted.hosts, parallelism.memory_bytes, limit_bytes);
        Alternative {
            step_seconds: parallelism.work.seconds_on(machines, speeds) / (1.0 - saving.share),
            plan: plan(job, parallelism, memory_bytes),
            fits_memory: excess_bytes == 0,
            keeps_hosts_level: !is_uneven,
        }
    };
    let step_seconds = unsaved_seconds / (1.0 - saving.share);
    let spot_hosts = hosts.iter().filter(|host| host.is_spot).count();
    let churn = (spot_hosts > 0).then(|| churn(&parallelism, spot_hosts, step_seconds));
    let kept_share = churn.map_or(1.0, |churn| 1.0 - churn.lost_share).max(f64::EPSILON);
    let tokens_per_second = job.spec.tokens_per_step.largest() as f64 / step_seconds * kept_share;
    let first_step = job.spec.fork.as_ref().map_or(0, |fork| fork.step);
    let memories = hosts.iter().map(|host| (host.memory_bytes, host.threads as usize));
    let bytes = JobBytes::new(job, hosts_wanted);
    let [stable_disk_bytes, stable_disk_with_archive_bytes] = match spot_hosts {
        0 => [wanted.disk_bytes, wanted.disk_with_archive_bytes]
            .map(|it| it.saturating_mul(wanted.hosts as u64)),
        _ => [false, true].map(|has_archive| bytes.stable_bytes(has_archive)),
    };
    Estimate {
        total_seconds: job.spec.tokens_after(first_step) / tokens_per_second,
        tokens_per_second,
        stable_disk_bytes,
        stable_disk_with_archive_bytes,
        counted_disk_bytes: bytes.peak_bytes(),
        churn,
        fleet: Fleet {
            machines,
            spot_hosts,
            threads,
            thread_gflops: speeds.thread_flop_per_s / 1e9,
            link_mb_per_s: speeds.link_bytes_per_s / 1e6,
        },
        alternatives: candidates.into_iter().map(alternative).collect(),
        parameters,
        wanted,
        fewest: needs(trimtab_coordinator::fewest_hosts(job, memories)),
        history_bytes,
        saving,
        plan: plan(job, parallelism, memory_bytes),
        step_seconds,
    }
}

fn plan(job: &Job, parallelism: Parallelism, memory_bytes: u64) -> ParallelPlan {
    let Parallelism { groups, pipeline_stages, memory, token_bytes, weight_bytes, whole_layers, .. } =
        parallelism;
    let layout = job.batch_layout();
    ParallelPlan {
        microbatches: layout.microbatches,
        partitions: layout.partitions,
        expert_parallel_groups: groups.len(),
        expert_parallel_size: groups.iter().map(Vec::len).max().unwrap_or(0),
        pipeline_stages,
        whole_layers: whole_layers.is_some(),
        microbatches_in_flight: memory.microbatches_in_flight.min(layout.microbatches.div_ceil(groups.len())),
        recompute: memory.recompute,
        forced_spill: !job.spec.balance.spill
            && trimtab_job::placement::spills(&job.spec, groups.iter().map(Vec::len).sum()),
        memory_bytes,
        token_bytes,
        weight_bytes,
    }
}

/// What the loss of `spot_hosts` costs a job whose steps otherwise take `step_seconds`.
fn churn(parallelism: &Parallelism, spot_hosts: usize, step_seconds: f64) -> Churn {
    let losses_per_hour = REPLACED_PER_HOUR * spot_hosts as f64;
    let lost_share = parallelism.share_lost(losses_per_hour * step_seconds / 3600.0);
    Churn { losses_per_hour, lost_share }
}
