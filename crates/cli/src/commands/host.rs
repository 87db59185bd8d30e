//! `trimtab host`: one host, on real sockets and a real disk.

use std::convert::Infallible;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs, UdpSocket};
use std::num::NonZeroUsize;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use rustix::thread::{CpuSet, sched_setaffinity};
use tokio::sync::SetOnce;
use trimtab_checkpoint::files::{BlobStore, FileId, FolderWatch, ForeignWrite, LocalDisk, Owner, Peer};
use trimtab_host as host;
use trimtab_host::{HostConfig, Machine, PythonConfig};
use trimtab_launcher::cluster::{Encryption, NamedPython, find_program};
use trimtab_launcher::failure::{BadInput, Failure, Outcome};
use trimtab_launcher::process::machine_name;
use trimtab_protocol::HostInfo;

use super::daemon::{Daemon, check_reachable, host_and_port, keep_folder, listen};
use super::{block_on, job_process, notice};
use crate::process::{cgroup, memory};

/// A folder that is missing is about to be put back.
const MISSING_FOLDER_POLL: Duration = Duration::from_millis(20);
/// How often a host without a watch looks for files that it has not synced.
const UNWATCHED_POLL: Duration = Duration::from_millis(250);
const ACCEPT_RETRY: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    daemon: Daemon,
    /// Every server's --listen address
    #[arg(long, required = true, value_name = "HOST:PORT,...", value_delimiter = ',', value_parser = host_and_port)]
    servers: Vec<String>,
    /// Where to listen for other hosts [default: any port, on the interface that leads to the servers]
    #[arg(long, value_name = "HOST:PORT", value_parser = host_and_port)]
    listen: Option<String>,
    /// Where other hosts reach this one, if not at --listen
    #[arg(long, value_name = "HOST:PORT", value_parser = host_and_port)]
    advertise: Option<String>,
    /// Hosts that may fail together. Copies of a shard go to different ones [default: the machine's name]
    #[arg(long, value_name = "NAME")]
    rack: Option<String>,
    /// This machine and its disk can vanish. Stable hosts keep a copy of all that it saves, and it has no vote
    // With it, no saved step is lost when any number of such machines go at once. It is off because a job then needs stable
    // hosts with room for a whole copy. Turn it on for every machine that can be taken back. See
    // journal/decisions/scheduling/spot-hosts.md.
    #[arg(long)]
    spot: bool,
    /// After SIGTERM, plan to have finished work saved and last copies handed over within this time. Only last copies keep it longer. SIGINT ends it at once
    #[arg(long, value_name = "SECONDS", default_value_t = 25, value_parser = clap::value_parser!(u64).range(..=86_400))]
    notice: u64,
    /// Accept connections here once this host has joined and missing copies have been made, for a readiness probe
    // It lets Kubernetes' disruption budget wait for repair. There is no gain to measure. It is off because only such a probe
    // needs the port, and the chart turns it on. See journal/decisions/launcher/readiness.md.
    #[arg(long, value_name = "HOST:PORT", value_parser = host_and_port)]
    ready_listen: Option<String>,
    /// Threads to train on [default: one for each core]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
    /// Train at this much lower a priority than talking to the pool; for machines with many more hosts than cores
    // It lets heartbeats go before training. Alone it did not help in the one trial, so no gain was measured. It is off
    // because a host with cores of its own does not need it, and because such a host does not watch its folder for
    // restored files. The launcher sets it from 16 threads a core; do the same by hand. See
    // journal/decisions/step/crowding.md.
    #[arg(long, value_name = "0..19", default_value_t = 0, value_parser = clap::value_parser!(u8).range(..20))]
    nice: u8,
    /// Count as lost after this long without a heartbeat. Raise it on crowded machines, for all hosts alike
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u64).range(1..=600))]
    #[arg(default_value_t = HostInfo::DEFAULT_HEARTBEAT_TIMEOUT.as_secs())]
    heartbeat_timeout: u64,
    #[arg(long, hide = true, value_parser = |_: &str| Err::<u64, _>("this flag is now --heartbeat-timeout"))]
    silence: Option<u64>,
    /// Run on these cores alone
    // It makes timings steadier; by how much was not measured. It is off because a bound host cannot use an idle core.
    // Set it for benchmarks, as `--pin` does. No journal entry covers it.
    #[arg(long, value_name = "N,...", value_delimiter = ',')]
    cores: Vec<usize>,
    /// The memory that a job may use here [default: 80% of the machine's, or of its container's]
    #[arg(long, value_name = "N")]
    memory_mib: Option<u64>,
    /// Tell the servers of far more memory than that, to test what happens when a job's estimate is wrong
    // It gains nothing for a user, and is off because it gets a host jobs that do not fit. Only tests of the memory
    // limit turn it on. journal/decisions/scheduling/job-limits.md has that limit.
    #[arg(long, hide = true)]
    overstate_memory: bool,
    /// The disk space that all jobs' files may use here [default: all that is free]
    // It leaves room on a disk that other programs use too. There is no gain to measure. It is off because a host is
    // taken to have its disk to itself. Set it if that is not so. See journal/decisions/scheduling/job-limits.md.
    #[arg(long, value_name = "N")]
    disk_mib: Option<u64>,
    /// Serve and repair the files on this disk, but train nothing
    // It adds a disk for copies, such as in another rack, without taking its machine's cores. The gain was not
    // measured. It is off because hosts are there to train. Turn it on for a machine that should not, as the launcher
    // does for the spare disks of a cluster that has shrunk. See journal/bugs/saving/d2-copies-in-one-rack.md.
    #[arg(long)]
    storage_only: bool,
    /// Exit instead of starting for the first time on a machine to which an absent host of --register is bound
    // It keeps Slurm or Ray from giving a new host the room of one whose disk is there. There is no gain to measure. It is
    // off because hosts that are placed by hand take nobody's room. The launcher turns it on with --host-disks on those
    // two. See journal/bugs/launcher/n810-a-new-host-takes-anothers-room.md.
    #[arg(long, hide = true)]
    yield_machine: bool,
    #[command(flatten)]
    encryption: Encryption,
    /// A Python that jobs with `model.code` may name in `torch.environment` [default: default=python3]
    #[arg(long, value_name = "NAME=PATH", env = "TRIMTAB_PYTHONS", value_delimiter = ',')]
    python: Vec<NamedPython>,
    /// Run no job's own code
    // With it, no user's code runs on this machine, so nothing rests on the sandbox. There is no gain to measure. It is
    // off because jobs with their own model then cannot use the host. Turn it on if the pool needs only the built-in
    // model. No journal entry covers the flag; journal/decisions/pytorch/sandbox.md has the sandbox.
    #[arg(long, conflicts_with = "python")]
    no_python: bool,
    /// Where no sandbox works, run an administrator's code with this host's own rights
    // It lets a host in a default container train a PyTorch model. There is no gain to measure. It is off because such code
    // can read the pool's secret and every job's files. The launcher turns it on, since its hosts run as the pool's
    // administrator. See journal/bugs/pytorch/e30-unconfined-code-of-an-administrator.md.
    #[arg(long)]
    allow_unconfined_code: bool,
}

