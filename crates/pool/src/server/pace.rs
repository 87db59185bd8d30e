//! Shares the API's thread among its callers, whatever routes they use.
//!
//! Invariants:
//! - Each user's requests begin in order, and the user owes a pause as long as the time that they have taken, so nobody gets
//!   more than half of the thread. All callers without a valid token count as one user.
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

/// How much of a pause a caller may owe, so that ordinary use never waits.
const BURST: Duration = Duration::from_millis(250);

/// The pace of each user who has called, and that of strangers.
#[derive(Default)]
pub(super) struct Paces(Mutex<BTreeMap<Option<String>, Arc<Pace>>>);

struct Pace {
    queue: tokio::sync::Mutex<()>,
    /// When the pause that the caller owes will be over.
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
        let _first_in_line = match self.queue.try_lock() {
            Ok(place) => place,
            Err(_) => {
                let place = self.queue.lock().await;
                // The thread prefers the tasks that it has woken itself. This puts the request behind all that are ready.
                let _ = tokio::spawn(async {}).await;
                place
            }
        };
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
        let owed = even_at.saturating_duration_since(began_at) + used().saturating_sub(used_before);
        *even_at = Instant::now() + owed;
        outcome
    }
}
