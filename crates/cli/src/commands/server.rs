//! `trimtab server`: the API and a candidate for leader, on real sockets and a real metadata store.

use std::net::ToSocketAddrs;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Context;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;
use trimtab_checkpoint::files::{Identity, Owner};
use trimtab_checkpoint::saved::history::SEAL_BYTES;
use trimtab_coordinator as coordinator;
use trimtab_coordinator::{CoordinatorConfig, FairShare, Role};
use trimtab_launcher::cluster::{ALLOW_PLAIN_HTTP, ApiTlsArgs, Encryption, EtcdTlsArgs, Store};
use trimtab_launcher::failure::{BadInput, Failure, Outcome};
use trimtab_metastore::{Embedded, Etcd, EtcdMember, MetaStore};
use trimtab_net::Platform;
use trimtab_pool::{ApiConfig, ServeError, TlsFiles, Token};

use super::daemon::{Daemon, await_port, check_reachable, host_and_port, keep_folder, listen};

/// A server carries no training traffic. A few threads keep a large answer from delaying a commit.
const THREADS_MAX: usize = 4;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    daemon: Daemon,
    /// Where to listen for hosts
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:7401", value_parser = host_and_port)]
    listen: String,
    /// Where to serve the API and the dashboard. Anything but loopback needs TLS
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:7400", value_parser = host_and_port)]
    api: String,
    /// Where other servers reach this one's API, if not at --api
    #[arg(long, value_name = "HOST:PORT", value_parser = host_and_port)]
    advertise_api: Option<String>,
    /// A file with the administrator's token, the same on every server; make one with `openssl rand -hex 32`
    #[arg(long, value_name = "FILE", env = "TRIMTAB_TOKEN_FILE")]
    token_file: PathBuf,
    /// `embedded`, in --dir, for a pool with one server; or etcd's client URLs
    // With etcd, and more than one server, the pool outlasts the loss of a server's machine. It is off because the
    // embedded store needs no other program, and commits in 3.9 ms against 5.4. Choose it when no single machine may
    // matter. journal/decisions/store/store.md compares the two.
    #[arg(long, value_name = "embedded|URL,...", default_value = "embedded")]
    store: Store,
    /// The prefix of this pool's keys in etcd
    #[arg(long, value_name = "NAME", default_value = "trimtab")]
    pool: String,
    /// Jobs may read only under these folders, which have the same paths on every machine, or s3:// prefixes
    // Roots keep users' jobs from reading whatever else the pool's account can. Their cost was not measured. There are
    // none by default, since only the operator knows where data lies. Name them in any pool that has other users. See
    // journal/bugs/api/x6-x14-check-the-open-file.md.
    #[arg(long = "data-root", value_name = "FOLDER")]
    data_roots: Vec<PathBuf>,
    /// Copy each job here: its first step, one every few hours, its kept steps and its last. S3 takes the usual AWS_* variables
    // With an archive, the jobs' steps outlast the loss of the whole pool. Its cost was not measured. It is off
    // because it needs a place that only the operator can name. Set it for results that you cannot afford to train
    // again. See journal/decisions/archive/append-only-archive.md.
    #[arg(long, value_name = "FOLDER|s3://BUCKET/PREFIX")]
    archive: Option<String>,
    /// The id that this pool had before its secret first changed, by which the archive knows it
    // Without it the archive takes the pool for a new one, which shares neither hosts nor history with the old. There is no
    // gain to measure. A local cluster gives it by itself. See journal/bugs/archive/tl12-tl13-a-moved-pool.md.
    #[arg(long, value_name = "ID", hide_short_help = true)]
    archive_id: Option<String>,
    /// Required: how many hosts the pool has, without spot hosts. A server whose store is empty cannot otherwise tell a new pool from a lost store
    #[arg(long, value_name = "N", env = "TRIMTAB_EXPECT_HOSTS")]
    expect_hosts: Option<NonZeroUsize>,
    /// Answer and repair, but give no job any hosts
    // It lets a pool be read without its jobs going on. There is no gain to measure. It is off because a pool is there
    // to train. The launcher turns it on when a command visits a stopped cluster; do the same to inspect a pool. No
    // journal entry covers it.
    #[arg(long)]
    no_training: bool,
    #[command(flatten)]
    encryption: Encryption,
    #[command(flatten)]
    tls: ApiTlsArgs,
    /// On loopback, serve plain HTTP beside TLS, as a local cluster does
    // It lets the program and a browser reach the API without a file of the private authority. There is no gain to measure.
    // It is off because an operator who has a certificate has no need of it. The launcher turns it on for a local cluster.
    // See journal/bugs/api/c2-token-to-a-squatter.md.
    #[arg(long, hide_short_help = true)]
    tls_optional: bool,
    /// Accept tokens in plain HTTP on loopback, as earlier releases did
    // It lets a script do without the pool's authority. There is no gain to measure. It is off because such a script sends
    // its token to whoever takes the port. Turn it on only on a machine whose accounts you trust. See
    // journal/bugs/api/a-token-in-plain-http.md.
    #[arg(long, env = ALLOW_PLAIN_HTTP, value_parser = clap::builder::FalseyValueParser::new(), hide_short_help = true)]
    allow_plain_http: bool,
    #[command(flatten)]
    etcd_tls: EtcdTlsArgs,
}

pub fn run(args: Args) -> Outcome {
    let threads = std::thread::available_parallelism()?.get().clamp(2, THREADS_MAX);
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build()?;
    let outcome = runtime.block_on(serve(args));
    runtime.shutdown_background();
    outcome
}

