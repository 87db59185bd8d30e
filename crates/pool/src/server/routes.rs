//! The routing table. The OpenAPI description is generated from it, so the two always agree.

use std::time::Duration;

use axum::extract::{DefaultBodyLimit, Request, State};
use axum::http::{StatusCode, header};
use axum::middleware::{Next, from_fn, from_fn_with_state, map_request_with_state};
use axum::response::Response;
use axum::routing::get;
use axum::{Json, Router};
use trimtab_coordinator::Role;
use utoipa::OpenApi;
use utoipa::openapi::path::{ParameterBuilder, ParameterIn};
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{Content, Object, Ref, Required, ResponseBuilder, Type};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::error::ApiError;
use super::{
    BODY_BYTES_MAX, Server, archive, dashboard, export, fork, forward, history, hosts, jobs, metrics, pace,
    sequencer, sweeps, tls, users,
};
use crate::api::{Health, Problem, SEQUENCER_HEADER};

/// The time from a request's headers to the response's headers, including the arrival of the request's body.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);

const PROBLEMS: [(&str, &str); 13] = [
    ("400", "The request cannot be parsed"),
    ("401", "The token is missing, wrong or revoked"),
    ("403", "The user may not do that"),
    ("404", "There is no such thing"),
    ("409", "That makes no sense for things as they are"),
    ("410", "The data was lost: no host has a copy"),
    ("412", "The order's sequencer is out of date, and nothing has changed; send it again with a new one"),
    ("413", "The request is too large"),
    ("415", "The body is not marked as JSON"),
    ("422", "A value cannot be used; the message names it"),
    ("428", "The order has no sequencer, and nothing has changed; the message offers one"),
    ("429", "The user has too many long tasks running; send it again later"),
    ("503", "No answer for now. The request may have taken effect, and is safe to send again"),
];

#[derive(OpenApi)]
#[openapi(
    info(title = "trimtab", description = "Queue, watch and control training jobs on a shared pool of hosts."),
    components(schemas(Problem)),
    security(("token" = [])),
)]
struct Description;

/// The routes that the leader answers.
fn leader_routes() -> OpenApiRouter<Server> {
    OpenApiRouter::new()
        .routes(routes!(jobs::list, jobs::submit))
        .routes(routes!(jobs::estimate))
        .routes(routes!(jobs::status, jobs::delete))
        .routes(routes!(fork::fork))
        .routes(routes!(jobs::pause))
        .routes(routes!(jobs::resume))
        .routes(routes!(jobs::cancel))
        .routes(routes!(jobs::reserve))
        .routes(routes!(sweeps::show))
        .routes(routes!(sweeps::cancel))
        .routes(routes!(history::report))
        .routes(routes!(history::steps))
        .routes(routes!(history::fields))
        .routes(routes!(history::drops))
        .routes(routes!(history::rerouted))
        .routes(routes!(history::logs))
        .routes(routes!(export::export))
        .routes(routes!(dashboard::timeline))
        .routes(routes!(metrics::metrics))
        .routes(routes!(history::verify))
        .routes(routes!(archive::store))
        .routes(routes!(archive::restore))
        .routes(routes!(archive::prune))
        .routes(routes!(hosts::list))
        .routes(routes!(hosts::departures))
        .routes(routes!(hosts::forget))
        .routes(routes!(hosts::drain, hosts::undrain))
        .routes(routes!(hosts::readmit))
        .routes(routes!(users::list, users::add))
        .routes(routes!(users::revoke))
        .routes(routes!(users::set_limits))
        .routes(routes!(sequencer::issue))
        .routes(routes!(tls::authority))
}

/// The routes that any server answers.
fn local_routes() -> OpenApiRouter<Server> {
    OpenApiRouter::with_openapi(Description::openapi()).routes(routes!(health))
}

pub(super) fn router(server: Server) -> Router {
    let forwarded = Router::from(leader_routes())
        .route_layer(from_fn_with_state(server.clone(), sequencer::require))
        .route_layer(from_fn_with_state(server.clone(), forward::to_the_leader));
    let description = bytes::Bytes::from(serde_json::to_vec(&openapi()).expect("its keys are strings"));
    Router::from(local_routes())
        .merge(forwarded)
        .merge(dashboard::router())
        .route(
            "/v1/openapi.json",
            get(async move || ([(header::CONTENT_TYPE, "application/json")], description)),
        )
        .fallback(async || ApiError::not_found("there is no such route; /v1/openapi.json lists them"))
        .method_not_allowed_fallback(async || {
            let problem = "the route has no such method; /v1/openapi.json lists them";
            ApiError::new(StatusCode::METHOD_NOT_ALLOWED, problem)
        })
        .layer(DefaultBodyLimit::max(BODY_BYTES_MAX))
        .layer(from_fn_with_state(server.clone(), pace::within_share))
        .layer(map_request_with_state(server.clone(), dashboard::redeem))
        .layer(from_fn(limit_time))
        .with_state(server)
}

/// The API's OpenAPI description.
pub fn openapi() -> utoipa::openapi::OpenApi {
    let mut description = local_routes().merge(leader_routes()).into_openapi();
    let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    description.components.get_or_insert_default().add_security_scheme("token", bearer);
    let sequencer = ParameterBuilder::new()
        .name(SEQUENCER_HEADER)
        .parameter_in(ParameterIn::Header)
        .required(Required::True)
        .description(Some("A new one for each attempt, from `GET /v1/sequencer`"))
        .schema(Some(Object::with_type(Type::String)))
        .build();
    for (path, item) in &mut description.paths.paths {
        if !sequencer::QUESTIONS.contains(&path.as_str()) {
            for order in [&mut item.post, &mut item.put, &mut item.delete].into_iter().flatten() {
                order.parameters.get_or_insert_default().push(sequencer.clone().into());
            }
        }
        for operation in
            [&mut item.get, &mut item.post, &mut item.put, &mut item.delete].into_iter().flatten()
        {
            for (status, meaning) in PROBLEMS {
                let problem = Content::new(Some(Ref::from_schema_name("Problem")));
                let response =
                    ResponseBuilder::new().description(meaning).content("application/json", problem);
                operation.responses.responses.insert(status.into(), response.into());
            }
        }
    }
    description
}

async fn limit_time(request: Request, next: Next) -> Result<Response, ApiError> {
    let late = |_| ApiError::new(StatusCode::SERVICE_UNAVAILABLE, "the request took too long");
    trimtab_net::awake::timeout(REQUEST_TIMEOUT, next.run(request)).await.map_err(late)
}

/// Say whether this server leads (needs no token)
#[utoipa::path(get, path = "/v1/health", security(()), responses((status = OK, body = Health)))]
async fn health(State(server): State<Server>) -> Json<Health> {
    let role = match &*server.role.borrow() {
        Role::Electing => "electing",
        Role::Following { .. } => "following",
        Role::Leading(_) => "leading",
    };
    Json(Health { role: role.into(), version: env!("CARGO_PKG_VERSION").into() })
}
