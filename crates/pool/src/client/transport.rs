//! Sends requests to a pool whose servers may fail.
//!
//! Invariants:
//! - Every request of the API is idempotent. Without a definite answer it is retried on the next server,
//!   until the timeout expires. A download that has moved gets the whole timeout again, and goes on where it was.
//! - A request that gets 202 is repeated for as long as its task runs, but not for ever if that keeps failing.
//! - Each attempt at an order carries a new sequencer, so one that was given up cannot undo a later order.
//! - A token is sent only over TLS, unless the user asks for plain HTTP on loopback. Redirects are never followed.

use std::io::{self, Write};
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use reqwest::header::{ETAG, HeaderMap, HeaderValue, IF_RANGE, RANGE};
use reqwest::{Certificate, Method, RequestBuilder, Response, StatusCode, Url};
use rustls::crypto::CryptoProvider;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep};
use trimtab_net::awake::{Stopwatch, timeout};

use crate::api::{AuthorityQuery, NewSequencer, Problem, REVISION_HEADER, SEQUENCER_HEADER, SignedAuthority};
use crate::{Token, token};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// A frozen leader is replaced in about this time, so the client does not wait longer if it has another
/// server to try.
const FIRST_TRY_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_DELAY_MIN: Duration = Duration::from_millis(20);
const RETRY_DELAY_MAX: Duration = Duration::from_millis(500);
/// A shorter outage is not reported to the user.
const QUIET_OUTAGE: Duration = Duration::from_secs(3);
/// A download that begins anew more often than this no longer counts as moving, since it may never end.
const DOWNLOAD_STARTS_MAX: u32 = 8;
/// A long task is given up once it has been begun and has failed so often, over at least the timeout. A change of leader ends
/// it too, so a few failures are no reason.
const TASK_FAILURES_MAX: u32 = 5;

/// How to reach a pool.
#[derive(Clone, Debug)]
pub struct ClientConfig {
    /// Any of the pool's servers. The more are listed, the more of them may be down.
    pub urls: Vec<String>,
    /// Who is asking.
    pub token: Token,
    /// The PEM certificate of a private authority, trusted in place of the system's.
    pub authority: Option<PathBuf>,
    /// Whether a server with an `http://` URL is sent the token without TLS.
    // It lets requests pass a proxy on loopback that reads HTTP. It is off because the token would go to whoever has the
    // port. Turn it on only for such a proxy. See journal/decisions/api/tokens-only-over-tls.md.
    pub sends_plain_http: bool,
}

/// Why a request got no useful answer.
#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    /// The client's own settings are wrong.
    #[error("{0}")]
    Settings(String),
    /// The pool understood the request and refused it.
    #[error("{message}")]
    Refused {
        /// The HTTP status.
        status: u16,
        /// What went wrong, and what to do about it.
        message: String,
    },
    /// No server could answer in time. The request may have taken effect.
    #[error("the pool gave no answer for {seconds} s: {last}")]
    Unavailable {
        /// How long the client tried.
        seconds: u64,
        /// The error of the last attempt.
        last: String,
    },
    /// A download cannot be stored.
    #[error("cannot write {path}: {error}")]
    Unwritable {
        /// The file.
        path: PathBuf,
        /// The system's reason.
        error: std::io::Error,
    },
    /// The answer is not what this version of trimtab expects.
    #[error("the pool's answer cannot be read ({0}); use the same version of trimtab as the pool")]
    Unreadable(#[from] serde_json::Error),
}

impl ClientError {
    /// Whether the user can put it right by changing what they gave.
    pub fn is_bad_input(&self) -> bool {
        matches!(self, Self::Settings(_) | Self::Refused { status: 400 | 404 | 409 | 413 | 422, .. })
    }
}

#[derive(Clone)]
pub(super) struct Transport {
    http: reqwest::Client,
    /// It trusts the authority that a server has named.
    pool_http: Arc<Mutex<Option<reqwest::Client>>>,
    /// Whether a server with an `https://` URL is asked for that too, since it may be a local cluster's.
    learns_authority: bool,
    sends_plain_http: bool,
    urls: Arc<[Url]>,
    /// The server that answered last, as an index into `urls`.
    preferred: Arc<AtomicUsize>,
    /// The highest in any answer.
    revision: Arc<AtomicU64>,
    token: Token,
    pub(super) timeout: Duration,
}

