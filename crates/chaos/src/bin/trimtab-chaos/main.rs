//! `trimtab-chaos`: the fault tests. It exits with 0 only if every promise was kept.

mod check;
mod faults;
mod sim;
mod tally;
mod trial;

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, ensure};
use clap::Parser;

/// Breaks trimtab on purpose, and checks what its clients saw.
#[derive(Parser)]
enum Command {
    /// Run seeds of the deterministic simulator
    Sim(Box<sim::Args>),
    /// Inflict every kind of fault on real processes and real etcd, in network namespaces
    Faults(faults::Args),
    /// One round of `faults`, inside its namespaces
    #[command(hide = true)]
    Round(faults::RoundArgs),
    /// Measure what faults cost a job on a local cluster
    Trial(trial::Args),
    /// Check records that were gathered elsewhere
    Check(check::Args),
}

/// Where real processes run.
#[derive(clap::Args)]
struct Place {
    /// A new folder for logs and histories
    #[arg(long)]
    dir: PathBuf,
    /// The program under test [default: the trimtab beside this one]
    #[arg(long, value_name = "FILE")]
    trimtab: Option<PathBuf>,
}

impl Place {
    /// Makes the folder, and returns it with a copy of the program there, which a rebuild will not disturb.
    fn prepare(self) -> anyhow::Result<(PathBuf, PathBuf)> {
        ensure!(!self.dir.exists(), "{} exists; give a new --dir", self.dir.display());
        fs::create_dir_all(&self.dir)?;
        let dir = self.dir.canonicalize()?;
        let trimtab = self.trimtab.unwrap_or(std::env::current_exe()?.with_file_name("trimtab"));
        fs::copy(&trimtab, dir.join("trimtab"))
            .with_context(|| format!("{}: build it, or give --trimtab", trimtab.display()))?;
        Ok((dir.join("trimtab"), dir))
    }
}

fn log_to_stderr() {
    tracing_subscriber::fmt().with_writer(std::io::stderr).with_target(false).with_ansi(false).init();
}

fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Sim(args) => sim::run(*args),
        Command::Faults(args) => faults::run(args),
        Command::Round(args) => faults::run_round(args),
        Command::Trial(args) => trial::run(args),
        Command::Check(args) => check::run(args),
    }
}
