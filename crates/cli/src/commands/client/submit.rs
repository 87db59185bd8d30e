//! `trimtab submit`, and the job file arguments that `trimtab run` shares.

use std::num::NonZeroU32;
use std::path::PathBuf;

use indicatif::{HumanBytes, HumanCount};
use trimtab_engine_torch::sandbox::{Contents, Environment, Isolation, Limits, Sandbox};
use trimtab_job::JobSpec;
use trimtab_launcher::cluster::NamedPython;
use trimtab_launcher::failure::{BadInput, Failure, Outcome};
use trimtab_model::torch::{Asked, Code, TorchJob};
use trimtab_pool::api::{Estimate, JobStatus, SpeedsQuery, Submission};

use super::follow::until_done;
use super::{ClientError, ID_PREFIX, Pool, note_if_stopped};
use crate::output::Output;
use crate::process::memory;
use crate::session::Session;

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
    /// For the Python package: a table in `model.args` had keys that were not strings
    #[arg(long, hide = true)]
    other_keys: bool,
}

impl JobFile {
    /// Also returns the code that `model.code` names. Its model is built with the one of `pythons` that the job names,
    /// or else with `python3`. The trial of a job that `is_admitted` leaves out the checks that earlier versions lacked.
    pub fn read(&self, pythons: &[NamedPython], is_admitted: bool) -> Outcome<(JobSpec, Option<Code>)> {
        let (mut spec, code, asked) = self.read_unprobed(false)?;
        if let Some(code) = &code {
            probe_own_model(&mut spec, code, pythons, Asked { is_admitted, ..asked })?;
        }
        Ok((spec, code))
    }

    /// The job's name, if it has a model of its own. A pipe has been read already.
    pub fn name_of_own_model(&self) -> Option<String> {
        let (spec, code, _) = self.path.is_file().then(|| self.read_unprobed(false))?.ok()?;
        code.map(|_| spec.name)
    }

    fn read_unprobed(&self, has_id: bool) -> Outcome<(JobSpec, Option<Code>, Asked)> {
        let read = if has_id { JobSpec::read_resubmitted } else { JobSpec::read };
        let hosts = self.hosts.map(|hosts| format!("hosts={hosts}"));
        let sets: Vec<String> = self.sets.iter().cloned().chain(hosts).collect();
        let mut spec = read(&self.path, &sets).bad_input()?;
        let code = spec.pack_code().bad_input()?;
        // A pipe cannot be read twice.
        let text = self.path.is_file().then(|| std::fs::read_to_string(&self.path).ok()).flatten();
        let texts = text.into_iter().chain(sets).collect();
        Ok((spec, code, Asked { texts, has_other_keys: self.other_keys, has_id, is_admitted: false }))
    }
}

/// Whether the pool has the job `id`, or steps of it that only submitting it again brings back.
async fn is_admitted(pool: &Pool, id: Option<&str>) -> bool {
    let Some(id) = id else { return false };
    let Ok(session) = pool.connect().await else { return false };
    match session.client.status(&format!("{ID_PREFIX}{id}")).await {
        Ok(_) => true,
        Err(ClientError::Refused { status: 410, message }) => message.contains("The disks still have steps"),
        Err(_) => false,
    }
}

/// Builds the model in `model.code` here, so that no server has to run it, and mistakes show at once.
fn probe_own_model(spec: &mut JobSpec, code: &Code, pythons: &[NamedPython], asked: Asked) -> Outcome {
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
    let limits = Limits { memory_bytes, cores: 1 };
    let sandbox =
        Sandbox::new(environment.clone(), Isolation::best(&environment), contents, limits).bad_input()?;
    spec.probe_model(vocab, |job| trimtab_engine_torch::probe(&TorchJob { asked, ..job.clone() }, &sandbox))
        .bad_input()
}

#[derive(clap::Args)]
pub struct DryRun {
    /// Check the job and print what it needs, but start and write nothing
    #[arg(long)]
    dry_run: bool,
    /// For the step's estimated time: what a thread reaches in matrix products [default: 120]
    #[arg(long, value_name = "GFLOP/S", requires = "dry_run")]
    thread_gflops: Option<NonZeroU32>,
    /// Likewise, what a machine sends to the others. With it, `run` plans for a machine for each host [default: 250]
    #[arg(long, value_name = "MB/S", requires = "dry_run")]
    link_mb_per_s: Option<NonZeroU32>,
}

impl DryRun {
    /// `None` unless a dry run is asked for.
    pub fn speeds(&self) -> Option<SpeedsQuery> {
        self.dry_run
            .then_some(SpeedsQuery { thread_gflops: self.thread_gflops, link_mb_per_s: self.link_mb_per_s })
    }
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
    #[command(flatten)]
    dry_run: DryRun,
    /// The job's id. With one, running this command twice queues one job [default: random]
    #[arg(long)]
    id: Option<String>,
}

