//! `trimtab-chaos check`.

use std::path::PathBuf;

use anyhow::ensure;
use trimtab_chaos::history::{Expected, Observation, Seen, Step, check, read_lines, worst_window};
use trimtab_job::JobSpec;

#[derive(clap::Args)]
pub struct Args {
    /// The job file
    job: PathBuf,
    /// Change a key of the job file, as was done for the run
    #[arg(long = "set", value_name = "KEY=VALUE")]
    settings: Vec<String>,
    /// The output of `trimtab run --hosts 1 --json` for the same job
    #[arg(long, value_name = "FILE")]
    clean: PathBuf,
    /// Outputs of `trimtab steps --json`, with or without --follow, in any order
    #[arg(long, value_name = "FILE", num_args = 1..)]
    steps: Vec<PathBuf>,
    /// Outputs of `trimtab drops --json`, taken after the job's end
    #[arg(long, value_name = "FILE", num_args = 1..)]
    drops: Vec<PathBuf>,
    /// Timed observations, in the form of the fault runner's history.jsonl
    #[arg(long, value_name = "FILE", num_args = 1..)]
    history: Vec<PathBuf>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let spec = JobSpec::read(&args.job, &args.settings)?;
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
        history.push(untimed(path, Seen::Drops { through_step: spec.steps, dropped: read_lines(path)? }));
    }
    for path in &args.history {
        history.extend(read_lines(path)?);
    }
    let violations =
        check(&history, &Expected { clean_steps: Some(read_lines(&args.clean)?), ..Expected::of(&spec) });
    violations.iter().for_each(|violation| println!("{violation}"));
    ensure!(violations.is_empty(), "promises were broken");

    let longest =
        history.iter().map(|observation| observation.seen.records()).max_by_key(|steps| steps.len());
    let steps: Vec<&Step> = longest.into_iter().flatten().collect();
    let ratio = worst_window(&steps).map_or(f64::NAN, |busiest| busiest.ratio);
    println!(
        "{} answers about {} steps keep every promise; the busiest host had {ratio:.3}x the mean",
        history.len(),
        spec.steps
    );
    Ok(())
}
