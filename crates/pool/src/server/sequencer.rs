//! Gives every order a [`Sequencer`], by which the leader refuses an attempt that was held up and could undo a later order.
//!
//! Invariants:
//! - If a client sends none, the first server that gets the order adds one.
//! - Such a client never gets 412. The server repeats the order for as long as the client's connection is open, or answers 503.

use std::time::Instant;

use axum::Json;
use axum::body::{Body, HttpBody, to_bytes};
use axum::extract::{Request, State};
use axum::http::{HeaderMap, HeaderValue, StatusCode};
use axum::middleware::Next;
use axum::response::Response;
use trimtab_coordinator::{Leader, Sequencer};

use super::Server;
use super::error::{ApiError, Reply};
use crate::api::{NewSequencer, Role, SEQUENCER_HEADER, User};

pub(super) const PATH: &str = "/v1/sequencer";
const ANSWER_BYTES_MAX: usize = 1 << 10;

/// When this machine received a request.
#[derive(Clone, Copy)]
pub(super) struct Received(pub Instant);

/// When an order without a sequencer reached this server.
#[derive(Clone, Copy)]
pub(super) struct Arrival(Instant);

impl Arrival {
    pub fn add_to(self, request: &mut Request, sequencer: Sequencer) {
        let text = sequencer.held_for(self.0.elapsed()).to_string();
        request.headers_mut().insert(SEQUENCER_HEADER, HeaderValue::try_from(text).expect("it is ASCII"));
    }
}

/// Get a sequencer, to send in the header `Trimtab-Sequencer` of one attempt at an order
#[utoipa::path(get, path = "/v1/sequencer", operation_id = "sequencer", responses((status = OK, body = NewSequencer)))]
pub(super) async fn issue(State(server): State<Server>, _: User) -> Reply<NewSequencer> {
    Ok(Json(NewSequencer { sequencer: server.leader()?.sequencer().to_string() }))
}

/// The sequencer in an answer of [`issue`].
pub(super) async fn read(answer: Response) -> Result<Sequencer, ApiError> {
    let body = to_bytes(answer.into_body(), ANSWER_BYTES_MAX).await.map_err(ApiError::unavailable)?;
    let NewSequencer { sequencer } = serde_json::from_slice(&body).map_err(ApiError::internal)?;
    sequencer.parse().map_err(ApiError::internal)
}

/// Marks an order that has no sequencer with its [`Arrival`], so that it gets one on its way to the leader.
pub(super) async fn add_if_missing(mut request: Request, next: Next) -> Result<Response, ApiError> {
    if request.method().is_safe() || request.headers().contains_key(SEQUENCER_HEADER) {
        return Ok(next.run(request).await);
    }
    let received = request.extensions().get::<Received>().map_or_else(Instant::now, |it| it.0);
    request.extensions_mut().insert(Arrival(received));
    let (parts, mut body) = request.into_parts();
    // A body is never held here.
    let can_repeat = body.is_end_stream();
    loop {
        // If the client hung up while this server was frozen, the connection sees that now, and drops this future.
        tokio::task::yield_now().await;
        let response = next.clone().run(Request::from_parts(parts.clone(), body)).await;
        if response.status() != StatusCode::PRECONDITION_FAILED {
            return Ok(response);
        }
        if !can_repeat {
            return Err(ApiError::unavailable(
                "a later order or a new leader has overtaken this request; send it again",
            ));
        }
        body = Body::empty();
    }
}

impl Server {
    /// The leader, for the order of `caller` that has these headers.
    pub(super) fn leader_for(&self, caller: &User, headers: &HeaderMap) -> Result<Leader, ApiError> {
        let leader = self.leader()?;
        let Some(text) = headers.get(SEQUENCER_HEADER) else { return Ok(leader) };
        let sequencer = text.to_str().unwrap_or_default().parse();
        let sequencer = sequencer.map_err(|why| ApiError::new(StatusCode::BAD_REQUEST, why))?;
        Ok(leader.for_attempt(&caller.user, caller.role == Role::Admin, sequencer)?)
    }
}
