//! `trimtab archive` and `trimtab restore`.

use std::path::{Path, PathBuf};

use indicatif::HumanBytes;
use serde_json::json;
use trimtab_archive::{Archive, ArchiveError};
use trimtab_launcher::failure::{Failure, Outcome};
use trimtab_pool::api::{Archived, JobState, PruneQuery, PrunedJob, RestoreQuery, by_id};

use super::{Pool, Target, submit};
use crate::output::Output;

#[derive(clap::Args)]
#[command(subcommand_negates_reqs = true, disable_help_subcommand = true)]
pub struct Args {
    #[command(subcommand)]
    command: Option<Command>,
    /// The job's id, or its name if only one job has it. id:ID is never taken as a name or a command
    #[arg(required = true, value_parser = clap::builder::NonEmptyStringValueParser::new())]
    job: Option<String>,
    #[command(flatten)]
    pool: Pool,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Make an archive, since servers write to no other place. Jobs that are there stay
    Init {
        /// A folder, which must be mounted, or s3://BUCKET/PREFIX
        #[arg(value_name = "FOLDER|s3://...")]
        place: String,
    },
    /// Delete the steps that later ones have superseded. Kept and last steps, history and marks stay
    Prune {
        /// The archive [default: the pool's, which its server then prunes]
        #[arg(value_name = "FOLDER|s3://...")]
        place: Option<String>,
        /// Only say what would be deleted
        #[arg(long)]
        dry_run: bool,
    },
}

pub async fn run(Args { command, job, pool }: Args, output: Output) -> Outcome {
    match (command, job) {
        (None, Some(job)) => store(Target { job, pool }, output).await,
        (Some(Command::Init { place }), None) => init(&place, output).await,
        (Some(Command::Prune { place, dry_run }), None) => prune(place, pool, dry_run, output).await,
        _ => Err(Failure::bad_input("`init` and `prune` are for a whole archive, and take no job")),
    }
}

fn open(place: &str) -> Outcome<Archive> {
    Archive::open(place).map_err(|error| Failure::bad_input(format!("the archive {place}: {error}")))
}

fn failure(error: ArchiveError) -> Failure {
    if error.is_outage() { Failure::other(error.to_string()) } else { Failure::bad_input(error.to_string()) }
}

async fn init(place: &str, output: Output) -> Outcome {
    let (is_new, warnings) = open(place)?.init().await.map_err(failure)?;
    warnings.iter().for_each(|warning| output.note(format_args!("warning: {warning}")));
    let text = if is_new { "is now an archive" } else { "is an archive already" };
    output.result(&json!({ "archive": place, "created": is_new }), format_args!("{place} {text}"))
}

/// For `cluster up`. Any folder may be a bare mount point or lie under one, so an archive is made unasked only beside a new
/// cluster's own folder, where it is as surely mounted as the pool.
pub async fn prepare_archive(place: &str, new_cluster: Option<&Path>, output: Output) -> Outcome {
    let archive = open(place)?;
    if let Some((cluster, folder)) = new_cluster.zip(archive.absent_folder()) {
        let real = |path: &Path| path.parent()?.canonicalize().ok();
        if real(folder).is_none_or(|parent| parent != cluster && Some(parent) != real(cluster)) {
            return Err(failure(archive.unmarked()));
        }
        archive.init().await.map_err(failure)?;
    } else if let Some(error) = archive.refusal() {
        output.note(format_args!("warning: no job is archived for now: {error}"));
    }
    Ok(())
}

