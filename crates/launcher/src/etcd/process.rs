//! The etcd program itself: its flags, and a child that dies with us.

use std::net::{TcpListener, ToSocketAddrs};
use std::path::Path;
use std::process::{Command, ExitStatus, Stdio};

use anyhow::Context;
use trimtab_metastore::MemberInfo;

use super::Config;
use super::room::{self, Watched};
use crate::failure::{BadInput, Failure, Outcome};
use crate::process::parent_watch;

const FLAGS: &[&str] = &[
    // A job rewrites its record at every step, and nothing reads old revisions. Compacting each minute
    // frees pages for reuse, so the file stays small without defragmentation.
    "--auto-compaction-mode=periodic",
    "--auto-compaction-retention=1m",
    "--snapshot-count=10000",
    // A member that comes back must not unseat a working leader.
    "--pre-vote=true",
    // The check refuses changes for seconds after any member connects. We only remove members that are
    // down and promote those that have caught up, which cannot cost a majority.
    "--strict-reconfig-check=false",
    "--enable-grpc-gateway=false",
    "--logger=zap",
    "--log-level=error",
];

/// With any of these, etcd would vote with files, or in a cluster, that we have not checked.
const REFUSED_SETTINGS: [&str; 4] = ["wal-dir", "data-dir", "config-file", "force-new-cluster"];

/// How etcd comes by its cluster.
pub enum Start {
    /// From its own disk, as it was. With `compare`, it fails if its keys differ from the other members'.
    Resume { compare: bool },
    /// As the learner with this id, with an empty disk.
    Join { id: u64, members: Vec<MemberInfo> },
    /// Alone, with an empty disk.
    New,
    /// Alone, from a restored snapshot.
    Restored,
}

/// A running etcd.
pub struct Etcd(Watched);

impl Etcd {
    pub fn start(config: &Config, data: &Path, start: Start) -> Outcome<Self> {
        let me = &config.me;
        let mut command = etcd_command(config, data);
        command.args(["--listen-client-urls", &listen_url(config, &me.client_address())?]);
        command.args(["--listen-peer-urls", &listen_url(config, &me.peer_address())?]);
        command.args(["--advertise-client-urls", &me.client_url(config)]);
        command.args(["--initial-advertise-peer-urls", &me.peer_url(config)]);
        command.args(cluster_flags(config, start)?);
        add_settings(config, &mut command);
        let etcd = Watched::spawn(command)?;
        if let (Some(claim), Some(pid)) = (&config.claim, etcd.child.id()) {
            claim.announce(pid, &me.client_address())?;
        }
        Ok(Self(etcd))
    }

    pub async fn ended(&mut self) -> std::io::Result<ExitStatus> {
        self.0.ended().await
    }

    /// Fails if it has said that its disk is full.
    pub fn check_had_room(&self, config: &Config) -> Outcome {
        self.0.check_had_room(config)
    }

    /// Ends etcd while the wrapper goes on.
    pub async fn stop(mut self, config: &Config) -> std::io::Result<()> {
        if let Some(claim) = &config.claim {
            claim.announce(std::process::id(), &config.me.client_address())?;
        }
        if self.0.child.try_wait()?.is_none() {
            self.0.child.kill().await?;
        }
        Ok(())
    }
}

/// A command whose process ends when it is dropped, or when we end.
pub fn tied_command(program: &str) -> tokio::process::Command {
    // By this name the program can be run even after an upgrade has replaced its file.
    let mut command = Command::new("/proc/self/exe");
    parent_watch::tie(&mut command).args(["exec", "--", program]).stdin(Stdio::null());
    let mut command = tokio::process::Command::from(command);
    command.kill_on_drop(true);
    command
}

/// etcd on the data directory `data`, without its addresses.
pub fn etcd_command(config: &Config, data: &Path) -> tokio::process::Command {
    let mut command = tied_command("etcd");
    command.args(["--name", &config.me.id]).args(FLAGS).arg("--data-dir").arg(data);
    command
}

/// Adds the certificates, and the operator's own flags.
pub fn add_settings(config: &Config, command: &mut tokio::process::Command) {
    if let Some(tls) = &config.tls {
        for side in ["--", "--peer-"] {
            command.arg(format!("{side}client-cert-auth"));
            command.arg(format!("{side}trusted-ca-file")).arg(&tls.authority);
            command.arg(format!("{side}cert-file")).arg(&tls.certificate);
            command.arg(format!("{side}key-file")).arg(&tls.key);
        }
    }
    command.args(&config.flags);
}

/// Fails if the operator gives one of [`REFUSED_SETTINGS`], as a flag or as a variable.
pub fn check_nothing_is_refused(config: &Config) -> Outcome {
    for name in REFUSED_SETTINGS {
        let variable = format!("ETCD_{}", name.to_uppercase().replace('-', "_"));
        let is_it = |flag: &String| {
            flag.starts_with('-') && flag.trim_start_matches('-').split('=').next() == Some(name)
        };
        if config.flags.iter().any(is_it)
            || std::env::var_os(&variable).is_some_and(|value| !value.is_empty())
        {
            return Err(Failure::bad_input(format!(
                "etcd's --{name} and {variable} are not supported: a member's files must all be in --dir, \
                 and be checked before it votes; see docs/operations/etcd.md"
            )));
        }
    }
    Ok(())
}

/// Fails if etcd is missing, does not know a flag, or has no room.
pub fn check_can_run(config: &Config) -> Outcome {
    let trial = Command::new("etcd").args(FLAGS).args(&config.flags).arg("--version").output();
    let trial =
        trial.context("cannot run `etcd`; install it with `apt-get install etcd-server`").bad_input()?;
    if !trial.status.success() {
        let complaint = String::from_utf8_lossy(&trial.stderr);
        return Err(Failure::bad_input(format!(
            "etcd refuses its flags: {}",
            complaint.lines().next().unwrap_or_default()
        )));
    }
    room::check(config)
}

/// etcd listens only on numeric addresses. The port is tried first, so that an etcd which then fails can
/// be taken to have failed over its disk.
fn listen_url(config: &Config, address: &str) -> anyhow::Result<String> {
    let numeric = || TcpListener::bind(address.to_socket_addrs()?.as_slice())?.local_addr();
    Ok(config.url(numeric().with_context(|| format!("cannot listen on {address}"))?))
}

fn alone(config: &Config) -> String {
    format!("--initial-cluster={}={}", config.me.id, config.me.peer_url(config))
}

/// A fresh token gives a fresh cluster id, which no member of an earlier cluster will accept.
pub fn new_cluster_flags(config: &Config) -> Outcome<Vec<String>> {
    Ok(vec![alone(config), format!("--initial-cluster-token={:x}", getrandom::u64()?)])
}

fn cluster_flags(config: &Config, start: Start) -> Outcome<Vec<String>> {
    let existing = "--initial-cluster-state=existing".to_owned();
    Ok(match start {
        // If the log has vanished after all, "existing" fails where "new" would start a rival cluster.
        Start::Resume { compare } => {
            vec![alone(config), existing, format!("--experimental-initial-corrupt-check={compare}")]
        }
        Start::Restored => vec![alone(config), existing],
        Start::New => new_cluster_flags(config)?,
        Start::Join { id, members } => {
            let entry = |known: &MemberInfo| {
                let name = if known.id == id { config.me.id.clone() } else { format!("{:x}", known.id) };
                format!("{name}={}", known.peer_urls.concat())
            };
            vec![
                format!("--initial-cluster={}", members.iter().map(entry).collect::<Vec<_>>().join(",")),
                existing,
            ]
        }
    })
}
