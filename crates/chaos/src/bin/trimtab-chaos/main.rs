//! `trimtab-chaos`: the fault tests. It exits with 0 only if every promise was kept.

mod check;
mod remote;
mod sim;
mod summary;

use std::path::PathBuf;

use clap::Parser;
use trimtab_job::JobSpec;

/// Breaks trimtab on purpose, and checks what its clients saw.
#[derive(Parser)]
enum Command {
    /// Run seeds of the deterministic simulator
    Sim(Box<sim::Args>),
    /// Check what clients of real processes saw
    Check(check::Args),
    #[command(flatten)]
    Remote(remote::Command),
}

#[derive(clap::Args)]
struct JobArgs {
    /// The job file
    job: PathBuf,
    /// Change a key of the job file
    #[arg(long = "set", value_name = "KEY=VALUE")]
    settings: Vec<String>,
}

impl JobArgs {
    fn read(&self) -> anyhow::Result<JobSpec> {
        let mut spec = JobSpec::read(&self.job, &self.settings)?;
        spec.data.path = std::path::absolute(&spec.data.path)?;
        Ok(spec)
    }
}

fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Sim(args) => sim::run(*args),
        Command::Check(args) => check::run(args),
        Command::Remote(command) => remote::run(command),
    }
}
