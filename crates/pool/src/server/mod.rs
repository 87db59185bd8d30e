//! The HTTP API.
//!
//! Invariants:
//! - Only the leader answers requests about jobs, hosts and users. Other servers forward them.
//! - The leader sends a response only after the metadata store has confirmed that it still held the lease
//!   when the response was built. A deposed leader therefore never returns stale data.
//! - Every order reaches its handler with a `sequencer`, so an attempt that was held up undoes no later order.
//! - Every request is idempotent, and bounded in size and time. All keep to their caller's `pace`, and costly ones also
//!   run within their user's `budget`.

mod admission;
mod archive;
mod budget;
mod dashboard;
mod data_roots;
pub(crate) mod error;
mod estimate;
mod export;
mod fork;
mod forward;
mod held_steps;
mod history;
mod hosts;
mod jobs;
mod listener;
mod long_tasks;
mod lookup;
mod losses;
mod metrics;
mod pace;
mod recent;
mod routes;
mod save_cost;
mod second_copy;
mod sequencer;
mod stable_room;
mod sweep_members;
mod sweeps;
mod tls;
mod users;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

pub use admission::check_room;
pub use estimate::estimate;
pub use routes::openapi;
pub use tls::{TlsFiles, derived_authority};
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;
use trimtab_archive::{Archive, Archiver};
use trimtab_checkpoint::JobId;
use trimtab_checkpoint::files::pool_id;
use trimtab_coordinator::{Leader, Role};
use trimtab_data::DataRoots;
use trimtab_metastore::MetaStore;
use trimtab_net::Secret;

use self::budget::Budgets;
use self::error::ApiError;
use self::long_tasks::LongTasks;
use self::tls::Tls;
use crate::Token;
use crate::job_log::JobLogs;

/// Less than a client waits for an answer.
const LOG_FLUSH_TIMEOUT: Duration = Duration::from_secs(2);
const BODY_BYTES_MAX: usize = 2 << 20;

/// How a server's API is set up.
pub struct ApiConfig {
    /// Where to listen. Anything but loopback needs `tls`.
    pub listen: SocketAddr,
    /// The server's certificate.
    pub tls: Option<TlsFiles>,
    /// Whether a token is accepted in plain HTTP, where that is served.
    pub takes_plain_tokens: bool,
    /// The same on every server of a pool, and on no other.
    pub secret: Secret,
    /// The token of the user `admin`; the same on every server of a pool.
    pub admin_token: Token,
    /// The folders that jobs may read under. With none, only administrators may submit.
    pub data_roots: DataRoots,
    /// Where jobs are copied to: a folder, or `s3://BUCKET/PREFIX`.
    pub archive: Option<String>,
    /// The pool's id in that archive, unless it is that of the secret.
    pub archive_id: Option<String>,
    /// Where the jobs' logs are kept.
    pub store: Arc<dyn MetaStore>,
    /// Called for each host that is forgotten, before that is confirmed.
    pub release_host: ReleaseHost,
}

/// Lets the launcher start a host on another machine, or says why it cannot. It may block.
type ReleaseHost = Arc<dyn Fn(&str) -> Result<(), String> + Send + Sync>;

/// Why a server could not start.
#[derive(Debug, thiserror::Error)]
pub enum ServeError {
    /// Its settings are wrong.
    #[error("{0}")]
    Settings(String),
    /// Its address cannot be bound.
    #[error("cannot listen on {0}: {1}")]
    Listen(SocketAddr, std::io::Error),
}

/// The state that all request handlers share. It is cheap to clone.
#[derive(Clone)]
pub(crate) struct Server {
    pub(crate) role: watch::Receiver<Role>,
    pool_id: Arc<str>,
    admin_token_hash: blake3::Hash,
    data_roots: Arc<DataRoots>,
    archive: Option<Archiver>,
    tls: watch::Receiver<Tls>,
    paces: Arc<pace::Paces>,
    budgets: Arc<Budgets>,
    long_tasks: Arc<LongTasks>,
    summaries: Arc<dashboard::Summaries>,
    tickets: Arc<dashboard::Tickets>,
    recent: Arc<recent::RecentCache>,
    losses: Arc<losses::Losses>,
    curves: Arc<sweeps::Curves>,
    held_steps: Arc<held_steps::HeldSteps>,
    fork_names: Arc<fork::Names>,
    logs: Arc<JobLogs>,
    release_host: ReleaseHost,
}

