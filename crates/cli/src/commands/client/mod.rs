//! The commands that are clients of a pool's API.

mod archive;
mod control;
mod drops;
mod export;
mod follow;
mod fork;
mod hosts;
mod logs;
mod long_read;
mod queue;
mod status;
mod steps;
mod submit;
mod sweep;
mod table;
mod tensorboard;
mod user;
mod verify;

use std::path::{Path, PathBuf};

use clap::Subcommand;
use trimtab_launcher::failure::{Failure, Outcome};
use trimtab_pool::api::{ID_PREFIX, JobReport, JobStatus, QueueEntry};
use trimtab_pool::{Client, ClientError};

pub use self::archive::prepare_archive;
pub use self::follow::until_done;
pub use self::submit::{JobFile, has_allowed_unconfined_code, no_sandbox, note_engine};
pub use self::table::duration;
use super::run::for_shell;
use crate::output::Output;
use crate::session::{self, Session};

#[derive(Subcommand)]
pub enum Command {
    /// Queue a job in a pool, and follow it until it ends
    Submit(submit::Args),
    /// Go on from a job's saved step as a new job, with more steps or other settings
    Fork(fork::Args),
    /// Queue a job for each combination of some settings, compare them, and stop the hopeless ones
    Sweep(sweep::Args),
    /// List the pool's jobs
    Queue(queue::Args),
    /// Show a job's progress, drops and copies, or why it waits
    Status(Target),
    /// Print the record of each saved step
    Steps(steps::Args),
    /// Show what has happened to a job: starts, faults, waits and changes of hosts
    Logs(logs::Args),
    /// List the assignments that were dropped
    Drops(drops::Args),
    /// Write a saved step as a folder that transformers loads
    Export(export::Args),
    /// Write a job's saved steps as a TensorBoard event file
    Tensorboard(tensorboard::Args),
    /// Check a job's copies, history and drop log, and recompute its newest step
    Verify(verify::Args),
    /// Hold a job at its saved step, and free its hosts
    Pause(Target),
    /// Queue a paused or failed job again
    Resume(Target),
    /// Stop a job for good; its saved steps remain
    Cancel(Target),
    /// Give a job hosts before any user's share
    Reserve(control::ReserveArgs),
    /// Forget a job that has ended, and free its space
    Delete(control::DeleteArgs),
    /// Copy a job to the pool's archive now, or make or prune an archive
    Archive(archive::Args),
    /// Bring a job from the archive into the pool
    Restore(archive::RestoreArgs),
    /// List the pool's hosts
    Hosts(Pool),
    /// Move work and copies off hosts, so that they can leave
    Drain(hosts::DrainArgs),
    /// Trust hosts again that were quarantined or put on probation for computing wrongly
    Readmit(hosts::ReadmitArgs),
    /// Add, list and revoke users, and set their shares and caps
    User(user::Args),
}

impl Command {
    pub async fn run(self, output: Output) -> Outcome {
        match self {
            Self::Submit(args) => submit::run(args, output).await,
            Self::Fork(args) => fork::run(args, output).await,
            Self::Sweep(args) => sweep::run(args, output).await,
            Self::Queue(args) => queue::run(args, output).await,
            Self::Status(target) => status::run(target, output).await,
            Self::Steps(args) => steps::run(args, output).await,
            Self::Logs(args) => logs::run(args, output).await,
            Self::Drops(args) => drops::run(args, output).await,
            Self::Tensorboard(args) => tensorboard::run(args, output).await,
            Self::Verify(args) => verify::run(args, output).await,
            Self::Export(args) => export::run(args, output).await,
            Self::Pause(target) => control::run(target, Client::pause, output).await,
            Self::Resume(target) => control::run(target, Client::resume, output).await,
            Self::Cancel(target) => control::run(target, Client::cancel, output).await,
            Self::Reserve(args) => control::reserve(args, output).await,
            Self::Delete(args) => control::delete(args, output).await,
            Self::Archive(args) => archive::run(args, output).await,
            Self::Restore(args) => archive::restore(args, output).await,
            Self::Hosts(pool) => hosts::list(pool, output).await,
            Self::Drain(args) => hosts::drain(args, output).await,
            Self::Readmit(args) => hosts::readmit(args, output).await,
            Self::User(args) => user::run(args, output).await,
        }
    }
}

