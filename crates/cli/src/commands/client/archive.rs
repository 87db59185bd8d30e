//! `trimtab archive` and `trimtab restore`.

use indicatif::HumanBytes;
use trimtab_launcher::failure::Outcome;
use trimtab_pool::api::{Archived, JobState, by_id};

use super::{Pool, Target};
use crate::output::Output;

pub async fn store(target: Target, output: Output) -> Outcome {
    let (session, job) = target.find().await?;
    let archived = session.client.archive(&job.id).await?;
    let Archived { id, step, files, copied_bytes, lost_files } = &archived;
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
    // exists. See journal/bug-n951-n953-one-damaged-file-in-an-archive.md.
    #[arg(long)]
    skip_damaged: bool,
}

pub async fn restore(args: RestoreArgs, output: Output) -> Outcome {
    let job = args.pool.connect().await?.client.restore(&args.job, args.id, args.skip_damaged).await?;
    if job.state == JobState::Paused {
        output
            .note(format_args!("To train on: {}", args.pool.suggest(&format!("resume {}", by_id(&job.id)))));
    }
    output.result(
        &job,
        format_args!("{} is restored, {}, at step {} of {}", job.id, job.state, job.saved_step, job.steps),
    )
}