/// One API request.
pub(super) struct Call<'a> {
    pub(super) method: Method,
    pub(super) path: &'a [&'a str],
    /// How long one server gets to begin its answer, and then to go on with it.
    pub(super) timeout: Duration,
}

enum AttemptError {
    Final(ClientError),
    Transient(String),
    /// Part of a download arrived, so an outage begins only now.
    Interrupted(String),
}

/// What has been written of a download.
#[derive(Default)]
struct Download {
    entity_tag: Option<HeaderValue>,
    bytes: u64,
    starts: u32,
}

impl Transport {
    pub(super) fn new(config: ClientConfig, timeout: Duration) -> Result<Self, ClientError> {
        let urls: Arc<[Url]> = config.urls.iter().map(|url| safe_url(url)).collect::<Result<_, _>>()?;
        if urls.is_empty() {
            return Err(ClientError::Settings("no server is named; set TRIMTAB_URL".into()));
        }
        if !config.token.expose().bytes().all(|byte| byte.is_ascii_graphic()) {
            return Err(ClientError::Settings("TRIMTAB_TOKEN is not a token; copy it again".into()));
        }
        let needs_tls = urls.iter().any(|url| url.scheme() == "https");
        let learns_authority = config.authority.is_none() && urls.iter().all(is_on_loopback);
        let trust = if needs_tls { Trust::in_file(config.authority.as_deref())? } else { Trust::Nobody };
        let http = match http_client(trust) {
            Err(_) if learns_authority => http_client(Trust::Nobody),
            other => other,
        }?;
        let (ClientConfig { token, sends_plain_http, .. }, (pool_http, preferred, revision)) =
            (config, Default::default());
        Ok(Self {
            http,
            pool_http,
            learns_authority,
            sends_plain_http,
            urls,
            preferred,
            revision,
            token,
            timeout,
        })
    }

    /// The body of the first successful answer to `call`, which `complete` gives its query or body.
    pub(super) async fn send(
        &self,
        call: Call<'_>,
        complete: impl Fn(RequestBuilder) -> RequestBuilder,
    ) -> Result<Bytes, ClientError> {
        let limit = call.timeout;
        self.send_and_receive(call, complete, |response| within(limit, response.bytes())).await
    }

    /// Like `send`, but returns only the status.
    pub(super) async fn status(
        &self,
        call: Call<'_>,
        complete: impl Fn(RequestBuilder) -> RequestBuilder,
    ) -> Result<StatusCode, ClientError> {
        self.send_and_receive(call, complete, |response| async move { Ok(response.status()) }).await
    }

    /// Like `send`, but streams the body into a file, however long that takes while it moves. Returns the headers.
    /// A proxy's reply may state no length, and `is_whole` then tells its end from a cut.
    pub(super) async fn save(
        &self,
        call: Call<'_>,
        complete: impl Fn(RequestBuilder) -> RequestBuilder,
        path: &Path,
        is_whole: impl Fn() -> bool + Copy,
    ) -> Result<HeaderMap, ClientError> {
        let saved = self.save_in(call, complete, path, || std::fs::File::create(path), |_| is_whole()).await;
        saved.map(|(headers, _)| headers)
    }

