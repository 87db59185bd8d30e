//! `trimtab run`: one job on a local cluster of its own, from wherever it left off.
//!
//! - Everything that can be wrong with the input is found before anything is started or written.
//! - A folder holds one job, whose id follows from its fingerprint, so submitting it again resumes it.
//! - The cluster ends with this command, however this command ends.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::signal::unix::{SignalKind, signal};
use trimtab_data::Dataset;
use trimtab_job::{Job, JobSpec};
use trimtab_pool::Client;
use trimtab_pool::api::{JobState, JobStatus, LogsQuery, Submission};
use trimtab_train::NUMERICS_VERSION;

use super::client::{Answered, JobFile, default_folder, describe_estimate, until_done};
use crate::output::Output;
use trimtab_launcher::cluster::{
    ClusterLock, Folder, Layout, Lifetime, LocalSettings, Running, Settings, write_private,
};
use trimtab_launcher::failure::{BadInput, Failure, Outcome};

/// For a job that does not say.
const DEFAULT_HOSTS: usize = 4;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    job: JobFile,
    /// Where the cluster keeps the job's saved steps [default: runs/ and the job's name]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Check the job and print what it needs, but start and write nothing
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    cluster: LocalSettings,
}

/// What a folder remembers of its job.
#[derive(Serialize, Deserialize)]
struct Recorded {
    #[serde(flatten)]
    job: Job,
    /// Version 1 did not say.
    numerics: Option<u32>,
}

pub async fn run(args: Args, output: Output) -> Outcome {
    let job = load(&args.job)?;
    if args.dry_run {
        let cores = std::thread::available_parallelism()?.get();
        let hosts = job.spec.hosts.unwrap_or(DEFAULT_HOSTS);
        let shared_out = cores / hosts;
        let threads = args.cluster.threads.map_or(shared_out, usize::from).max(1) as u32;
        let estimate =
            trimtab_pool::estimate(&job, &trimtab_train::HostShape::uniform(hosts, hosts, threads));
        return output.result(&estimate, describe_estimate(&estimate));
    }
    let folder = Folder::at(&args.dir.unwrap_or_else(|| default_folder(&job.spec.name)))?;
    let settings = Settings {
        hosts: job.spec.hosts.unwrap_or(DEFAULT_HOSTS),
        data_roots: job.spec.clone().paths_mut().map(|(_, path)| path.clone()).collect(),
        local: args.cluster,
        ..Settings::default()
    };
    let check = || {
        check_same_job(&folder, &job)?;
        Layout::read(&folder)?.next(settings.clone(), Lifetime::Run)
    };
    // Once before the folder is made, and again when no other command can change it.
    check()?;
    let lock = ClusterLock::open(&folder)?;
    let layout = check()?;
    check_free(&lock, &folder)?;
    let mut cluster = lock.start(layout)?;

    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let interrupted =
        || Err(Failure::other("interrupted; run the same command to go on from the last saved step"));
    let outcome = tokio::select! {
        outcome = train(&mut cluster, lock, &job, output) => outcome,
        _ = interrupt.recv() => interrupted(),
        _ = terminate.recv() => interrupted(),
    };
    let lock = ClusterLock::open(&folder)?;
    if outcome.is_ok() {
        lock.let_clients_finish()?;
    }
    outcome.and(cluster.stop(&lock))
}

fn load(file: &JobFile) -> Outcome<Job> {
    let mut spec = file.read()?;
    let (key, fewest) = match spec.min_hosts {
        Some(min_hosts) if min_hosts > spec.save.copies => ("min_hosts", min_hosts),
        _ => ("save.copies", spec.save.copies),
    };
    match *spec.hosts.get_or_insert(DEFAULT_HOSTS.max(fewest)) {
        1 => spec.save.copies = 1,
        hosts if hosts < fewest => {
            return Err(Failure::bad_input(format!(
                "{hosts} hosts are too few, since `{key}` is {fewest}; give --hosts {fewest} or more, or lower `{key}`"
            )));
        }
        _ => {}
    }
    let data = Dataset::open(&spec.data.path).bad_input()?;
    let job = Job::bind(spec, &data).bad_input()?;
    // Hosts check what they read, but then a changed file would fail the job halfway through.
    data.verify_before_training().bad_input()?;
    Ok(job)
}

