//! A generation's channels to and from the leader.
//!
//! Invariant: until the leader has started it, a successor says only whether it is ready, and what it has found. All else waits.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{SetOnce, mpsc, watch};
use trimtab_model::Engine;
use trimtab_protocol::{Assignment, CommitAck, Fault, GenerationId, Report};

use crate::save_orders::SaveOrders;
use crate::winding_up::LotControl;

pub(super) struct LeaderLink {
    pub reporter: Reporter,
    pub commit_acks: mpsc::Receiver<CommitAck>,
    pub save_orders: SaveOrders,
    pub lot: LotControl,
    /// Whether the leader has said that the saved step has its copies again.
    pub is_repaired: watch::Receiver<bool>,
}

/// Cheap to clone.
#[derive(Clone)]
pub(super) struct Reporter {
    reports: mpsc::Sender<(GenerationId, Report)>,
    /// Set when the leader starts the generation.
    pub assignment: Arc<SetOnce<Assignment>>,
    /// Only a successor has one, in whose name it speaks until then.
    pub predecessor: Arc<SetOnce<GenerationId>>,
    /// A successor's mesh, until it has all that it needs to begin.
    pub preparing: Arc<Mutex<Option<u128>>>,
    has_failed: Arc<SetOnce<()>>,
}

impl Reporter {
    pub fn new(reports: mpsc::Sender<(GenerationId, Report)>) -> Self {
        let (assignment, predecessor, preparing, has_failed) = Default::default();
        Self { reports, assignment, predecessor, preparing, has_failed }
    }

    pub async fn report(&self, report: Report) {
        self.send(self.assignment.wait().await.generation.clone(), report).await;
    }

    pub async fn report_readiness(&self, outcome: Result<(), Fault>) {
        let Some((predecessor, mesh_id)) = self.predecessor.get().zip(*self.preparing.lock()) else { return };
        self.send(predecessor.clone(), Report::Ready(mesh_id, outcome)).await;
    }

    /// Passes a `fault` on if it is a finding, whatever else has been reported, and whether or not the generation still runs.
    pub async fn report_finding(&self, fault: &Fault) {
        let generation = self.assignment.get().map(|it| &it.generation).or(self.predecessor.get());
        if let Some(generation) = generation.filter(|_| fault.is_finding()) {
            self.send(generation.clone(), Report::Found(fault.clone())).await;
        }
    }

    /// Only the first is passed on. Cancel safe: a successor may wait here long for its start.
    pub async fn report_failure(&self, fault: Fault) {
        self.report_finding(&fault).await;
        if self.has_failed.initialized() {
            return;
        }
        self.report_readiness(Err(fault.clone())).await;
        let generation = self.assignment.wait().await.generation.clone();
        if let Ok(permit) = self.reports.reserve().await
            && self.has_failed.set(()).is_ok()
        {
            permit.send((generation, Report::Failed(fault)));
        }
    }

    /// Passes on what the job's own code has printed. The leader shows it once `step` is saved, so no later step may have begun.
    pub async fn report_output(&self, engine: &dyn Engine, step: u64) {
        let lines = if self.assignment.initialized() { engine.take_output() } else { Vec::new() };
        if !lines.is_empty() {
            self.report(Report::Output(lines, step)).await;
        }
    }

    async fn send(&self, generation: GenerationId, report: Report) {
        // If the host is gone, this generation is about to be dropped.
        let _ = self.reports.send((generation, report)).await;
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_failure_whose_report_was_cancelled_does_not_count_as_reported() {
        let (reports, _reported) = mpsc::channel(1);
        let reporter = Reporter::new(reports);
        assert!(reporter.report_failure(Fault::Panicked).now_or_never().is_none());
        assert!(!reporter.has_failed.initialized());
    }
}
