//! What the scheduler remembers: each user's recent usage, and how long each job has had its hosts.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::shares::Shares;
use super::{Claim, Grant};

/// Usage decays with this half-life.
const HALF_LIFE: Duration = Duration::from_secs(48 * 3600);
/// That of a user who waits while most of the pool is idle. A small job could otherwise keep a large one out for days.
const HALF_LIFE_BESIDE_IDLE_HOSTS: Duration = Duration::from_secs(600);
/// A user with running jobs keeps their place until their usage exceeds a rival's by this part of it, plus
/// [`GRACE`]. Turns therefore get longer as usage accumulates, while a new user gets hosts at once.
const INCUMBENT_DISCOUNT: f64 = 0.1;
/// The discount is worth at most so long on the user's hosts, which is half of a turn.
const DISCOUNT_MAX: Duration = Duration::from_secs(1200);
const GRACE: Duration = Duration::from_secs(5);
/// A job keeps its hosts for this multiple of the time that it took to save its first step on them. This
/// bounds the share of its time lost to resizing, whether its steps take milliseconds or minutes.
const SETTLE_FACTOR: u32 = 5;
const SETTLE_MIN: Duration = Duration::from_secs(3);
/// After this long a job that has saved nothing is asked to, and one that was stalled throughout can be resized all the same.
const SETTLE_MAX: Duration = Duration::from_secs(1800);
/// A job whose generations fail or are restarted so often before it has saved a step gains nothing by keeping its hosts.
const FAILURES_TO_SETTLE: u32 = 3;

#[derive(Clone, Debug, Default)]
pub(super) struct History {
    now: Duration,
    /// Each user's recent use, which decides whose turn it is. The next leader takes it up.
    pub accounts: BTreeMap<String, Account>,
    tenures: BTreeMap<String, Tenure>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Account {
    used_host_seconds: f64,
    /// The usage charged for each second, in hosts. It is 0 while the user's first job waits.
    charge_hosts: f64,
    #[serde(default)]
    waits_beside_idle_hosts: bool,
}

/// A job's time on one set of hosts.
#[derive(Clone, Copy, Debug)]
struct Tenure {
    began: Duration,
    saved_step_then: u64,
    /// The time from getting these hosts to saving the first step on them.
    start_up: Option<Duration>,
    failures_then: u32,
    /// When it was last seen not to be stalled.
    advanced_at: Duration,
    hosts: usize,
}

impl History {
    pub(super) fn observe(&mut self, now: Duration, claims: &[Claim]) {
        let seconds = now.saturating_sub(self.now).as_secs_f64();
        self.now = now;
        self.accounts.retain(|_, account| {
            let half_life =
                if account.waits_beside_idle_hosts { HALF_LIFE_BESIDE_IDLE_HOSTS } else { HALF_LIFE };
            let decay = 0.5_f64.powf(seconds / half_life.as_secs_f64());
            account.used_host_seconds = account.used_host_seconds * decay + account.charge_hosts * seconds;
            account.charge_hosts > 0.0 || account.used_host_seconds > 0.01
        });
        for claim in claims {
            let Some(tenure) = self.tenures.get_mut(&claim.id) else { continue };
            if claim.saved_step > tenure.saved_step_then {
                tenure.start_up.get_or_insert(now.saturating_sub(tenure.began));
            }
            if !claim.is_stalled {
                tenure.advanced_at = now;
            }
        }
    }

    /// Over the user's weight, this is their position in the fair-share order. Lower goes first.
    pub(super) fn standing(&self, user: &str) -> f64 {
        let Account { used_host_seconds, charge_hosts, .. } =
            self.accounts.get(user).copied().unwrap_or_default();
        let discount =
            (used_host_seconds * INCUMBENT_DISCOUNT).min(charge_hosts * DISCOUNT_MAX.as_secs_f64());
        used_host_seconds - discount - charge_hosts * GRACE.as_secs_f64()
    }

