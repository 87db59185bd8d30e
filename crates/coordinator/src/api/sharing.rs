//! Users' weights and caps, and jobs' reservations. They are kept in the register, as tokens are.

use std::collections::BTreeMap;

use trimtab_checkpoint::JobId;

use crate::api::leader::Leader;
use crate::api::sequencer::Subject;
use crate::error::LeaderError;
use crate::policy::{Limits, LimitsChange};
use crate::state::Event;
use crate::state::register::Change;
use crate::state::register::sharing::{ENTRIES_MAX, FIRST_PROTOCOL};

/// What a user may have of the pool, and what they have now.
#[derive(Clone, Copy, Debug)]
pub struct Usage {
    /// As far as they are on the hosts' disks.
    pub limits: Limits,
    /// Of all their jobs.
    pub hosts: usize,
    /// On the stable hosts.
    pub disk_bytes: u64,
}

impl Leader {
    /// That of each of these users.
    pub fn usage(&self, users: &[&str]) -> Vec<Usage> {
        let (state, mut hosts) = (self.term.state(), BTreeMap::<&str, usize>::new());
        for job in state.jobs.values().filter(|job| job.record.wants_hosts()) {
            *hosts.entry(&job.record.submission.user).or_default() += job.live.grant.len();
        }
        let census = state.disk_census();
        let usage = |user: &&str| Usage {
            limits: state.register.safe_sharing.limits(user),
            hosts: hosts.get(user).copied().unwrap_or(0),
            disk_bytes: census.of_user(user).user_bytes,
        };
        users.iter().map(usage).collect()
    }

    /// Changes some of a user's limits.
    pub async fn set_limits(&self, user: &str, change: LimitsChange) -> Result<(), LeaderError> {
        let is_new = self.term.state().register.sharing.limits(user) == Limits::default();
        self.change_sharing(Subject::Limits(user.into()), is_new, Change::SetLimits(user, change)).await
    }

    /// Reserves so many hosts for a job. 0 ends its reservation.
    pub async fn reserve(&self, id: &JobId, hosts: usize) -> Result<(), LeaderError> {
        let view = self.status(id)?;
        if hosts > 0 && self.term.state().jobs[id].record.is_final() {
            return Err(LeaderError::Conflict(format!(
                "job {} is {}, and needs no hosts",
                view.shown_id, view.state
            )));
        }
        let is_new = hosts > 0 && view.reserved_hosts == 0;
        self.change_sharing(Subject::Reservation(id.clone()), is_new, Change::Reserve(id, hosts)).await
    }

    async fn change_sharing(
        &self,
        subject: Subject,
        is_new: bool,
        change: Change<'_>,
    ) -> Result<(), LeaderError> {
        // Servers are upgraded before hosts, so the hosts tell whether every server knows these orders.
        if let Some(host) =
            self.hosts().iter().find(|host| host.protocol.is_some_and(|it| it < FIRST_PROTOCOL))
        {
            return Err(LeaderError::Conflict(format!(
                "host {} runs an earlier release, which has no limits or reservations; finish the upgrade first",
                host.id
            )));
        }
        self.term.handle(Event::Register(Change::TidySharing));
        if is_new && self.term.state().register.sharing.is_full() {
            return Err(LeaderError::Conflict(format!(
                "a pool keeps {ENTRIES_MAX} reservations and users with limits of their own; end some first"
            )));
        }
        // A later revision on some disk would replace the change.
        let losses_found = self.losses_found();
        self.change_register(subject, || true, change).await?;
        self.term.handle(Event::Reschedule);
        self.check_no_loss_since(losses_found)
    }
}
