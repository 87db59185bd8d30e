//! Runs one round of probes.
//!
//! Invariant: a dead link is reported only if both of its ends kept their sessions throughout. A host that crashed or
//! froze meanwhile says nothing about the network.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use trimtab_checkpoint::HostId;
use trimtab_protocol::probe;

use crate::state::health::links::cover::DeadLinks;
use crate::state::health::links::round::{ProbeRound, Probed};
use crate::tasks::term::Term;

/// How long a probe may take, in heartbeat timeouts, which operators raise on crowded machines.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Timeout {
    /// Three seconds by default, which allows for one lost SYN.
    Short,
    /// Ten seconds by default. Some networks need several to open a path between two machines for the first time.
    Long,
}

impl ProbeRound {
    /// Leaves out the hosts that are absent.
    pub fn of(term: &Term, subjects: &[HostId], others: &[HostId]) -> Self {
        let state = term.state();
        let mut round = Self { hosts: Vec::new(), subject_count: 0, heartbeat_timeout: Duration::ZERO };
        for (place, id) in subjects.iter().chain(others).enumerate() {
            let Some(session) = state.session(id) else { continue };
            let (address, gone) = (session.info.peer.address.clone(), session.gone.clone());
            round.hosts.push(Probed { id: id.clone(), address, gone });
            round.subject_count += usize::from(place < subjects.len());
            round.heartbeat_timeout = round.heartbeat_timeout.max(session.info.heartbeat_timeout);
        }
        round
    }

    /// Probes every pair from both ends. A host that does not answer the leader counts as reaching nobody.
    pub(super) async fn run(&self, term: &Term, timeout: Timeout) -> DeadLinks {
        let limit = self.heartbeat_timeout.mul_f64(if timeout == Timeout::Short { 0.75 } else { 2.5 });
        let everyone: Arc<[Arc<str>]> = self.hosts.iter().map(|host| host.address.clone()).collect();
        let subjects: Arc<[Arc<str>]> = everyone[..self.subject_count].into();
        let answers = join_all(self.hosts.iter().enumerate().map(async |(index, host)| {
            let peers = if self.is_subject(index) { &everyone } else { &subjects };
            let ask =
                probe::unreachable_from(&term.config.endpoint, &host.address, peers.clone(), index, limit);
            let answer = host.gone.run_until_cancelled(ask).await.flatten();
            answer.unwrap_or_else(|| (0..peers.len()).collect())
        }))
        .await;

        let stayed: Vec<bool> = self.hosts.iter().map(|host| !host.gone.is_cancelled()).collect();
        let mut dead = DeadLinks::default();
        for (host, unreachable) in answers.into_iter().enumerate().filter(|(host, _)| stayed[*host]) {
            let peers = unreachable.into_iter().filter(|&peer| stayed.get(peer) == Some(&true));
            dead.extend(peers.map(|peer| (host, peer)));
        }
        dead
    }
}