async fn prune(place: Option<String>, pool: Pool, dry_run: bool, output: Output) -> Outcome {
    let pruned = match place {
        Some(place) => open(&place)?.prune(dry_run).await.map_err(failure)?,
        None => {
            let session = Pool { is_for_a_dry_run: dry_run, ..pool }.connect().await?;
            session.client.prune(PruneQuery { dry_run }).await?
        }
    };
    let verb = if dry_run { "would remove" } else { "removed" };
    let describe = |PrunedJob { id, steps, indices, files, bytes, problem }: &PrunedJob| match problem {
        Some(problem) => format!("{id}: not pruned, because {problem}"),
        None => {
            let steps = if steps.is_empty() {
                String::new()
            } else {
                format!(", with the superseded steps {steps:?}")
            };
            format!("{id}: {verb} {indices} indices and {files} files, {}{steps}", HumanBytes(*bytes))
        }
    };
    let spared = (pruned.spared_bytes > 0).then(|| {
        format!(
            "{} stay while a restore reads their job, for a day in case a copy is under way, or as a later step that has no index",
            HumanBytes(pruned.spared_bytes)
        )
    });
    let lines = Vec::from_iter(pruned.jobs.iter().map(describe).chain(spared)).join("\n");
    output.result(&pruned, if lines.is_empty() { "there is nothing to prune" } else { &lines })?;
    match pruned.jobs.iter().filter(|job| job.problem.is_some()).count() {
        0 => Ok(()),
        count => Err(Failure::other(format!("{count} of the jobs could not be pruned"))),
    }
}

async fn store(target: Target, output: Output) -> Outcome {
    let (session, job) = target.find().await?;
    let archived = session.client.archive(&job.id).await?;
    let Archived { id, step, files, copied_bytes, lost_files, .. } = &archived;
    if *lost_files > 0 {
        output.note(format_args!(
            "warning: the archive lacks {lost_files} files of the history or of earlier steps, which the pool has lost"
        ));
    }
    let copied = HumanBytes(*copied_bytes);
    output.result(
        &archived,
        format_args!("{id} is archived up to step {step}, in {files} files; {copied} was new"),
    )
}

#[derive(clap::Args)]
pub struct RestoreArgs {
    /// The job's id in the archive, which is the name of its folder there
    job: String,
    #[command(flatten)]
    pool: Pool,
    /// Its id in this pool. A deleted job needs a new one [default: the same]
    #[arg(long)]
    id: Option<String>,
    /// Leave out the archived files that are damaged or gone, and give up the steps or the history in them
    // It brings back the whole steps of an archive that has lost a file. It is off because a restore must not give less
    // than was archived unasked. Turn it on once a plain restore has named the damage, and no better copy of the archive
    // exists. See journal/bugs/archive/n951-n953-one-damaged-file-in-an-archive.md.
    #[arg(long)]
    skip_damaged: bool,
    /// Restore it as it was at this step, such as a kept one [default: the newest]
    #[arg(long, value_name = "N")]
    step: Option<u64>,
    /// Begin from this file under the job's `indices` in the archive [default: the newest]
    #[arg(long, value_name = "NAME")]
    index: Option<String>,
    /// The job's file, which is used only if none of its indices is intact
    #[arg(long, value_name = "JOB.toml")]
    job_file: Option<PathBuf>,
    /// Set a key of that file, as when the job was submitted
    #[arg(long = "set", value_name = "KEY=VALUE", requires = "job_file")]
    sets: Vec<String>,
    #[command(flatten)]
    unconfined: submit::Unconfined,
}

pub async fn restore(args: RestoreArgs, output: Output) -> Outcome {
    let may_run_unconfined = args.unconfined.is_allowed(&args.pool);
    let given =
        args.job_file.map(|path| submit::read_admitted(path, args.sets, may_run_unconfined)).transpose()?;
    let RestoreArgs { id, skip_damaged, step, index, .. } = args;
    let query = RestoreQuery { id, skip_damaged, step, index, with_job_file: given.is_some() };
    let job = args.pool.connect().await?.client.restore(&args.job, &query, given.as_ref()).await?;
    if job.state == JobState::Paused {
        output
            .note(format_args!("To train on: {}", args.pool.suggest(&format!("resume {}", by_id(&job.id)))));
    }
    output.result(
        &job,
        format_args!("{} is restored, {}, at step {} of {}", job.id, job.state, job.saved_step, job.steps),
    )
}
