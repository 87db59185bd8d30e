//! `trimtab verify`: checks a job from the disks up.

use trimtab_pool::api::Verification;

use super::Target;
use crate::output::Output;
use trimtab_launcher::failure::{Failure, Outcome};

pub async fn run(target: Target, output: Output) -> Outcome {
    let session = target.connect().await?;
    let found = session.client.verify(&target.job).await?;
    output.result(&found, describe(&found))?;
    match found.problems.first() {
        Some(first) => {
            Err(Failure::other(format!("{} problem(s), the first: {first}", found.problems.len())))
        }
        None => Ok(()),
    }
}

fn describe(found: &Verification) -> String {
    let Verification { step, files, copies_intact, drops, .. } = found;
    let mut lines = vec![
        format!("reread {copies_intact} intact copies of {files} files"),
        format!("followed the history of {step} steps, with {drops} dropped assignments"),
    ];
    lines.extend(found.recomputed.then(|| format!("recomputed step {step}, and got its digest")));
    lines.extend(found.not_recomputed.iter().map(|why| format!("did not recompute step {step}: {why}")));
    lines.extend(found.problems.iter().map(|problem| format!("problem: {problem}")));
    lines.extend(found.problems.is_empty().then(|| "the job is sound".into()));
    lines.join("\n")
}
