//! Hosts with a notice that a new generation takes all the same, since a step on whole layers has their work. No I/O.
//!
//! The pass may need such a host, and only its steward knows. So the host *stays* until it has handed in its sums, the step is saved
//! or given up, or its notice ends. It is then no worse off than if its notice had come just after that generation began.
//!
//! Invariant: a host that the steward has let go, or for which it has ended the pass, is in no later generation.

use tokio::time::Instant;
use trimtab_checkpoint::{HostId, JobId};

use crate::state::jobs::generation::Generation;
use crate::state::{Live, State};

impl State {
    /// Whether the `host` has a notice, and the job's next generation should have it nevertheless.
    pub(crate) fn stays_for_the_step(&self, live: &Live, host: &HostId) -> bool {
        let now = Instant::now();
        live.step_hosts.contains(host)
            && self.notice(host).is_some_and(|notice| !notice.is_let_go && notice.leaves_time_for(live, now))
            && self.hosts[host].backoff.active(now).is_none()
            && !self.hosts[host].drained
            && !self.register.quarantine().holds(host)
            && !live.left_out().contains_key(host)
            && live.health.stall.as_ref().is_none_or(|stall| stall.host.as_ref() != Some(host))
    }

    /// The sorted hosts that are `ready` for the job's next generation, with those that stay in the place of newcomers.
    pub(super) fn with_stayers(&self, job: &JobId, ready: &[HostId]) -> Vec<HostId> {
        let live = &self.jobs[job].live;
        let stayers = live.step_hosts.iter().filter(|id| self.stays_for_the_step(live, id));
        let (incumbents, newcomers): (Vec<_>, Vec<_>) =
            ready.iter().partition(|id| live.step_hosts.contains(*id));
        let mut hosts = Vec::from_iter(stayers.chain(incumbents).cloned());
        let has_a_pass = !ready.is_empty() && live.steward.as_ref().is_some_and(|it| hosts.contains(it));
        hosts.extend(newcomers.into_iter().take(ready.len().saturating_sub(hosts.len())).cloned());
        hosts.sort();
        if has_a_pass && self.have_one_protocol(&hosts) { hosts } else { ready.to_vec() }
    }
}

impl Live {
    /// Call it as a `generation` ends, with whether its work is kept.
    pub(super) fn choose_stayers(&mut self, generation: &Generation, goes_on: bool) {
        let Self { step_hosts, wind_down, .. } = self;
        let is_given_up = |id: &HostId| generation.pass_has_ended && wind_down.has_no_time_for(id);
        step_hosts.retain(|id| goes_on && !generation.handed_in.contains(id) && !is_given_up(id));
    }
}
