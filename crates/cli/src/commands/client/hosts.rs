//! `trimtab hosts`, `trimtab drain` and `trimtab readmit`.

use std::time::Duration;

use indicatif::HumanBytes;
use serde_json::json;
use trimtab_launcher::failure::{Failure, Outcome};
use trimtab_pool::api::{HostState, HostStatus};
use trimtab_pool::{Client, ClientError};

use super::Pool;
use super::table::columns;
use crate::output::Output;

const POLL_INTERVAL: Duration = Duration::from_millis(200);

pub async fn list(pool: Pool, output: Output) -> Outcome {
    let hosts = pool.connect().await?.client.hosts().await?;
    if output.json {
        return hosts.iter().try_for_each(|host| output.result(host, ""));
    }
    let heading =
        ["ID", "STATE", "JOB", "ADDRESS", "DOMAIN", "KIND", "MEMORY", "STORED", "DISK FREE", "REASON"];
    output.text(columns(heading, hosts.into_iter().map(row)))
}

fn row(host: HostStatus) -> [String; 10] {
    let dash = || "-".to_owned();
    let size = |bytes: Option<u64>| bytes.map_or_else(dash, |bytes| HumanBytes(bytes).to_string());
    [
        host.id,
        host.state.to_string(),
        host.job.unwrap_or_else(dash),
        host.address.unwrap_or_else(dash),
        host.failure_domain.unwrap_or_else(dash),
        if host.spot { "spot" } else { "stable" }.to_owned(),
        size(host.memory_bytes),
        // Nothing is known of a disk that this leader has yet to list.
        size(host.disk_free_bytes.and(Some(host.stored_bytes))),
        size(host.disk_free_bytes),
        host.reason.unwrap_or_default(),
    ]
}

#[derive(clap::Args)]
pub struct DrainArgs {
    /// The hosts' ids, as `trimtab hosts` shows them
    #[arg(required = true, value_name = "HOST")]
    hosts: Vec<String>,
    #[command(flatten)]
    pool: Pool,
    /// Return at once, rather than when the hosts may be stopped
    #[arg(long)]
    no_wait: bool,
    /// Take the hosts back into the pool
    #[arg(long)]
    undo: bool,
    /// The hosts are gone for good: stop listing them and waiting for them
    #[arg(long, conflicts_with = "undo")]
    forget: bool,
}

pub async fn drain(args: DrainArgs, output: Output) -> Outcome {
    let session = args.pool.connect().await?;
    if args.forget {
        // A server releases the hosts that it forgets, unless it is of an earlier release. They may then be bound anew at once.
        let bindings = Vec::from_iter(args.hosts.iter().map(|id| session.binding(id)));
        // The pool may be unable to confirm one of these until it has had the others, which give it back its majority.
        let outcomes =
            futures::future::join_all(args.hosts.iter().map(|id| session.client.forget_host(id))).await;
        let mut first_error = None;
        for ((id, outcome), had) in args.hosts.iter().zip(outcomes).zip(bindings) {
            match outcome {
                // It never joined, or the leader has no record of it. The folder may bind it to a machine even so.
                Err(ClientError::Refused { status: 404, .. }) if session.release(id, had.clone())? => {
                    let text = format_args!(
                        "{id} may start on any machine; the pool does not list it, so nothing was forgotten"
                    );
                    output.result(&json!({ "id": id, "forgotten": false }), text)?;
                    continue;
                }
                Err(error) => {
                    first_error.get_or_insert(error);
                    continue;
                }
                Ok(()) => _ = session.release(id, had)?,
            }
            output.result(&json!({ "id": id, "forgotten": true }), format_args!("{id} is forgotten"))?;
        }
        return first_error.map_or(Ok(()), |error| Err(error.into()));
    }
    // All are told first, so that no copy moves to a host that is about to leave too.
    let mut hosts = Vec::new();
    for id in &args.hosts {
        hosts.push(session.client.drain(id, !args.undo).await?);
    }
    for mut host in hosts {
        if !args.undo && !args.no_wait {
            output.note(format_args!(
                "moving work and copies off {}; that needs enough other hosts to take them",
                host.id
            ));
            host = await_drained(&session.client, host, output).await?;
        }
        let advice = if host.state == HostState::Drained { "; it may be stopped" } else { "" };
        output.result(&host, format_args!("{} is {}{advice}", host.id, host.state))?;
    }
    Ok(())
}

async fn await_drained(client: &Client, mut host: HostStatus, output: Output) -> Outcome<HostStatus> {
    let mut said = None;
    while host.state == HostState::Draining {
        if let Some(reason) = host.reason.take().filter(|reason| said.as_ref() != Some(reason)) {
            output.note(format_args!("{}: {reason}", host.id));
            said = Some(reason);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
        let hosts = client.hosts().await?;
        if hosts.iter().any(|host| host.may_be_stale) {
            continue;
        }
        let found = hosts.into_iter().find(|found| found.id == host.id);
        host = found.ok_or_else(|| Failure::other(format!("the pool no longer knows host {}", host.id)))?;
    }
    if host.state != HostState::Drained {
        return Err(Failure::other(format!(
            "{} is {}, so its copies cannot be moved; keep its disk",
            host.id, host.state
        )));
    }
    Ok(host)
}

#[derive(clap::Args)]
pub struct ReadmitArgs {
    /// The hosts' ids, as `trimtab hosts` shows them
    #[arg(required = true, value_name = "HOST")]
    hosts: Vec<String>,
    #[command(flatten)]
    pool: Pool,
}

pub async fn readmit(args: ReadmitArgs, output: Output) -> Outcome {
    let session = args.pool.connect().await?;
    for id in &args.hosts {
        let host = session.client.readmit(id).await?;
        output
            .result(&host, format_args!("{id} is readmitted; the jobs that it helped compute stay marked"))?;
    }
    Ok(())
}
