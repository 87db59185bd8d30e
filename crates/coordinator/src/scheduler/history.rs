//! What the scheduler remembers: each user's recent usage, and how long each job has had its hosts.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::shares::Shares;
use super::{Claim, Grant};

/// Usage decays with this half-life, which bounds how long a heavy user can be kept waiting.
const HALF_LIFE: Duration = Duration::from_secs(600);
/// A user with running jobs keeps their place until their usage exceeds a rival's by a quarter plus
/// [`GRACE`]. Turns therefore get longer as usage accumulates, while a new user gets hosts at once.
const INCUMBENT_DISCOUNT: f64 = 0.8;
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
        let decay = 0.5_f64.powf(seconds / HALF_LIFE.as_secs_f64());
        self.accounts.retain(|_, account| {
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

    /// The user's position in the fair-share order. Lower goes first.
    pub(super) fn standing(&self, user: &str) -> f64 {
        let Account { used_host_seconds, charge_hosts } =
            self.accounts.get(user).copied().unwrap_or_default();
        if charge_hosts > 0.0 {
            used_host_seconds * INCUMBENT_DISCOUNT - charge_hosts * GRACE.as_secs_f64()
        } else {
            used_host_seconds
        }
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

        self.accounts.values_mut().for_each(|account| account.charge_hosts = 0.0);
        // A user with a running job is charged at least an even share. Otherwise a user with one small job
        // would never fall behind, and a job that needs the whole pool would wait for ever. Backfill is free
        // while a user's first job waits, or their own small jobs would starve it.
        let even_share = pool_size as f64 / shares.queues.len().max(1) as f64;
        for queue in shares.queues.iter().filter(|queue| !grants[queue[0]].hosts.is_empty()) {
            let hosts: usize = queue.iter().map(|&job| grants[job].hosts.len()).sum();
            let account = self.accounts.entry(claims[queue[0]].user.clone()).or_default();
            account.charge_hosts = even_share.max(hosts as f64);
        }
    }
}
