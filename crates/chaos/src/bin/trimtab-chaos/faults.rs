//! `trimtab-chaos faults`: each round runs as this same program, inside namespaces of its own.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use rayon::prelude::*;
use trimtab_chaos::nemesis::Fault;
use trimtab_chaos::real::campaign::{self, Round};
use trimtab_chaos::real::isolated;

use crate::Place;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    place: Place,
    /// The first round's seed
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// How many rounds; each inflicts every fault once, in a random order
    #[arg(long, default_value_t = 1)]
    rounds: u64,
    /// How many to run at once
    #[arg(long, default_value_t = 1)]
    parallel: usize,
    /// Only faults whose names contain one of these, as in Kill,Disk
    #[arg(long, value_delimiter = ',', default_value = "", hide_default_value = true)]
    only: Vec<String>,
}

#[derive(clap::Args)]
pub struct RoundArgs {
    dir: PathBuf,
    seed: u64,
    only: Vec<String>,
}

fn folder(dir: &Path, seed: u64) -> PathBuf {
    dir.join(format!("round-{seed}"))
}

pub fn run_round(RoundArgs { dir, seed, only }: RoundArgs) -> anyhow::Result<()> {
    crate::log_to_stderr();
    let is_wanted = |fault: &Fault| only.iter().any(|part| format!("{fault:?}").contains(part));
    let faults: Vec<Fault> = Fault::ALL.into_iter().filter(is_wanted).collect();
    ensure!(!faults.is_empty(), "--only matches no fault");
    campaign::play(seed, &faults, &dir.join("trimtab"), &dir.join("data"), &folder(&dir, seed))
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let (trimtab, dir) = args.place.prepare()?;
    let runner = dir.join("trimtab-chaos");
    fs::copy(std::env::current_exe()?, &runner)?;
    campaign::write_data(&dir.join("data"))?;
    let play = |seed: u64| -> anyhow::Result<(u64, Round)> {
        let (folder, mut command) = (folder(&dir, seed), isolated(&runner));
        fs::create_dir(&folder)?;
        let log = folder.join("nemesis.log");
        command.arg("round").arg(&dir).arg(seed.to_string()).args(&args.only).stderr(File::create(&log)?);
        let ending = command.status().context("cannot run `unshare`, which is in util-linux")?;
        ensure!(ending.success(), "round {seed} ended with {ending}:\n{}", fs::read_to_string(log)?);
        let round = campaign::read_round(&folder)?;
        eprintln!("round {seed}: {} faults in {} steps", round.landed.len(), round.last_step);
        Ok((seed, round))
    };
    let pool = rayon::ThreadPoolBuilder::new().num_threads(args.parallel).build()?;
    let seeds = args.seed..args.seed + args.rounds;
    let mut rounds = pool.install(|| seeds.par_bridge().map(play).collect::<anyhow::Result<Vec<_>>>())?;

    let last_step = rounds.iter().map(|(_, round)| round.last_step).max().unwrap_or(0);
    let clean_steps = campaign::clean_steps(&trimtab, &dir.join("data"), &dir, last_step)?;
    for (seed, round) in &mut rounds {
        campaign::judge(*seed, round, &clean_steps, &folder(&dir, *seed))?;
        round.failures.iter().for_each(|failure| println!("round {seed}: {failure}"));
    }
    crate::tally::print(rounds.iter().flat_map(|(_, round)| &round.landed));
    let failed = rounds.iter().filter(|(_, round)| !round.failures.is_empty()).count();
    let steps: u64 = rounds.iter().map(|(_, round)| round.last_step).sum();
    println!("{} rounds, {failed} failed; {steps} steps compared with one host's", rounds.len());
    ensure!(failed == 0, "the logs and histories are in {}", dir.display());
    Ok(())
}
