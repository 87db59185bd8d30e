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

use super::Server;
use super::budget::{Turn, Work};
use super::error::ApiError;
use crate::api::{Ticket, User};

const WAIT: Duration = Duration::from_secs(3);
/// A task that nobody has polled for this long is stopped when the next request arrives.
const ABANDONED_AFTER: Duration = Duration::from_secs(30);
/// Beyond this many, a user's new ticket takes the place of their oldest finished one.
const KEPT_PER_USER_MAX: usize = 64;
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

impl Server {
    /// Starts `work` unless this caller's ticket already stands for it, and waits a little for its outcome.
    pub(super) async fn run_long_task<T: Serialize>(
        &self,
        caller: &User,
        what: String,
        ticket: Ticket,
        work: impl Future<Output = Result<T, ApiError>> + Send + 'static,
    ) -> Result<Response, ApiError> {
        self.poll_long_task(caller, what, ticket, work).await.map(respond)
    }

    /// The answer of a task that adds a job. The task may have ended long ago, so this reads the job's status again.
    pub(super) fn respond_with_job(&self, outcome: Option<Value>) -> Result<Response, ApiError> {
        let Some(added) = outcome else { return Ok(respond(None)) };
        let leader = self.leader()?;
        let id = leader.uid_of(added["id"].as_str().unwrap_or_default())?;
        Ok(Json(self.job_status(&leader.status(&id)?)).into_response())
    }

    /// [`Self::poll_long_task`] for `work` that checks a `submission`.
    pub(super) async fn poll_admission<T: Serialize + 'static>(
        &self,
        caller: &User,
        (what, submission): (&str, blake3::Hash),
        ticket: String,
        work: BoxFuture<'static, Result<T, ApiError>>,
    ) -> Result<Option<Value>, ApiError> {
        // It holds its request's body, and waits for its turn at the checks like any other.
        self.poll_as(Work::Body, caller, format!("{what} {submission}"), Ticket { ticket }, work).await
    }

    /// Like [`Self::run_long_task`], but gives the outcome itself, or `None` if the work goes on.
    pub(super) async fn poll_long_task<T: Serialize>(
        &self,
        caller: &User,
        what: String,
        ticket: Ticket,
        work: impl Future<Output = Result<T, ApiError>> + Send + 'static,
    ) -> Result<Option<Value>, ApiError> {
        self.poll_as(Work::LongTask, caller, what, ticket, work).await
    }

    async fn poll_as<T: Serialize>(
        &self,
        kind: Work,
        caller: &User,
        what: String,
        Ticket { ticket }: Ticket,
        work: impl Future<Output = Result<T, ApiError>> + Send + 'static,
    ) -> Result<Option<Value>, ApiError> {
        if ticket.len() > TICKET_BYTES_MAX {
            return Err(ApiError::invalid(format!("`ticket` may have at most {TICKET_BYTES_MAX} bytes")));
        }
        let key = Key { user: caller.user.clone(), what, ticket };
        let work = async { serde_json::to_value(work.await?).map_err(ApiError::internal) };
        let outcome = self.long_tasks.start(key.clone(), || self.budgets.take_turn(caller, kind), work)?;
        match timeout(WAIT, outcome).await {
            Ok(Ok(value)) => Ok(Some(value)),
            Ok(Err(error)) => {
                // The error may be temporary, so the same ticket must be able to start the task again.
                self.long_tasks.0.lock().remove(&key);
                Err(error)
            }
            Err(_) => Ok(None),
        }
    }
}

pub(super) fn respond(outcome: Option<Value>) -> Response {
    outcome.map_or(StatusCode::ACCEPTED.into_response(), |value| Json(value).into_response())
}

impl LongTasks {
    fn start(
        &self,
        key: Key,
        take_turn: impl FnOnce() -> Result<Turn, ApiError>,
        work: impl Future<Output = Result<Value, ApiError>> + Send + 'static,
    ) -> Result<Outcome, ApiError> {
        let mut tasks = self.0.lock();
        tasks.retain(|_, (_, asked_at)| asked_at.elapsed() < ABANDONED_AFTER);
        if let Some((outcome, asked_at)) = tasks.get_mut(&key) {
            *asked_at = Instant::now();
            return Ok(outcome.clone());
        }
        let turn = take_turn()?;
        let own = || tasks.iter().filter(|(other, _)| other.user == key.user);
        if own().count() >= KEPT_PER_USER_MAX {
            let oldest = own().min_by_key(|(_, (outcome, asked_at))| (outcome.peek().is_none(), *asked_at));
            let oldest = oldest.map(|(key, _)| key.clone()).expect("the user has tasks");
            tasks.remove(&oldest);
        }
        let task = AbortOnDropHandle::new(tokio::spawn(turn.run(work)));
        let outcome = async { task.await.map_err(ApiError::internal)? }.boxed().shared();
        tasks.insert(key, (outcome.clone(), Instant::now()));
        Ok(outcome)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::Role;
    use crate::server::budget::Budgets;

    /// The clock stands still, so no ticket is abandoned however slow the machine is.
    #[tokio::test(start_paused = true)]
    async fn finished_tickets_are_bounded_for_each_user_and_refuse_nobody() {
        let (tasks, budgets) = (LongTasks::default(), Budgets::default());
        for (ticket, user) in [["bo"].as_slice(), &["ada"; 1100], &["bo"]].concat().into_iter().enumerate() {
            let caller = User { user: user.into(), role: Role::Owner };
            let key = Key { user: user.into(), what: "verify".into(), ticket: ticket.to_string() };
            let take_turn = || budgets.take_turn(&caller, Work::LongTask);
            tasks.start(key, take_turn, async { Ok(Value::Null) }).unwrap().await.unwrap();
        }
        assert_eq!(tasks.0.lock().len(), KEPT_PER_USER_MAX + 2);
    }
}
