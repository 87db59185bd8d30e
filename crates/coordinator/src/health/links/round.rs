//! One round of probes among some hosts.
//!
//! Invariant: a dead link is reported only if both of its ends kept their sessions throughout. A host that crashed or
//! froze meanwhile says nothing about the network.

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use tokio_util::sync::CancellationToken;
use trimtab_checkpoint::HostId;
use trimtab_protocol::probe;

use crate::health::links::cover::DeadLinks;
use crate::term::Term;

/// How long a probe may take, in heartbeat timeouts, which operators raise on crowded machines.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Timeout {
    /// Three seconds by default, which allows for one lost SYN.
    Short,
    /// Ten seconds by default. Some networks need several to open a path between two machines for the first time.
    Long,
}

struct Probed {
    id: HostId,
    address: Arc<str>,
    gone: CancellationToken,
}

/// The hosts to probe. The first `subject_count` of them are paired with all; the others only with those.
pub(crate) struct ProbeRound {
    hosts: Vec<Probed>,
    subject_count: usize,
    heartbeat_timeout: Duration,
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

    pub fn host_count(&self) -> usize {
        self.hosts.len()
    }

    pub fn is_subject(&self, index: usize) -> bool {
        index < self.subject_count
    }

    pub fn ids(&self) -> Vec<&HostId> {
        self.hosts.iter().map(|host| &host.id).collect()
    }

    pub fn id(&self, index: usize) -> &HostId {
        &self.hosts[index].id
    }

    /// The index of a host that still has the session with which it began.
    pub fn index(&self, id: &HostId) -> Option<usize> {
        self.hosts.iter().position(|host| host.id == *id && !host.gone.is_cancelled())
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
