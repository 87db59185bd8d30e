//! Demands a sequencer with every order, by which the leader refuses an attempt that was held up and could undo a later order.
//!
//! Invariant: no server adds one, since it cannot tell how long a request was on its way.

use axum::Json;
use axum::extract::{MatchedPath, Request, State};
use axum::http::{HeaderMap, StatusCode};
use axum::middleware::Next;
use axum::response::Response;
use trimtab_coordinator::Leader;

use super::Server;
use super::error::{ApiError, Reply};
use super::users::authenticate;
use crate::api::{NewSequencer, Role, SEQUENCER_HEADER, User};

pub(super) const PATH: &str = "/v1/sequencer";
/// These change nothing, although they are posted.
pub(super) const QUESTIONS: [&str; 2] = ["/v1/estimates", "/v1/jobs/{job}/verify"];

/// Get a sequencer, to send in the header `Trimtab-Sequencer` of one attempt at an order
#[utoipa::path(get, path = "/v1/sequencer", operation_id = "sequencer", responses((status = OK, body = NewSequencer)))]
pub(super) async fn issue(State(server): State<Server>, _: User) -> Reply<NewSequencer> {
    Ok(Json(NewSequencer { sequencer: server.leader()?.sequencer().to_string() }))
}

/// Refuses an order without a sequencer of this leader's. One that has none at all is offered one with which to be sent again.
pub(super) async fn require(
    State(server): State<Server>,
    route: MatchedPath,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let is_order = !request.method().is_safe() && !QUESTIONS.contains(&route.as_str());
    if !is_order {
        return Ok(next.run(request).await);
    }
    let caller = authenticate(request.headers(), &server)?;
    if request.headers().contains_key(SEQUENCER_HEADER) {
        server.leader_for(&caller, request.headers())?;
        return Ok(next.run(request).await);
    }
    let problem = format!(
        "an order needs a sequencer, so that it cannot undo a later one if it is held up; send it again with \
         -H 'Trimtab-Sequencer: {}', and get a new one from `GET {PATH}` before each further attempt",
        server.leader()?.sequencer()
    );
    Err(ApiError::new(StatusCode::PRECONDITION_REQUIRED, problem))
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
