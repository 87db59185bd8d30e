//! A generation's channels to and from the leader.

use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, timeout_at};
use trimtab_model::Engine;
use trimtab_protocol::{CommitAck, GenerationId, Report};

use crate::save_orders::SaveOrders;

pub(super) struct LeaderLink {
    pub generation: GenerationId,
    pub reports: mpsc::Sender<(GenerationId, Report)>,
    pub commit_acks: mpsc::Receiver<CommitAck>,
    pub save_orders: SaveOrders,
    /// Whether the leader has said that the saved step has its copies again.
    pub is_repaired: watch::Receiver<bool>,
    /// When the first step begins even if it has not.
    pub awaits_repair_until: Instant,
}

impl LeaderLink {
    pub async fn give_way_to_repair(&mut self) {
        if Instant::now() < self.awaits_repair_until {
            let _ = timeout_at(self.awaits_repair_until, self.is_repaired.wait_for(|it| *it)).await;
        }
    }

    pub async fn report(&self, report: Report) {
        // If the leader is gone, this generation is about to be dropped.
        let _ = self.reports.send((self.generation.clone(), report)).await;
    }

    pub fn output(&self) -> OutputLink {
        OutputLink { generation: self.generation.clone(), reports: self.reports.clone() }
    }
}

/// Passes on what the job's own code prints.
pub(super) struct OutputLink {
    generation: GenerationId,
    reports: mpsc::Sender<(GenerationId, Report)>,
}

impl OutputLink {
    /// The leader shows the new lines once `step` is saved, so no later step may have begun.
    pub async fn report(&self, engine: &dyn Engine, step: u64) {
        let lines = engine.take_output();
        if !lines.is_empty() {
            let _ = self.reports.send((self.generation.clone(), Report::Output(lines, step))).await;
        }
    }
}
