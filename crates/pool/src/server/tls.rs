//! A server's certificate, and the authority by which it knows the other servers.
//!
//! Invariants:
//! - Files that are replaced take effect for new connections, without a restart.
//! - While they cannot be used, as between the writes of a certificate and its key, the last good ones stay in use.
//! - No connection waits for them to be read.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio::sync::watch;
use tokio_rustls::TlsAcceptor;

use super::ServeError;
use crate::client::transport::{cryptography, http_client};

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
    pub acceptor: Option<TlsAcceptor>,
    /// For forwarding to the leader.
    pub http: reqwest::Client,
}

impl Tls {
    pub fn load(files: Option<&TlsFiles>) -> Result<Self, ServeError> {
        let http = http_client(files.and_then(|files| files.authority.as_deref()), files.is_some())
            .map_err(|error| ServeError::Settings(error.to_string()))?;
        Ok(Self { http, acceptor: files.map(TlsFiles::acceptor).transpose()? })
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
            match Tls::load(Some(&self)) {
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
        let config = rustls::ServerConfig::builder_with_provider(cryptography())
            .with_safe_default_protocol_versions()
            .and_then(|builder| builder.with_no_client_auth().with_single_cert(chain, key));
        Ok(Arc::new(config.map_err(|error| unusable(&self.certificate, &error))?).into())
    }
}
