//! Authentication, and the routes that manage users.
//!
//! Invariants:
//! - The pool stores a hash of each token, never the token.
//! - Only the leader checks tokens, so a revoked token fails at once on every server, even after the metadata
//!   store was rolled back.
//! - `admin` is the only user who is not in the register, so an administrator can sign in while the pool is
//!   still waiting for its hosts.

use axum::Json;
use axum::extract::{FromRequestParts, State};
use axum::http::request::Parts;
use axum::http::{HeaderMap, StatusCode, header};
use trimtab_coordinator::{Account, FIRST_ADMIN, Leader, LimitsChange, Usage};

use super::Server;
use super::error::{ApiError, Body, Path, Reply};
use crate::Token;
use crate::api::{Credentials, NewLimits, NewUser, Role, User, UserStatus};

const NAME_BYTES_MAX: usize = 64;
const WEIGHTS: std::ops::RangeInclusive<f64> = 0.001..=1000.0;

fn is_name(name: &str) -> bool {
    name.len() <= NAME_BYTES_MAX
        && name.starts_with(|first: char| first.is_ascii_alphanumeric())
        && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"._-".contains(&byte))
}

impl From<Account> for User {
    fn from(account: Account) -> Self {
        Self { user: account.user, role: if account.is_admin { Role::Admin } else { Role::Owner } }
    }
}

impl FromRequestParts<Server> for User {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, server: &Server) -> Result<Self, Self::Rejection> {
        authenticate(&parts.headers, server)
    }
}

/// A caller who may do everything. Anybody else is refused before the request's body is read.
pub(super) struct Administrator(pub User);

impl FromRequestParts<Server> for Administrator {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, server: &Server) -> Result<Self, Self::Rejection> {
        let caller = authenticate(&parts.headers, server)?;
        caller.must_be_admin().map(|()| Self(caller))
    }
}

pub(super) fn stranger() -> ApiError {
    let message =
        "the token is missing, wrong or revoked; an administrator makes one with `trimtab user add`";
    ApiError::new(StatusCode::UNAUTHORIZED, message)
}

pub(super) fn bearer(headers: &HeaderMap) -> Option<&str> {
    headers.get(header::AUTHORIZATION)?.to_str().ok()?.strip_prefix("Bearer ")
}

pub(super) fn authenticate(headers: &HeaderMap, server: &Server) -> Result<User, ApiError> {
    let token = Token::from(bearer(headers).ok_or_else(stranger)?.to_owned());
    if token.hash() == server.admin_token_hash {
        return Ok(User { user: FIRST_ADMIN.into(), role: Role::Admin });
    }
    server.leader()?.account(token.hash())?.map(User::from).ok_or_else(stranger)
}

impl User {
    pub(super) fn must_be_admin(&self) -> Result<(), ApiError> {
        match self.role {
            Role::Admin => Ok(()),
            Role::Owner => Err(ApiError::forbidden(format!(
                "only an administrator may do that, and {} is none",
                self.user
            ))),
        }
    }

    pub(super) fn must_own(&self, owner: &str) -> Result<(), ApiError> {
        if self.role == Role::Admin || self.user == owner {
            return Ok(());
        }
        Err(ApiError::forbidden(format!("that job is {owner}'s; only they or an administrator may do that")))
    }
}

/// List the users (administrators only)
#[utoipa::path(get, path = "/v1/users", operation_id = "list_users", responses((status = OK, body = Vec<UserStatus>)))]
pub(super) async fn list(State(server): State<Server>, _: Administrator) -> Reply<Vec<UserStatus>> {
    Ok(Json(statuses(&server.leader()?)?))
}

fn statuses(leader: &Leader) -> Result<Vec<UserStatus>, ApiError> {
    let first = User { user: FIRST_ADMIN.into(), role: Role::Admin };
    let users = Vec::from_iter([first].into_iter().chain(leader.accounts()?.into_iter().map(User::from)));
    let usage = leader.usage(&Vec::from_iter(users.iter().map(|it| it.user.as_str())));
    let status = |(User { user, role }, Usage { limits, hosts, disk_bytes })| {
        let (weight, max_hosts, max_disk_bytes) = (limits.weight(), limits.max_hosts, limits.max_disk_bytes);
        UserStatus { user, role, weight, max_hosts, max_disk_bytes, hosts, disk_bytes }
    };
    Ok(users.into_iter().zip(usage).map(status).collect())
}