    /// The same with a writer of its own, which `create` makes anew whenever the download starts from its first byte.
    pub(super) async fn save_in<W: Write>(
        &self,
        call: Call<'_>,
        complete: impl Fn(RequestBuilder) -> RequestBuilder,
        path: &Path,
        create: impl Fn() -> io::Result<W> + Copy,
        is_whole: impl Fn(&W) -> bool + Copy,
    ) -> Result<(HeaderMap, W), ClientError> {
        let (limit, writer) = (call.timeout, &Mutex::new(None::<W>));
        let unasked = || io::Error::other("the reply has only a part of the file");
        let write = |bytes: &[u8]| writer.lock().as_mut().ok_or_else(unasked)?.write_all(bytes);
        let unwritable =
            |error| AttemptError::Final(ClientError::Unwritable { path: path.to_owned(), error });
        let download = &Mutex::new(Download::default());
        let complete = |request| match &*download.lock() {
            Download { entity_tag: Some(tag), bytes: bytes @ 1.., .. } => {
                complete(request).header(IF_RANGE, tag).header(RANGE, format!("bytes={bytes}-"))
            }
            _ => complete(request),
        };
        let receive = |mut response: Response| async move {
            if response.status() != StatusCode::PARTIAL_CONTENT {
                let (entity_tag, starts) =
                    (response.headers().get(ETAG).cloned(), download.lock().starts + 1);
                *download.lock() = Download { entity_tag, bytes: 0, starts };
                *writer.lock() = None;
                *writer.lock() = Some(create().map_err(unwritable)?);
            }
            let bytes_before = download.lock().bytes;
            let has_length = response.content_length().is_some();
            let mut ending = loop {
                match within(limit, response.chunk()).await {
                    Ok(Some(bytes)) => {
                        write(&bytes).map_err(unwritable)?;
                        download.lock().bytes += bytes.len() as u64;
                    }
                    ending => break ending,
                }
            };
            if ending.is_ok() && !has_length && !writer.lock().as_ref().is_some_and(is_whole) {
                ending = Err(AttemptError::Transient("the reply ended before the file did".into()));
            }
            let Download { bytes, starts, .. } = *download.lock();
            match ending {
                Err(AttemptError::Transient(why)) if starts > DOWNLOAD_STARTS_MAX => {
                    Err(AttemptError::Transient(format!(
                        "{why}; the download began {starts} times, so pause the job, or name a step that it keeps"
                    )))
                }
                Err(AttemptError::Transient(why)) if bytes > bytes_before => {
                    Err(AttemptError::Interrupted(why))
                }
                ending => ending.map(|_| response.headers().clone()),
            }
        };
        let headers = self.send_and_receive(call, complete, receive).await?;
        let writer = writer.lock().take();
        Ok((
            headers,
            writer.ok_or_else(|| ClientError::Unwritable { path: path.to_owned(), error: unasked() })?,
        ))
    }

    async fn send_and_receive<T, Body: Future<Output = Result<T, AttemptError>>>(
        &self,
        call: Call<'_>,
        complete: impl Fn(RequestBuilder) -> RequestBuilder,
        receive: impl Fn(Response) -> Body,
    ) -> Result<T, ClientError> {
        let mut waited = Stopwatch::for_limit(self.timeout);
        let mut delay = RETRY_DELAY_MIN;
        let mut warned = false;
        let first_limit =
            if self.urls.len() > 1 { call.timeout.min(FIRST_TRY_TIMEOUT) } else { call.timeout };
        let mut limit = first_limit;
        let (mut is_task_running, mut task_failures, mut first_task_failure) = (false, 0, None);
        loop {
            let server = self.preferred.load(Ordering::Relaxed);
            let attempt = async {
                let mut request = self.request(server, call.method.clone(), call.path, limit).await?;
                if !call.method.is_safe() {
                    request = request.header(SEQUENCER_HEADER, self.sequencer(server, limit).await?);
                }
                let request = request.header(REVISION_HEADER, self.revision.load(Ordering::Relaxed));
                let response = try_once(complete(request), limit).await?;
                self.revision.fetch_max(revision_in(response.headers()), Ordering::Relaxed);
                match response {
                    response if response.status() == StatusCode::ACCEPTED => Ok(None),
                    response => receive(response).await.map(Some),
                }
            };
            let (why, has_moved) = match waited.time(attempt).await {
                Ok(Some(body)) => return Ok(body),
                Ok(None) => {
                    (delay, limit, is_task_running) = (RETRY_DELAY_MIN, first_limit, true);
                    waited.restart();
                    continue;
                }
                Err(AttemptError::Final(error)) => return Err(error),
                Err(AttemptError::Transient(why)) => (why, false),
                Err(AttemptError::Interrupted(why)) => {
                    waited.restart();
                    (why, true)
                }
            };
            let last = format!("{}: {why}", self.urls[server].origin().ascii_serialization());
            // The pool may come back with another certificate.
            *self.pool_http.lock() = None;
            self.preferred.store((server + 1) % self.urls.len(), Ordering::Relaxed);
            if std::mem::take(&mut is_task_running) {
                task_failures += 1;
                let failing_for = first_task_failure.get_or_insert_with(Instant::now).elapsed();
                if task_failures >= TASK_FAILURES_MAX && failing_for >= self.timeout {
                    return Err(ClientError::Unavailable { seconds: failing_for.as_secs(), last });
                }
            }
            if !has_moved && waited.elapsed() >= self.timeout {
                return Err(ClientError::Unavailable { seconds: waited.elapsed().as_secs(), last });
            }
            if waited.elapsed() >= QUIET_OUTAGE && !std::mem::replace(&mut warned, true) {
                tracing::warn!("waiting for the pool ({last})");
            }
            waited.time(sleep(delay)).await;
            limit = call.timeout;
            delay = (delay * 2).min(RETRY_DELAY_MAX);
        }
    }

