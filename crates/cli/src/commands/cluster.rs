//! `trimtab cluster up` and `down`: a pool that lives in one folder.

use std::path::PathBuf;

use serde_json::json;
use trimtab_launcher::cluster::{ClusterLock, Flags, Folder, Layout, Lifetime, supervisor};
use trimtab_launcher::failure::{Failure, Outcome};

use crate::output::Output;
use crate::process::memory;
use crate::session::list_hosts;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Start a pool, and return once it is ready
    ///
    /// If it is running already, this starts what is missing: more hosts, or processes that are dead. Any
    /// other change of flags restarts the pool, which costs its jobs a few seconds. The pool remembers its flags,
    /// but for --no-restart and --pin, so give only those that change.
    Up {
        #[command(flatten)]
        place: Place,
        #[command(flatten)]
        flags: Box<Flags>,
    },
    /// Stop every process of a pool. Its queue and saved steps remain
    Down(Place),
    #[command(hide = true)]
    Supervise(Place),
    #[command(hide = true)]
    Task { tasks: Vec<String> },
}

#[derive(clap::Args)]
pub struct Place {
    /// The pool's folder
    #[arg(long)]
    dir: PathBuf,
}

impl Command {
    pub async fn run(self, output: Output) -> Outcome {
        match self {
            Self::Up { place, flags } => up(Folder::at(&place.dir)?, &flags, output).await,
            Self::Down(place) => down(&Folder::existing(&place.dir)?, output),
            Self::Task { tasks } => trimtab_launcher::cluster::run_task(&tasks, memory::limit_bytes()).await,
            Self::Supervise(place) => {
                supervisor::supervise(Folder::existing(&place.dir)?, memory::job_limit_bytes()).await
            }
        }
    }
}

async fn up(folder: Folder, flags: &Flags, output: Output) -> Outcome {
    let check = || {
        let last = Layout::read_to_start(&folder)?;
        last.next(&folder, flags.apply_to(last.remembered())?, Lifetime::UntilDown)
    };
    // Once before the folder is made, and again when no other command can change it.
    check()?;
    let lock = ClusterLock::open(&folder)?;
    let layout = check()?;
    let (dir, settings) = (folder.path().display(), layout.settings.clone());
    let running = lock.running()?;
    if running.as_ref().is_some_and(|running| running.layout.lifetime == Lifetime::Run) {
        return Err(Failure::bad_input(format!(
            "{dir} is in use by `trimtab run`; stop that, or give another --dir"
        )));
    }
    if let Some(place) = &settings.archive {
        let is_a_new_cluster = !folder.layout().exists() && !folder.secret().exists();
        super::client::prepare_archive(place, is_a_new_cluster.then_some(folder.path()), output).await?;
    }
    let is_new = running.is_none() || !lock.grow(&layout)?;
    let replaced =
        running.as_ref().map(|it| it.layout.clone()).filter(|it| it.lifetime == Lifetime::UntilDown);
    let mut cluster = match running {
        Some(running) if !is_new => running,
        _ => lock.start(layout)?,
    };
    // Hosts may wait long in Slurm's or Ray's queue, and `cluster down` should not have to.
    drop(lock);
    // Once a server answers, jobs may be running, so nothing that is missing is a reason to stop the rest.
    let hosts = match cluster.ready(list_hosts).await {
        Ok(None) => settings.hosts,
        Ok(Some(missing)) => {
            let text = format!(
                "{}\nThe rest of the pool is running, and takes in whatever comes up later. If a host's machine is gone \
                 for good: trimtab drain HOST --forget --dir {dir}",
                missing.text
            );
            if !missing.is_tolerable {
                return Err(Failure::other(text));
            }
            output.note(format_args!("warning: {text}"));
            missing.ready_hosts
        }
        Err(failure) => {
            let lock = ClusterLock::open(&folder)?;
            let was_stopped = cluster.was_stopped();
            if is_new {
                cluster.stop(&lock)?;
            }
            if let Some(layout) = replaced.filter(|_| is_new && !was_stopped) {
                let mut cluster = lock.start(layout)?;
                drop(lock);
                if cluster.ready(list_hosts).await.is_ok() {
                    output.note("the pool did not start with these flags, and runs with its earlier ones");
                }
            }
            return Err(failure);
        }
    };
    if settings.data_roots.is_empty() {
        output.note("warning: with no --data-root, only administrators may submit, and their jobs may read any folder");
    }
    let spot = settings.spot;
    let summary = json!({ "url": cluster.layout.access_of_scripts(&folder).urls[0], "dir": folder.path(), "hosts": hosts, "spot": spot });
    let besides = if spot > 0 { format!(", and {spot} spot hosts were started") } else { String::new() };
    output.result(&summary, format_args!("{hosts} hosts are ready{besides}"))?;
    output.note(format_args!(
        "dashboard:   {}\nqueue a job: trimtab submit JOB.toml --dir {dir}\n\
         add a user:  trimtab user add NAME --dir {dir}\nstop:        trimtab cluster down --dir {dir}",
        cluster.dashboard_hint()
    ));
    Ok(())
}

fn down(folder: &Folder, output: Output) -> Outcome {
    ClusterLock::open(folder)?.stop()?;
    output.result(&json!({ "dir": folder.path(), "state": "stopped" }), "stopped")
}
