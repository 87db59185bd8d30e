//! `--dry-run`: what a job would need and how long it would take, on a pool's hosts or on machines like this one.

mod speed;
mod words;

use std::num::{NonZeroU32, NonZeroUsize};

use indicatif::HumanBytes;
use trimtab_checkpoint::files::disk_reserve;
use trimtab_job::Job;
use trimtab_job::placement::{HostShape, footprint};
use trimtab_launcher::failure::{BadInput, Failure, Outcome};
use trimtab_pool::api::{Estimate, SpeedsQuery};

use crate::output::Output;
use crate::process::memory;

/// The flags that `run` and `submit` share.
#[derive(clap::Args)]
pub struct DryRun {
    /// Check the job and print what it needs and how long it takes, but start and write nothing
    #[arg(long = "dry-run", id = "dry_run")]
    pub is_asked: bool,
    /// For the estimated time: what a thread reaches in matrix products [default: measured on this machine]
    #[arg(long, value_name = "GFLOP/S", requires = "dry_run")]
    thread_gflops: Option<NonZeroU32>,
    /// Likewise, what a machine sends to the others. With it, `run` plans for a machine for each host [default: 250]
    #[arg(long, value_name = "MB/S", requires = "dry_run")]
    link_mb_per_s: Option<NonZeroU32>,
    /// Also print the plans that were rejected, and why
    #[arg(long, requires = "dry_run")]
    alternatives: bool,
}

/// The machines that `run` plans for.
#[derive(clap::Args)]
pub struct Machines {
    /// With --dry-run: plan for hosts that each offer so much memory, and refuse a job that does not fit
    #[arg(long, value_name = "N", requires = "dry_run")]
    memory_mib: Option<u64>,
    /// Likewise for their disks
    #[arg(long, value_name = "N", requires = "dry_run")]
    disk_mib: Option<u64>,
    /// With --dry-run: plan for N spot hosts beside the --hosts stable ones, or else among the job's `hosts`
    #[arg(long, value_name = "N", requires = "dry_run", value_parser = clap::value_parser!(u16).range(..=10_000))]
    spot: Option<u16>,
}

impl DryRun {
    /// Takes a fifth of a second, unless the speed is given.
    pub fn speeds(&self) -> SpeedsQuery {
        let measured = || NonZeroU32::new((speed::thread_gflops().round() as u32).max(1));
        SpeedsQuery { thread_gflops: self.thread_gflops.or_else(measured), link_mb_per_s: self.link_mb_per_s }
    }

    pub fn show(&self, estimate: &Estimate, output: Output) -> Outcome {
        output.result(estimate, words::describe(estimate, self))
    }

    /// Plans `job` without a pool. `are_all_stable` says that its `hosts` came from --hosts, and so include no spot host.
    pub fn plan(
        &self,
        mut job: Job,
        machines: &Machines,
        threads: Option<NonZeroUsize>,
        are_all_stable: bool,
    ) -> Outcome<Estimate> {
        let (asked, spot) = (job.spec.hosts.unwrap_or(1), machines.spot.map_or(0, usize::from));
        let hosts = if are_all_stable || asked <= spot { asked + spot } else { asked };
        job.spec.hosts = Some(hosts);
        job.spec.save.copies = job.spec.save.copies.max(hosts.min(2));
        job.spec.check_cost().bad_input()?;
        let [memory, disk] =
            [machines.memory_mib, machines.disk_mib].map(|mib| Some(mib?.saturating_mul(1 << 20)));
        let mut shapes = self.shapes(&job, memory, threads, spot > 0)?;
        shapes[hosts - spot..].iter_mut().for_each(|host| host.is_spot = true);
        trimtab_pool::check_room(&job, None, &shapes, disk, false).map_err(Failure::bad_input)?;
        let data = job.open_data(&Default::default()).bad_input()?;
        let estimate = trimtab_pool::estimate(&job, &data.source_names(), &shapes, self.speeds().into());
        if let Some(disk_bytes) = disk.filter(|_| spot > 0) {
            check_stable_room(estimate.stable_disk_bytes, hosts - spot, disk_bytes)?;
        }
        Ok(estimate)
    }

    /// The hosts share this machine if they fit on it. Otherwise each gets a machine like it.
    fn shapes(
        &self,
        job: &Job,
        memory_bytes: Option<u64>,
        threads: Option<NonZeroUsize>,
        has_spot_hosts: bool,
    ) -> Outcome<Vec<HostShape>> {
        let (hosts, cores) = (job.spec.hosts.unwrap_or(1), std::thread::available_parallelism()?.get());
        let threads_among = |per_machine: usize| threads.map_or(cores / per_machine, usize::from).max(1);
        let needs = footprint(job, trimtab_coordinator::hosts_wanted(job)).memory;
        let fit = |per_machine: usize| {
            needs.bytes(threads_among(per_machine)) <= memory::job_limit_bytes() / per_machine as u64
        };
        let per_machine =
            if self.link_mb_per_s.is_none() && !has_spot_hosts && fit(hosts) { hosts } else { 1 };
        // If even a whole such machine is too small, the estimate says what would do.
        let like_this = (per_machine < hosts && fit(1)).then(memory::job_limit_bytes);
        let memory_bytes = memory_bytes.or(like_this).unwrap_or(u64::MAX);
        let shapes = HostShape::uniform(hosts, per_machine, threads_among(per_machine) as u32);
        Ok(shapes.into_iter().map(|host| HostShape { rack: host.machine, memory_bytes, ..host }).collect())
    }
}

fn check_stable_room(needed_bytes: u64, stable_hosts: usize, disk_bytes: u64) -> Outcome {
    let hosts_needed = needed_bytes.div_ceil((disk_bytes - disk_reserve(disk_bytes)).max(1));
    if hosts_needed <= stable_hosts as u64 {
        return Ok(());
    }
    Err(Failure::bad_input(format!(
        "the job does not fit: its steps take {} on stable hosts, since spot hosts may vanish. With disks of {} that needs \
         {hosts_needed} stable hosts, which may be --storage-only, and not {stable_hosts}",
        HumanBytes(needed_bytes),
        HumanBytes(disk_bytes)
    )))
}
