//! Notices a fault that follows a job from host to host, and is therefore the job's.
//!
//! Such a job is *held back*: it is stalled with the reason and gives up its hosts, for twice as long each time, until
//! it saves a step again. Invariants:
//! - Nothing here counts against a host in the pool. At most, this one job avoids the host.
//! - A hold ends by itself, because the cause may heal, and at once when the job is resumed.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::time::Instant;
use trimtab_checkpoint::{HostId, JobId};
use trimtab_protocol::Fault;

use crate::state::State;
use crate::state::jobs::suitability::hosts_to_spare;

/// Two sick hosts in a row can be chance, and so can one more for each so many hosts of a job.
const GENERATIONS_TO_CONVICT: u32 = 3;
const HOSTS_PER_CHANCE: usize = 32;
const HOLD_FIRST: Duration = Duration::from_secs(5);
const HOLD_MAX: Duration = Duration::from_secs(120);
/// After a hold the job tries other hosts for this long, which is more than it takes to find that it hangs there too.
const OTHER_HOSTS_FOR: Duration = Duration::from_secs(30);

/// Where a job's process has hung, crashed or been killed since its last saved step.
#[derive(Clone, Debug, Default)]
pub(crate) struct Trail {
    hosts: BTreeSet<HostId>,
    /// The generations in which that happened on a new host.
    generations: u32,
    holds: u32,
    /// Until when the job is held back, and why.
    held: Option<(Instant, String)>,
}

#[derive(Debug, PartialEq)]
enum Finding {
    /// Nothing suggests yet that a fresh process would not do.
    Retry,
    /// It has happened again on these hosts, and may be their fault.
    Hosts(Vec<HostId>, String),
    /// The fault is the job's, and may heal.
    Stall(String),
    /// The fault is the job's, and will recur.
    Fail(String),
}

impl Trail {
    /// Why the job may have no hosts now, if it may not.
    pub fn hold(&self, now: Instant) -> Option<&str> {
        self.held.as_ref().filter(|(until, _)| now < *until).map(|(_, why)| why.as_str())
    }

    /// Adds the `faults` that ended a generation of `hosts` hosts.
    fn extend(&mut self, faults: &[(HostId, Fault)], hosts: usize) -> Finding {
        let may_follow =
            |fault: &Fault| matches!(fault, Fault::Stuck(_) | Fault::WorkerKilled(_) | Fault::Panicked);
        let struck: Vec<_> = faults.iter().filter(|(_, fault)| may_follow(fault)).collect();
        let Some((host, fault)) = struck.first() else { return Finding::Retry };
        let (again, new): (Vec<_>, Vec<_>) =
            struck.iter().map(|(host, _)| host.clone()).partition(|host| self.hosts.contains(host));
        self.generations += u32::from(!new.is_empty());
        self.hosts.extend(new);
        let has_followed = self.generations >= GENERATIONS_TO_CONVICT + (hosts / HOSTS_PER_CHANCE) as u32;
        // One kill may well hit many hosts, as when a person looks for a job's processes by name.
        let hangs_on_most = matches!(fault, Fault::Stuck(_)) && self.hosts.len() > (hosts / 2).max(1);
        let why = format!("the same has happened on {} hosts: on host {host}, {fault}", self.hosts.len());
        match fault {
            Fault::Panicked if has_followed => Finding::Fail(why),
            _ if has_followed || hangs_on_most => Finding::Stall(why),
            _ if again.is_empty() => Finding::Retry,
            _ => Finding::Hosts(again, format!("it keeps happening on host {host} that {fault}")),
        }
    }
}

impl State {
    /// Acts on what `faults` say about `job`. Returns the reason if the job must fail.
    pub fn follow_faults(&mut self, job: &JobId, faults: &[(HostId, Fault)]) -> Option<String> {
        let live = &mut self.job(job).live;
        match live.trail.extend(faults, live.grant.len()) {
            Finding::Retry => {
                if !self.can_do_without_its_trail(job) {
                    let live = &mut self.job(job).live;
                    live.avoid.retain(|host, _| !live.trail.hosts.contains(host));
                }
            }
            Finding::Hosts(hosts, why) => {
                live.avoid.extend(
                    hosts.into_iter().map(|host| (host, (Instant::now() + OTHER_HOSTS_FOR, why.clone()))),
                );
                if !self.can_do_without_its_trail(job) {
                    self.hold_back(job, why);
                }
            }
            Finding::Stall(why) => self.hold_back(job, why),
            Finding::Fail(why) => return Some(why),
        }
        None
    }

