//! `trimtab steps`: the record of each saved step.

use std::collections::BTreeMap;

use serde_json::json;
use trimtab_pool::Scalars;
use trimtab_pool::api::{JobState, StepRecord};

use super::Target;
use super::follow::{Feed, unfinished};
use super::table::percent;
use crate::output::Output;
use trimtab_launcher::failure::Outcome;

const HEADING: &str =
    "   step     loss  held-out  dropped  rerouted  busiest host  hottest expert  hosts  digest";

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// Keep printing until the job ends; the exit status is 1 if it failed
    #[arg(long, short)]
    follow: bool,
    /// Start at this step
    #[arg(long, value_name = "STEP", default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..))]
    from: u64,
    /// Print each step as the named numbers that TensorBoard, W&B and MLflow get
    #[arg(long)]
    scalars: bool,
}

pub async fn run(args: Args, output: Output) -> Outcome {
    let (session, mut job) = args.target.find().await?;
    // Nothing trains in a stopped cluster, so there is nothing to wait for.
    let follows = args.follow && !session.stopped;
    let mut feed = Feed::new(&session.client, &job, args.from - 1, follows);
    let mut scalars = args.scalars.then(Scalars::default);
    if !output.json && !args.scalars {
        output.text(HEADING)?;
    }
    while let Some(page) = feed.next().await? {
        page.steps.iter().try_for_each(|record| match &mut scalars {
            None => output.result(record, row(record)),
            Some(scalars) => {
                let scalars = BTreeMap::from_iter(scalars.of(record));
                let line = json!({"step": record.step, "saved_at": record.saved_at, "scalars": scalars});
                output.result(&line, &line)
            }
        })?;
        job = page.job;
    }
    if follows && job.state == JobState::Failed { Err(unfinished(&job)) } else { Ok(()) }
}

fn row(record: &StepRecord) -> String {
    format!(
        "{:>7}  {:>7.4}  {:>8}  {:>7}  {:>8}  {:>11.2}x  {:>13.2}x  {:>5}  {:.12}",
        record.step,
        record.loss,
        record.heldout_loss.map_or("-".into(), |loss| format!("{loss:.4}")),
        percent(record.dropped_share()),
        percent(record.rerouted_share()),
        record.busiest_host(),
        record.hottest_expert(),
        record.layers.first().map_or(0, |layer| layer.host_load.len()),
        record.digest
    )
}
