//! `trimtab steps`: the record of each saved step.

use std::collections::BTreeMap;
use std::path::PathBuf;

use serde::Deserialize;
use serde_json::json;
use serde_json::value::RawValue;
use trimtab_history::Fields;
use trimtab_launcher::failure::{BadInput, Outcome};
use trimtab_pool::Scalars;
use trimtab_pool::api::{JobState, JobStatus};

use super::Target;
use super::follow::{Feed, unfinished};
use super::long_read::{ParquetFolder, ReadingBar, StepRange};
use super::table::percent;
use crate::output::Output;

const HEADING: &str =
    "   step     loss  held-out  dropped  rerouted  busiest host  hottest expert  hosts  digest";
const ROW_FIELDS: &str =
    "loss,heldout_loss,dropped_share,rerouted_share,busiest_host,hottest_expert,hosts,digest";

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// Keep printing until the job ends; the exit status is 1 if it failed
    #[arg(long, short)]
    follow: bool,
    #[command(flatten)]
    range: StepRange,
    /// Only these fields of each record, such as loss,heldout_loss; far quicker unless one is layers, host_speed or sources
    #[arg(long, value_name = "NAME,...")]
    fields: Option<String>,
    /// Print each step as the named numbers that TensorBoard, W&B and MLflow get
    #[arg(long, conflicts_with = "fields")]
    scalars: bool,
    /// Write Parquet files into this new folder, and print no steps
    #[arg(long, value_name = "FOLDER", conflicts_with = "follow")]
    parquet: Option<PathBuf>,
}

/// Consecutive steps as JSON objects, the last of those steps, and the job as it was then.
type Page = (Vec<String>, u64, JobStatus);

pub async fn run(args: Args, output: Output) -> Outcome {
    let range = args.range.checked()?;
    args.fields.as_deref().map(str::parse::<Fields>).transpose().bad_input()?;
    let (mut session, mut job) = args.target.find().await?;
    // Nothing trains in a stopped cluster, so there is nothing to wait for.
    let follows = args.follow && !session.stopped;
    let mut feed = Feed::new(&session.client, &job, range.from - 1, follows).up_to(range.to);
    let mut folder = args.parquet.as_deref().map(ParquetFolder::create).transpose()?;
    let mut bar = (!follows).then(|| ReadingBar::new(range, job.saved_step, folder.is_none()));
    let is_table = !output.json && !args.scalars && args.fields.is_none() && folder.is_none();
    if is_table {
        output.text(HEADING)?;
    }
    let (fields, mut scalars) =
        (args.fields.as_deref().or(is_table.then_some(ROW_FIELDS)), args.scalars.then(Scalars::default));
    let mut page = async |feed: &mut Feed| next_page(feed, fields, scalars.as_mut(), output).await;
    while let Some((steps, last_step, now)) = feed.read(&mut session, &mut page).await? {
        match &mut folder {
            Some(folder) => steps.into_iter().try_for_each(|step| folder.push(step))?,
            None if is_table => {
                output.results(&steps.iter().map(|step| row(step)).collect::<Outcome<Vec<_>>>()?)?
            }
            None => output.results(&steps)?,
        }
        bar.iter_mut().for_each(|bar| bar.reach(last_step));
        job = now;
    }
    drop(bar);
    if let Some((result, text)) = folder.map(ParquetFolder::finish).transpose()? {
        output.result(&result, text)?;
    }
    let has_all = range.to.is_some_and(|to| to <= job.saved_step);
    if follows && job.state == JobState::Failed && !has_all { Err(unfinished(&job)) } else { Ok(()) }
}

async fn next_page(
    feed: &mut Feed,
    fields: Option<&str>,
    mut scalars: Option<&mut Scalars>,
    output: Output,
) -> Outcome<Option<Page>> {
    if let Some(names) = fields {
        let text = |step: Box<RawValue>| Box::<str>::from(step).into_string();
        let page = feed.next_fields(names).await?;
        return Ok(page.map(|page| (page.steps.into_iter().map(text).collect(), page.last_step, page.job)));
    }
    let page = if scalars.is_some() { feed.next_kept(1, output).await? } else { feed.next().await? };
    let Some(page) = page else { return Ok(None) };
    let steps = page.steps.iter().map(|record| match &mut scalars {
        None => serde_json::to_string(record),
        Some(scalars) => {
            let scalars = BTreeMap::from_iter(scalars.of(record));
            serde_json::to_string(
                &json!({"step": record.step, "saved_at": record.saved_at, "scalars": scalars}),
            )
        }
    });
    Ok(Some((steps.collect::<Result<_, _>>()?, page.steps.last().map_or(0, |record| record.step), page.job)))
}

#[derive(Deserialize)]
struct Row<'a> {
    step: u64,
    loss: f64,
    heldout_loss: Option<f64>,
    dropped_share: f64,
    rerouted_share: f64,
    busiest_host: f64,
    hottest_expert: f64,
    hosts: usize,
    digest: &'a str,
}

fn row(json: &str) -> Outcome<String> {
    let Row {
        step,
        loss,
        heldout_loss,
        dropped_share,
        rerouted_share,
        busiest_host,
        hottest_expert,
        hosts,
        digest,
    } = serde_json::from_str(json)?;
    let (heldout, dropped) =
        (heldout_loss.map_or("-".into(), |loss| format!("{loss:.4}")), percent(dropped_share));
    let rerouted = percent(rerouted_share);
    Ok(format!(
        "{step:>7}  {loss:>7.4}  {heldout:>8}  {dropped:>7}  {rerouted:>8}  {busiest_host:>11.2}x  {hottest_expert:>13.2}x  {hosts:>5}  {digest:.12}"
    ))
}
