//! Starts a data directory as a cluster of one, on sockets that only we can reach, to ask etcd what it holds.
//!
//! Invariant: such a cluster never serves the pool, and its data directory can never vote again.

use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::time::Duration;

use trimtab_coordinator::metastore::EtcdMember;

use super::Config;
use super::process::etcd_command;
use crate::launcher::failure::Outcome;

/// etcd wants a port even in the name of a Unix socket. The names are relative to the scratch folder.
pub const CLIENT_URL: &str = "unix://client:0";
const PEER_URL: &str = "unix://peer:0";
/// There is nobody to wait for in an election.
const QUICK_ELECTION: [&str; 2] = ["--heartbeat-interval=20", "--election-timeout=200"];
const TIMEOUT: Duration = Duration::from_secs(60);

pub fn scratch(config: &Config) -> PathBuf {
    config.dir.join("recovery")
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
    let mut command = etcd_command(config, &std::path::absolute(data)?);
    command.current_dir(scratch(config)).args(["--force-new-cluster", "--listen-peer-urls", PEER_URL]);
    command.args(["--listen-client-urls", CLIENT_URL, "--advertise-client-urls", CLIENT_URL]);
    let mut etcd = command.args(QUICK_ELECTION).spawn()?;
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
        ending = etcd.wait() => {
            let ending = ending?;
            return if ending.code().is_some() { Ok(None) } else { Err(super::ended(ending)) };
        }
        answer = tokio::time::timeout(TIMEOUT, answer) => answer.ok(),
    };
    etcd.kill().await?;
    answer.transpose()
}
