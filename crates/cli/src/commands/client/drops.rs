//! `trimtab drops`: the log of dropped and rerouted assignments.

use trimtab_pool::api::{DropRecord, DropsQuery, RerouteRecord};

use super::Target;
use crate::output::Output;
use trimtab_launcher::failure::Outcome;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// Only this step [default: every saved step]
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    step: Option<u64>,
    /// List the assignments that went to another expert, instead of those that were dropped
    #[arg(long)]
    rerouted: bool,
}

pub async fn run(args: Args, output: Output) -> Outcome {
    let (session, job) = args.target.find().await?;
    let (from_step, to_step) = args.step.map_or((1, job.saved_step), |step| (step, step));
    let mut next = (to_step > 0).then_some(DropsQuery { from_step, to_step, skip: None });
    let mut count = 0;
    let mut count_row = || {
        count += 1;
        let last_column = if args.rerouted { "    to" } else { "reason" };
        match count == 1 && !output.json {
            true => output.text(format_args!("   step  layer      token  expert  {last_column}")),
            false => Ok(()),
        }
    };
    while let Some(query) = next {
        if args.rerouted {
            let page = session.client.rerouted(&job.id, query).await?;
            for record @ RerouteRecord { step, layer, token, expert, to } in &page.rerouted {
                count_row()?;
                output.result(
                    record,
                    format_args!("{step:>7}  {layer:>5}  {token:>9}  {expert:>6}  {to:>6}"),
                )?;
            }
            next = page.next;
        } else {
            let page = session.client.drops(&job.id, query).await?;
            for record @ DropRecord { step, layer, token, expert, reason } in &page.drops {
                count_row()?;
                output.result(
                    record,
                    format_args!("{step:>7}  {layer:>5}  {token:>9}  {expert:>6}  {reason:?}"),
                )?;
            }
            next = page.next;
        }
    }
    let fate = if args.rerouted { "rerouted" } else { "dropped" };
    output.note(format_args!("{count} assignments {fate} in {} saved step(s)", to_step + 1 - from_step));
    Ok(())
}