    /// Whether changing the job's hosts now wastes little, because it has settled or has just lost a host
    /// anyway.
    pub(super) fn may_change(&self, claim: &Claim) -> bool {
        let Some(tenure) = self.tenures.get(&claim.id) else { return true };
        let has_settled = match tenure.start_up {
            Some(start_up) => {
                self.now >= tenure.began + (start_up * SETTLE_FACTOR).clamp(SETTLE_MIN, SETTLE_MAX)
            }
            None => {
                self.now >= tenure.advanced_at + SETTLE_MAX
                    || claim.failures >= tenure.failures_then + FAILURES_TO_SETTLE
            }
        };
        claim.held.len() != tenure.hosts || has_settled
    }

    /// Whether the job has had its hosts for as long as any may keep them, and has saved no step on them.
    pub(super) fn owes_a_step(&self, claim: &Claim) -> bool {
        self.tenures
            .get(&claim.id)
            .is_some_and(|it| it.start_up.is_none() && self.now >= it.began + SETTLE_MAX)
    }

    /// Whether the job was running at the last round, and has lost a host since.
    pub(super) fn has_lost_hosts(&self, claim: &Claim) -> bool {
        self.tenures.get(&claim.id).is_some_and(|tenure| claim.held.len() < tenure.hosts)
    }

    pub(super) fn record(&mut self, claims: &[Claim], shares: &Shares, grants: &[Grant], pool_size: usize) {
        let running: BTreeSet<&str> = (claims.iter().zip(grants))
            .filter(|(_, grant)| !grant.hosts.is_empty())
            .map(|(claim, _)| claim.id.as_str())
            .collect();
        self.tenures.retain(|id, _| running.contains(id.as_str()));
        for (claim, grant) in claims.iter().zip(grants).filter(|(_, grant)| !grant.hosts.is_empty()) {
            let hosts = grant.hosts.len();
            if grant.hosts != claim.held || self.tenures.get(&claim.id).is_none_or(|old| old.hosts != hosts) {
                let tenure = Tenure {
                    began: self.now,
                    saved_step_then: claim.saved_step,
                    start_up: None,
                    failures_then: claim.failures,
                    advanced_at: self.now,
                    hosts,
                };
                self.tenures.insert(claim.id.clone(), tenure);
            }
        }

        self.charge(claims, shares, grants, pool_size);
    }

    /// Sets each user's rate. Reserved hosts are free, and so is backfill while a user's first job waits, or their own small jobs
    /// would starve it.
    fn charge(&mut self, claims: &[Claim], shares: &Shares, grants: &[Grant], pool_size: usize) {
        for account in self.accounts.values_mut() {
            (account.charge_hosts, account.waits_beside_idle_hosts) = (0.0, false);
        }
        let queues = || shares.queues.iter().filter(|queue| !shares.is_shut_out[queue[0]]);
        let waits = |queue: &[usize]| grants[queue[0]].hosts.is_empty();
        let shared_hosts = pool_size.saturating_sub(shares.reserved.iter().sum());
        let weights: f64 = queues().map(|queue| claims[queue[0]].weight).sum();
        // While somebody waits, a user is charged at least their share. Otherwise a user with one small job would never fall
        // behind, and a job that needs the whole pool would wait for ever.
        let floor_per_weight = if queues().any(|it| waits(it)) { shared_hosts as f64 / weights } else { 0.0 };
        let in_use: usize =
            grants.iter().zip(&shares.deserved).map(|(it, &due)| it.hosts.len().max(due)).sum();
        for queue in queues() {
            let Claim { user, weight, .. } = &claims[queue[0]];
            let unreserved = |&job: &usize| grants[job].hosts.len().saturating_sub(claims[job].reserved);
            let hosts: usize = queue.iter().map(unreserved).sum();
            if waits(queue) {
                self.accounts
                    .entry(user.clone())
                    .and_modify(|it| it.waits_beside_idle_hosts = 2 * in_use < pool_size);
            } else if hosts > 0 {
                let account = self.accounts.entry(user.clone()).or_default();
                account.charge_hosts = (floor_per_weight * weight).max(hosts as f64);
            }
        }
    }
}