impl Args {
    fn memory_bytes(&self) -> u64 {
        self.memory_mib.map_or_else(memory::job_limit_bytes, |mib| mib.saturating_mul(1 << 20))
    }

    fn python(&self) -> PythonConfig {
        let default = find_program("python3").filter(|_| self.python.is_empty() && !self.no_python);
        let named = self.python.iter().map(|python| (python.name.clone(), python.path.clone()));
        let environments = named.chain(default.map(|path| ("default".into(), path))).collect();
        PythonConfig {
            environments,
            private_paths: self.daemon.private_paths(),
            allows_unconfined_code: self.allow_unconfined_code,
        }
    }
}

pub fn run(args: Args) -> Outcome {
    // First, so that every later thread inherits it.
    pin(&args.cores)?;
    memory::keep_between_steps();
    memory::avoid_huge_pages_if_scarce(args.memory_bytes());
    cgroup::divide_if_delegated(args.memory_bytes());
    block_on(serve(args))
}

async fn serve(args: Args) -> Outcome {
    if args.yield_machine {
        args.daemon.check_machine()?;
    }
    args.daemon.close_folder();
    let address = match &args.listen {
        Some(address) => address.clone(),
        None => interface_towards(&args.servers)?.to_string(),
    };
    check_reachable(args.advertise.as_ref().unwrap_or(&address), "--advertise")?;
    let addresses = [&address].into_iter().chain(&args.advertise).chain(&args.servers);
    let endpoint = args.daemon.endpoint(args.encryption.is_on(addresses))?;
    let claim = args.daemon.claim_id(&address)?;
    let identity = args.daemon.claim_folder(Owner::Host(args.daemon.id()?))?;
    let acceptor = listen(&endpoint, &address).await?;
    let address = args.advertise.as_deref().unwrap_or(acceptor.address());
    if let Some(claim) = &claim {
        claim.announce(std::process::id(), address)?;
    }
    let threads = args.threads.map_or_else(std::thread::available_parallelism, Ok)?.get();
    let python = args.python();
    let info = HostInfo {
        peer: Peer { id: args.daemon.id()?, address: address.into() },
        domain: args.rack.clone().unwrap_or_else(machine_name),
        is_spot: args.spot,
        memory_bytes: if args.overstate_memory { 1 << 50 } else { args.memory_bytes() },
        threads: if args.storage_only { 0 } else { threads },
        heartbeat_timeout: Duration::from_secs(args.heartbeat_timeout),
        python: python.info(),
    };
    tracing::info!(threads = info.threads, "host {} listens on {address}", info.peer.id);
    let capacity_bytes = args.disk_mib.map(|mib| mib.saturating_mul(1 << 20));
    let job_program =
        Some(job_process::program(args.memory_bytes(), args.daemon.dir.clone(), capacity_bytes));
    let disk =
        LocalDisk::new(args.daemon.dir.clone()).with_capacity(capacity_bytes).with_identity(identity.clone());
    let disk = Arc::new(disk.with_release(memory::release_thread_memory));
    let files = BlobStore::new(info.peer.id.clone(), disk.clone());
    let machine = Machine::REAL.with_nice(args.nice);
    let config = HostConfig { info, servers: args.servers, endpoint, disk, machine, python, job_program };
    // A listing syncs the files that a restore has put in the place of durable ones.
    let sync = async || drop(files.listing(None).await);
    let (signalled, (given, notice)) = (notice::listen()?, tokio::sync::oneshot::channel());
    let interrupted = async {
        signalled.await;
        let interruption = notice::interruption();
        tracing::info!("given notice; leaving within {} s", args.notice);
        let _ = given.send(Duration::from_secs(args.notice));
        interruption.await;
    };
    let notice = Box::pin(async { notice.await.unwrap_or_default() });
    let is_ready = SetOnce::new();
    let asked = args.ready_listen.as_ref().map(|_| &is_ready);
    tokio::select! {
        () = host::serve_until_notice(config, acceptor, notice, asked) => Ok(()),
        outcome = answer_probes(args.ready_listen.as_deref(), &is_ready) => outcome,
        () = interrupted => Ok(()),
        outcome = keep_folder(identity, sync) => outcome,
        // An account has as few as 128 inotify instances, which the hosts of a crowded machine must not use up.
        never = on_foreign_writes(&args.daemon.dir, &files, args.nice == 0, sync) => match never {},
    }
}

