//! `trimtab logs`: what has happened to a job, such as its starts, faults, waits and changes of hosts.

use std::time::Duration;

use chrono::{DateTime, Local};
use trimtab_launcher::failure::Outcome;
use trimtab_pool::api::{LogLine, LogsQuery};

use super::Target;
use super::follow::FOLLOWER_TIMEOUT;
use crate::output::Output;

const POLL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// Keep printing until the job ends
    #[arg(long, short)]
    follow: bool,
}

pub async fn run(args: Args, output: Output) -> Outcome {
    let (mut session, job) = args.target.find().await?;
    let mut after = None;
    loop {
        let follows = args.follow && !session.stopped;
        let client =
            if follows { session.client.with_timeout(FOLLOWER_TIMEOUT) } else { session.client.clone() };
        let page = async { Ok(client.logs(&job.id, LogsQuery { after }).await?) };
        let Some(page) = session.unless_run_ends(page).await? else { continue };
        page.lines.iter().try_for_each(|line| output.result(line, row(line)))?;
        after = page.lines.last().map(|line| line.number).or(after);
        if !follows || page.job.state.has_ended() {
            return Ok(());
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

fn row(line: &LogLine) -> String {
    let time = DateTime::from_timestamp(line.at as i64, 0).unwrap_or_default().with_timezone(&Local);
    format!("{}  {:<5}  {}", time.format("%Y-%m-%d %H:%M:%S"), line.level, line.message)
}