/// Which pool a command is for.
#[derive(clap::Args)]
pub struct Pool {
    /// The folder of a local cluster, running or not [default: TRIMTAB_URL and TRIMTAB_TOKEN, or else runs/JOB]
    #[arg(long, global = true)]
    dir: Option<PathBuf>,
    #[arg(skip)]
    is_for_a_dry_run: bool,
}

impl Pool {
    pub async fn connect(&self) -> Outcome<Session> {
        session::connect_for(self.dir.as_deref(), self.is_for_a_dry_run).await
    }

    /// A command for the user to try next, on the same pool.
    fn suggest(&self, command: &str) -> String {
        format!("trimtab {command}{}", dir_flag(self.dir.as_deref()))
    }
}

fn dir_flag(folder: Option<&Path>) -> String {
    folder.map(|it| format!(" --dir {}", for_shell(&it.to_string_lossy()))).unwrap_or_default()
}

/// Completes the command that a warning may end with, since a server does not know how it was reached.
fn for_folder(mut report: JobReport, folder: Option<&Path>) -> JobReport {
    for warning in report.warnings.iter_mut().filter(|warning| warning.contains(": trimtab ")) {
        warning.push_str(&dir_flag(folder));
    }
    report
}

/// A stopped cluster answers commands, but its jobs only seem to be about to run.
fn note_if_stopped<'a>(session: &Session, jobs: impl IntoIterator<Item = &'a JobStatus>, output: Output) {
    if session.stopped && jobs.into_iter().any(|job| !job.state.has_ended()) {
        output.note("The cluster is stopped; nothing trains until `trimtab run` or `trimtab cluster up`.");
    }
}

/// Which job a command is for.
#[derive(clap::Args)]
pub struct Target {
    /// The job's id, or its name if only one job has it. id:ID is never taken as a name
    #[arg(value_parser = clap::builder::NonEmptyStringValueParser::new())]
    pub job: String,
    #[command(flatten)]
    pub pool: Pool,
}

struct StepOfJob {
    id: String,
    name: String,
    step: u64,
}

impl Target {
    pub async fn connect(&self) -> Outcome<Session> {
        session::connect(self.dir()?.as_deref()).await
    }

    /// Connects, and looks the job up.
    pub async fn find(&self) -> Outcome<(Session, JobStatus)> {
        let session = self.connect().await?;
        let job = session.client.status(&self.job).await?;
        Ok((session, job))
    }

    /// Looks the job up for one of its steps, by default the newest. A job that has lost that one has no status, but may
    /// still have earlier ones. Nor has one that is deleted and waits to be archived.
    async fn find_step(&self, client: &Client, step: Option<u64>) -> Outcome<StepOfJob> {
        let refusal = match client.status(&self.job).await {
            Ok(JobStatus { id, name, saved_step, .. }) => {
                return Ok(StepOfJob { id, name, step: step.unwrap_or(saved_step) });
            }
            Err(refusal) => refusal,
        };
        if let (ClientError::Refused { status: 404, .. }, Some(id), Some(step)) =
            (&refusal, self.job.strip_prefix(ID_PREFIX), step)
        {
            return Ok(StepOfJob { id: id.into(), name: id.into(), step });
        }
        if let (ClientError::Refused { status: 410, message }, Some(step)) = (&refusal, step) {
            for entry in client.queue().await? {
                // Only the server knows which job a name means to this user.
                if let QueueEntry::Unconfirmed(job) = entry
                    && message.starts_with(&format!("job {}: ", job.id))
                {
                    return Ok(StepOfJob { id: job.id, name: job.name, step });
                }
            }
        }
        Err(refusal.into())
    }

    /// The local cluster's folder, if it is one. Where no pool is named, that is where `trimtab run` puts the job.
    fn dir(&self) -> Outcome<Option<PathBuf>> {
        let is_named =
            self.pool.dir.is_some() || std::env::var_os("TRIMTAB_URL").is_some_and(|url| !url.is_empty());
        let folder = default_folder(&self.job);
        if is_named {
            Ok(self.pool.dir.clone())
        } else if folder.is_dir() {
            Ok(Some(folder))
        } else {
            Err(Failure::bad_input(format!(
                "there is no {}; give the --dir of a local cluster, or set TRIMTAB_URL and TRIMTAB_TOKEN",
                folder.display()
            )))
        }
    }
}

/// Where `trimtab run` keeps the job with this name.
pub fn default_folder(name: &str) -> PathBuf {
    Path::new("runs").join(name)
}
