//! The hosts that take part in one round of probes.

use std::sync::Arc;
use std::time::Duration;

use tokio_util::sync::CancellationToken;
use trimtab_checkpoint::HostId;

pub(crate) struct Probed {
    pub id: HostId,
    pub address: Arc<str>,
    pub gone: CancellationToken,
}

/// The hosts to probe. The first `subject_count` of them are paired with all; the others only with those.
pub(crate) struct ProbeRound {
    pub hosts: Vec<Probed>,
    pub subject_count: usize,
    pub heartbeat_timeout: Duration,
}

impl ProbeRound {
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
}
