//! Saves a stopped member's keys with `etcdctl snapshot save`, and restores them as a new cluster.
//!
//! etcd serves no snapshot without a majority, so the disk is first started as a cluster of one, on sockets that only we
//! can reach. That cluster never serves the pool: its keys can be ahead of its log, and members that replayed the log
//! would then differ from it. A restored snapshot has no such gap.

use std::ffi::OsString;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use serde::Deserialize;

use super::Config;
use super::process::{etcd_command, tied_command};
use super::standby::Contents;
use crate::failure::{Failure, Outcome};

/// etcd wants a port even in the name of a Unix socket. The names are relative to the scratch folder.
const CLIENT_URL: &str = "unix://client:0";
const PEER_URL: &str = "unix://peer:0";
const FILE: &str = "snapshot.db";
const START_TIMEOUT: Duration = Duration::from_secs(60);

fn scratch(config: &Config) -> PathBuf {
    config.dir.join("recovery")
}

/// Takes a snapshot of the data directory `data`, which can never vote again afterwards.
pub async fn save(config: &Config, data: &Path) -> Outcome<Contents> {
    #[derive(Deserialize)]
    struct SnapshotStatus {
        revision: u64,
    }
    discard(config);
    fs::create_dir(scratch(config))?;
    let mut command = etcd_command(config, &std::path::absolute(data)?);
    command.current_dir(scratch(config)).args(["--force-new-cluster", "--listen-peer-urls", PEER_URL]);
    command.args(["--listen-client-urls", CLIENT_URL, "--advertise-client-urls", CLIENT_URL]);
    let mut etcd = command.spawn()?;
    let save = async {
        // A linearizable read waits until etcd has applied its whole log.
        while etcdctl(config, &["--endpoints", CLIENT_URL, "get", "probe"]).await.is_err() {
            tokio::time::sleep(super::POLL).await;
        }
        etcdctl(config, &["--endpoints", CLIENT_URL, "snapshot", "save", FILE]).await
    };
    tokio::select! {
        ending = etcd.wait() => {
            let ending = ending?;
            return if ending.code().is_some() { Ok(Contents::Damaged) } else { Err(super::ended(ending)) };
        }
        saved = tokio::time::timeout(START_TIMEOUT, save) => match saved {
            Ok(saved) => drop(saved?),
            Err(_) => return Ok(Contents::Damaged),
        },
    }
    etcd.kill().await?;
    let status = etcdctl(config, &["snapshot", "status", "--write-out=json", FILE]).await?;
    let SnapshotStatus { revision } = serde_json::from_slice(&status).context("etcdctl snapshot status")?;
    Ok(Contents::Snapshot { revision })
}

/// Makes a data directory from the saved snapshot, for a new cluster whose only member is this one.
pub async fn restore(config: &Config) -> Outcome<PathBuf> {
    let mut arguments = vec!["snapshot", "restore", FILE, "--data-dir=restored", "--name", &config.me.id];
    let (flags, peer_url) = (super::process::new_cluster_flags(config)?, config.me.peer_url(config));
    arguments.extend(flags.iter().map(String::as_str).chain(["--initial-advertise-peer-urls", &peer_url]));
    etcdctl(config, &arguments).await?;
    // The new directory is about to be sealed, and etcdctl does not sync all of it.
    rustix::fs::syncfs(fs::File::open(scratch(config))?)?;
    Ok(scratch(config).join("restored"))
}

pub fn discard(config: &Config) {
    // If it stays, the next `save` reports why.
    let _ = fs::remove_dir_all(scratch(config));
}

async fn etcdctl(config: &Config, arguments: &[&str]) -> Outcome<Vec<u8>> {
    let mut command = tied_command("etcdctl");
    // etcdctl refuses a flag that a variable of the operator's shell also sets.
    let is_its_own = |name: &OsString| name.to_string_lossy().starts_with("ETCDCTL_");
    for name in std::env::vars_os().map(|(name, _)| name).filter(is_its_own) {
        command.env_remove(name);
    }
    let output = command.args(arguments).current_dir(scratch(config)).output().await?;
    if !output.status.success() {
        let complaint = String::from_utf8_lossy(&output.stderr);
        return Err(Failure::other(format!("etcdctl {} failed: {}", arguments.join(" "), complaint.trim())));
    }
    Ok(output.stdout)
}