async fn serve(args: Args) -> Outcome {
    let expected_hosts = args.expect_hosts.ok_or_else(|| {
        Failure::bad_input(
            "give --expect-hosts or set TRIMTAB_EXPECT_HOSTS, with the number of the pool's hosts; without it, a server \
             that has lost its store would deny their jobs",
        )
    })?;
    let advertised = args.advertise_api.as_ref().unwrap_or(&args.api);
    check_reachable(advertised, "--advertise-api")?;
    let token =
        Token::read(&args.token_file).with_context(|| format!("--token-file {}", args.token_file.display()));
    let admin_token = token.bad_input()?;
    let ApiTlsArgs { tls_certificate, tls_key, tls_ca: authority } = args.tls.clone();
    let is_optional = args.tls_optional;
    let tls = tls_certificate.zip(tls_key).map(|(certificate, key)| TlsFiles {
        certificate,
        key,
        authority,
        is_optional,
    });
    let endpoint = args.daemon.endpoint(args.encryption.is_on([&args.listen]))?;
    let secret = args.daemon.secret()?;
    let _claim = args.daemon.claim_id(advertised)?;
    let (store, identity) = open_store(&args).await?;
    let keeper = async {
        let Some(identity) = identity else { return std::future::pending().await };
        keep_folder(identity, async || ()).await
    };
    await_port(&args.api).await;
    let acceptor = listen(&endpoint, &args.listen).await?;
    let data_roots = trimtab_data::DataRoots::new(&args.data_roots).map_err(Failure::bad_input)?;
    let coordinator = CoordinatorConfig {
        server_id: args.daemon.id()?.to_string(),
        api_url: format!("https://{advertised}"),
        nonce: getrandom::u64()?,
        expected_hosts: expected_hosts.get(),
        trains: !args.no_training,
        data_roots: data_roots.clone(),
        store: store.clone(),
        endpoint,
        policy: {
            let has_archive = args.archive.is_some();
            Box::new(move || Box::new(FairShare::sizing_on_threads().with_archive(has_archive)))
        },
        platform: Platform::REAL,
        seal_bytes: SEAL_BYTES,
    };
    tracing::info!(
        "server {} serves https://{advertised}, and hosts on {}",
        coordinator.server_id,
        args.listen
    );
    if tls.is_none() {
        let file = args.daemon.dir.join("api-ca.pem");
        match std::fs::write(&file, trimtab_pool::derived_authority(&secret)?) {
            Ok(()) => {
                tracing::info!("a client such as curl must trust {}, and call it localhost", file.display())
            }
            Err(error) => tracing::warn!("cannot write {}: {error}", file.display()),
        }
    }
    let (role, roles) = watch::channel(Role::default());
    let listen = args.api.to_socket_addrs().ok().and_then(|mut addresses| addresses.next());
    let listen = listen.ok_or_else(|| Failure::bad_input(format!("--api {} names no address", args.api)))?;
    let folders = Vec::from_iter(args.archive.iter().map(PathBuf::from));
    let release_host = Arc::new(args.daemon.host_releaser());
    let keys = [args.tls.tls_key, args.etcd_tls.etcd_key].into_iter().flatten();
    let secrets = keys.chain([args.token_file, args.daemon.secret_file]).collect();
    let api = ApiConfig {
        listen,
        tls,
        takes_plain_tokens: args.allow_plain_http,
        secret,
        admin_token,
        data_roots: data_roots.without(&folders, secrets),
        archive: args.archive,
        archive_id: args.archive_id,
        store,
        release_host,
    };
    let (mut terminate, last_role) = (signal(SignalKind::terminate())?, roles.clone());
    let mut terminate_pool = signal(SignalKind::user_defined1())?;
    let stop = async {
        let loses_spot_disks = tokio::select! {
            _ = terminate.recv() => false,
            _ = terminate_pool.recv() => true,
        };
        let role = last_role.borrow().clone();
        if let Role::Leading(leader) = role {
            leader.save_before_stopping().await;
            if loses_spot_disks {
                leader.evacuate_spot_hosts().await;
            }
        }
    };
    tokio::select! {
        () = stop => Ok(()),
        outcome = trimtab_pool::serve(api, roles) => match outcome {
            Err(ServeError::Settings(message)) => Err(Failure::bad_input(message)),
            other => Ok(other?),
        },
        outcome = tokio::spawn(coordinator::serve(coordinator, acceptor, role)) => Err(outcome?).bad_input(),
        outcome = keeper => outcome,
    }
}

/// The store, and its folder if it is embedded.
async fn open_store(args: &Args) -> Outcome<(Arc<dyn MetaStore>, Option<Arc<Identity>>)> {
    match &args.store {
        Store::Embedded => {
            args.daemon.close_folder();
            let identity = args.daemon.claim_folder(Owner::Store)?;
            identity.unseal_if_replaced(Embedded::FILE)?;
            let store = Embedded::open(&args.daemon.dir)?;
            // Opening the store may have written to it.
            if !identity.renew_seal() {
                coordinator::note_restored_store(&store).await?;
                if let Err(error) = identity.seal() {
                    tracing::warn!("cannot seal {}: {error}", args.daemon.dir.display());
                }
            }
            Ok((Arc::new(store), Some(identity)))
        }
        Store::Etcd => {
            Err(Failure::bad_input("--store needs etcd's URLs here; `trimtab etcd` runs a member"))
        }
        Store::Urls(urls) => {
            let tls = args.etcd_tls.files();
            let members = urls.iter().map(|url| EtcdMember::new(url, tls.as_ref())).collect::<Result<_, _>>();
            Ok((Arc::new(Etcd::new(members.bad_input()?, &args.pool)), None))
        }
    }
}
