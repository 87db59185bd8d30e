//! Forwards requests to the leader, and confirms afterwards that it was still the leader.

use axum::body::{Body, HttpBody};
use axum::extract::{Request, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use trimtab_coordinator::Role;

use super::BODY_BYTES_MAX;
use super::Server;
use super::error::ApiError;
use super::sequencer;
use crate::api::REVISION_HEADER;
use crate::client::transport::{revision_in, root_cause, safe_url};

/// Marks a request that has been forwarded once, so that two servers cannot pass it back and forth.
const FORWARDED: &str = "trimtab-forwarded";
/// The pool of the server that has forwarded a request. Its leader may be gone, and another pool's may have that address.
const POOL: &str = "trimtab-pool";

pub(crate) async fn to_the_leader(
    State(server): State<Server>,
    mut request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    if request.headers().get(POOL).is_some_and(|pool| pool != &*server.pool_id) {
        return Err(ApiError::unavailable("a server of another pool has the address of the last leader"));
    }
    let role = server.role.borrow().clone();
    match role {
        Role::Following { api_url } if !request.headers().contains_key(FORWARDED) => {
            request.headers_mut().insert(POOL, server.pool_id.parse().map_err(ApiError::internal)?);
            // A frozen leader never answers, so the wait ends when another server takes over.
            let mut role = server.role.clone();
            let replaced =
                role.wait_for(|role| !matches!(role, Role::Following { api_url: now } if *now == api_url));
            let http = server.tls.borrow().http.clone();
            tokio::select! {
                response = relay(&http, &api_url, request) => response,
                _ = replaced => Err(ApiError::unavailable("the leading server has changed")),
            }
        }
        _ => {
            let leader = server.leader()?;
            let is_for_a_sequencer = request.uri().path() == sequencer::PATH;
            // An administrator needs these to get the majority back. Their answers say that they may be stale.
            let needs_majority =
                !["/v1/hosts", "/v1/authority"].iter().any(|it| request.uri().path().starts_with(it));
            let losses_found = leader.losses_found();
            let mut response = match leader.check_has_revision(revision_in(request.headers())) {
                Ok(()) => next.run(request).await,
                Err(refusal) => ApiError::from(refusal).into_response(),
            };
            response.headers_mut().insert(REVISION_HEADER, leader.revision().into());
            // Errors are confirmed too, because "no such job" from a deposed leader may be wrong.
            // Its sequencer does no harm, since no other leader takes it.
            if !(is_for_a_sequencer && response.status().is_success()) {
                leader.confirm_together().await?;
                if needs_majority {
                    leader.check_majority()?;
                    leader.check_no_loss_since(losses_found)?;
                }
            }
            Ok(response)
        }
    }
}

async fn relay(http: &reqwest::Client, leader_url: &str, request: Request) -> Result<Response, ApiError> {
    let (parts, body) = request.into_parts();
    if body.size_hint().lower() > BODY_BYTES_MAX as u64 {
        return Err(ApiError::new(
            StatusCode::PAYLOAD_TOO_LARGE,
            format!("a body may have {BODY_BYTES_MAX} bytes"),
        ));
    }
    // Only the leader can check the token, so the body is passed on as it comes, and never held here.
    let body =
        if body.is_end_stream() { "".into() } else { reqwest::Body::wrap_stream(body.into_data_stream()) };
    let mut url = safe_url(leader_url).map_err(ApiError::unavailable)?;
    url.set_path(parts.uri.path());
    url.set_query(parts.uri.query());
    let request = http.request(parts.method, url).headers(end_to_end(parts.headers)).header(FORWARDED, "1");
    let answer = request.body(body).send().await.map_err(|error| {
        ApiError::unavailable(format!(
            "the leading server, {leader_url}, cannot be reached: {}",
            root_cause(&error)
        ))
    })?;
    let (mut parts, body) = axum::http::Response::from(answer).into_parts();
    parts.headers = end_to_end(parts.headers);
    Ok(Response::from_parts(parts, Body::new(body)))
}

/// Removes the hop-by-hop headers.
fn end_to_end(mut headers: HeaderMap) -> HeaderMap {
    for name in [header::HOST, header::CONNECTION, header::TRANSFER_ENCODING, header::EXPECT, header::UPGRADE]
    {
        headers.remove(name);
    }
    headers
}
