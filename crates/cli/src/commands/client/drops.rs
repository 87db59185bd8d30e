//! `trimtab drops`: the log of dropped assignments.

use trimtab_pool::api::{DropRecord, DropsQuery};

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
}

pub async fn run(args: Args, output: Output) -> Outcome {
    let (session, job) = args.target.find().await?;
    let (from_step, to_step) = args.step.map_or((1, job.saved_step), |step| (step, step));
    let mut next = (to_step > 0).then_some(DropsQuery { from_step, to_step, skip: None });
    let mut count = 0;
    while let Some(query) = next {
        let page = session.client.drops(&job.id, query).await?;
        for drop in &page.drops {
            if count == 0 && !output.json {
                output.text("   step  layer      token  expert  reason")?;
            }
            count += 1;
            let DropRecord { step, layer, token, expert, reason } = drop;
            output
                .result(drop, format_args!("{step:>7}  {layer:>5}  {token:>9}  {expert:>6}  {reason:?}"))?;
        }
        next = page.next;
    }
    output.note(format_args!("{count} assignments dropped in {} saved step(s)", to_step + 1 - from_step));
    Ok(())
}
