//! `trimtab hosts` and `trimtab drain`.

use std::time::Duration;

use indicatif::HumanBytes;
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
    let heading = ["ID", "STATE", "JOB", "ADDRESS", "DOMAIN", "MEMORY", "DISK FREE", "REASON"];
    output.text(columns(heading, hosts.into_iter().map(row)))
}

fn row(host: HostStatus) -> [String; 8] {
    [
        host.id,
        host.state.to_string(),
        host.job.unwrap_or("-".into()),
        host.address,
        host.failure_domain,
        HumanBytes(host.memory_bytes).to_string(),
        HumanBytes(host.disk_free_bytes).to_string(),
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
}

pub async fn drain(args: DrainArgs, output: Output) -> Outcome {
    let session = args.pool.connect().await?;
    let mut host = session.client.drain(&args.host, !args.undo).await.answered()?;
    let mut said = None;
    while !args.undo && !args.no_wait && host.state != HostState::Drained {
        if let Some(reason) = host.reason.as_ref().filter(|_| host.reason != said) {
            output.note(format_args!("{} is {}: {reason}", host.id, host.state));
            said = host.reason;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
        let found = session.client.hosts().await.answered()?.into_iter().find(|host| host.id == args.host);
        host = found.ok_or_else(|| Failure::other(format!("the pool no longer knows host {}", args.host)))?;
        if !matches!(host.state, HostState::Draining | HostState::Drained) {
            return Err(Failure::other(format!("the drain of {} was undone", host.id)));
        }
    }
    let advice = if host.state == HostState::Drained { "; it may be stopped" } else { "" };
    output.result(&host, format_args!("{} is {}{advice}", host.id, host.state))
}
