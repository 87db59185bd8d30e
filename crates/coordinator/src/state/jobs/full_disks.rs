//! Keeping a job off the disks that have no room for it.
//!
//! Invariant: a full disk never fails a job. The job goes on without that host, or stalls and says why, until an inventory
//! shows the room that it asked for. Meanwhile the repairer moves history to whichever disks have more. That may be more room than
//! the job needs, so one that has no hosts tries its disks again after a growing wait.
//!
//! Spot hosts may need the room of all stable hosts at once. Those therefore come back together, unless the job saves without
//! them. If each came back by itself, the job could try them in turn for good.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tokio::time::Instant;
use trimtab_checkpoint::{HostId, JobId};
use trimtab_protocol::Fault;

use crate::state::jobs::generation::Generation;
use crate::state::{HostEntry, JobEntry, Order, State};

/// An abandoned step frees the very room that it had taken, which must not start the job again and again.
const LEFT_OUT_FOR_MIN: Duration = Duration::from_secs(3);
/// A disk that is too small for the job has room again whenever the job has left it. So the time until a generation is ended
/// for its sake doubles each time that it is full, up to about an hour.
const RETRIED_AFTER: Duration = Duration::from_secs(30);
const DOUBLINGS_MAX: u32 = 7;
/// A job without hosts loses nothing by a try. Its wait doubles too, but begins anew once it has saved a step.
const STANDS_FOR: Duration = Duration::from_secs(15);
const STANDSTILL_DOUBLINGS_MAX: u32 = DOUBLINGS_MAX + 1;
/// A disk is tight if its free space is less than its part of so many saves.
const SAVES_ON_AN_AMPLE_DISK: u64 = 8;

/// The hosts on which one job may neither train nor keep copies.
#[derive(Default)]
pub(crate) struct FullDisks {
    shortages: BTreeMap<HostId, Shortage>,
    /// For each disk that has been full: how many generations that has ended, and when it is worth another.
    retries: BTreeMap<HostId, (u32, Instant)>,
    /// The saved step when a disk was last full, how many generations that has ended since, and when a job without hosts tries again.
    standstill: Option<(u64, u32, Instant)>,
    /// Whether the hosts that no job has would be enough for it, if only they had room.
    pub keep_it_from_idle_hosts: bool,
}

struct Shortage {
    free_bytes_needed: u64,
    since: Instant,
    /// The job's saved step then, if this is a stable host that kept copies for spot hosts.
    shared_after: Option<u64>,
    why: String,
}

/// Takes in the faults that ended a generation of `job`. Says whether full disks explain them all.
pub(crate) fn leave_out(state: &mut State, job: &JobId, faults: &[(HostId, Fault)]) -> bool {
    let mut full = BTreeSet::new();
    let is_spot = |state: &State, id: &HostId| state.hosts.get(id).is_some_and(HostEntry::is_spot);
    let JobEntry { record, live } = &state.jobs[job];
    let shared_after = live.grant.iter().any(|id| is_spot(state, id)).then(|| record.saved_step());
    for (_, fault) in faults {
        if let Fault::DiskFull { host, free_bytes_needed, .. } = fault {
            let shortage = Shortage {
                free_bytes_needed: *free_bytes_needed,
                since: Instant::now(),
                shared_after: shared_after.filter(|_| !is_spot(state, host)),
                why: fault.to_string(),
            };
            state.job(job).live.full_disks.shortages.insert(host.clone(), shortage);
            state.order([Order::Repair]);
            full.insert(host);
        }
    }
    if !full.is_empty() {
        let JobEntry { record, live } = state.job(job);
        let earlier = live.full_disks.standstill.filter(|(step, ..)| *step == record.saved_step());
        let times = earlier.map_or(0, |(_, times, _)| times).min(STANDSTILL_DOUBLINGS_MAX);
        let retry_at = Instant::now() + STANDS_FOR * (1 << times);
        live.full_disks.standstill = Some((record.saved_step(), times + 1, retry_at));
    }
    for host in full {
        let retries = &mut state.job(job).live.full_disks.retries;
        let times = retries.get(host).map_or(0, |(times, _)| *times).min(DOUBLINGS_MAX);
        retries.insert(host.clone(), (times + 1, Instant::now() + RETRIED_AFTER * (1 << times)));
    }
    let mut causes = faults.iter().filter(|(_, fault)| !matches!(fault, Fault::Closed(_))).peekable();
    causes.peek().is_some() && causes.all(|(_, fault)| cause(fault).is_some())
}

/// Whether the steps that an earlier generation has left could fill one of this one's disks.
pub(crate) fn are_tight(state: &State, generation: &Generation) -> bool {
    let JobEntry { record, live } = &state.jobs[&generation.id.job];
    let holders = generation.sessions.keys().filter_map(|id| state.hosts.get(id));
    // The stable hosts have a copy of everything.
    let stable = holders.clone().filter(|host| !host.is_spot()).count().max(1);
    let save_bytes =
        live.state_bytes / stable as u64 * record.submission.job.spec.save.copies.min(stable) as u64;
    holders
        .filter_map(|host| host.free_bytes)
        .any(|free_bytes| free_bytes / SAVES_ON_AN_AMPLE_DISK < save_bytes)
}

