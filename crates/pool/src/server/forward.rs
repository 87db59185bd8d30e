//! Getting a request to the leader, and making sure that it still was the leader.

use axum::body::{Body, to_bytes};
use axum::extract::{Request, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::middleware::Next;
use axum::response::Response;
use trimtab_coordinator::Role;

use super::Server;
use super::error::ApiError;
use super::routes::BODY_BYTES_MAX;
use crate::client::transport::{root_cause, safe_url};

/// Marks a request that has made its one hop, so that two confused servers cannot pass it to and fro.
const FORWARDED: &str = "trimtab-forwarded";

pub(crate) async fn to_the_leader(
    State(server): State<Server>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let role = server.role.borrow().clone();
    match role {
        Role::Following { api_url } if !request.headers().contains_key(FORWARDED) => {
            // A frozen leader never answers, but its successor can.
            let mut role = server.role.clone();
            let replaced =
                role.wait_for(|role| !matches!(role, Role::Following { api_url: now } if *now == api_url));
            tokio::select! {
                response = relay(&server.http, &api_url, request) => response,
                _ = replaced => Err(ApiError::unavailable("the leading server has changed")),
            }
        }
        _ => {
            let leader = server.leader()?;
            let response = next.run(request).await;
            // A refusal too rests on what this server believes: "no such job" from a deposed leader is a lie.
            leader.confirm().await?;
            Ok(response)
        }
    }
}

async fn relay(http: &reqwest::Client, leader_url: &str, request: Request) -> Result<Response, ApiError> {
    let (parts, body) = request.into_parts();
    let body = to_bytes(body, BODY_BYTES_MAX)
        .await
        .map_err(|error| ApiError::new(StatusCode::PAYLOAD_TOO_LARGE, error))?;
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

/// Leaves out the headers that describe one connection.
fn end_to_end(mut headers: HeaderMap) -> HeaderMap {
    for name in [header::HOST, header::CONNECTION, header::TRANSFER_ENCODING, header::EXPECT, header::UPGRADE]
    {
        headers.remove(name);
    }
    headers
}
