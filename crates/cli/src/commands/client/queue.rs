//! `trimtab queue`: the pool's jobs.

use trimtab_launcher::failure::Outcome;
use trimtab_pool::api::QueueEntry::{Confirmed, Unconfirmed};
use trimtab_pool::api::{JobStatus, UnconfirmedJob};

use super::follow::{LONG_STEP, describe_computing};
use super::table::{columns, duration};
use super::{Pool, note_if_stopped};
use crate::output::Output;

/// The table shows only this many of the jobs that have ended, unless asked for all.
const ENDED_SHOWN: usize = 10;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    pool: Pool,
    /// Only this user's jobs
    #[arg(long, short)]
    user: Option<String>,
    /// Show every job that has ended, as --json does
    #[arg(long, short)]
    all: bool,
}

pub async fn run(args: Args, output: Output) -> Outcome {
    let session = args.pool.connect().await?;
    let mut entries = session.client.queue().await?;
    entries.retain(|(Confirmed(JobStatus { user, .. }) | Unconfirmed(UnconfirmedJob { user, .. }))| {
        args.user.as_ref().is_none_or(|wanted| wanted == user)
    });
    let (mut jobs, mut unconfirmed) = (Vec::new(), Vec::new());
    for entry in &entries {
        match entry {
            Confirmed(job) => jobs.push(job),
            Unconfirmed(job) => unconfirmed.push(unconfirmed_row(job.clone())),
        }
    }
    note_if_stopped(&session, jobs.iter().copied(), output);
    if output.json {
        return entries.iter().try_for_each(|entry| output.result(entry, ""));
    }
    let (ended, live): (Vec<_>, Vec<_>) = jobs.into_iter().partition(|job| job.state.has_ended());
    let hidden = if args.all { 0 } else { ended.len().saturating_sub(ENDED_SHOWN) };
    let rows = ended.into_iter().skip(hidden).chain(live).map(row).chain(unconfirmed);
    output.text(columns(
        ["ID", "NAME", "USER", "STATE", "STEP", "LEFT", "LOSS", "HOSTS", "PRIORITY", "REASON"],
        rows,
    ))?;
    if hidden > 0 {
        output.note(format_args!("and {hidden} older jobs that have ended; --all shows them"));
    }
    Ok(())
}

fn row(job: &JobStatus) -> [String; 10] {
    [
        job.id.clone(),
        job.name.clone(),
        job.user.clone(),
        job.state.to_string(),
        format!("{}/{}{}", job.saved_step, job.steps, within_step(job).unwrap_or_default()),
        job.seconds_left.filter(|_| !job.state.has_ended()).map_or("-".into(), duration),
        job.loss.map_or("-".into(), |loss| format!("{loss:.4}")),
        format!("{}/{}", job.hosts.len(), job.hosts_wanted),
        job.priority.to_string(),
        job.reason.clone().unwrap_or_default(),
    ]
}

/// How far a long step has come.
fn within_step(job: &JobStatus) -> Option<String> {
    let step_seconds = job.seconds_left? / job.steps.saturating_sub(job.saved_step).max(1) as f64;
    let computing = job.computing.filter(|_| step_seconds >= LONG_STEP.as_secs_f64())?;
    Some(format!(" ({})", describe_computing(computing)))
}

fn unconfirmed_row(job: UnconfirmedJob) -> [String; 10] {
    [
        job.id,
        job.name,
        job.user,
        "unconfirmed".into(),
        "?".into(),
        "-".into(),
        "-".into(),
        "-".into(),
        "-".into(),
        job.reason,
    ]
}
