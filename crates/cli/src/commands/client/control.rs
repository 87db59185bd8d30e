//! `trimtab pause`, `resume`, `cancel` and `delete`.

use serde_json::json;

use super::{Answered, Target, note_if_stopped};
use crate::output::Output;
use trimtab_launcher::failure::Outcome;

pub enum Change {
    Pause,
    Resume,
    Cancel,
}

pub async fn run(target: Target, change: Change, output: Output) -> Outcome {
    let session = target.connect().await?;
    let job = match change {
        Change::Pause => session.client.pause(&target.job).await,
        Change::Resume => session.client.resume(&target.job).await,
        Change::Cancel => session.client.cancel(&target.job).await,
    };
    let job = job.answered()?;
    note_if_stopped(&session, [&job], output);
    output.result(
        &job,
        format_args!("{} is {}, at step {} of {}", job.id, job.state, job.saved_step, job.steps),
    )
}

pub async fn delete(target: Target, output: Output) -> Outcome {
    let session = target.connect().await?;
    let id = session.client.status(&target.job).await.answered()?.id;
    session.client.delete(&id).await.answered()?;
    output.result(
        &json!({ "id": id, "deleted": true }),
        format_args!("{id} is deleted; hosts free its space shortly"),
    )
}
