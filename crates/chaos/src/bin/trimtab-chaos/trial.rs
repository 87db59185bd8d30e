//! `trimtab-chaos trial`.

use std::path::PathBuf;
use std::time::Duration;

use trimtab_chaos::real::trials::Trial;
use trimtab_job::JobSpec;

use crate::Place;

/// More than any trial needs.
const ENDLESS: &str = "steps=10000";

#[derive(clap::Args)]
pub struct Args {
    /// The job file. Its `steps` is ignored
    job: PathBuf,
    /// Change a key of the job file
    #[arg(long = "set", value_name = "KEY=VALUE")]
    settings: Vec<String>,
    /// Afterwards run the job on one host, and compare every step
    #[arg(long)]
    compare: bool,
    #[command(flatten)]
    place: Place,
    #[command(subcommand)]
    kind: Kind,
}

#[derive(clap::Subcommand)]
enum Kind {
    /// Time from the loss of a host to the next saved step
    Recovery {
        #[arg(long, default_value_t = 20)]
        losses: usize,
        /// Freeze the host, so that only a timeout can tell, instead of killing it
        #[arg(long)]
        silently: bool,
    },
    /// Lose hosts for good, one by one, and check the balance
    Attrition {
        #[arg(long, default_value_t = 3)]
        losses: usize,
    },
    /// Kill a host every minute, beside a clean run that needs as many cores again
    Goodput {
        #[arg(long, default_value_t = 10)]
        minutes: u64,
        /// How long a killed host stays down
        #[arg(long, default_value_t = 5)]
        down_seconds: u64,
    },
    /// Wipe every host in turn, and compare `steps`, `drops` and `export`
    Wipe {
        /// The steps to compare
        #[arg(long, default_value_t = 20)]
        steps: u64,
    },
}

pub fn run(mut args: Args) -> anyhow::Result<()> {
    crate::log_to_stderr();
    args.settings.push(ENDLESS.into());
    let mut spec = JobSpec::read(&args.job, &args.settings)?;
    spec.data.path = spec.data.path.canonicalize()?;
    let (trimtab, folder) = args.place.prepare()?;
    let mut trial = Trial { trimtab: &trimtab, folder: &folder, spec, compare: args.compare };
    match args.kind {
        Kind::Recovery { losses, silently } => trial.recovery(losses, silently),
        Kind::Attrition { losses } => trial.attrition(losses),
        Kind::Goodput { minutes, down_seconds } => trial.goodput(minutes, Duration::from_secs(down_seconds)),
        Kind::Wipe { steps } => trial.wipe(steps),
    }
}
