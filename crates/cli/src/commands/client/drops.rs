//! `trimtab drops`: the log of dropped and rerouted assignments.

use std::path::PathBuf;

use serde::Serialize;
use serde_json::Value;
use trimtab_launcher::failure::Outcome;
use trimtab_pool::api::{DropRecord, DropsQuery, RerouteRecord};

use super::Target;
use super::long_read::{ParquetFolder, ReadingBar, StepRange};
use crate::output::Output;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// Only this step [default: every saved step]
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..), conflicts_with_all = ["from", "to"])]
    step: Option<u64>,
    /// List the assignments that went to another expert, instead of those that were dropped
    #[arg(long)]
    rerouted: bool,
    #[command(flatten)]
    range: StepRange,
    /// Only these fields of each drop
    #[arg(long, value_delimiter = ',', value_parser = ["step", "layer", "token", "expert", "reason", "to"])]
    fields: Vec<String>,
    /// Write Parquet files into this new folder, and print no drops
    #[arg(long, value_name = "FOLDER")]
    parquet: Option<PathBuf>,
}

pub async fn run(args: Args, output: Output) -> Outcome {
    let range = args.range.checked()?;
    let (session, job) = args.target.find().await?;
    let (from_step, to_step) =
        args.step.map_or((range.from, range.last(job.saved_step)), |step| (step, step));
    let mut next = (to_step >= from_step).then_some(DropsQuery { from_step, to_step, skip: None });
    let mut folder = args.parquet.as_deref().map(ParquetFolder::create).transpose()?;
    let (mut bar, mut count) = (ReadingBar::new(range, job.saved_step, folder.is_none()), 0);
    let is_table = !output.json && args.fields.is_empty() && folder.is_none();
    while let Some(query) = next {
        let fields = (!is_table).then_some(&args.fields[..]);
        let (lines, next_page) = if args.rerouted {
            let page = session.client.rerouted(&job.id, query).await?;
            (to_lines(&page.rerouted, rerouted_row, fields)?, page.next)
        } else {
            let page = session.client.drops(&job.id, query).await?;
            (to_lines(&page.drops, dropped_row, fields)?, page.next)
        };
        if is_table && count == 0 && !lines.is_empty() {
            let last_column = if args.rerouted { "    to" } else { "reason" };
            output.text(format_args!("   step  layer      token  expert  {last_column}"))?;
        }
        (count, next) = (count + lines.len(), next_page);
        match &mut folder {
            Some(folder) => lines.into_iter().try_for_each(|line| folder.push(line))?,
            None => output.results(&lines)?,
        }
        next.iter().filter(|_| args.step.is_none()).for_each(|next| bar.reach(next.from_step - 1));
    }
    drop(bar);
    if let Some((result, text)) = folder.map(ParquetFolder::finish).transpose()? {
        output.result(&result, text)?;
    }
    let steps = (to_step + 1).saturating_sub(from_step);
    let fate = if args.rerouted { "rerouted" } else { "dropped" };
    output.note(format_args!("{count} assignments {fate} in {steps} saved step(s)"));
    Ok(())
}

fn dropped_row(DropRecord { step, layer, token, expert, reason }: &DropRecord) -> String {
    format!("{step:>7}  {layer:>5}  {token:>9}  {expert:>6}  {reason:?}")
}

fn rerouted_row(RerouteRecord { step, layer, token, expert, to }: &RerouteRecord) -> String {
    format!("{step:>7}  {layer:>5}  {token:>9}  {expert:>6}  {to:>6}")
}

/// The rows of a table, or if there are `fields`, JSON objects. Those have every field unless some are named.
fn to_lines<Record: Serialize>(
    records: &[Record],
    row: fn(&Record) -> String,
    fields: Option<&[String]>,
) -> serde_json::Result<Vec<String>> {
    let line = |record| match fields {
        None => Ok(row(record)),
        Some([]) => serde_json::to_string(record),
        Some(names) => {
            let whole = serde_json::to_value(record)?;
            Ok(Value::from_iter(names.iter().map(|name| (name.clone(), whole[name].clone()))).to_string())
        }
    };
    records.iter().map(line).collect()
}
