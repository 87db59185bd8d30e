//! Saves a stopped member's keys with `etcdctl snapshot save`, and restores them as a new cluster.
//!
//! etcd serves no snapshot without a majority, so the disk is first started [`alone`].
//! That cluster never serves the pool: its keys can be ahead of its log, and members that replayed the log
//! would then differ from it. A restored snapshot has no such gap.

use std::ffi::OsString;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Context;
use serde::Deserialize;

use super::Config;
use super::alone::{self, CLIENT_URL, scratch};
use super::process::tied_command;
use super::standby::Contents;
use crate::failure::{Failure, Outcome};

const FILE: &str = "snapshot.db";

/// Takes a snapshot of the data directory `data`, which can never vote again afterwards.
pub async fn save(config: &Config, data: &Path) -> Outcome<Contents> {
    #[derive(Deserialize)]
    struct SnapshotStatus {
        revision: u64,
    }
    alone::clear_scratch(config)?;
    let save = async |_| etcdctl(config, &["--endpoints", CLIENT_URL, "snapshot", "save", FILE]).await;
    if alone::run(config, data, save).await?.is_none() {
        return Ok(Contents::Damaged);
    }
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