/// What to tell the job's owner, if `fault` is a full disk.
pub(crate) fn cause(fault: &Fault) -> Option<String> {
    matches!(fault, Fault::DiskFull { .. }).then(|| fault.to_string())
}

impl FullDisks {
    pub fn forget(&mut self, host: &HostId) {
        self.shortages.remove(host);
        self.retries.remove(host);
    }

    /// Forgets the hosts that have room again, or have left the pool, and those that a job which `stands` may try again.
    pub fn review(
        &mut self,
        hosts: &BTreeMap<HostId, HostEntry>,
        stands: bool,
        saved_step: u64,
        now: Instant,
    ) {
        self.shortages.retain(|id, _| hosts.contains_key(id));
        let may_return = |(id, shortage): &(&HostId, &Shortage)| {
            stands && self.standstill.is_none_or(|(.., retry_at)| now >= retry_at)
                || hosts[*id].free_bytes >= Some(shortage.free_bytes_needed)
                    && shortage.since.elapsed() >= LEFT_OUT_FOR_MIN
        };
        let returning =
            BTreeSet::from_iter(self.shortages.iter().filter(may_return).map(|(id, _)| id.clone()));
        let shared = || self.shortages.iter().filter(|(_, it)| it.shared_after.is_some());
        let all_return = stands
            && shared().any(|(id, _)| returning.contains(id))
            && shared().all(|(_, it)| it.since.elapsed() >= LEFT_OUT_FOR_MIN);
        self.shortages.retain(|id, shortage| match shortage.shared_after {
            Some(_) if stands => !all_return,
            Some(step) if step == saved_step => true,
            _ => !returning.contains(id),
        });
    }

    /// Takes in that the repairer has moved all it can of the job's state off crowded disks, so they are worth another try.
    pub fn note_relief(&mut self) {
        let shared = self.shortages.values_mut().filter(|it| it.shared_after.is_some());
        shared.for_each(|shortage| shortage.free_bytes_needed = 0);
    }

    /// Takes in which hosts a decision has left to no job.
    pub fn note_idle_hosts(&mut self, idle: &BTreeSet<&HostId>, hosts_needed: usize) {
        self.keep_it_from_idle_hosts =
            idle.len() >= hosts_needed && self.shortages.keys().any(|host| idle.contains(host));
    }

    pub fn has(&self, host: &HostId) -> bool {
        self.shortages.contains_key(host)
    }

    /// Whether it is too soon to end a generation only to try this disk again.
    pub fn was_recently_full(&self, host: &HostId, now: Instant) -> bool {
        self.retries.get(host).is_some_and(|(_, retry_at)| now < *retry_at)
    }

    /// Each host, and what is wrong with it.
    pub fn reasons(&self) -> impl Iterator<Item = (&HostId, &str)> {
        self.shortages.iter().map(|(host, shortage)| (host, shortage.why.as_str()))
    }

    /// What to tell the owner of a job that has no hosts, if any disk is full.
    pub fn describe(&self) -> Option<String> {
        let others = match self.shortages.len() {
            0 | 1 => String::new(),
            count => format!(", and {} more are full", count - 1),
        };
        let remedy = "add a host, or `trimtab delete` jobs that have ended, and it goes on by itself";
        self.reasons().next().map(|(_, why)| format!("it waits for disk space: {why}{others}; {remedy}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::tests::record_at;
    use crate::state::tests::pool;

    /// For how many seconds a job without hosts stands, once a disk has been full after its saved `step`.
    fn seconds_stood(state: &mut State, step: u64) -> u64 {
        let (job, host): (JobId, HostId) = ("j".parse().unwrap(), "a".parse().unwrap());
        state.job(&job).record = record_at(step);
        let fault = Fault::DiskFull { host: host.clone(), free_bytes_needed: 1, why: String::new() };
        leave_out(state, &job, &[(host.clone(), fault)]);
        let (full_disks, now) = (&mut state.jobs.get_mut(&job).unwrap().live.full_disks, Instant::now());
        let has_returned = |seconds: &u64| {
            full_disks.review(&state.hosts, true, step, now + Duration::from_secs(*seconds));
            !full_disks.has(&host)
        };
        (0..).find(has_returned).unwrap()
    }

    #[test]
    fn the_wait_of_a_job_without_hosts_begins_anew_once_it_has_saved_a_step() {
        let state = &mut pool();
        assert_eq!([7, 7, 7, 8, 9].map(|step| seconds_stood(state, step)), [15, 30, 60, 15, 15]);
    }
}
