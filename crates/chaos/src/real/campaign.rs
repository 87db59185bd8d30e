//! Faults against real processes, in rounds. Each round is a fresh cluster that suffers every fault once.

use std::fs;
use std::path::Path;
use std::process::Stdio;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use trimtab_job::JobSpec;

use super::bed::Bed;
use super::clients::Clients;
use super::program::{Program, now_s, printed_steps, signal};
use super::site::Site;
use crate::dice::Dice;
use crate::history::{Expected, Observation, Step, check, read_lines, write_lines};
use crate::nemesis::{Fault, Landed, Layout, Nemesis, Testbed, Witness};

const MENDING_MAX: Duration = Duration::from_secs(30);

/// Small, so that a fault costs seconds; endless, so that it is always under way; and tight, so that it drops.
const JOB: &str = r#"
steps = 50_000
tokens_per_step = 8192
model = { layers = 2, hidden = 32, heads = 2, seq_len = 64, experts = 12, top_k = 2, expert_width = 64 }
balance = { capacity_factor = 1.03 }
exchange = { waves = 2 }
save = { keep_every = 500 }
eval = { every = 50, tokens = 2048 }
"#;

/// What a round leaves in its folder, beside the history and the logs.
#[derive(Default, Serialize, Deserialize)]
pub struct Round {
    /// The faults that found their mark.
    pub landed: Vec<Landed>,
    /// What went wrong.
    pub failures: Vec<String>,
    /// The newest step at the end.
    pub last_step: u64,
}

/// Two copies or three, on racks or not, in turn.
fn layout(seed: u64) -> Layout {
    let (host_count, racks, copies) = [(4, 1, 2), (6, 3, 2), (5, 5, 3)][seed as usize % 3];
    Layout { host_count, server_count: 2, store_count: 3, racks, copies }
}

fn job(data: &Path, layout: Layout) -> anyhow::Result<JobSpec> {
    let settings = [
        format!("data.path={data:?}"),
        format!("hosts={}", layout.host_count),
        format!("save.copies={}", layout.copies),
    ];
    Ok(JobSpec::parse(JOB, &settings)?)
}

/// Writes the data that the rounds train on.
pub fn write_data(data: &Path) -> anyhow::Result<()> {
    Ok(trimtab_data::write_synthetic(data, 256, &[("a", 400_000), ("b", 400_000)]).map(drop)?)
}

/// Plays one round in `folder`. It must be called inside namespaces of its own.
pub fn play(seed: u64, faults: &[Fault], trimtab: &Path, data: &Path, folder: &Path) -> anyhow::Result<()> {
    let layout = layout(seed);
    let (site, spec) = (Site::build(layout, trimtab, folder, data)?, job(data, layout)?);
    let program = site.program();
    let shelves = layout.hosts().map(|host| site.disk(host)).collect();
    let mut bed = Bed::start(site, &spec)?;
    let (witness, id) = (bed.witness().clone(), bed.witness().job().to_string());
    let clients = Clients::start(program.clone(), witness.clone(), shelves);

    let mut nemesis = Nemesis::new(&mut bed, seed);
    let verdict = nemesis.one_at_a_time(&Dice::new(seed, "order").shuffled(faults.to_vec()));
    let mut round = Round { landed: nemesis.landed, ..Round::default() };
    round.failures.extend(verdict.err().iter().map(ToString::to_string).chain(bed.crashes.drain(..)));
    let ending = || {
        program.lines::<serde_json::Value>(&["pause", &id])?;
        let last_step = clients.finish()?;
        verify(&program, &witness).map(|()| last_step)
    };
    match ending() {
        Ok(last_step) => round.last_step = last_step,
        Err(error) => round.failures.push(format!("at {:.3}, {error:#}", now_s())),
    }
    write_lines(&folder.join("history.jsonl"), &witness.history())?;
    write_lines(&folder.join("round.json"), &[round])
}

/// `verify` must find nothing. A spare copy that the nemesis has only just corrupted may not have been scrubbed
/// yet: `verify` may name that, and nothing else, and then it must be mended in time.
fn verify(program: &Program, witness: &Witness) -> anyhow::Result<()> {
    #[derive(Deserialize)]
    struct Found {
        problems: Vec<String>,
    }
    let began = Instant::now();
    loop {
        let output = program.command(&["verify", witness.job().as_str()]).output()?;
        if output.status.success() {
            return Ok(());
        }
        let complaint = String::from_utf8_lossy(&output.stderr);
        let Found { problems } =
            serde_json::from_slice(&output.stdout).with_context(|| format!("verify: {complaint}"))?;
        let is_our_doing = |problem: &String| {
            problem.ends_with("the file is damaged")
                && problem.split_once(": ").is_some_and(|(file, _)| witness.is_excused(file))
        };
        ensure!(problems.iter().all(is_our_doing) && began.elapsed() < MENDING_MAX, "verify: {problems:?}");
        sleep(Duration::from_secs(1));
    }
}

/// Reads what a round left.
pub fn read_round(folder: &Path) -> anyhow::Result<Round> {
    read_lines(&folder.join("round.json"))?.pop().context("the round left no result")
}

/// Checks a round's history against the promises, and adds what it breaks to its failures.
pub fn judge(seed: u64, round: &mut Round, clean_steps: &[Step], folder: &Path) -> anyhow::Result<()> {
    let history: Vec<Observation> = read_lines(&folder.join("history.jsonl"))?;
    let promised = Expected::of(&job(folder, layout(seed))?);
    let clean_steps = (round.last_step > 0).then(|| clean_steps.to_vec());
    let expected = Expected { last_step: round.last_step, clean_steps, ..promised };
    round.failures.extend(check(&history, &expected).iter().map(ToString::to_string));
    Ok(())
}

/// The rounds' job on one host without faults, up to `last_step`.
pub fn clean_steps(trimtab: &Path, data: &Path, folder: &Path, last_step: u64) -> anyhow::Result<Vec<Step>> {
    clean_run(trimtab, &job(data, layout(0))?, folder, last_step)
}

/// Runs a job on one host without faults, up to `last_step`.
pub fn clean_run(trimtab: &Path, spec: &JobSpec, folder: &Path, last_step: u64) -> anyhow::Result<Vec<Step>> {
    let file = folder.join("clean.toml");
    fs::write(&file, spec.to_toml())?;
    let mut run = Program::for_dir(trimtab, &folder.join("clean")).command(&[
        "run",
        &file.to_string_lossy(),
        "--hosts",
        "1",
    ]);
    let mut child = run.stdout(Stdio::piped()).stderr(fs::File::create(folder.join("clean.log"))?).spawn()?;
    let steps: Vec<Step> = printed_steps(&mut child).take(last_step as usize).collect();
    signal(child.id(), rustix::process::Signal::TERM);
    child.wait()?;
    ensure!(
        steps.len() as u64 == last_step,
        "the clean run stopped short; see clean.log in {}",
        folder.display()
    );
    Ok(steps)
}
