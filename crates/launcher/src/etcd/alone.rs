//! Starts a data directory as a cluster of one, on sockets that only we can reach, to ask etcd what it holds.
//!
//! Invariant: such a cluster never serves the pool, and its data directory can never vote again.
//!
//! A disk is blamed for a failure of etcd only if etcd had room, and runs on an empty one with the same settings.

use std::ffi::OsString;
use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::time::Duration;

use tokio::process::Command;
use trimtab_metastore::EtcdMember;

use super::Config;
use super::process::{add_settings, check_can_run, etcd_command};
use super::room::Watched;
use crate::failure::{Failure, Outcome};

/// etcd wants a port even in the name of a Unix socket. The names are relative to the scratch folder.
pub const CLIENT_URL: &str = "unix://client:0";
const PEER_URL: &str = "unix://peer:0";
/// With this, etcd loads its certificates.
const TLS_PEER_URL: &str = "unixs://peer:0";
/// There is nobody to wait for in an election.
const QUICK_ELECTION: [&str; 2] = ["--heartbeat-interval=20", "--election-timeout=200"];
/// The scratch folder's name in the member's folder.
pub const SCRATCH: &str = "recovery";
const TIMEOUT: Duration = Duration::from_secs(60);

pub fn scratch(config: &Config) -> PathBuf {
    config.dir.join(SCRATCH)
}

/// Makes an empty scratch folder, which [`run`] needs.
pub fn clear_scratch(config: &Config) -> std::io::Result<()> {
    discard_scratch(config);
    fs::create_dir(scratch(config))
}

pub fn discard_scratch(config: &Config) {
    // If it stays, the next `clear_scratch` reports why.
    let _ = fs::remove_dir_all(scratch(config));
}

/// Calls `ask` once etcd has applied the whole log in `data`. Gives `None` if etcd cannot run on it.
pub async fn run<T>(
    config: &Config,
    data: &Path,
    ask: impl AsyncFnOnce(EtcdMember) -> Outcome<T>,
) -> Outcome<Option<T>> {
    let on = |data: &Path| {
        let mut command = etcd_command(config, &std::path::absolute(data)?);
        command.current_dir(scratch(config)).args(["--force-new-cluster", "--listen-peer-urls", PEER_URL]);
        command.args(["--listen-client-urls", CLIENT_URL, "--advertise-client-urls", CLIENT_URL]);
        command.args(QUICK_ELECTION);
        // The operator's variables, like their flags, are for the member. One is no setting, but lets etcd run at all.
        let is_setting =
            |name: &OsString| name.to_string_lossy().starts_with("ETCD_") && name != "ETCD_UNSUPPORTED_ARCH";
        for name in std::env::vars_os().map(|(name, _)| name).filter(is_setting) {
            command.env_remove(name);
        }
        std::io::Result::Ok(command)
    };
    let answer = serve(config, on(data)?, ask).await?;
    if answer.is_none() {
        check_serves(config, on(&empty_disk(config))?).await?;
    }
    Ok(answer)
}

/// Fails if etcd cannot run with the member's settings even on an empty disk. It checks their values only as it starts.
pub async fn check_settings(config: &Config) -> Outcome {
    check_can_run(config)?;
    clear_scratch(config)?;
    let mut command = etcd_command(config, &std::path::absolute(empty_disk(config))?);
    // A restart sets these too, and etcd refuses a variable that a flag would override.
    command.args(["--initial-cluster-state=new", "--experimental-initial-corrupt-check=false"]);
    add_settings(config, &mut command);
    // The last value of a flag counts, so none of the operator's leads to the member's addresses.
    command.args(["--listen-peer-urls", if config.tls.is_some() { TLS_PEER_URL } else { PEER_URL }]);
    command.args(["--listen-client-urls", CLIENT_URL, "--advertise-client-urls", CLIENT_URL]);
    command.current_dir(scratch(config));
    let outcome = check_serves(config, command).await;
    discard_scratch(config);
    outcome
}

fn empty_disk(config: &Config) -> PathBuf {
    scratch(config).join("empty")
}

async fn check_serves(config: &Config, command: Command) -> Outcome {
    serve(config, command, async |_| Ok(())).await?.ok_or_else(|| {
        Failure::other(
            "etcd cannot run even on an empty disk, so this one is kept; see its message above, and correct its flags, \
             certificates or ETCD_ variables",
        )
    })
}

async fn serve<T>(
    config: &Config,
    command: Command,
    ask: impl AsyncFnOnce(EtcdMember) -> Outcome<T>,
) -> Outcome<Option<T>> {
    // An etcd that has crashed leaves its sockets behind, and the next could not listen.
    for (_, socket) in [CLIENT_URL, PEER_URL].iter().filter_map(|url| url.split_once("://")) {
        let _ = fs::remove_file(scratch(config).join(socket));
    }
    let mut etcd = Watched::spawn(command)?;
    // A socket's path may have only 107 bytes, so the folder is named by a descriptor.
    let folder = File::open(scratch(config))?;
    let url = CLIENT_URL.replace("//", &format!("///proc/self/fd/{}/", folder.as_raw_fd()));
    let member = EtcdMember::new(&url, None)?;
    let answer = async {
        // A linearizable read waits for the whole log.
        while member.probe().await.is_err() {
            tokio::time::sleep(super::POLL).await;
        }
        ask(member).await
    };
    let answer = tokio::select! {
        ending = etcd.ended() => {
            let ending = ending?;
            etcd.check_had_room(config)?;
            return if ending.code().is_some() { Ok(None) } else { Err(super::ended(ending)) };
        }
        answer = tokio::time::timeout(TIMEOUT, answer) => answer.ok(),
    };
    etcd.child.kill().await?;
    if answer.is_none() {
        etcd.check_had_room(config)?;
    }
    answer.transpose()
}
