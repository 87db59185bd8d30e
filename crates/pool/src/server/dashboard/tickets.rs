//! Tickets, which a page sends over plain HTTP in place of its token, since another account may take a stopped server's port.
//!
//! Invariants:
//! - A ticket is a token under a key of this process, so it is worth nothing once the port is free. It serves only to read.
//! - The token in it is checked with every request, as if it had been sent.
//! - With each ticket the page gets a key, which it never sends. Only a server of this pool at this address can prove that it knows
//!   that key, and the page demands this proof before it sends its token again.

use std::net::SocketAddr;

use axum::extract::{Request, State};
use axum::http::{HeaderMap, HeaderValue, Method, header};
use axum::response::IntoResponse;
use axum::routing::get;
use axum::{Json, Router};
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use ring::hmac;
use serde::Deserialize;
use serde_json::json;
use trimtab_net::Secret;

use crate::server::Server;
use crate::server::error::{ApiError, Query};
use crate::server::users::{bearer, stranger};
use crate::token::random_bytes;

const PREFIX: &str = "ticket_";

pub(in crate::server) struct Tickets {
    process_key: LessSafeKey,
    address_key: [u8; 32],
}

impl Tickets {
    pub fn new(secret: &Secret, address: SocketAddr) -> Self {
        let key = UnboundKey::new(&CHACHA20_POLY1305, &random_bytes(CHACHA20_POLY1305.key_len()));
        let pool_key = secret.derive("trimtab dashboard tickets");
        Self {
            process_key: LessSafeKey::new(key.expect("the key has the cipher's length")),
            address_key: blake3::keyed_hash(&pool_key, address.to_string().as_bytes()).into(),
        }
    }

    fn seal(&self, token: &str) -> String {
        let (start, mut sealed) = (random_bytes(NONCE_LEN), token.as_bytes().to_vec());
        let nonce = Nonce::try_assume_unique_for_key(&start).expect("it has a nonce's length");
        self.process_key
            .seal_in_place_append_tag(nonce, Aad::empty(), &mut sealed)
            .expect("a header is short");
        format!("{PREFIX}{}", hex::encode([start, sealed].concat()))
    }

    /// The `Authorization` header that a ticket of this process stands for.
    fn open(&self, ticket: &str) -> Option<HeaderValue> {
        let mut bytes = hex::decode(ticket.strip_prefix(PREFIX)?).ok()?;
        let (nonce, sealed) = bytes.split_first_chunk_mut()?;
        let nonce = Nonce::assume_unique_for_key(*nonce);
        let token = self.process_key.open_in_place(nonce, Aad::empty(), sealed).ok()?;
        HeaderValue::from_bytes(&[b"Bearer ", &*token].concat()).ok()
    }

    fn proof_key(&self, ticket: &str) -> [u8; 32] {
        blake3::keyed_hash(&self.address_key, ticket.as_bytes()).into()
    }
}

#[derive(Deserialize)]
struct ProofQuery {
    challenge: String,
}

pub(super) fn router() -> Router<Server> {
    Router::new().route("/ticket", get(issue)).route("/ticket/proof", get(prove))
}

/// Whether a request asks for a ticket, or has one in the place of a token.
pub(in crate::server) fn is_for_a_ticket(request: &Request) -> bool {
    request.uri().path() == "/ticket" || bearer(request.headers()).is_some_and(|it| it.starts_with(PREFIX))
}

/// Puts the token in the place of a request's ticket.
pub(in crate::server) async fn redeem(State(server): State<Server>, mut request: Request) -> Request {
    if request.method() == Method::GET
        && request.uri().path().starts_with("/v1/")
        && let Some(token) = bearer(request.headers()).and_then(|ticket| server.tickets.open(ticket))
    {
        request.headers_mut().insert(header::AUTHORIZATION, token);
    }
    request
}

async fn issue(State(server): State<Server>, headers: HeaderMap) -> Result<impl IntoResponse, ApiError> {
    let ticket = server.tickets.seal(bearer(&headers).ok_or_else(stranger)?);
    let answer = json!({ "ticket": ticket, "proof_key": server.tickets.proof_key(&ticket) });
    Ok(([(header::CACHE_CONTROL, "no-store")], Json(answer)))
}

async fn prove(
    State(server): State<Server>,
    Query(ProofQuery { challenge }): Query<ProofQuery>,
    headers: HeaderMap,
) -> Result<Vec<u8>, ApiError> {
    let key = server.tickets.proof_key(bearer(&headers).ok_or_else(stranger)?);
    Ok(hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &key), challenge.as_bytes()).as_ref().to_vec())
}