fn check_same_job(folder: &Folder, job: &Job) -> Outcome {
    let saved = fs::read(folder.job()).ok().and_then(|text| serde_json::from_slice::<Recorded>(&text).ok());
    if let Some(numerics) = saved.as_ref().map(|saved| saved.numerics.unwrap_or(1))
        && numerics != NUMERICS_VERSION
    {
        return Err(Failure::bad_input(format!(
            "{} was saved with arithmetic version {numerics} and this trimtab has {NUMERICS_VERSION}, which gives \
             other bits; go on with the trimtab that saved it, or give another --dir. To keep its weights, \
             `trimtab export` them and name them under [init]",
            folder.path().display()
        )));
    }
    match saved.map(|saved| saved.job).filter(|saved| saved.fingerprint() != job.fingerprint()) {
        None => Ok(()),
        Some(saved) => Err(Failure::bad_input(format!(
            "{} holds a different job: {}. Undo the change to resume it, or give another --dir",
            folder.path().display(),
            first_difference(&saved.spec, &job.spec)
        ))),
    }
}

fn check_free(lock: &ClusterLock, folder: &Folder) -> Outcome {
    let remedy = match lock.running()?.map(|running| running.layout.lifetime) {
        None | Some(Lifetime::Visit) => return Ok(()),
        Some(Lifetime::Run) => "by another `trimtab run`; stop that, or give another --dir",
        Some(Lifetime::UntilDown) => "by a pool; use `trimtab submit`, or `trimtab cluster down` first",
    };
    Err(Failure::bad_input(format!("{} is in use {remedy}", folder.path().display())))
}

async fn train(cluster: &mut Running, lock: ClusterLock, job: &Job, output: Output) -> Outcome {
    if let Some(missing) = cluster.ready().await? {
        output.note(format_args!("warning: {missing}"));
    }
    let client = cluster.client()?;
    let status = submit(&client, &cluster.folder, job).await?;
    drop(lock);

    let hosts = cluster.layout.settings.hosts;
    output.note(format_args!(
        "{} on {hosts} host{}, saving to {}\ndashboard: {}",
        status.name,
        if hosts == 1 { "" } else { "s" },
        cluster.folder.path().display(),
        cluster.dashboard_hint()
    ));
    if hosts == 1 {
        output.note(
            "warning: one host keeps one copy of each step; use --hosts 2 or more to survive a lost disk",
        );
    }
    if status.saved_step > 0 && !status.state.has_ended() {
        output.note(format_args!("resuming after step {}", status.saved_step));
    }
    let outcome = tokio::select! {
        outcome = until_done(&client, &status, output) => outcome,
        failure = cluster.lost() => return Err(failure),
    };
    // Asking makes the server write the job's last lines, which it would lose when the cluster stops.
    let _ = client.with_timeout(Duration::ZERO).logs(&status.id, LogsQuery::default()).await;
    outcome
}

async fn submit(client: &Client, folder: &Folder, job: &Job) -> Outcome<JobStatus> {
    // Written first, so that no crash leaves a job in the folder unrecorded.
    let is_first = !folder.job().exists();
    let recorded = Recorded { job: job.clone(), numerics: Some(NUMERICS_VERSION) };
    write_private(&folder.job(), serde_json::to_vec(&recorded)?)?;
    let id = format!("run-{:.10}", job.fingerprint().to_hex());
    match client.submit(Submission { id: Some(id), job_file: job.spec.to_toml() }).await {
        Ok(status) if status.state == JobState::Paused => client.resume(&status.id).await,
        Err(refusal) if is_first && refusal.is_bad_input() => {
            fs::remove_file(folder.job())?;
            Err(refusal)
        }
        answer => answer,
    }
    .answered()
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
