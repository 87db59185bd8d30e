//! A server's certificate, and the authority by which other servers and clients know it.
//!
//! Invariants:
//! - Files that are replaced take effect for new connections, without a restart.
//! - While they cannot be used, as between the writes of a certificate and its key, the last good ones stay in use.
//! - No connection waits for them to be read.
//! - By default no request that has a token succeeds in plain HTTP. So no working script sends one to whoever takes the port.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::{Request, State};
use axum::http::header;
use axum::middleware::Next;
use axum::response::Response;
use rcgen::{CertificateParams, KeyPair};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio::sync::watch;
use tokio_rustls::TlsAcceptor;
use trimtab_net::Secret;

use super::dashboard::is_for_a_ticket;
use super::error::{ApiError, Query, Reply};
use super::users::stranger;
use super::{ServeError, Server};
use crate::api::{AuthorityQuery, SignedAuthority};
use crate::client::transport::{Trust, cryptography, http_client};
use crate::{ClientError, token};

const READ_INTERVAL: Duration = Duration::from_millis(500);

/// The PEM files of a server's TLS.
#[derive(Clone, Debug)]
pub struct TlsFiles {
    /// The server's certificate, then any intermediate ones.
    pub certificate: PathBuf,
    /// Its private key.
    pub key: PathBuf,
    /// The private authority that signed the pool's certificates, if any. Servers forward to each other.
    pub authority: Option<PathBuf>,
    /// Whether a client on loopback may do without TLS.
    pub is_optional: bool,
}

/// What a server makes of its [`TlsFiles`].
pub(super) struct Tls {
    pub acceptor: TlsAcceptor,
    /// Unless it is a public one (PEM).
    authority: Option<String>,
    /// For forwarding to the leader.
    pub http: reqwest::Client,
}

impl Tls {
    pub fn load(files: &TlsFiles) -> Result<Self, ServeError> {
        let http = http_client(Trust::in_file(files.authority.as_deref())?)?;
        let authority = files.authority.as_ref().and_then(|path| fs::read_to_string(path).ok());
        Ok(Self { http, acceptor: files.acceptor()?, authority })
    }

    /// For a server on loopback that was given no certificate. Every server of the pool derives the same one.
    pub fn derive(secret: &Secret) -> Result<Self, ServeError> {
        let key = PrivateKeyDer::Pkcs8(secret.derive_private_key("trimtab API key").into());
        let sign = || CertificateParams::new(["localhost".into()])?.self_signed(&KeyPair::try_from(&key)?);
        let certificate = sign().expect("any 32 bytes are an Ed25519 seed");
        Ok(Self {
            http: http_client(Trust::Pool(&certificate.pem()))?,
            authority: Some(certificate.pem()),
            acceptor: acceptor(vec![certificate.into()], key).expect("the key is the certificate's"),
        })
    }
}

/// The PEM certificate by which `curl` knows, as `localhost`, a server of this pool that was given none.
pub fn derived_authority(secret: &Secret) -> Result<String, ServeError> {
    Ok(Tls::derive(secret)?.authority.unwrap_or_default())
}

/// For plain HTTP, which then neither takes a token nor asks for one. The dashboard's page has checks of its own.
pub(super) async fn refuse_tokens(request: Request, next: Next) -> Result<Response, ApiError> {
    if request.headers().contains_key(header::AUTHORIZATION) && !is_for_a_ticket(&request) {
        return Err(ApiError::forbidden(
            "a token is not accepted in plain HTTP, since another account could take this port and read it; use https:// with \
             the pool's api-ca.pem, or start the pool with TRIMTAB_ALLOW_PLAIN_HTTP=1 if you trust all accounts of its machine",
        ));
    }
    let mut response = next.run(request).await;
    response.headers_mut().remove(header::WWW_AUTHENTICATE);
    Ok(response)
}

impl From<ClientError> for ServeError {
    fn from(error: ClientError) -> Self {
        Self::Settings(error.to_string())
    }
}

impl TlsFiles {
    /// Loads the files again whenever their contents have changed, until nobody uses `tls`.
    pub(super) fn keep_current(self, tls: watch::Sender<Tls>) {
        // The first round loads them too, since they may have changed since the server did.
        let mut tried = None;
        while !tls.is_closed() {
            std::thread::sleep(READ_INTERVAL);
            let paths = [Some(&*self.certificate), Some(&*self.key), self.authority.as_deref()];
            let contents = Some(paths.map(|path: Option<&Path>| fs::read(path?).ok()));
            if contents == tried {
                continue;
            }
            match Tls::load(&self) {
                Ok(new) => {
                    tls.send_replace(new);
                    if tried.is_some() {
                        tracing::info!("the API's TLS files have changed, and the new ones are in use");
                    }
                }
                Err(error) => tracing::warn!("the API keeps its earlier TLS files: {error}"),
            }
            tried = contents;
        }
    }

    fn acceptor(&self) -> Result<TlsAcceptor, ServeError> {
        let unusable = |path: &PathBuf, error: &dyn std::error::Error| {
            ServeError::Settings(format!("{} cannot be used for TLS: {error}", path.display()))
        };
        let chain: Vec<CertificateDer> = CertificateDer::pem_file_iter(&self.certificate)
            .and_then(Iterator::collect)
            .map_err(|error| unusable(&self.certificate, &error))?;
        let key = PrivateKeyDer::from_pem_file(&self.key).map_err(|error| unusable(&self.key, &error))?;
        acceptor(chain, key).map_err(|error| unusable(&self.certificate, &error))
    }
}

fn acceptor(
    chain: Vec<CertificateDer<'static>>,
    key: PrivateKeyDer<'static>,
) -> Result<TlsAcceptor, rustls::Error> {
    let builder =
        rustls::ServerConfig::builder_with_provider(cryptography()).with_safe_default_protocol_versions()?;
    Ok(Arc::new(builder.with_no_client_auth().with_single_cert(chain, key)?).into())
}

/// Get the servers' authority, signed for a token that is not sent (needs no token)
#[utoipa::path(get, path = "/v1/authority", security(()), params(AuthorityQuery), responses((status = OK, body = SignedAuthority)))]
pub(super) async fn authority(
    State(server): State<Server>,
    Query(query): Query<AuthorityQuery>,
) -> Reply<SignedAuthority> {
    let id = blake3::Hash::from_hex(query.token_id).map_err(|_| stranger())?;
    let token_hash = match server.admin_token_hash {
        hash if token::id_of(&hash) == id => hash,
        _ => server
            .leader()?
            .token_hashes()?
            .into_iter()
            .find(|hash| token::id_of(hash) == id)
            .ok_or_else(stranger)?,
    };
    let authority = server.tls.borrow().authority.clone();
    let authority = authority
        .ok_or_else(|| ApiError::not_found("this server has no private authority; use its https:// URL"))?;
    Ok(Json(SignedAuthority { signature: token::sign(&token_hash, &authority).to_string(), authority }))
}
