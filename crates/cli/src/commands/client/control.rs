//! `trimtab pause`, `resume`, `cancel`, `reserve` and `delete`.

use serde_json::json;
use trimtab_launcher::failure::Outcome;
use trimtab_pool::api::{DeleteQuery, ID_PREFIX, JobStatus, by_id};
use trimtab_pool::{Client, ClientError};

use super::{Target, note_if_stopped};
use crate::output::Output;

/// `change` is the client's method for the command.
pub async fn run(
    target: Target,
    change: impl AsyncFnOnce(&Client, &str) -> Result<JobStatus, ClientError>,
    output: Output,
) -> Outcome {
    let session = target.connect().await?;
    let job = change(&session.client, &target.job).await?;
    note_if_stopped(&session, [&job], output);
    output.result(
        &job,
        format_args!("{} is {}, at step {} of {}", job.id, job.state, job.saved_step, job.steps),
    )
}

#[derive(clap::Args)]
pub struct ReserveArgs {
    #[command(flatten)]
    target: Target,
    /// How many; 0 ends the reservation [default: all that the job asks for]
    #[arg(long, value_name = "N")]
    hosts: Option<usize>,
}

pub async fn reserve(ReserveArgs { target, hosts }: ReserveArgs, output: Output) -> Outcome {
    let (session, job) = target.find().await?;
    let job = session.client.reserve(&by_id(&job.id), hosts.unwrap_or(job.hosts_wanted)).await?;
    output.result(&job, format_args!("{} hosts are reserved for {}", job.reserved_hosts, job.id))
}

#[derive(clap::Args)]
pub struct DeleteArgs {
    #[command(flatten)]
    target: Target,
    /// In a pool with an archive, delete the job without first archiving it
    #[arg(long)]
    force: bool,
}

pub async fn delete(DeleteArgs { target, force }: DeleteArgs, output: Output) -> Outcome {
    let session = target.connect().await?;
    let id = match target.job.strip_prefix(ID_PREFIX) {
        // It may have no status, if it waits to be archived, has lost its step, or waits in the place of a lost job.
        Some(id) if force => id.to_owned(),
        _ => session.client.status(&target.job).await?.id,
    };
    // A cluster that runs only for this command would stop before it has removed anything.
    let query = DeleteQuery { force, wait: session.stopped, ticket: None };
    let awaits_archive = session.client.delete(&id, query).await?;
    let files = match awaits_archive {
        true => "it is not archived yet, so its files stay until the hosts that are down have returned",
        false => "hosts free its space shortly",
    };
    output.result(
        &json!({ "id": id, "deleted": true, "awaits_archive": awaits_archive }),
        format_args!("{id} is deleted; {files}"),
    )
}
