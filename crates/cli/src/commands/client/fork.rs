//! `trimtab fork`.
//!
//! In a pool it behaves as `submit` does. In the stopped folder of a `trimtab run` it behaves as `run` does: it starts
//! the cluster, trains the fork and stops the cluster, and the same command resumes it after an interruption.

use trimtab_launcher::cluster::{ClusterLock, Folder, Layout, Lifetime, Role, Running};
use trimtab_launcher::failure::{Failure, Outcome};
use trimtab_pool::api::{FORK_NEEDS_HOSTS, ForkRequest, ID_PREFIX, JobState, JobStatus, QueueEntry, by_id};
use trimtab_pool::{Client, ClientError};

use super::submit::show_queued;
use super::{Pool, Target};
use crate::commands::run::{check_free, follow, past_deleted_ids, with_cluster};
use crate::output::Output;
use crate::session;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    parent: Target,
    /// A step that save.keep_every has kept, or that is kept from before a loss spike [default: the newest saved step]
    #[arg(long, value_name = "N")]
    step: Option<u64>,
    /// Change a key of the job file from the next step on, as in steps=2000 or optimizer.lr=1e-3
    #[arg(long = "set", value_name = "KEY=VALUE")]
    sets: Vec<String>,
    /// How many hosts to train on, in place of the job's `hosts`
    #[arg(long, value_name = "N")]
    hosts: Option<usize>,
    /// Return as soon as the fork is queued
    #[arg(long)]
    no_wait: bool,
    /// The fork's id. With one, running this command twice makes one fork [default: random]
    #[arg(long)]
    id: Option<String>,
    /// Fork even if the step's records or drops are on no host, so that the fork lacks them for good
    // It keeps a sound step within reach when that history is really lost. It is off because the file may only be on a disk
    // that is not mounted yet. See journal/bugs/saving/n1183-n1184-a-fork-while-history-is-away.md.
    #[arg(long)]
    skip_damaged: bool,
}

pub async fn run(args: Args, output: Output) -> Outcome {
    let pool = Pool { dir: args.parent.dir()?, is_for_a_dry_run: false };
    let mut session = session::connect(pool.dir.as_deref()).await?;
    let parent = args.parent.find_step(&session.client, args.step).await;
    if let Err(Failure::BadInput(error) | Failure::Other(error)) = &parent
        && !matches!(error.downcast_ref(), Some(ClientError::Refused { status: 404, .. }))
    {
        return parent.map(drop);
    }
    let folder = pool.dir.as_deref().map(Folder::at).transpose()?;
    let run_folder = folder.filter(|folder| session.stopped && folder.job().exists());

    let repeatable_id = |parent: &str, step: u64| {
        let request = format!("{parent} {step} {:?}", args.sets);
        format!("fork-{:.10}", blake3::hash(request.as_bytes()).to_hex())
    };
    let set = Vec::from_iter(
        args.sets
            .iter()
            .map(|it| with_absolute_path(it))
            .chain(args.hosts.map(|hosts| format!("hosts={hosts}"))),
    );
    let make = async |client: &Client| {
        let request =
            |id| ForkRequest { id, step: args.step, set: set.clone(), skip_damaged: args.skip_damaged };
        // The forks that this command has made in a run's folder, the newest first.
        let made = async || {
            let own = |entry| match entry {
                QueueEntry::Confirmed(job) => {
                    let point = job.parent.clone()?;
                    job.id.starts_with(&repeatable_id(&point.id, point.step)).then_some((job, point))
                }
                _ => None,
            };
            client.queue().await.map(|queue| queue.into_iter().rev().filter_map(own))
        };
        let Ok(parent) = &parent else {
            // A fork outlives its parent, and the server knows which request has made it.
            let ids = match &args.id {
                Some(id) if client.status(&by_id(id)).await.is_ok() => vec![id.clone()],
                None if run_folder.is_some() => made().await?.map(|(job, _)| job.id).collect(),
                _ => Vec::new(),
            };
            for id in ids {
                match client.fork(args.parent.job.trim_start_matches(ID_PREFIX), request(Some(id))).await {
                    Err(ClientError::Refused { status: 404, .. }) => {}
                    answer => return answer.map(Some),
                }
            }
            return Ok(None);
        };
        let fork_as = async |id| client.fork(&parent.id, request(id)).await;
        if args.id.is_some() || run_folder.is_none() {
            return fork_as(args.id.clone()).await.map(Some);
        }
        // The parent may have trained on since this command made its fork.
        let unfinished = made().await?.find(|(job, point)| !job.state.has_ended() && point.id == parent.id);
        let step = args.step.or(unfinished.map(|(_, point)| point.step));
        let first = repeatable_id(&parent.id, step.unwrap_or(parent.step));
        past_deleted_ids(client, &first, async |id| fork_as(Some(id)).await).await.map(Some)
    };
    let mut answer = make(&session.client).await;
    if let (Some(folder), Some(hosts)) = (&run_folder, answer.as_ref().err().and_then(hosts_needed))
        && add_disks(folder, hosts)?
    {
        drop(session);
        session = session::connect(pool.dir.as_deref()).await?;
        answer = make(&session.client).await;
    }
    let Some(fork) = answer? else { return parent.map(drop) };
    let Some(folder) = run_folder.filter(|_| !args.no_wait) else {
        return show_queued(session, &pool, &fork, args.no_wait, output).await;
    };
    make_way(&session.client, &fork, output).await?;
    let copies = copies_of(&session.client.report(&fork.id).await?.job_file);
    drop(session);

    let lock = ClusterLock::open(&folder)?;
    check_free(&lock, &folder)?;
    let last = Layout::read(&folder)?;
    let mut settings = last.settings.clone();
    // A fork on fewer hosts still keeps its copies on that many.
    settings.hosts = fork.hosts_wanted.max(copies.unwrap_or(0));
    let layout = last.next(&folder, settings, Lifetime::Run)?;
    let train = async |cluster: &mut Running, lock| {
        drop(lock);
        follow(cluster, &fork, output).await
    };
    with_cluster(&folder, lock, layout, output, train).await
}

