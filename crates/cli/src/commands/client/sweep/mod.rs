//! `trimtab sweep`: a group of jobs that differ in some keys.
//!
//! Invariants:
//! - Every combination is checked here before the first is queued.
//! - The same command again queues only the jobs that the sweep lacks.

mod grid;
mod picture;

use std::collections::BTreeSet;
use std::time::Duration;

use trimtab_launcher::failure::{Failure, Outcome};
use trimtab_pool::api::{JobState, Submission};
use trimtab_pool::sweep::{CALLER, SweepRun};
use trimtab_pool::{Client, ClientError};

use self::grid::Axis;
use super::submit::Unconfined;
use super::{JobFile, Pool, note_if_stopped};
use crate::output::Output;

const POLL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
#[command(subcommand_negates_reqs = true, disable_help_subcommand = true)]
pub struct Args {
    #[command(subcommand)]
    command: Option<Command>,
    #[command(flatten)]
    job: Option<JobFile>,
    /// A key of the job file and its values, as in optimizer.lr=1e-3,3e-3. Several give every combination
    #[arg(long, value_name = "KEY=A,B,...", required = true)]
    vary: Vec<Axis>,
    /// Return as soon as the jobs are queued
    #[arg(long)]
    no_wait: bool,
    #[command(flatten)]
    pool: Pool,
    #[command(flatten)]
    unconfined: Unconfined,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Show a sweep's table and its plot of held-out losses
    Show {
        #[command(flatten)]
        sweep: Named,
        /// First wait until all of its jobs have ended
        #[arg(long)]
        follow: bool,
    },
    /// Cancel every job of a sweep that has not ended
    Cancel(Named),
}

#[derive(clap::Args)]
struct Named {
    /// Its `sweep.name`, which by default is the `name` in its job file
    #[arg(value_parser = clap::builder::NonEmptyStringValueParser::new())]
    name: String,
    /// For an administrator: whose sweep it is
    #[arg(long, default_value = CALLER, hide_default_value = true)]
    user: String,
}

pub async fn run(Args { command, job, vary, no_wait, pool, unconfined }: Args, output: Output) -> Outcome {
    let (session, sweep, follow) = match (command, job) {
        (None, Some(mut file)) => {
            file.may_run_unconfined = unconfined.is_allowed(&pool);
            let (name, submissions) = submissions(&file, &vary, output).await?;
            let session = pool.connect().await?;
            let known = match session.client.sweep(CALLER, &name).await {
                Err(ClientError::Refused { status: 404, .. }) => Vec::new(),
                answer => answer?.runs,
            };
            for (file, submission) in submissions {
                let mut made = Some(submission);
                let submit = async || {
                    let submission = made.take().map_or_else(|| file.submission(), Ok)?;
                    Ok(session.client.submit_to_sweep(submission, &known).await?)
                };
                file.or_from_the_hub(output, submit).await?;
            }
            let again = pool.suggest(&format!("sweep show '{name}' --follow"));
            output.note(format_args!("The sweep is queued. Ctrl-C leaves it running; to come back: {again}"));
            (session, Named { name, user: CALLER.into() }, !no_wait)
        }
        (Some(Command::Show { sweep, follow }), None) => (pool.connect().await?, sweep, follow),
        (Some(Command::Cancel(sweep)), None) => {
            let session = pool.connect().await?;
            session.client.cancel_sweep(&sweep.user, &sweep.name).await?;
            (session, sweep, false)
        }
        _ => return Err(Failure::bad_input("`show` and `cancel` take a sweep's name, and no job file")),
    };
    let follow = follow && !session.stopped;
    let runs = read(&session.client, &sweep, follow, output).await?;
    note_if_stopped(&session, runs.iter().map(|run| &run.job), output);
    for SweepRun { job, .. } in runs.iter().filter(|run| !run.is_complete) {
        output.note(format_args!("warning: not all saved steps of {} could be read; ask again", job.name));
    }
    match output.json {
        true => runs.iter().try_for_each(|run| output.result(run, ""))?,
        false => output.text(picture::plot(&runs) + &picture::table(&runs))?,
    }
    if follow && runs.iter().all(|run| run.job.state != JobState::Done) {
        return Err(Failure::other(format!("no job of the sweep {} reached its last step", sweep.name)));
    }
    Ok(())
}

/// The sweep's name, and a job for each combination.
async fn submissions(
    file: &JobFile,
    axes: &[Axis],
    output: Output,
) -> Outcome<(String, Vec<(JobFile, Submission)>)> {
    let combinations = grid::combinations(axes).map_err(Failure::bad_input)?;
    file.text()?;
    let first = file.with(combinations[0].clone());
    let first = first.or_from_the_hub(output, async || first.parse()).await?;
    let name = first.sweep.map_or(first.name, |sweep| sweep.name);
    let keys = toml::Value::from(Vec::from_iter(axes.iter().map(|axis| axis.key.as_str())));
    let mut submissions = Vec::new();
    for mut sets in combinations {
        let [own, sweep] = [grid::job_name(&name, &sets), name.clone()].map(toml::Value::from);
        sets.extend([format!("name={own}"), format!("sweep.name={sweep}"), format!("sweep.keys={keys}")]);
        let file = file.with(sets);
        let submission = file.or_from_the_hub(output, async || file.submission()).await?;
        submissions.push((file, submission));
    }
    Ok((name, submissions))
}

async fn read(client: &Client, sweep: &Named, follow: bool, output: Output) -> Outcome<Vec<SweepRun>> {
    let mut told = BTreeSet::new();
    loop {
        let runs = client.sweep(&sweep.user, &sweep.name).await?.runs;
        if !follow || runs.iter().all(|run| run.job.state.has_ended()) {
            return Ok(runs);
        }
        for SweepRun { job, .. } in runs {
            if (job.state.has_ended() || job.state == JobState::Stalled)
                && told.insert((job.id, job.state.to_string()))
            {
                let reason = job.reason.map(|reason| format!("; {reason}")).unwrap_or_default();
                output.note(format_args!("{} is {} at step {}{reason}", job.name, job.state, job.saved_step));
            }
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
