//! `trimtab hosts` and `trimtab drain`.

use std::time::Duration;

use indicatif::HumanBytes;
use serde_json::json;
use trimtab_pool::api::{HostState, HostStatus};

use super::table::columns;
use super::{Answered, Pool};
use crate::failure::{Failure, Outcome};
use crate::output::Output;

const POLL_INTERVAL: Duration = Duration::from_millis(200);

pub async fn list(pool: Pool, output: Output) -> Outcome {
    let hosts = pool.connect().await?.client.hosts().await.answered()?;
    if output.json {
        return hosts.iter().try_for_each(|host| output.result(host, ""));
    }
    let heading = ["ID", "STATE", "JOB", "ADDRESS", "DOMAIN", "MEMORY", "STORED", "DISK FREE", "REASON"];
    output.text(columns(heading, hosts.into_iter().map(row)))
}

fn row(host: HostStatus) -> [String; 9] {
    let dash = || "-".to_owned();
    let size = |bytes: Option<u64>| bytes.map_or_else(dash, |bytes| HumanBytes(bytes).to_string());
    [
        host.id,
        host.state.to_string(),
        host.job.unwrap_or_else(dash),
        host.address.unwrap_or_else(dash),
        host.failure_domain.unwrap_or_else(dash),
        size(host.memory_bytes),
        size(Some(host.stored_bytes)),
        size(host.disk_free_bytes),
        host.reason.unwrap_or_default(),
    ]
}

#[derive(clap::Args)]
pub struct DrainArgs {
    /// The host's id, as `trimtab hosts` shows it
    host: String,
    #[command(flatten)]
    pool: Pool,
    /// Return at once, rather than when the host may be stopped
    #[arg(long)]
    no_wait: bool,
    /// Take the host back into the pool
    #[arg(long)]
    undo: bool,
    /// The host is gone for good: stop listing it and waiting for it
    #[arg(long, conflicts_with = "undo")]
    forget: bool,
}

pub async fn drain(args: DrainArgs, output: Output) -> Outcome {
    let session = args.pool.connect().await?;
    if args.forget {
        session.client.forget_host(&args.host).await.answered()?;
        return output.result(
            &json!({ "id": args.host, "forgotten": true }),
            format_args!("{} is forgotten", args.host),
        );
    }
    let mut host = session.client.drain(&args.host, !args.undo).await.answered()?;
    if !args.undo && !args.no_wait {
        output.note(format_args!(
            "moving work and copies off {}; that needs enough other hosts to take them",
            host.id
        ));
        while host.state == HostState::Draining {
            tokio::time::sleep(POLL_INTERVAL).await;
            let found =
                session.client.hosts().await.answered()?.into_iter().find(|host| host.id == args.host);
            host = found
                .ok_or_else(|| Failure::other(format!("the pool no longer knows host {}", args.host)))?;
        }
        if host.state != HostState::Drained {
            return Err(Failure::other(format!(
                "{} is {}, so its copies cannot be moved; keep its disk",
                host.id, host.state
            )));
        }
    }
    let advice = if host.state == HostState::Drained { "; it may be stopped" } else { "" };
    output.result(&host, format_args!("{} is {}{advice}", host.id, host.state))
}
