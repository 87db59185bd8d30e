//! Saves a stopped member's keys with `etcdctl snapshot save`, and restores them as a new cluster.
//!
//! etcd serves no snapshot without a majority, so the disk is first started [`alone`].
//! That cluster never serves the pool: its keys can be ahead of its log, and members that replayed the log
//! would then differ from it. A restored snapshot has no such gap.

use std::ffi::OsString;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Context;
use serde::Deserialize;

use super::Config;
use super::alone::{self, CLIENT_URL, scratch};
use super::process::tied_command;
use super::standby::Contents;
use crate::failure::{Failure, Outcome};

const FILE: &str = "snapshot.db";

/// The program that reads and restores this etcd's snapshots. Fails if any that a recovery needs is missing, so call it at
/// every start, long before the majority is lost.
pub fn find_tool() -> Outcome<&'static str> {
    let output_of = |program: &str, arguments: &[&str]| {
        let mut command = Command::new(program);
        without_its_variables(&mut command);
        let output = command.args(arguments).output().map(|it| it.stdout).unwrap_or_default();
        String::from_utf8_lossy(&output).into_owned()
    };
    // A tool that lacks a command can answer with the help of its parent, and succeed.
    let has = |program, command| {
        output_of(program, &["snapshot", command, "--help"]).contains(&format!("snapshot {command} <"))
    };
    if !has("etcdctl", "save") {
        return Err(Failure::bad_input(
            "etcd could not be recovered without `etcdctl` on PATH; install it with `apt-get install etcd-client`",
        ));
    }
    // 3.5 moved these commands to etcdutl, and 3.6 removed them from etcdctl. etcd reads what an older tool has written.
    ["etcdctl", "etcdutl"].into_iter().find(|program| has(program, "restore")).ok_or_else(|| {
        Failure::bad_input(
            "etcd could not be recovered without `etcdutl` on PATH, since this `etcdctl` restores no snapshot; install it \
             from the same release as etcd",
        )
    })
}

/// Takes a snapshot of the data directory `data`, which can never vote again afterwards.
pub async fn save(config: &Config, data: &Path) -> Outcome<Contents> {
    #[derive(Deserialize)]
    struct SnapshotStatus {
        revision: u64,
    }
    alone::clear_scratch(config)?;
    let save = async |_| run(config, "etcdctl", &["--endpoints", CLIENT_URL, "snapshot", "save", FILE]).await;
    if alone::run(config, data, save).await?.is_none() {
        return Ok(Contents::Damaged);
    }
    let status = run(config, find_tool()?, &["snapshot", "status", "--write-out=json", FILE]).await?;
    let SnapshotStatus { revision } = serde_json::from_slice(&status).context("snapshot status")?;
    Ok(Contents::Snapshot { revision })
}

/// Makes a data directory from the saved snapshot, for a new cluster whose only member is this one.
pub async fn restore(config: &Config) -> Outcome<PathBuf> {
    let mut arguments = vec!["snapshot", "restore", FILE, "--data-dir=restored", "--name", &config.me.id];
    let (flags, peer_url) = (super::process::new_cluster_flags(config)?, config.me.peer_url(config));
    arguments.extend(flags.iter().map(String::as_str).chain(["--initial-advertise-peer-urls", &peer_url]));
    run(config, find_tool()?, &arguments).await?;
    // The new directory is about to be sealed, and the tool does not sync all of it.
    rustix::fs::syncfs(fs::File::open(scratch(config))?)?;
    Ok(scratch(config).join("restored"))
}

/// The tools refuse a flag that a variable of the operator's shell also sets.
fn without_its_variables(command: &mut Command) {
    let is_its_own = |name: &OsString| name.to_string_lossy().starts_with("ETCDCTL_");
    for name in std::env::vars_os().map(|(name, _)| name).filter(is_its_own) {
        command.env_remove(name);
    }
}

async fn run(config: &Config, program: &str, arguments: &[&str]) -> Outcome<Vec<u8>> {
    let mut command = tied_command(program);
    without_its_variables(command.as_std_mut());
    let output = command.args(arguments).current_dir(scratch(config)).output().await?;
    if !output.status.success() {
        let complaint = String::from_utf8_lossy(&output.stderr);
        return Err(Failure::other(format!(
            "{program} {} failed: {}",
            arguments.join(" "),
            complaint.trim()
        )));
    }
    Ok(output.stdout)
}
