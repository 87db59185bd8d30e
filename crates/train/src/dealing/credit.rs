//! Flow control for the gradients that go back to a replica of whole layers.
//!
//! A gradient is nearly as large as all else that its token chunk holds. A replica that has been slow or stood still would get
//! those of all its microbatches at once, so they wait on the hosts above, in room that those microbatches have anyway.
//!
//! Invariant: a credit depends only on its giver's own backward pass, so waiting for one cannot deadlock.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use trimtab_job::placement::WAITING_GRADIENTS;

use super::Dealing;

/// The gradients that this host may still send, by the span that they leave and the rank that they go to.
#[derive(Default)]
pub(super) struct Credits(Mutex<BTreeMap<(usize, usize), Arc<Semaphore>>>);

impl Dealing {
    fn credits(&self, span: usize, rank: usize) -> Arc<Semaphore> {
        let allowed = || Semaphore::new(WAITING_GRADIENTS.div_ceil(self.spans[span].replicas.len())).into();
        self.credits.0.lock().entry((span, rank)).or_insert_with(allowed).clone()
    }

    /// Waits until another gradient may go from `span` to `rank`.
    pub(super) async fn take_credit(&self, span: usize, rank: usize) {
        self.credits(span, rank).acquire().await.expect("it is never closed").forget();
    }

    /// Call it when `rank` has used one.
    pub(super) fn return_credit(&self, span: usize, rank: usize) {
        self.credits(span, rank).add_permits(1);
    }
}
