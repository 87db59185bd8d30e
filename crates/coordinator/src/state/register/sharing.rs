//! What administrators have ordered about sharing the pool: users' weights and caps, and jobs' reservations.
//!
//! Invariant: the newest revision has them all. Unlike tokens they never merge, so an older revision changes nothing.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use trimtab_checkpoint::JobId;

use crate::policy::Limits;

/// The servers of earlier protocols would drop these orders from the register.
pub(crate) const FIRST_PROTOCOL: u32 = 16;
/// Every revision has all entries, and goes to every stable host.
pub(crate) const ENTRIES_MAX: usize = 2048;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Sharing {
    /// By user, where they are not the default.
    limits: BTreeMap<String, Limits>,
    /// The hosts that each job gets before any user's share.
    reservations: BTreeMap<JobId, usize>,
}

impl Sharing {
    pub fn is_empty(&self) -> bool {
        self.limits.is_empty() && self.reservations.is_empty()
    }

    pub fn limits(&self, user: &str) -> Limits {
        self.limits.get(user).copied().unwrap_or_default()
    }

    pub fn reserved_hosts(&self, job: &JobId) -> usize {
        self.reservations.get(job).copied().unwrap_or(0)
    }

    pub fn is_full(&self) -> bool {
        self.limits.len() + self.reservations.len() >= ENTRIES_MAX
    }

    pub(super) fn set_limits(&mut self, user: &str, limits: Limits) {
        self.limits.insert(user.into(), limits);
        self.limits.retain(|_, limits| *limits != Limits::default());
    }

    pub(super) fn reserve(&mut self, job: &JobId, hosts: usize) {
        self.reservations.insert(job.clone(), hosts);
        self.reservations.retain(|_, hosts| *hosts > 0);
    }

    /// Forgets the users and the jobs that are gone.
    pub(super) fn tidy(&mut self, is_user: impl Fn(&str) -> bool, may_run: impl Fn(&JobId) -> bool) {
        self.reservations.retain(|job, _| may_run(job));
        // A user whose token is only being replaced should keep their limits.
        if self.is_full() {
            self.limits.retain(|user, _| is_user(user));
        }
    }
}
