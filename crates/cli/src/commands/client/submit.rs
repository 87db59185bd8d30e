//! `trimtab submit`, and the job file arguments that `trimtab run` shares.

use std::path::PathBuf;

use indicatif::{HumanBytes, HumanCount};
use trimtab_job::JobSpec;
use trimtab_pool::api::{Estimate, HostNeeds, JobStatus, Submission};
use trimtab_sandbox::{Code, Contents, Environment, Isolation, Limits, Sandbox};

use super::follow::until_done;
use super::{Pool, note_if_stopped};
use crate::output::Output;
use trimtab_launcher::cluster::{NamedPython, Session};
use trimtab_launcher::failure::{BadInput, Failure, Outcome};
use trimtab_launcher::process::memory;

/// A job file, and changes to it.
#[derive(clap::Args)]
pub struct JobFile {
    /// The job file; docs/job-file.md lists its keys
    #[arg(value_name = "JOB.toml")]
    pub path: PathBuf,
    /// How many hosts to train on, in place of the job's `hosts`
    #[arg(long, value_name = "N")]
    hosts: Option<usize>,
    /// Set a key of the job file, as in model.experts=512
    #[arg(long = "set", value_name = "KEY=VALUE")]
    sets: Vec<String>,
}

impl JobFile {
    /// Also returns the code that `model.code` names. Its model is built with the one of `pythons` that the job names,
    /// or else with `python3`.
    pub fn read(&self, pythons: &[NamedPython]) -> Outcome<(JobSpec, Option<Code>)> {
        let hosts = self.hosts.map(|hosts| format!("hosts={hosts}"));
        let sets: Vec<String> = self.sets.iter().cloned().chain(hosts).collect();
        let mut spec = JobSpec::read(&self.path, &sets).bad_input()?;
        let code = spec.pack_code().bad_input()?;
        if let Some(code) = &code {
            probe_own_model(&mut spec, code, pythons)?;
        }
        Ok((spec, code))
    }
}

/// Builds the model in `model.code` here, so that no server has to run it, and mistakes show at once.
fn probe_own_model(spec: &mut JobSpec, code: &Code, pythons: &[NamedPython]) -> Outcome {
    let contents = Contents { code: code.clone(), support: trimtab_engine_torch::support_files() };
    let vocab = match spec.model.vocab {
        Some(vocab) => vocab,
        None => trimtab_data::Dataset::open(&spec.data.path).map(|data| data.vocab()).map_err(|error| {
            Failure::bad_input(format!(
                "{error}; if only the pool has the data, set `model.vocab` to its vocabulary"
            ))
        })?,
    };
    let torch = spec.torch.clone().unwrap_or_default();
    let python =
        pythons.iter().find(|it| it.name == torch.environment).map_or("python3".as_ref(), |it| &*it.path);
    let environment = Environment::inspect(python).bad_input()?;
    let memory_bytes = torch.memory_limit_bytes(memory::job_limit_bytes());
    let limits = Limits { memory_bytes, cores: 1, cuda: false };
    let sandbox =
        Sandbox::new(environment.clone(), Isolation::best(&environment), contents, limits).bad_input()?;
    spec.probe_model(vocab, &sandbox).bad_input()
}

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    job: JobFile,
    #[command(flatten)]
    pool: Pool,
    /// Return as soon as the job is queued
    #[arg(long)]
    no_wait: bool,
    /// Check the job and print what it needs, but do not queue it
    #[arg(long)]
    dry_run: bool,
    /// The job's id. With one, running this command twice queues one job [default: random]
    #[arg(long)]
    id: Option<String>,
}

pub async fn run(args: Args, output: Output) -> Outcome {
    let (mut spec, code) = args.job.read(&[])?;
    for (key, path) in spec.paths_mut() {
        // A folder that is not on this machine is left for the server to find under its data roots.
        if path.exists() {
            *path = std::path::absolute(&*path)?;
        }
        if path.to_str().is_none() {
            return Err(Failure::bad_input(format!(
                "`{key}` leads to a folder whose path is not UTF-8; rename it"
            )));
        }
    }
    let submission = Submission { id: args.id, job_file: spec.to_toml(), code };
    let session = args.pool.connect().await?;
    if args.dry_run {
        let estimate = session.client.estimate(&submission).await?;
        return output.result(&estimate, describe_estimate(&estimate));
    }
    let job = session.client.submit(submission).await?;
    show_queued(&session, &args.pool, &job, args.no_wait, output).await
}

/// Says that `job` is queued, and follows it if that is wanted and possible.
pub(super) async fn show_queued(
    session: &Session,
    pool: &Pool,
    job: &JobStatus,
    no_wait: bool,
    output: Output,
) -> Outcome {
    let follow = pool.suggest(&format!("steps {} --follow", job.id));
    if no_wait || session.stopped {
        output.result(job, &job.id)?;
        output.note(format_args!("{} is queued. To follow it: {follow}", job.name));
        note_if_stopped(session, [job], output);
        return Ok(());
    }
    output.note(format_args!(
        "{} is queued as {}. Ctrl-C leaves it running; to come back: {follow}",
        job.name, job.id
    ));
    until_done(&session.client, job, output).await
}

pub fn describe_estimate(estimate: &Estimate) -> String {
    let needs = |HostNeeds { hosts, memory_bytes, disk_used_bytes, .. }| {
        format!(
            "on {hosts} hosts, each needs {} of memory and {} of disk",
            HumanBytes(memory_bytes),
            HumanBytes(disk_used_bytes),
        )
    };
    let mut lines = vec![format!("{} parameters", HumanCount(estimate.parameters)), needs(estimate.wanted)];
    lines.extend((estimate.fewest != estimate.wanted).then(|| needs(estimate.fewest)));
    lines.push(format!(
        "that includes the history of all steps, {} with its copies, which is spread over the pool's disks",
        HumanBytes(estimate.history_bytes)
    ));
    let plan = estimate.plan;
    lines.push(format!(
        "plan: {} microbatches a step, in {} expert-parallel groups of up to {} hosts, with {} in flight in each{}",
        plan.microbatches,
        plan.expert_parallel_groups,
        plan.expert_parallel_size,
        plan.microbatches_in_flight,
        if plan.recompute { ", recomputing activations" } else { "" },
    ));
    lines.push(format!(
        "      each host uses about {} of memory, and in a step sends {} of tokens and {} of weights and gradients",
        HumanBytes(plan.memory_bytes),
        HumanBytes(plan.token_bytes),
        HumanBytes(plan.weight_bytes)
    ));
    lines.push(format!(
        "      and writes about {} a day to its disk",
        HumanBytes(estimate.saving.written_bytes_per_day)
    ));
    lines.extend(estimate.saving.advised_every.map(|every| {
        format!(
            "saving would take about {:.0}% of the time; `save.every = {every}` brings that to 5%, and a fault then \
             costs up to {every} steps",
            100.0 * estimate.saving.share
        )
    }));
    lines.join("\n")
}
