//! A generation's channels to and from the leader.

use tokio::sync::{mpsc, watch};
use trimtab_protocol::{CommitAck, GenerationId, Report};

pub(super) struct LeaderLink {
    pub generation: GenerationId,
    pub reports: mpsc::Sender<(GenerationId, Report)>,
    pub commit_acks: mpsc::Receiver<CommitAck>,
    /// Whether the leader has ordered a save.
    pub must_save: watch::Receiver<bool>,
}

impl LeaderLink {
    pub async fn report(&self, report: Report) {
        // If the leader is gone, this generation is about to be dropped.
        let _ = self.reports.send((self.generation.clone(), report)).await;
    }
}