    /// A request with the token. A server with a plain URL is asked over TLS too, once it has shown that it is the token's.
    async fn request(
        &self,
        server: usize,
        method: Method,
        path: &[&str],
        limit: Duration,
    ) -> Result<RequestBuilder, AttemptError> {
        let (mut url, mut http) = (self.url(server, path), self.http.clone());
        let asks_for_authority =
            if url.scheme() == "http" { !self.sends_plain_http } else { self.learns_authority };
        if asks_for_authority {
            let known = self.pool_http.lock().clone();
            http = match known {
                Some(http) => http,
                None => self.learn_authority(server, limit).await?,
            };
            // The scheme's default port would change with it.
            let port = url.port_or_known_default();
            url.set_scheme("https").and_then(|()| url.set_port(port)).expect("it is an HTTP URL");
        }
        Ok(http.request(method, url).bearer_auth(self.token.expose()))
    }

    fn url(&self, server: usize, path: &[&str]) -> Url {
        let mut url = self.urls[server].clone();
        url.path_segments_mut().expect("HTTP URLs have paths").pop_if_empty().push("v1").extend(path);
        url
    }

    /// As in kubeadm's discovery, the answer is signed with the token, so it does not matter who passes it on.
    async fn learn_authority(&self, server: usize, limit: Duration) -> Result<reqwest::Client, AttemptError> {
        let query = AuthorityQuery { token_id: token::id_of(&self.token.hash()).to_string() };
        let url = self.url(server, &["authority"]);
        let ask = async |http: &reqwest::Client| get_json(http.get(url.clone()).query(&query), limit).await;
        let SignedAuthority { authority, signature } = match ask(&self.http).await {
            answer if url.scheme() == "http" => answer?,
            Err(untrusted @ AttemptError::Final(ClientError::Settings(_))) => {
                match ask(&http_client(Trust::Anybody).map_err(AttemptError::Final)?).await {
                    Err(AttemptError::Final(ClientError::Refused { status: 404, .. })) => {
                        return Err(untrusted);
                    }
                    answer => answer?,
                }
            }
            Err(outage @ AttemptError::Transient(_)) => return Err(outage),
            // The system vouches for the server.
            _ => return Ok(self.pool_http.lock().insert(self.http.clone()).clone()),
        };
        if signature.parse().ok() != Some(token::sign(&self.token.hash(), &authority)) {
            return Err(AttemptError::Transient(
                "whoever listens there does not know this token, and is not sent it".into(),
            ));
        }
        let http = http_client(Trust::Pool(&authority)).map_err(AttemptError::Final)?;
        Ok(self.pool_http.lock().insert(http).clone())
    }

    async fn sequencer(&self, server: usize, limit: Duration) -> Result<String, AttemptError> {
        let request = self.request(server, Method::GET, &["sequencer"], limit).await?;
        Ok(get_json::<NewSequencer>(request, limit).await?.sequencer)
    }
}

/// 0 if they have none.
pub(crate) fn revision_in(headers: &HeaderMap) -> u64 {
    headers.get(REVISION_HEADER).and_then(|value| value.to_str().ok()?.parse().ok()).unwrap_or(0)
}

