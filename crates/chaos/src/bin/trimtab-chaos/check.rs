//! `trimtab-chaos check`.

use std::path::PathBuf;

use anyhow::ensure;
use trimtab_chaos::history::{Expected, Observation, Seen, Step, check, read_lines, worst_window};

use crate::JobArgs;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    job: JobArgs,
    /// The step that the job must have reached [default: its last]
    #[arg(long)]
    last_step: Option<u64>,
    /// The output of `trimtab run --hosts 1 --json` for the same job; without it, results are not compared
    #[arg(long, value_name = "FILE")]
    clean: Option<PathBuf>,
    /// Outputs of `trimtab steps --json`, with or without --follow, in any order
    #[arg(long, value_name = "FILE", num_args = 1..)]
    steps: Vec<PathBuf>,
    /// Outputs of `trimtab drops --json`, taken after the job's end
    #[arg(long, value_name = "FILE", num_args = 1..)]
    drops: Vec<PathBuf>,
    /// The output of `trimtab drops --rerouted --json`, which --drops needs if the job rerouted anything
    #[arg(long, value_name = "FILE", requires = "drops")]
    rerouted: Option<PathBuf>,
    /// Timed observations, as `attack` and `watch` write them
    #[arg(long, value_name = "FILE", num_args = 1..)]
    history: Vec<PathBuf>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let spec = args.job.read()?;
    let last_step = args.last_step.unwrap_or(spec.steps);
    let mut history: Vec<Observation> = Vec::new();
    // Nobody knows when a bare file was fetched, so it may be as old as it likes.
    let untimed = |path: &PathBuf, seen| Observation {
        client: path.display().to_string(),
        asked_at: 0.0,
        answered_at: f64::MAX,
        seen,
    };
    for path in &args.steps {
        history.push(untimed(path, Seen::Steps(read_lines(path)?)));
    }
    for path in &args.drops {
        let rerouted = args.rerouted.as_deref().map(read_lines).transpose()?.unwrap_or_default();
        history.push(untimed(
            path,
            Seen::Drops { through_step: last_step, dropped: read_lines(path)?, rerouted },
        ));
    }
    for path in &args.history {
        history.extend(read_lines(path)?);
    }
    let clean_steps = args.clean.as_deref().map(read_lines).transpose()?;
    let compared = if clean_steps.is_some() { "equal" } else { "were not compared with" };
    let expected = Expected { last_step, clean_steps, ..Expected::of(&spec) };
    let violations = check(&history, &expected);
    violations.iter().for_each(|violation| println!("{violation}"));
    ensure!(violations.is_empty(), "promises were broken");

    let longest =
        history.iter().map(|observation| observation.seen.records()).max_by_key(|steps| steps.len());
    let steps: Vec<&Step> = longest.into_iter().flatten().collect();
    let ratio = worst_window(&steps, &expected).map_or(f64::NAN, |busiest| busiest.ratio);
    println!(
        "{} answers about {} steps keep every promise and {compared} a clean run; the busiest host had {ratio:.3}x the mean",
        history.len(),
        last_step
    );
    Ok(())
}
