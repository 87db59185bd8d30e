//! Tells a host that has asked when the copies have been made that were missing as it joined. No I/O.
//!
//! Invariants:
//! - Only a pass of the repairer that was begun after the question counts.
//! - Each job need be whole in only one such pass, so later losses elsewhere keep no host waiting for good.
//! - Nothing waits for a copy that has no target, or no source but a host that has long been away.

use std::collections::BTreeSet;

use tokio::time::Instant;
use trimtab_checkpoint::JobId;
use trimtab_protocol as protocol;

use crate::state::{Order, State};

pub(crate) struct AwaitedRepair {
    asked_at: Instant,
    /// Those that have lacked copies in every pass since. `None` before the first.
    jobs: Option<BTreeSet<JobId>>,
}

impl AwaitedRepair {
    pub fn begin() -> Self {
        Self { asked_at: Instant::now(), jobs: None }
    }
}

impl State {
    pub(super) fn note_jobs_in_repair(&mut self, in_repair: &BTreeSet<JobId>, pass_began_at: Instant) {
        for (id, host) in &mut self.hosts {
            let Some(session) = &mut host.session else { continue };
            let is_over = |awaited: &mut AwaitedRepair| {
                awaited.asked_at <= pass_began_at && {
                    let jobs = awaited.jobs.get_or_insert_with(|| in_repair.clone());
                    jobs.retain(|job| in_repair.contains(job));
                    jobs.is_empty()
                }
            };
            if session.awaits_repair.take_if(is_over).is_some() {
                self.orders.push(Order::Tell(id.clone(), protocol::Order::Ready));
            }
        }
    }
}