pub async fn run(args: Args, output: Output) -> Outcome {
    let (mut spec, code, asked) = args.job.read_unprobed(args.id.is_some())?;
    if let Some(code) = &code {
        let unprobed = spec.clone();
        if let Err(refusal) = probe_own_model(&mut spec, code, &[], asked.clone()) {
            // An earlier version, whose trial refused less, may have begun the job.
            spec = unprobed;
            if !is_admitted(&args.pool, args.id.as_deref()).await
                || probe_own_model(&mut spec, code, &[], Asked { is_admitted: true, ..asked }).is_err()
            {
                return Err(refusal);
            }
        }
    }
    make_paths_absolute(&mut spec)?;
    let submission = Submission::new(args.id, &spec, code);
    let session = args.pool.connect().await?;
    if let Some(speeds) = args.dry_run.speeds() {
        let estimate = session.client.estimate(&submission, speeds).await?;
        return output.result(&estimate, describe_estimate(&estimate));
    }
    let job = session.client.submit(submission).await?;
    // The job is queued whatever becomes of this request.
    let report = session.client.with_timeout(std::time::Duration::ZERO).report(&job.id).await;
    report.iter().flat_map(|it| &it.warnings).for_each(|it| output.note(format_args!("warning: {it}")));
    show_queued(session, &args.pool, &job, args.no_wait, output).await
}

fn make_paths_absolute(spec: &mut JobSpec) -> Outcome {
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
    Ok(())
}

/// The submission of a job that has been admitted before.
pub(super) fn read_admitted(path: PathBuf, sets: Vec<String>) -> Outcome<Submission> {
    let (mut spec, code, asked) =
        JobFile { path, hosts: None, sets, other_keys: false }.read_unprobed(true)?;
    if let Some(code) = &code {
        probe_own_model(&mut spec, code, &[], Asked { is_admitted: true, ..asked })?;
    }
    make_paths_absolute(&mut spec)?;
    Ok(Submission::new(None, &spec, code))
}

/// Says that `job` is queued, and follows it if that is wanted and possible.
pub(super) async fn show_queued(
    mut session: Session,
    pool: &Pool,
    job: &JobStatus,
    no_wait: bool,
    output: Output,
) -> Outcome {
    let follow = pool.suggest(&format!("steps {} --follow", job.id));
    if no_wait || session.stopped {
        output.result(job, &job.id)?;
        output.note(format_args!("{} is queued. To follow it: {follow}", job.name));
        note_if_stopped(&session, [job], output);
        return Ok(());
    }
    output.note(format_args!(
        "{} is queued as {}. Ctrl-C leaves it running; to come back: {follow}",
        job.name, job.id
    ));
    until_done(&session.client.clone(), Some(&mut session), job, output).await
}

pub fn describe_estimate(estimate: &Estimate) -> String {
    let Estimate { wanted, plan, .. } = estimate;
    let recomputing = if plan.recompute { ", recomputing activations" } else { "" };
    let mut lines = vec![
        format!("{} parameters on {} hosts", HumanCount(estimate.parameters), wanted.hosts),
        format!("step     about {:.2} s", estimate.step_seconds),
        format!("memory   {} a host", HumanBytes(plan.memory_bytes)),
        format!(
            "disk     {} a host, with its part of {} of history",
            HumanBytes(wanted.disk_used_bytes),
            HumanBytes(estimate.history_bytes)
        ),
        format!("written  {} a host and day", HumanBytes(estimate.saving.written_bytes_per_day)),
        format!(
            "sent     {} of tokens and {} of weights and gradients a host and step",
            HumanBytes(plan.token_bytes),
            HumanBytes(plan.weight_bytes)
        ),
        format!(
            "plan     {} microbatches a step, in {} expert-parallel groups of up to {} hosts, with {} in flight in \
             each{recomputing}",
            plan.microbatches,
            plan.expert_parallel_groups,
            plan.expert_parallel_size,
            plan.microbatches_in_flight,
        ),
    ];
    lines.extend(plan.forced_spill.then(|| {
        "hosts would spill although `balance.spill` is false, since their loads could otherwise not be kept level".to_owned()
    }));
    lines.extend(estimate.saving.advised_every.map(|every| {
        format!(
            "saving would take about {:.0}% of the time; `save.every = {every}` brings that to 5%, and a fault then \
             costs up to {every} steps",
            100.0 * estimate.saving.share
        )
    }));
    lines.join("\n")
}
