//! The commands that `audit/nemesis.py` and `audit/trials.py` run. Each reads a job file, and two of them submit it.

use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use serde::Deserialize;
use serde_json::json;
use trimtab_chaos::history::write_lines;
use trimtab_chaos::nemesis::{Fault, Nemesis, Recorder};
use trimtab_chaos::remote::{Clients, Program, RemoteTestbed, Site, now_s};
use trimtab_chaos::rng::Rng;

use crate::JobArgs;

const MENDING_MAX: Duration = Duration::from_secs(30);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write the synthetic data that the nemesis's job trains on
    Data { folder: PathBuf },
    /// Submit a job, inflict every fault once in the seed's order, and print a report
    Attack {
        #[command(flatten)]
        watched: Watched,
        #[arg(long)]
        seed: u64,
        /// Only faults whose names contain one of these, as in Kill,Disk
        #[arg(long, value_delimiter = ',')]
        only: Vec<String>,
        /// The pool's shape, disks and etcd members
        #[arg(long, value_name = "JSON")]
        site: String,
    },
    /// Submit a job and print its id, run clients until stdin ends, and print its newest step
    Watch {
        #[command(flatten)]
        watched: Watched,
        /// A host's folder; give one for each
        #[arg(long = "disk")]
        disks: Vec<PathBuf>,
    },
    /// Print a job's hosts and data, and the victims and delays that its seed gives a trial
    Plan {
        #[command(flatten)]
        job: JobArgs,
        #[arg(long)]
        victims: usize,
    },
}

#[derive(clap::Args)]
pub struct Watched {
    #[command(flatten)]
    job: JobArgs,
    /// The program under test
    #[arg(long, value_name = "FILE")]
    trimtab: PathBuf,
    /// Where to write what the clients saw
    #[arg(long, value_name = "FILE")]
    history: PathBuf,
}

impl Watched {
    fn start(&self, disks: Vec<PathBuf>) -> anyhow::Result<(Program, Recorder, Clients)> {
        let (program, spec) = (Program(self.trimtab.clone()), self.job.read()?);
        let recorder =
            Recorder::new(program.submit(&spec, &self.history.with_extension("toml"))?, spec.steps);
        Ok((program.clone(), recorder.clone(), Clients::start(program, recorder, disks)))
    }
}

pub fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Data { folder } => write_data(&folder),
        Command::Attack { watched, seed, only, site } => {
            attack(&watched, seed, &only, serde_json::from_str(&site)?)
        }
        Command::Watch { watched, disks } => {
            let (_, recorder, clients) = watched.start(disks)?;
            println!("{}", recorder.job());
            std::io::read_to_string(std::io::stdin())?;
            println!("{}", clients.finish()?);
            write_lines(&watched.history, &recorder.history())
        }
        Command::Plan { job, victims } => {
            let spec = job.read()?;
            let (hosts, mut rng) =
                (spec.hosts.context("the job must set `hosts`")?, Rng::new(spec.seed, "victims"));
            let order = rng.shuffled(0..hosts).into_iter().cycle().take(victims);
            let victims: Vec<_> = order.map(|host| (host, rng.within(0..=2000))).collect();
            println!("{}", json!({ "hosts": hosts, "data": spec.data.path, "victims": victims }));
            Ok(())
        }
    }
}

fn write_data(folder: &Path) -> anyhow::Result<()> {
    Ok(trimtab_data::write_synthetic(folder, 256, &[("a", 400_000), ("b", 400_000)]).map(drop)?)
}

fn attack(watched: &Watched, seed: u64, only: &[String], site: Site) -> anyhow::Result<()> {
    tracing_subscriber::fmt().with_writer(std::io::stderr).with_target(false).with_ansi(false).init();
    let is_wanted = |fault: &Fault| only.iter().any(|part| format!("{fault:?}").contains(part));
    let in_the_seeds_order =
        |faults: &[Fault]| Rng::new(seed, "order").shuffled(faults.iter().copied().filter(is_wanted));
    let faults = [in_the_seeds_order(&Fault::ALL), in_the_seeds_order(&Fault::SLOW)].concat();
    ensure!(!faults.is_empty(), "--only matches no fault");
    let (program, recorder, clients) = watched.start(site.disks[site.layout.hosts()].to_vec())?;
    let mut testbed = RemoteTestbed::new(site, program.clone(), recorder.clone())?;

    let mut nemesis = Nemesis::new(&mut testbed, seed);
    let verdict = nemesis.one_at_a_time(&faults);
    let mut failures: Vec<String> = verdict.err().iter().map(ToString::to_string).collect();
    let ending = || {
        program.lines::<serde_json::Value>(&["pause", recorder.job().as_str()])?;
        let last_step = clients.finish()?;
        verify(&program, &recorder).map(|()| last_step)
    };
    let last_step =
        ending().map_err(|error| failures.push(format!("at {:.3}, {error:#}", now_s()))).unwrap_or(0);
    write_lines(&watched.history, &recorder.history())?;
    println!("{}", json!({ "landed": nemesis.landed, "failures": failures, "last_step": last_step }));
    Ok(())
}

/// `verify` must find nothing. A spare copy that the nemesis has only just corrupted may not have been scrubbed
/// yet: `verify` may name that, and nothing else, and then it must be mended in time.
fn verify(program: &Program, recorder: &Recorder) -> anyhow::Result<()> {
    #[derive(Deserialize)]
    struct Found {
        problems: Vec<String>,
    }
    let began = Instant::now();
    loop {
        let output = program.command(&["verify", recorder.job().as_str()]).output()?;
        if output.status.success() {
            return Ok(());
        }
        let complaint = String::from_utf8_lossy(&output.stderr);
        let Found { problems } =
            serde_json::from_slice(&output.stdout).with_context(|| format!("verify: {complaint}"))?;
        let is_our_doing = |problem: &String| {
            problem.ends_with("the file is damaged")
                && problem.split_once(": ").is_some_and(|(file, _)| recorder.is_excused(file))
        };
        ensure!(problems.iter().all(is_our_doing) && began.elapsed() < MENDING_MAX, "verify: {problems:?}");
        sleep(Duration::from_secs(1));
    }
}
