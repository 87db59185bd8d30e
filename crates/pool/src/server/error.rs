//! API errors, each with an HTTP status and a message that says what to do.
//!
//! After a 503 the request may or may not have taken effect, and clients retry it.

use axum::extract::rejection::{JsonRejection, PathRejection, QueryRejection};
use axum::extract::{FromRequest, FromRequestParts, Request};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use serde::de::DeserializeOwned;
use serde_json::value::RawValue;
use trimtab_coordinator::LeaderError;

use super::Server;
use super::budget::{Turn, Work};
use super::users::authenticate;
use crate::api::Problem;

pub(super) type Reply<T> = Result<axum::Json<T>, ApiError>;

#[derive(Clone, Debug, thiserror::Error)]
#[error("{message}")]
pub(crate) struct ApiError {
    pub(crate) status: StatusCode,
    message: String,
}

impl ApiError {
    pub(crate) fn new(status: StatusCode, message: impl ToString) -> Self {
        Self { status, message: message.to_string() }
    }

    pub(crate) fn invalid(message: impl ToString) -> Self {
        Self::new(StatusCode::UNPROCESSABLE_ENTITY, message)
    }

    pub(crate) fn forbidden(message: impl ToString) -> Self {
        Self::new(StatusCode::FORBIDDEN, message)
    }

    pub(crate) fn not_found(message: impl ToString) -> Self {
        Self::new(StatusCode::NOT_FOUND, message)
    }

    pub(crate) fn conflict(message: impl ToString) -> Self {
        Self::new(StatusCode::CONFLICT, message)
    }

    pub(crate) fn unavailable(message: impl ToString) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, message)
    }

    pub(crate) fn internal(message: impl ToString) -> Self {
        Self::new(StatusCode::INTERNAL_SERVER_ERROR, message)
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let mut response = (self.status, axum::Json(Problem { error: self.message })).into_response();
        if self.status == StatusCode::UNAUTHORIZED {
            response
                .headers_mut()
                .insert(header::WWW_AUTHENTICATE, header::HeaderValue::from_static("Bearer"));
        }
        response
    }
}

impl From<trimtab_job::JobError> for ApiError {
    fn from(error: trimtab_job::JobError) -> Self {
        if error.is_outage() { Self::unavailable(error) } else { Self::invalid(error) }
    }
}

impl From<LeaderError> for ApiError {
    fn from(error: LeaderError) -> Self {
        match error {
            LeaderError::NotFound(_) => Self::not_found(error),
            LeaderError::Lost(_) => Self::new(StatusCode::GONE, error),
            LeaderError::Conflict(_) => Self::conflict(error),
            LeaderError::Overtaken => Self::new(StatusCode::PRECONDITION_FAILED, error),
            LeaderError::Deposed | LeaderError::Unavailable(_) => Self::unavailable(error),
        }
    }
}

macro_rules! rejections {
    ($($rejection:ty),*) => {$(
        impl From<$rejection> for ApiError {
            fn from(rejection: $rejection) -> Self {
                Self::new(rejection.status(), rejection.body_text())
            }
        }
    )*};
}
rejections!(JsonRejection, PathRejection, QueryRejection);

/// axum's extractors, failing with a [`Problem`] like everything else. Keep the turn for as long as the body.
pub(super) struct Body<T>(pub(super) T, pub(super) Turn);

impl<T: DeserializeOwned> FromRequest<Server> for Body<T> {
    type Rejection = ApiError;

    async fn from_request(request: Request, server: &Server) -> Result<Self, ApiError> {
        let headers = request.headers().clone();
        let turn = server.budgets.wait_for_turn(&authenticate(&headers, server)?, Work::Body).await?;
        let axum::Json(json) = axum::Json::<Box<RawValue>>::from_request(request, server).await?;
        // The client chooses when the body arrives, and its token may have been revoked since.
        authenticate(&headers, server)?;
        // serde would also fill a struct's fields from an array, in the order of their declaration.
        if !json.get().starts_with('{') {
            return Err(ApiError::invalid("the body must be a JSON object"));
        }
        Ok(Self(axum::Json::from_bytes(json.get().as_bytes())?.0, turn))
    }
}

#[derive(FromRequestParts)]
#[from_request(via(axum::extract::Path), rejection(ApiError))]
pub(super) struct Path<T>(pub(super) T);

#[derive(FromRequestParts)]
#[from_request(via(axum::extract::Query), rejection(ApiError))]
pub(super) struct Query<T>(pub(super) T);