impl Server {
    pub(crate) fn leader(&self) -> Result<Leader, ApiError> {
        match &*self.role.borrow() {
            Role::Leading(leader) => Ok(leader.clone()),
            _ => Err(ApiError::unavailable("no server leads yet, or the metadata store is out of reach")),
        }
    }

    /// Writes a job's log before an order is answered, so that the line which says who gave it outlives this server and
    /// the store. The order has taken effect, so it is confirmed even if that fails, and the line is then written later.
    async fn flush_log(&self, leader: &Leader, id: &JobId) {
        let _ = tokio::time::timeout(LOG_FLUSH_TIMEOUT, self.logs.update(leader, id)).await;
    }
}

/// Serves the API until the future is dropped. It returns only if it cannot start.
#[inline(never)] // Like the box, this keeps callers from compiling the future again.
pub fn serve(
    config: ApiConfig,
    role: watch::Receiver<Role>,
) -> futures::future::BoxFuture<'static, Result<(), ServeError>> {
    Box::pin(run(config, role))
}

async fn run(config: ApiConfig, role: watch::Receiver<Role>) -> Result<(), ServeError> {
    let is_on_loopback = config.listen.ip().is_loopback();
    if !is_on_loopback && config.tls.is_none() {
        let address = config.listen;
        return Err(ServeError::Settings(format!(
            "the API on {address} needs TLS; give it a certificate, or listen on 127.0.0.1"
        )));
    }
    let cannot_listen = |error| ServeError::Listen(config.listen, error);
    let (renewals, tls) =
        watch::channel(config.tls.as_ref().map_or_else(|| Tls::derive(&config.secret), Tls::load)?);
    if let Some(files) = config.tls.clone() {
        std::thread::Builder::new().spawn(|| files.keep_current(renewals)).map_err(cannot_listen)?;
    }
    let archive_id = config.archive_id.unwrap_or(pool_id(&config.secret));
    let open = |place: &str| {
        Archive::open(place)
            .map(|archive| Archiver::new(archive, &archive_id))
            .map_err(|error| ServeError::Settings(format!("--archive {place}: {error}")))
    };
    let archive = config.archive.as_deref().map(open).transpose()?;
    let _archiving = archive.clone().map(|archive| {
        let role = role.clone();
        AbortOnDropHandle::new(tokio::spawn(async move { archive.keep_current(role).await }))
    });
    let server = Server {
        role,
        pool_id: pool_id(&config.secret).into(),
        admin_token_hash: config.admin_token.hash(),
        data_roots: Arc::new(config.data_roots),
        archive,
        tls: tls.clone(),
        paces: Arc::default(),
        budgets: Arc::default(),
        long_tasks: Arc::default(),
        summaries: Arc::default(),
        tickets: Arc::new(dashboard::Tickets::new(&config.secret, config.listen)),
        recent: Arc::default(),
        losses: Arc::default(),
        curves: Arc::default(),
        held_steps: Arc::default(),
        fork_names: Arc::default(),
        logs: Arc::new(JobLogs::new(config.store)),
        release_host: config.release_host,
    };
    let (logs, role) = (server.logs.clone(), server.role.clone());
    let _logging = AbortOnDropHandle::new(tokio::spawn(async move { logs.keep_current(role).await }));
    let _following = AbortOnDropHandle::new(tokio::spawn(dashboard::keep_current(server.clone())));
    let _trimming = AbortOnDropHandle::new(tokio::spawn(sweeps::keep_trimmed(server.clone())));
    let _adding_copies = AbortOnDropHandle::new(tokio::spawn(second_copy::keep_adding(server.clone())));
    let listener = TcpListener::bind(config.listen).await.map_err(cannot_listen)?;
    let allows_plain = is_on_loopback && config.tls.is_none_or(|tls| tls.is_optional);
    let router = routes::router(server);
    let plain = allows_plain.then(|| match config.takes_plain_tokens {
        true => router.clone(),
        false => router.clone().layer(axum::middleware::from_fn(tls::refuse_tokens)),
    });
    Err(cannot_listen(listener::serve(listener, tls, plain, router).await))
}
