//! What the leader's order to save means for the steps that a host has finished.
//!
//! Invariants:
//! - An order counts only until a later step than the one that it names is saved.
//! - A step that `save.every` skips can still be saved until the next update needs its memory.

use std::convert::Infallible;

use tokio::sync::watch;
use trimtab_protocol::{Report, SaveOrder};
use trimtab_train::Boundary;

use crate::leader_link::Reporter;

/// Shared by the trainer and the saver of one generation.
#[derive(Clone, Default)]
pub(super) struct SaveOrders {
    order: watch::Sender<Option<SaveOrder>>,
    /// The newest step whose gradients are complete.
    pub computed_step: watch::Sender<u64>,
    /// The generation's last step is always saved.
    pub boundary: Boundary,
}

impl SaveOrders {
    pub fn give(&self, order: SaveOrder) {
        self.order.send_replace(Some(order));
    }

    pub fn note_saved(&self, step: u64) {
        self.order.send_if_modified(|order| order.take_if(|order| order.saved_step < step).is_some());
    }

    /// Completes once the leader waits for a saved step.
    pub async fn given(&self) {
        let _ = self.order.subscribe().wait_for(Option::is_some).await;
    }

    /// Whether to save `step` out of turn, after `saved_step`. The answer is no only once the next update is due.
    pub async fn wants(&self, step: u64, saved_step: u64) -> bool {
        let current = |order: &Option<SaveOrder>| order.filter(|order| order.saved_step >= saved_step);
        let (mut orders, mut computed) = (self.order.subscribe(), self.computed_step.subscribe());
        let is_given = current(&orders.borrow()).is_some();
        is_given
            || tokio::select! {
                biased;
                _ = orders.wait_for(|order| current(order).is_some_and(|order| order.is_urgent)) => true,
                _ = computed.wait_for(|&computed| computed > step) => false,
            }
    }

    /// On rank 0.
    pub async fn announce_last_step(&self, reporter: &Reporter) -> Infallible {
        reporter.report(Report::LastStep(self.boundary.reached().await)).await;
        tracing::debug!(target: "hand_over", stage = "has announced");
        std::future::pending().await
    }

    /// On rank 0: answers each urgent order that finds no finished step.
    pub async fn answer(&self, reporter: &Reporter) -> Infallible {
        let mut orders = self.order.subscribe();
        loop {
            let order = *orders.borrow_and_update();
            if let Some(SaveOrder { saved_step, is_urgent: true }) = order
                && *self.computed_step.borrow() <= saved_step
            {
                reporter.report(Report::NothingToSave { saved_step }).await;
            }
            orders.changed().await.expect("this holds a sender");
        }
    }
}