/// A probe only connects, so each connection is closed at once.
async fn answer_probes(address: Option<&str>, is_ready: &SetOnce<()>) -> Outcome {
    let Some(address) = address else { return std::future::pending().await };
    is_ready.wait().await;
    let listener = tokio::net::TcpListener::bind(address).await;
    let listener =
        listener.with_context(|| format!("cannot listen on --ready-listen {address}")).bad_input()?;
    loop {
        if listener.accept().await.is_err() {
            tokio::time::sleep(ACCEPT_RETRY).await;
        }
    }
}

/// Calls `sync` whenever somebody else may have written to `folder`, which is that of `files`. Without a watch, it polls.
async fn on_foreign_writes(
    folder: &Path,
    files: &BlobStore,
    may_watch: bool,
    sync: impl AsyncFn(),
) -> Infallible {
    loop {
        let follow = async {
            let mut watch = FolderWatch::new(folder.to_owned()).await?;
            sync().await;
            while watch.next().await? == ForeignWrite::File {
                sync().await;
            }
            Ok::<_, std::io::Error>(())
        };
        if may_watch {
            let Err(error) = follow.await else { continue };
            tracing::debug!("cannot watch {}: {error}", folder.display());
            if error.kind() == std::io::ErrorKind::NotFound {
                tokio::time::sleep(MISSING_FOLDER_POLL).await;
                continue;
            }
        }
        let has_unsynced = files.survey(|entries| {
            entries.iter().any(|entry| !entry.is_synced && FileId::parse(&entry.name).is_some())
        });
        if has_unsynced.await == Ok(true) {
            sync().await;
        }
        tokio::time::sleep(UNWATCHED_POLL).await;
    }
}

fn pin(cores: &[usize]) -> Outcome {
    if cores.is_empty() {
        return Ok(());
    }
    let mut set = CpuSet::new();
    cores.iter().filter(|&&core| core < CpuSet::MAX_CPU).for_each(|&core| set.set(core));
    sched_setaffinity(None, &set).context("--cores names no core that this process may use").bad_input()
}

/// This machine's address as the first server that it has a route to would see it, with port 0.
fn interface_towards(servers: &[String]) -> Outcome<SocketAddr> {
    // Connecting a UDP socket sends nothing; it only looks up the route.
    let route = |server: SocketAddr| {
        let any = if server.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
        let socket = UdpSocket::bind(SocketAddr::new(any, 0)).ok()?;
        socket.connect(server).ok()?;
        Some(SocketAddr::new(socket.local_addr().ok()?.ip(), 0))
    };
    let mut addresses = servers.iter().filter_map(|server| server.to_socket_addrs().ok()).flatten();
    addresses
        .find_map(route)
        .ok_or_else(|| Failure::other("there is no route to any of --servers; check their names"))
}