/// Set a user's weight and caps (administrators only)
#[utoipa::path(
    put, path = "/v1/users/{user}/limits", params(("user" = String, Path)), request_body = NewLimits,
    responses((status = OK, body = UserStatus)),
)]
pub(super) async fn set_limits(
    State(server): State<Server>,
    Administrator(caller): Administrator,
    Path(name): Path<String>,
    headers: HeaderMap,
    Body(new, _turn): Body<NewLimits>,
) -> Reply<UserStatus> {
    let NewLimits { weight, max_hosts, max_disk_bytes } = new;
    if weight.is_some_and(|weight| !WEIGHTS.contains(&weight)) {
        return Err(ApiError::invalid(format!(
            "`weight` must be from {} to {}",
            WEIGHTS.start(),
            WEIGHTS.end()
        )));
    }
    let leader = server.leader_for(&caller, &headers)?;
    let status = || statuses(&leader)?.into_iter().find(|it| it.user == name).ok_or_else(no_such_user);
    status()?;
    let weight_thousandths = weight.map(|weight| (weight * 1000.0).round() as u32);
    leader.set_limits(&name, LimitsChange { weight_thousandths, max_hosts, max_disk_bytes }).await?;
    tracing::info!(by = caller.user, user = name, ?new, "set a user's limits");
    status().map(Json)
}

fn no_such_user() -> ApiError {
    ApiError::not_found("there is no such user; see `trimtab user list`")
}

/// Add a user (administrators only)
#[utoipa::path(
    post, path = "/v1/users", operation_id = "add_user", request_body = NewUser,
    responses((status = OK, body = Credentials)),
)]
pub(super) async fn add(
    State(server): State<Server>,
    caller: User,
    headers: HeaderMap,
    Body(new, _turn): Body<NewUser>,
) -> Reply<Credentials> {
    caller.must_be_admin()?;
    if !is_name(&new.user) {
        return Err(ApiError::invalid(format!(
            "a user's name starts with a letter or digit, and has at most {NAME_BYTES_MAX} of those and . _ -"
        )));
    }
    let secret = new.secret.unwrap_or_else(Token::fresh_secret);
    if !Token::is_secret(&secret) {
        return Err(ApiError::invalid("`secret` must be 64 random hexadecimal digits, or left out"));
    }
    let token = Token::of_user(&new.user, &secret);
    let account = Account { user: new.user.clone(), is_admin: new.role == Role::Admin };
    if new.user == FIRST_ADMIN
        || !server.leader_for(&caller, &headers)?.add_account(token.hash(), &account).await?
    {
        let name = new.user;
        return Err(ApiError::conflict(format!(
            "{name} exists, or that secret was revoked; for a new token, first run `trimtab user revoke {name}`"
        )));
    }
    tracing::info!(by = caller.user, user = new.user, role = ?new.role, "added a user");
    Ok(Json(Credentials { user: new.user, token: token.expose().into() }))
}

/// Revoke a user's token (administrators only)
#[utoipa::path(
    delete, path = "/v1/users/{user}", operation_id = "revoke_user", params(("user" = String, Path)),
    responses((status = NO_CONTENT, description = "Revoked")),
)]
pub(super) async fn revoke(
    State(server): State<Server>,
    caller: User,
    Path(name): Path<String>,
    headers: HeaderMap,
) -> Result<StatusCode, ApiError> {
    caller.must_be_admin()?;
    if name == FIRST_ADMIN {
        return Err(ApiError::conflict(
            "admin's token is in a file; replace the file and restart the servers",
        ));
    }
    if !is_name(&name) || !server.leader_for(&caller, &headers)?.revoke_account(&name).await? {
        return Err(no_such_user());
    }
    tracing::info!(by = caller.user, user = name, "revoked a user");
    Ok(StatusCode::NO_CONTENT)
}