async fn get_json<T: DeserializeOwned>(request: RequestBuilder, limit: Duration) -> Result<T, AttemptError> {
    let body = within(limit, try_once(request, limit).await?.bytes()).await?;
    serde_json::from_slice(&body).map_err(|error| AttemptError::Final(error.into()))
}

async fn within<T>(
    limit: Duration,
    wait: impl Future<Output = reqwest::Result<T>>,
) -> Result<T, AttemptError> {
    timeout(limit, wait).await.map_err(|_| AttemptError::Transient("timed out".into()))?.map_err(classify)
}

async fn try_once(request: RequestBuilder, limit: Duration) -> Result<Response, AttemptError> {
    let response = within(limit, request.send()).await?;
    let status = response.status();
    if status.is_success() {
        return Ok(response);
    }
    let body = within(limit, response.bytes()).await?;
    let message =
        serde_json::from_slice::<Problem>(&body).map_or(status.to_string(), |problem| problem.error);
    match status {
        StatusCode::REQUEST_TIMEOUT
        | StatusCode::PRECONDITION_FAILED
        | StatusCode::TOO_MANY_REQUESTS
        | StatusCode::BAD_GATEWAY
        | StatusCode::SERVICE_UNAVAILABLE
        | StatusCode::GATEWAY_TIMEOUT => Err(AttemptError::Transient(message)),
        _ => Err(AttemptError::Final(ClientError::Refused { status: status.as_u16(), message })),
    }
}

fn classify(error: reqwest::Error) -> AttemptError {
    let cause = root_cause(&error);
    // The TLS error is wrapped in I/O errors that hide its type. A bad certificate is not worth a retry.
    if cause.contains("invalid peer certificate") {
        return AttemptError::Final(ClientError::Settings(format!(
            "the server is not trusted ({cause}); set TRIMTAB_CA to the certificate of the pool's authority"
        )));
    }
    AttemptError::Transient(cause)
}

pub(crate) fn root_cause(mut error: &dyn std::error::Error) -> String {
    while let Some(source) = error.source() {
        error = source;
    }
    error.to_string()
}

/// The process's provider of TLS's cryptography, which this installs if there is none.
#[allow(deprecated, reason = "ring lacks post-quantum key exchange, but builds with a C compiler alone")]
pub(crate) fn cryptography() -> Arc<CryptoProvider> {
    let _ = rustls::crypto::ring::default_provider().install_default();
    CryptoProvider::get_default().expect("one was just installed").clone()
}

/// Which servers a client believes.
pub(crate) enum Trust<'a> {
    /// None, since it speaks no TLS. Loading the system's certificates takes longer than a request, and some machines have none.
    Nobody,
    /// All, so it must be sent nothing secret.
    Anybody,
    /// Those for whose names a public authority vouches.
    System,
    /// Those for whose names one of these does.
    Private(Vec<Certificate>),
    /// Any whose certificate the pool's own authority has signed (PEM), by whatever name a tunnel reaches it.
    Pool(&'a str),
}

impl Trust<'_> {
    pub fn in_file(authority: Option<&Path>) -> Result<Self, ClientError> {
        authority.map_or(Ok(Self::System), |path| read_authority(path).map(Self::Private))
    }
}

/// An HTTP client that uses no proxy and follows no redirect.
pub(crate) fn http_client(trust: Trust<'_>) -> Result<reqwest::Client, ClientError> {
    // reqwest uses the process's provider.
    cryptography();
    let builder = reqwest::Client::builder()
        .no_proxy()
        .redirect(reqwest::redirect::Policy::none())
        .connect_timeout(CONNECT_TIMEOUT);
    let builder = match trust {
        Trust::Nobody => builder.tls_certs_only([]),
        Trust::Anybody => builder.tls_certs_only([]).tls_danger_accept_invalid_certs(true),
        Trust::System => builder,
        Trust::Private(authorities) => builder.tls_certs_only(authorities),
        Trust::Pool(pem) => builder
            .tls_certs_only(Certificate::from_pem_bundle(pem.as_bytes()).unwrap_or_default())
            .tls_danger_accept_invalid_hostnames(true),
    };
    builder
        .build()
        .map_err(|error| ClientError::Settings(format!("TLS cannot start: {}", root_cause(&error))))
}

