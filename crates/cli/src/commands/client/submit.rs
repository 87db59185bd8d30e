//! `trimtab submit`, and the same for `trimtab run`.

use std::path::PathBuf;

use indicatif::{HumanBytes, HumanCount};
use trimtab_job::{Job, JobSpec};
use trimtab_pool::Client;
use trimtab_pool::api::{Estimate, HostNeeds, JobState, Submission};

use super::follow::until_done;
use super::{Answered, Pool};
use crate::failure::{BadInput, Failure, Outcome};
use crate::output::Output;

/// Starts the id of the one job that `trimtab run` keeps in a folder.
const RUN_ID_PREFIX: &str = "run-";

/// A job file, and changes to it.
#[derive(clap::Args)]
pub struct JobFile {
    /// The job file; docs/jobs.md lists its keys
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
    pub fn read(&self) -> Outcome<JobSpec> {
        let hosts = self.hosts.map(|hosts| format!("hosts={hosts}"));
        let sets: Vec<String> = self.sets.iter().cloned().chain(hosts).collect();
        JobSpec::read(&self.path, &sets).bad_input()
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
    /// Check the job and print what it needs, but do not queue it
    #[arg(long)]
    dry_run: bool,
    /// The job's id. With one, running this command twice queues one job [default: random]
    #[arg(long)]
    id: Option<String>,
}

pub async fn run(args: Args, output: Output) -> Outcome {
    let mut spec = args.job.read()?;
    // Data that is not on this machine is left for the server to find under its data roots.
    if spec.data.path.exists() {
        spec.data.path = std::path::absolute(&spec.data.path)?;
    }
    if spec.data.path.to_str().is_none() {
        return Err(Failure::bad_input("`data.path` leads to a folder whose path is not UTF-8; rename it"));
    }
    let submission = Submission { id: args.id, job_file: spec.to_toml() };
    let session = args.pool.connect().await?;
    if args.dry_run {
        let estimate = session.client.estimate(&submission).await.answered()?;
        return output.result(&estimate, describe(&estimate));
    }
    let job = session.client.submit(submission).await.answered()?;
    let follow = args.pool.suggest(&format!("steps {} --follow", job.id));
    if args.no_wait || session.stopped {
        output.result(&job, &job.id)?;
        output.note(format_args!("{} is queued. To follow it: {follow}", job.name));
        if session.stopped {
            output.note("The cluster is stopped; the job starts after `trimtab cluster up`.");
        }
        return Ok(());
    }
    output.note(format_args!(
        "{} is queued as {}. Ctrl-C leaves it running; to come back: {follow}",
        job.name, job.id
    ));
    until_done(&session.client, &job, output).await
}

/// Trains `job` to its end as the one job of a local cluster, going on from its saved step if it has one.
pub async fn train(client: &Client, job: &Job, output: Output) -> Outcome {
    let id = format!("{RUN_ID_PREFIX}{:.10}", job.fingerprint().to_hex());
    let queue = client.queue().await.answered()?;
    if let Some(other) = queue.iter().find(|other| other.id.starts_with(RUN_ID_PREFIX) && other.id != id) {
        let saved = client.report(&other.id).await.answered()?.job_file;
        return Err(Failure::bad_input(format!(
            "this --dir holds a different job, {} with {} steps saved: {}. Use another --dir, or undo the change",
            other.name,
            other.saved_step,
            first_difference(&JobSpec::parse(&saved, &[])?, &job.spec)
        )));
    }
    let mut status =
        client.submit(Submission { id: Some(id), job_file: job.spec.to_toml() }).await.answered()?;
    if status.state == JobState::Paused {
        status = client.resume(&status.id).await.answered()?;
    }
    if status.saved_step > 0 && !status.state.has_ended() {
        output.note(format_args!("resuming {} after step {}", status.name, status.saved_step));
    }
    until_done(client, &status, output).await
}

fn first_difference(saved: &JobSpec, given: &JobSpec) -> String {
    fn differ(key: &str, saved: Option<&toml::Value>, given: Option<&toml::Value>) -> Option<String> {
        if let (Some(toml::Value::Table(saved)), Some(toml::Value::Table(given))) = (saved, given) {
            let mut names = saved.keys().chain(given.keys());
            return names.find_map(|name| differ(&format!("{key}.{name}"), saved.get(name), given.get(name)));
        }
        let show = |value: Option<&toml::Value>| value.map_or("unset".into(), toml::Value::to_string);
        (saved != given).then(|| format!("`{}` was {} and is now {}", &key[1..], show(saved), show(given)))
    }
    let [saved, given] = [saved, given].map(|spec| toml::Value::try_from(spec.result_keys()).ok());
    differ("", saved.as_ref(), given.as_ref()).unwrap_or("the data at `data.path` has changed".into())
}

fn describe(estimate: &Estimate) -> String {
    let needs = |HostNeeds { hosts, memory_bytes, disk_bytes }| {
        format!(
            "on {hosts} hosts, each needs {} of memory and {} of disk",
            HumanBytes(memory_bytes),
            HumanBytes(disk_bytes)
        )
    };
    let mut lines = vec![format!("{} parameters", HumanCount(estimate.parameters)), needs(estimate.wanted)];
    lines.extend((estimate.fewest != estimate.wanted).then(|| needs(estimate.fewest)));
    lines.join("\n")
}
