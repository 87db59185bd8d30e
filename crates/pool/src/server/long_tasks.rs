//! Tasks that take longer than the timeout of a request.
//!
//! The client identifies a task by a ticket that it chooses, and repeats the request until the status is no
//! longer 202. A new leader knows no tickets and starts the task again, so tasks must be idempotent.

use std::collections::BTreeMap;
use std::time::Duration;

use axum::Json;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use serde::Serialize;
use serde_json::Value;
use tokio::time::{Instant, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::error::ApiError;
use crate::api::{Ticket, User};

const WAIT: Duration = Duration::from_secs(3);
/// A task that nobody has polled for this long is stopped when the next request arrives.
const ABANDONED_AFTER: Duration = Duration::from_secs(30);
const RUNNING_PER_USER_MAX: usize = 2;
const KEPT_MAX: usize = 1024;
const TICKET_BYTES_MAX: usize = 64;

type Outcome = Shared<BoxFuture<'static, Result<Value, ApiError>>>;

#[derive(Default)]
pub(super) struct LongTasks(Mutex<BTreeMap<Key, (Outcome, Instant)>>);

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Key {
    user: String,
    what: String,
    ticket: String,
}

impl LongTasks {
    /// Starts `work` unless this caller's ticket already stands for it, and waits a little for its outcome.
    pub(super) async fn run<T: Serialize>(
        &self,
        caller: &User,
        what: String,
        Ticket { ticket }: Ticket,
        work: impl Future<Output = Result<T, ApiError>> + Send + 'static,
    ) -> Result<Response, ApiError> {
        if ticket.len() > TICKET_BYTES_MAX {
            return Err(ApiError::invalid(format!("`ticket` may have at most {TICKET_BYTES_MAX} bytes")));
        }
        let key = Key { user: caller.user.clone(), what, ticket };
        let outcome =
            self.start(key.clone(), async { serde_json::to_value(work.await?).map_err(ApiError::internal) })?;
        match timeout(WAIT, outcome).await {
            Ok(Ok(value)) => Ok(Json(value).into_response()),
            Ok(Err(error)) => {
                // The error may be temporary, so the same ticket must be able to start the task again.
                self.0.lock().remove(&key);
                Err(error)
            }
            Err(_) => Ok(StatusCode::ACCEPTED.into_response()),
        }
    }

    fn start(
        &self,
        key: Key,
        work: impl Future<Output = Result<Value, ApiError>> + Send + 'static,
    ) -> Result<Outcome, ApiError> {
        let mut tasks = self.0.lock();
        tasks.retain(|_, (_, asked_at)| asked_at.elapsed() < ABANDONED_AFTER);
        if let Some((outcome, asked_at)) = tasks.get_mut(&key) {
            *asked_at = Instant::now();
            return Ok(outcome.clone());
        }
        let running =
            tasks.iter().filter(|(other, (outcome, _))| other.user == key.user && outcome.peek().is_none());
        if running.count() >= RUNNING_PER_USER_MAX || tasks.len() >= KEPT_MAX {
            return Err(ApiError::new(
                StatusCode::TOO_MANY_REQUESTS,
                "too many long tasks are running; try again",
            ));
        }
        let task = AbortOnDropHandle::new(tokio::spawn(work));
        let outcome = async { task.await.map_err(ApiError::internal)? }.boxed().shared();
        tasks.insert(key, (outcome.clone(), Instant::now()));
        Ok(outcome)
    }
}