fn read_authority(path: &Path) -> Result<Vec<Certificate>, ClientError> {
    let certificates = std::fs::read(path).ok().and_then(|pem| Certificate::from_pem_bundle(&pem).ok());
    certificates.filter(|certificates| !certificates.is_empty()).ok_or_else(|| {
        ClientError::Settings(format!(
            "{} is not a readable PEM certificate; check TRIMTAB_CA",
            path.display()
        ))
    })
}

fn is_on_loopback(url: &Url) -> bool {
    let host = url.host_str().unwrap_or_default().trim_matches(['[', ']']);
    host == "localhost" || host.parse::<IpAddr>().is_ok_and(|ip| ip.is_loopback())
}

/// Parses a server's URL, and refuses one to which a token would travel in the clear.
pub(crate) fn safe_url(text: &str) -> Result<Url, ClientError> {
    let url = Url::parse(text.trim()).ok().filter(|url| matches!(url.scheme(), "http" | "https"));
    let url = url.ok_or_else(|| {
        ClientError::Settings(format!("`{text}` is not a server's URL, such as https://pool.example:7400"))
    })?;
    if url.scheme() == "http" && !is_on_loopback(&url) {
        return Err(ClientError::Settings(format!("{text} would send the token in the clear; use https://")));
    }
    Ok(url)
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
    use tokio::net::TcpListener;

    use super::*;

    /// Downloads ten bytes, with no time for an outage, from a server that closes each connection after three. It has
    /// a new file from each of the connections in `changes` on.
    async fn download(changes: Vec<u8>) -> Result<Vec<u8>, ClientError> {
        download_with("content-length", changes).await
    }

    async fn download_with(length_header: &'static str, changes: Vec<u8>) -> Result<Vec<u8>, ClientError> {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let urls = vec![format!("http://{}", listener.local_addr().unwrap())];
        tokio::spawn(async move {
            for connection in 0.. {
                let mut lines = BufReader::new(listener.accept().await.unwrap().0).lines();
                let version = changes.iter().filter(|at| **at <= connection).count() as u8;
                let (mut first, mut is_same) = (0, false);
                while let Some(line) = lines.next_line().await.unwrap().filter(|line| !line.is_empty()) {
                    is_same |= line == format!("if-range: \"{version}\"");
                    if let Some(range) = line.strip_prefix("range: bytes=") {
                        first = range.trim_end_matches('-').parse().unwrap();
                    }
                }
                let (status, first) = if is_same { (206, first) } else { (200, 0) };
                let head = format!(
                    "HTTP/1.1 {status} \r\netag: \"{version}\"\r\n{length_header}: {}\r\n\r\n",
                    10 - first
                );
                let answer =
                    Vec::from_iter(head.bytes().chain((first..10).take(3).map(|at| 10 * version + at)));
                lines.get_mut().write_all(&answer).await.unwrap();
            }
        });
        let config = ClientConfig {
            urls,
            token: Token::from("secret".to_owned()),
            authority: None,
            sends_plain_http: true,
        };
        let call = Call { method: Method::GET, path: &[], timeout: Duration::from_secs(60) };
        let file = tempfile::NamedTempFile::new().unwrap();
        Transport::new(config, Duration::ZERO)?
            .save(call, |request| request, file.path(), || file.path().metadata().unwrap().len() == 10)
            .await?;
        Ok(std::fs::read(file.path()).unwrap())
    }

    #[tokio::test]
    async fn a_download_goes_on_after_a_cut_in_a_reply_without_a_length() {
        assert_eq!(download_with("no-length", vec![]).await.unwrap(), Vec::from_iter(0..10));
    }

    #[tokio::test]
    async fn a_download_goes_on_while_it_moves_and_never_mixes_two_files() {
        assert_eq!(download(vec![]).await.unwrap(), Vec::from_iter(0..10));
        assert_eq!(download(vec![2]).await.unwrap(), Vec::from_iter(10..20));
        let endless = download(Vec::from_iter(1..20)).await.unwrap_err();
        assert!(endless.to_string().contains("pause the job"), "{endless}");
    }
}
