//! Shares the API's thread among its callers, whatever routes they use.
//!
//! Invariants:
//! - Each user's requests begin in order, and no faster than keeps them to a share of the thread's time. All callers without
//!   a valid token count as one user.
//! - A request that has begun is never held up here, since it may hold a lock that a commit needs.
//! - Only processor time counts, so a server that was frozen or starved makes nobody wait afterwards.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::Response;
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use tokio::time::{Instant, sleep_until};

use super::Server;
use super::users::authenticate;

/// A caller gets one part in this many of the thread's time.
const SHARES: u32 = 2;
/// How far a caller may be ahead of that share, so that ordinary use never waits.
const BURST: Duration = Duration::from_millis(500);

/// The pace of each user who has called, and that of strangers.
#[derive(Default)]
pub(super) struct Paces(Mutex<BTreeMap<Option<String>, Arc<Pace>>>);

struct Pace {
    queue: tokio::sync::Mutex<()>,
    /// When the caller's share will have covered all that they have used.
    even_at: Mutex<Instant>,
}

pub(super) async fn within_share(State(server): State<Server>, request: Request, next: Next) -> Response {
    let user = authenticate(request.headers(), &server).ok().map(|caller| caller.user);
    let new = || Arc::new(Pace { queue: Default::default(), even_at: Instant::now().into() });
    let pace = server.paces.0.lock().entry(user).or_insert_with(new).clone();
    pace.wait().await;
    let mut answer = pin!(next.run(request));
    poll_fn(|context| pace.charge(|| answer.as_mut().poll(context))).await
}

impl Pace {
    async fn wait(&self) {
        let _first_in_line = self.queue.lock().await;
        loop {
            let even_at = *self.even_at.lock();
            if even_at <= Instant::now() + BURST {
                return;
            }
            sleep_until(even_at - BURST).await;
        }
    }

    fn charge<T>(&self, work: impl FnOnce() -> T) -> T {
        let used = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
        let (began_at, used_before) = (Instant::now(), used());
        let outcome = work();
        let mut even_at = self.even_at.lock();
        *even_at = began_at.max(*even_at) + SHARES * used().saturating_sub(used_before);
        outcome
    }
}
