//! What each user's requests may take of the server.
//!
//! Invariants:
//! - Work that can compute for long, or block on a user's files, runs on a thread of its own and at a lower priority.
//!   The threads that commit steps only pass its sockets' bytes.
//! - Each such thread holds a share of its user's budget until it ends, even if nobody waits for it any more. Work that
//!   hangs therefore costs its own user's turns, and nobody else's.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use axum::extract::FromRequestParts;
use axum::http::StatusCode;
use axum::http::request::Parts;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use trimtab_net::Platform;

use super::Server;
use super::error::ApiError;
use super::users::authenticate;
use crate::api::User;

const NICE: u8 = 5;
/// Building a page of history takes tens of megabytes, so all users together build only this many at once.
const HISTORY_PAGES_MAX: usize = 16;

/// A kind of work, of which each user may run only a few at once.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Work {
    /// Holding a request's body in memory.
    Body,
    /// Checking a job against its data, and planning it.
    Admission,
    /// Reading a page of old steps or drops.
    History,
    /// Each holds a few chunks in memory, and keeps a whole step on the hosts' disks.
    Export,
    /// `verify`, `fork` and the archive.
    LongTask,
    /// Changing a job. Each waits in one queue with the revisions that other jobs need to start and to commit.
    Order,
    /// Reading a job's log, which first writes what is new.
    Log,
    /// A job's report, which may read its last steps from the hosts. It must not wait behind pages of history.
    Report,
}

impl Work {
    /// How many each user may run at once, and what users call them.
    fn limit(self) -> (usize, &'static str) {
        match self {
            Self::Body => (32, "requests with a body"),
            Self::Admission => (4, "submissions"),
            Self::History => (4, "reads of history"),
            Self::Export => (4, "exports"),
            Self::LongTask => (2, "long tasks"),
            Self::Order => (8, "orders"),
            Self::Log => (4, "reads of logs"),
            Self::Report => (4, "reports"),
        }
    }
}

/// The turns that are taken, by user.
pub(super) struct Budgets {
    turns: Mutex<BTreeMap<(String, Work), Weak<Semaphore>>>,
    history_pages: Arc<Semaphore>,
}

/// The right to run one piece of work.
pub(super) struct Turn(
    #[expect(dead_code, reason = "only their lifetime matters")] Vec<OwnedSemaphorePermit>,
);

/// The caller's turn to give an order. Extract it before the job, whose state may change during the wait.
pub(super) struct OrderTurn(pub Turn);

impl FromRequestParts<Server> for OrderTurn {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, server: &Server) -> Result<Self, ApiError> {
        server.budgets.wait_for_turn(&authenticate(&parts.headers, server)?, Work::Order).await.map(Self)
    }
}

impl Default for Budgets {
    fn default() -> Self {
        Self { turns: Mutex::default(), history_pages: Arc::new(Semaphore::new(HISTORY_PAGES_MAX)) }
    }
}

impl Budgets {
    /// Waits for the caller's turn, and then [runs](Turn::run) `work`.
    pub async fn run<T: Send + 'static>(
        &self,
        caller: &User,
        kind: Work,
        work: impl Future<Output = Result<T, ApiError>> + Send + 'static,
    ) -> Result<T, ApiError> {
        self.wait_for_turn(caller, kind).await?.run(work).await
    }

    /// The wait is bounded by the request's timeout.
    pub async fn wait_for_turn(&self, caller: &User, kind: Work) -> Result<Turn, ApiError> {
        let mut permits =
            vec![self.turns_of(caller, kind).acquire_owned().await.map_err(ApiError::internal)?];
        if kind == Work::History {
            permits.push(self.history_pages.clone().acquire_owned().await.map_err(ApiError::internal)?);
        }
        Ok(Turn(permits))
    }

    /// For work that takes too long to wait behind.
    pub fn take_turn(&self, caller: &User, kind: Work) -> Result<Turn, ApiError> {
        let (most, what) = kind.limit();
        let refusal = |_| {
            ApiError::new(
                StatusCode::TOO_MANY_REQUESTS,
                format!("a user may run {most} {what} at a time; try again"),
            )
        };
        Ok(Turn(vec![self.turns_of(caller, kind).try_acquire_owned().map_err(refusal)?]))
    }

    fn turns_of(&self, caller: &User, kind: Work) -> Arc<Semaphore> {
        let (mut all, key) = (self.turns.lock(), (caller.user.clone(), kind));
        all.retain(|_, turns| turns.strong_count() > 0);
        let turns =
            all.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| Arc::new(Semaphore::new(kind.limit().0)));
        all.insert(key, Arc::downgrade(&turns));
        turns
    }
}

impl Turn {
    /// Runs `work` to its end, and keeps the turn until then, even if the request times out or its client hangs up.
    pub async fn detach<T: Send + 'static>(
        self,
        work: impl Future<Output = T> + Send + 'static,
    ) -> Result<T, ApiError> {
        let work = async move {
            let _until_it_ends = self;
            work.await
        };
        tokio::spawn(work).await.map_err(ApiError::internal)
    }

    /// Runs `work`, which may block, on a thread of its own. Dropping the future ends it at its next await.
    pub async fn run<T: Send + 'static>(
        self,
        work: impl Future<Output = Result<T, ApiError>> + Send + 'static,
    ) -> Result<T, ApiError> {
        let work = async move {
            let _until_it_ends = self;
            work.await
        };
        Platform { compute_nice: NICE, ..Platform::REAL }.compute(work).await.map_err(ApiError::internal)?
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::time::{sleep, timeout};

    use super::*;
    use crate::api::Role;

    #[tokio::test(start_paused = true)]
    async fn an_order_keeps_its_turn_after_its_client_has_hung_up() {
        let (budgets, second) = (Budgets::default(), Duration::from_secs(1));
        let [ada, bo] = ["ada", "bo"].map(|user| User { user: user.into(), role: Role::Owner });
        for _ in 0..8 {
            let turn = budgets.take_turn(&ada, Work::Order).unwrap();
            assert!(timeout(second, turn.detach(sleep(60 * second))).await.is_err());
        }
        assert!(budgets.take_turn(&ada, Work::Order).is_err() && budgets.take_turn(&bo, Work::Order).is_ok());
        budgets.wait_for_turn(&ada, Work::Order).await.unwrap();
    }
}