/// A folder that is not on this machine is left for the server to find under its data roots.
fn with_absolute_path(setting: &str) -> String {
    let Some((key, value)) = setting.split_once('=') else { return setting.to_owned() };
    let (key, value) = (key.trim(), value.trim());
    let mut value = value.parse().unwrap_or_else(|_| toml::Value::from(value));
    if make_absolute(key, &mut value) { format!("{key}={value}") } else { setting.to_owned() }
}

/// Says whether the value of the dotted `key` has changed.
fn make_absolute(key: &str, value: &mut toml::Value) -> bool {
    if let toml::Value::Table(table) = value {
        return table
            .iter_mut()
            .fold(false, |any, (name, value)| make_absolute(&format!("{key}.{name}"), value) | any);
    }
    let is_data = key == "data.path" || key.starts_with("eval.sets.");
    let name = value.as_str().map_or_else(|| value.to_string(), str::to_owned);
    let path = trimtab_job::absolute_with_name(".".as_ref(), name.as_ref());
    let path = path.ok().filter(|path| is_data && !name.is_empty() && path.exists());
    path.as_deref().and_then(|path| path.to_str()).map(|path| *value = path.into()).is_some()
}

fn hosts_needed(refusal: &ClientError) -> Option<usize> {
    let ClientError::Refused { message, .. } = refusal else { return None };
    message.strip_prefix(FORK_NEEDS_HOSTS)?.split(' ').next()?.parse().ok()
}

/// A stopped folder starts a host for each disk that it has. Says whether it now has that many, within itself.
fn add_disks(folder: &Folder, hosts: usize) -> Outcome<bool> {
    let _lock = ClusterLock::open(folder)?;
    let layout = Layout::read(folder)?;
    if layout.settings.host_disks.is_some() || layout.disks >= hosts {
        return Ok(false);
    }
    for index in layout.disks..hosts {
        std::fs::create_dir_all(folder.hosts().join(Role::Host.id(index)))?;
    }
    Ok(true)
}

fn copies_of(job_file: &str) -> Option<usize> {
    job_file.parse::<toml::Table>().ok()?.get("save")?.get("copies")?.as_integer()?.try_into().ok()
}

/// Pauses the folder's other unfinished jobs, which would compete for its hosts. Their own commands resume them.
async fn make_way(client: &Client, fork: &JobStatus, output: Output) -> Outcome {
    for entry in client.queue().await? {
        let QueueEntry::Confirmed(job) = entry else { continue };
        if job.id != fork.id && !job.state.has_ended() && job.state != JobState::Paused {
            client.pause(&by_id(&job.id)).await?;
            output.note(format_args!(
                "{} is paused at step {}, so that the fork has the hosts",
                job.name, job.saved_step
            ));
        }
    }
    if fork.state == JobState::Paused {
        client.resume(&by_id(&fork.id)).await?;
    }
    Ok(())
}
