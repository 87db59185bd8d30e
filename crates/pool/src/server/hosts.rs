//! The routes for hosts.

use axum::Json;
use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use trimtab_checkpoint::HostId;
use trimtab_coordinator::{HostView, Leader};

use super::Server;
use super::error::{ApiError, Path, Query, Reply};
use crate::api::{Departure, HostStatus, ReadmitQuery, User};

impl From<HostView> for HostStatus {
    fn from(view: HostView) -> Self {
        Self {
            id: view.id.to_string(),
            state: view.state,
            reason: view.reason,
            may_be_stale: !view.is_current,
            job: view.job.map(|job| job.to_string()),
            address: view.info.as_ref().map(|info| info.peer.address.to_string()),
            failure_domain: view.info.as_ref().map(|info| info.domain.clone()),
            protocol: view.protocol,
            spot: view.is_spot,
            memory_bytes: view.info.map(|info| info.memory_bytes),
            disk_free_bytes: view.free_bytes,
            stored_bytes: view.stored_bytes,
            findings: view.findings,
        }
    }
}

/// List every host that the pool knows
#[utoipa::path(get, path = "/v1/hosts", operation_id = "list_hosts", responses((status = OK, body = Vec<HostStatus>)))]
pub(super) async fn list(State(server): State<Server>, _: User) -> Reply<Vec<HostStatus>> {
    Ok(Json(server.leader()?.list_hosts()?.into_iter().map(HostStatus::from).collect()))
}

/// List the hosts that have left lately, oldest first
#[utoipa::path(get, path = "/v1/departures", responses((status = OK, body = Vec<Departure>)))]
pub(super) async fn departures(State(server): State<Server>, _: User) -> Reply<Vec<Departure>> {
    Ok(Json(server.leader()?.departures()))
}

/// Start moving work and copies off a host (administrators only)
#[utoipa::path(put, path = "/v1/hosts/{host}/drain", params(("host" = String, Path)), responses((status = OK, body = HostStatus)))]
pub(super) async fn drain(
    State(server): State<Server>,
    caller: User,
    Path(host): Path<String>,
    headers: HeaderMap,
) -> Reply<HostStatus> {
    set_draining(&server, &caller, &headers, &host, true).await
}

/// Take a drained host back in (administrators only)
#[utoipa::path(delete, path = "/v1/hosts/{host}/drain", params(("host" = String, Path)), responses((status = OK, body = HostStatus)))]
pub(super) async fn undrain(
    State(server): State<Server>,
    caller: User,
    Path(host): Path<String>,
    headers: HeaderMap,
) -> Reply<HostStatus> {
    set_draining(&server, &caller, &headers, &host, false).await
}

async fn set_draining(
    server: &Server,
    caller: &User,
    headers: &HeaderMap,
    host: &str,
    draining: bool,
) -> Reply<HostStatus> {
    caller.must_be_admin()?;
    let (leader, id) =
        (server.leader_for(caller, headers)?, host.parse::<HostId>().map_err(ApiError::not_found)?);
    // Without a majority the order takes effect, but the next leader may not hear of it, so it is not confirmed.
    let had_quorum = leader.check_quorum();
    leader.drain(&id, draining).await?;
    had_quorum.and(leader.check_quorum())?;
    tracing::info!(by = caller.user, host, draining, "changed");
    status_of(&leader, &id)
}

/// Let a quarantined host train again (administrators only)
#[utoipa::path(delete, path = "/v1/hosts/{host}/quarantine", params(("host" = String, Path), ReadmitQuery), responses((status = OK, body = HostStatus)))]
pub(super) async fn readmit(
    State(server): State<Server>,
    caller: User,
    Path(host): Path<String>,
    Query(query): Query<ReadmitQuery>,
    headers: HeaderMap,
) -> Reply<HostStatus> {
    caller.must_be_admin()?;
    let (leader, id) =
        (server.leader_for(&caller, &headers)?, host.parse::<HostId>().map_err(ApiError::not_found)?);
    leader.readmit_after(&id, query.findings.unwrap_or(u32::MAX)).await?;
    tracing::info!(by = caller.user, host, "readmitted");
    status_of(&leader, &id)
}

fn status_of(leader: &Leader, id: &HostId) -> Reply<HostStatus> {
    let view = leader.hosts().into_iter().find(|view| view.id == *id);
    Ok(Json(view.ok_or_else(|| ApiError::not_found(format!("host {id} was forgotten meanwhile")))?.into()))
}

/// Forget a host that is gone for good (administrators only)
#[utoipa::path(
    delete, path = "/v1/hosts/{host}", operation_id = "forget_host", params(("host" = String, Path)),
    responses((status = NO_CONTENT, description = "Forgotten")),
)]
pub(super) async fn forget(
    State(server): State<Server>,
    caller: User,
    Path(host): Path<String>,
    headers: HeaderMap,
) -> Result<StatusCode, ApiError> {
    caller.must_be_admin()?;
    server.leader_for(&caller, &headers)?.forget(&host.parse().map_err(ApiError::not_found)?).await?;
    tracing::info!(by = caller.user, host, "forgotten");
    let released = tokio::task::spawn_blocking(move || {
        (server.release_host)(&host)
            .map_err(|why| format!("host {host} is forgotten, but stays bound to its machine: {why}"))
    });
    released.await.map_err(ApiError::internal)?.map_err(ApiError::conflict)?;
    Ok(StatusCode::NO_CONTENT)
}