    /// Takes all hosts from `job` for a while, and shows it as stalled for this reason.
    pub fn hold_back(&mut self, job: &JobId, why: String) {
        let can_move_on = self.can_do_without_its_trail(job);
        let live = &mut self.job(job).live;
        let hold = HOLD_FIRST.saturating_mul(1 << live.trail.holds.min(10)).min(HOLD_MAX);
        let until = Instant::now() + hold;
        if can_move_on {
            live.avoid.extend(
                live.trail.hosts.iter().map(|host| (host.clone(), (until + OTHER_HOSTS_FOR, why.clone()))),
            );
        } else {
            live.avoid.retain(|host, _| !live.trail.hosts.contains(host));
            (live.trail.hosts, live.trail.generations) = Default::default();
        }
        tracing::warn!(%job, "it gets no hosts for {} s, because {why}", hold.as_secs());
        let why = format!("{why}; it is tried again after {} s, or by `trimtab resume`", hold.as_secs());
        (live.trail.holds, live.trail.held, live.trouble) =
            (live.trail.holds + 1, Some((until, why.clone())), Some(why));
    }

    fn can_do_without_its_trail(&self, job: &JobId) -> bool {
        hosts_to_spare(self, job, |host| !self.jobs[job].live.trail.hosts.contains(host)).is_some()
    }

    /// Lets `job` try all hosts again at once.
    pub fn release(&mut self, job: &JobId) {
        if let Some(entry) = self.jobs.get_mut(job) {
            let trail = std::mem::take(&mut entry.live.trail);
            entry.live.avoid.retain(|host, _| !trail.hosts.contains(host));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What follows from `fault` on each group of hosts in turn, in a job of `hosts` hosts.
    fn findings(fault: Fault, hosts: usize, generations: &[&[&str]]) -> Vec<String> {
        let finding = |trail: &mut Trail, struck: &&[&str]| {
            let mut faults = vec![("z".parse().unwrap(), Fault::Closed("y".parse().unwrap()))];
            faults.extend(struck.iter().map(|host| (host.parse().unwrap(), fault.clone())));
            Some(match trail.extend(&faults, hosts) {
                Finding::Retry => "retry".into(),
                Finding::Hosts(hosts, _) => format!("without {}", hosts[0]),
                Finding::Stall(_) => "stall".into(),
                Finding::Fail(_) => "fail".into(),
            })
        };
        generations.iter().scan(Trail::default(), finding).collect()
    }

    #[test]
    fn a_hang_is_the_jobs_on_most_of_its_hosts_or_on_a_third_in_a_row() {
        let stuck = || Fault::Stuck(String::new());
        assert_eq!(findings(stuck(), 4, &[&["a", "b", "c"]]), ["stall"]);
        assert_eq!(findings(stuck(), 1, &[&["a"], &["b"]]), ["retry", "stall"]);
        assert_eq!(
            findings(stuck(), 16, &[&["a", "b"], &[], &["c"], &["d"]]),
            ["retry", "retry", "retry", "stall"]
        );
    }

    #[test]
    fn a_process_that_keeps_ending_on_one_host_costs_the_job_only_that_host() {
        let killed = Fault::WorkerKilled(String::new());
        assert_eq!(
            findings(killed.clone(), 4, &[&["a"], &["a"], &["a"]]),
            ["retry", "without a", "without a"]
        );
        assert_eq!(findings(killed, 2, &[&["a", "b"], &["c"], &["d"]]), ["retry", "retry", "stall"]);
        assert_eq!(findings(Fault::Panicked, 8, &[&["a"], &["b"], &["c"]]), ["retry", "retry", "fail"]);
        let crashes: [&[&str]; 4] = [&["a"], &["b"], &["c"], &["d"]];
        assert_eq!(findings(Fault::Panicked, 32, &crashes), ["retry", "retry", "retry", "fail"]);
    }
}
