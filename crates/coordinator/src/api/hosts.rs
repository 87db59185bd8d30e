//! Listing, draining and forgetting hosts.

use std::time::Duration;

use trimtab_checkpoint::HostId;

use crate::api::leader::{Leader, too_few_disks};
use crate::api::sequencer::Subject;
use crate::api::view::{self, HostView};
use crate::error::LeaderError;
use crate::state::Event;
use crate::state::recent_departures::Departure;
use crate::tasks::membership;
use crate::tasks::register::{self, drains};

const DEPARTURE_WAIT: Duration = Duration::from_secs(3);

impl Leader {
    /// Every known host, by id.
    pub fn hosts(&self) -> Vec<HostView> {
        let state = self.term.state();
        let (views, is_followed) =
            (state.hosts.keys().map(|id| view::host(&state, id)), state.missing_majority().is_none());
        views.map(|view| HostView { is_current: view.is_current && is_followed, ..view }).collect()
    }

    /// The same, or an error if it would be empty only because the leader has yet to learn of the pool's hosts. Any other
    /// list says whether it is current, and is given even if not, since it shows which hosts the leader waits for.
    pub fn list_hosts(&self) -> Result<Vec<HostView>, LeaderError> {
        if self.term.state().hosts.is_empty() {
            self.check_quorum()?;
        }
        Ok(self.hosts())
    }

    /// The hosts that have left lately, oldest first.
    pub fn departures(&self) -> Vec<Departure> {
        self.term.state().departures.iter().cloned().collect()
    }

    /// Fails if the pool has no such host, or if the leader cannot tell yet.
    pub(super) fn check_has_host(&self, id: &HostId) -> Result<(), LeaderError> {
        let quorum = self.check_quorum();
        if self.term.state().hosts.contains_key(id) {
            return Ok(());
        }
        quorum.and(Err(LeaderError::NotFound(format!("there is no host {id}; `trimtab hosts` lists them"))))
    }

    /// Starts or stops moving all work and copies off a host. `hosts` shows when it is drained.
    pub async fn drain(&self, id: &HostId, draining: bool) -> Result<(), LeaderError> {
        self.check_has_host(id)?;
        let now_ms = ((self.term.config.platform.unix_time_s)() * 1e3) as u64;
        let is_safe = self.change_membership(id, Event::Drain { host: id, draining, now_ms }).await?
            || self.check_quorum().is_err() && drains::write(&self.term, id).await;
        self.confirm_lease().await?;
        is_safe.then_some(()).ok_or_else(too_few_disks)
    }

    /// Forgets a host that is gone for good, so that no new leader waits for it.
    pub async fn forget(&self, id: &HostId) -> Result<(), LeaderError> {
        let is_repeated = {
            let state = self.term.state();
            state.forgotten.contains_key(id) || state.has_gone_for_good(id)
        };
        if !is_repeated {
            self.check_has_host(id)?;
        }
        // A host that has just been stopped may not have been missed yet.
        let gone = self.term.state().session(id).map(|session| session.gone.clone());
        if let Some(gone) = gone {
            let _ = tokio::time::timeout(DEPARTURE_WAIT, gone.cancelled()).await;
        }
        if self.term.state().session(id).is_some() {
            return Err(LeaderError::Conflict(format!(
                "host {id} is still running; drain it and stop it first"
            )));
        }
        // Without a quorum it is in the store alone. Losing it there only makes the pool wait for that host again.
        // This very change may give the term its quorum, just after the first attempt at a revision.
        let is_accepted = self.change_membership(id, Event::Forget(id)).await?
            || self.check_quorum().is_err()
            || register::publish_surely(&self.term).await?;
        self.confirm_lease().await?;
        is_accepted.then_some(()).ok_or_else(too_few_disks)
    }

    /// This must work without a quorum too, when no revision can be written. Says whether one has the change.
    async fn change_membership(&self, id: &HostId, change: Event<'_>) -> Result<bool, LeaderError> {
        self.in_sequence(Subject::Host(id.clone()), || true, || drop(self.term.handle(change)))?;
        membership::store(&self.term, true).await?;
        Ok(register::publish_surely(&self.term).await?)
    }
}
