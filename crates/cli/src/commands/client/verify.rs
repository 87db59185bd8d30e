//! `trimtab verify`: checks a job from the disks up.

use std::time::Duration;

use trimtab_launcher::failure::{Failure, Outcome};
use trimtab_pool::api::{Verification, VerifyQuery};

use super::Target;
use super::long_read::{ReadingBar, StepRange};
use crate::output::Output;

const PROGRESS_EVERY: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    range: StepRange,
}

pub async fn run(Args { target, range }: Args, output: Output) -> Outcome {
    let query = VerifyQuery { from_step: Some(range.checked()?.from), to_step: range.to };
    let (session, job) = target.find().await?;
    let show_progress = async {
        let (mut bar, client) =
            (ReadingBar::new(range, job.saved_step, false), session.client.with_timeout(Duration::ZERO));
        loop {
            tokio::time::sleep(PROGRESS_EVERY).await;
            if let Some(step) = client.report(&job.id).await.ok().and_then(|report| report.verified_step) {
                bar.reach(step);
            }
        }
    };
    let found = tokio::select! {
        found = session.client.verify(&job.id, query) => found?,
        never = show_progress => never,
    };
    output.result(&found, describe(&found))?;
    match found.problems.first() {
        Some(first) => {
            Err(Failure::other(format!("{} problem(s), the first: {first}", found.problems.len())))
        }
        None => Ok(()),
    }
}

fn describe(found: &Verification) -> String {
    let Verification { step, history: [first, last], files, copies_intact, drops, .. } = found;
    let mut lines = vec![
        format!("reread {copies_intact} intact copies of {files} files"),
        match (first, last) == (&1, step) {
            true => format!("followed the history of {step} steps, with {drops} dropped assignments"),
            false => format!(
                "checked steps {first} to {last} alone, with {drops} dropped assignments, and not the hash chain"
            ),
        },
    ];
    lines.extend(found.recomputed.then(|| format!("recomputed step {step}, and got its digest")));
    lines.extend(found.not_recomputed.iter().map(|why| format!("did not recompute step {step}: {why}")));
    lines.extend(found.problems.iter().map(|problem| format!("problem: {problem}")));
    lines.extend(found.problems.is_empty().then(|| "the job is sound".into()));
    lines.join("\n")
}
