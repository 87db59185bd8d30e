//! Several hosts in one Slurm step, of which each task runs one.
//!
//! Invariants:
//! - A task keeps its cores until the whole step ends, so it restarts its host itself.
//! - A line on the step's input is a notice for all its hosts. A signal to `srun` would kill them.
//! - A host that stays away from a step that has begun is given back to the supervisor. Its presence file keeps it from running twice.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::PathBuf;
use std::process::{ChildStdin, Command, Stdio};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::oneshot;

use super::Ending;
use crate::cluster::folder::Folder;
use crate::cluster::layout::Layout;
use crate::cluster::processes::Process;
use crate::failure::{BadInput, Failure, Outcome};
use crate::process::{parent_watch, presence};

const RESTART_DELAY: Duration = Duration::from_secs(1);
pub(super) const LOOK_EVERY: Duration = Duration::from_secs(2);
const AWAY_MAX: Duration = Duration::from_secs(30);

/// What one task does.
#[derive(Serialize, Deserialize)]
struct Task {
    argv: Vec<String>,
    log: PathBuf,
    restarts: bool,
    /// Where it notes its node, since a host that leaves its room to another leaves no presence.
    #[serde(default)]
    node_file: Option<PathBuf>,
}

/// The command of every task of a step.
pub(super) fn argv(layout: &Layout, folder: &Folder, hosts: &[Process]) -> Vec<String> {
    let restarts = !layout.settings.local.no_restart;
    let task = |host: &Process| Task {
        argv: host.argv.clone(),
        log: folder.log(&host.id).display().to_string().into(),
        restarts,
        node_file: Some(node_file(folder, &host.id)),
    };
    let tasks =
        hosts.iter().map(|host| serde_json::to_string(&task(host)).expect("plain data always encodes"));
    [&hosts[0].argv[0], "cluster", "task"].into_iter().map(String::from).chain(tasks).collect()
}

/// Runs the host of this Slurm task until it gets a notice. The step's tasks on this machine share `memory_bytes`.
pub async fn run_task(tasks: &[String], memory_bytes: u64) -> Outcome {
    let task = std::env::var("SLURM_PROCID").ok().and_then(|rank| tasks.get(rank.parse::<usize>().ok()?));
    let task =
        task.ok_or_else(|| Failure::bad_input("SLURM_PROCID names no task; `trimtab cluster up` runs this"))?;
    let Task { argv, log, restarts, node_file } = serde_json::from_str(task).bad_input()?;
    if let Some((file, node)) = node_file.zip(std::env::var("SLURMD_NODENAME").ok()) {
        let _ = fs::write(file, node);
    }
    let (program, arguments) =
        argv.split_first().ok_or_else(|| Failure::bad_input("the task has no command"))?;
    let neighbours = std::env::var("SLURM_GTIDS").map_or(1, |ranks| ranks.split(',').count());
    let (mut terminate, (line_arrives, line)) = (signal(SignalKind::terminate())?, oneshot::channel());
    std::thread::spawn(move || io::stdin().read_exact(&mut [0]).map(|()| line_arrives.send(())));
    let mut notice = std::pin::pin!(async {
        tokio::select! {
            _ = terminate.recv() => {}
            Ok(()) = line => {}
        }
    });
    loop {
        let (mut command, log) = (Command::new(program), File::options().append(true).open(&log)?);
        parent_watch::tie(&mut command)
            .args(arguments)
            .stdin(Stdio::piped())
            .stdout(log.try_clone()?)
            .stderr(log);
        command.env("TRIMTAB_MEMORY_BYTES", (memory_bytes / neighbours as u64).to_string());
        command.env("TRIMTAB_NOTICE_AT_END_OF_INPUT", "1");
        let mut host = tokio::process::Command::from(command).spawn()?;
        let input = host.stdin.take();
        let ending = async {
            let status = host.wait().await;
            tokio::time::sleep(RESTART_DELAY).await;
            status.map(|status| Ending::of_status(status.code()))
        };
        tokio::select! {
            biased;
            () = &mut notice => {
                drop(input);
                return Ok(host.wait().await.map(drop)?);
            }
            ending = ending => match ending? {
                failed @ Ending::Failed(1..) => return Err(Failure::other(format!("its host {failed}"))),
                _ if !restarts => return Ok(()),
                _ => {}
            },
        }
    }
}

/// The hosts for which one `srun` still stands.
pub(super) struct Step {
    /// When each was last seen to run.
    seen_at: BTreeMap<String, Instant>,
    looked_at: Instant,
    pub has_begun: bool,
    /// The nodes on which it keeps the cores of a host that it has given back. `None` may be any.
    idle_nodes: Vec<Option<String>>,
    input: Option<ChildStdin>,
}

impl Step {
    pub fn of(hosts: &[Process], input: Option<ChildStdin>) -> Self {
        let now = Instant::now();
        Self {
            seen_at: hosts.iter().map(|host| (host.id.clone(), now)).collect(),
            looked_at: now,
            has_begun: false,
            idle_nodes: Vec::new(),
            input,
        }
    }

    pub fn hosts(&self) -> impl Iterator<Item = &String> {
        self.seen_at.keys()
    }

    /// Notes that the task of `host`, which it has given back, keeps its cores.
    pub fn note_idle_task(&mut self, folder: &Folder, host: &str) {
        self.idle_nodes.push(fs::read_to_string(node_file(folder, host)).ok().filter(|it| !it.is_empty()));
    }

    pub fn may_have_idle_cores_on(&self, node: &str) -> bool {
        self.idle_nodes.iter().any(|it| it.as_deref().is_none_or(|it| it == node))
    }

    pub fn give_notice(&mut self) {
        if let Some(mut input) = self.input.take() {
            tracing::warn!("ending a step whose idle cores a stable host may be waiting for");
            let _ = input.write_all(b"\n");
        }
    }

    /// Removes the hosts that have stayed away, and returns them.
    pub fn take_lost(&mut self, now: Instant, runs: impl Fn(&str) -> bool) -> Vec<String> {
        if now < self.looked_at + LOOK_EVERY {
            return Vec::new();
        }
        self.looked_at = now;
        let was_waiting = !self.has_begun;
        for (id, seen_at) in &mut self.seen_at {
            let runs = runs(id);
            self.has_begun |= runs;
            if runs || was_waiting {
                *seen_at = now;
            }
        }
        let (lost, kept) =
            std::mem::take(&mut self.seen_at).into_iter().partition(|(_, at)| now > *at + AWAY_MAX);
        self.seen_at = kept;
        BTreeMap::into_keys(lost).collect()
    }
}

fn node_file(folder: &Folder, host: &str) -> PathBuf {
    folder.control(&format!("{host}.node"))
}

pub(super) fn runs(folder: &Folder, id: &str) -> bool {
    presence::is_taken(&folder.presences().join(id))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_host_is_given_back_only_once_it_has_stayed_away_from_a_step_that_has_begun() {
        let start = Instant::now();
        let mut step = Step {
            seen_at: ["a", "b"].map(|id| (id.into(), start)).into(),
            looked_at: start,
            ..Step::of(&[], None)
        };
        let mut lost =
            |at_s, running| step.take_lost(start + Duration::from_secs(at_s), |id| id == running).concat();
        assert_eq!(
            [lost(600, ""), lost(700, "a"), lost(720, "a"), lost(740, "a"), lost(750, "a")],
            ["", "", "", "b", ""]
        );
    }

    #[test]
    fn a_step_has_idle_cores_only_where_the_task_of_a_lost_host_is() {
        let (root, mut step) = (tempfile::tempdir().unwrap(), Step::of(&[], None));
        let folder = Folder::at(root.path()).unwrap();
        folder.create().unwrap();
        fs::write(node_file(&folder, "p0"), "first").unwrap();
        let mut idle_after = |host| {
            step.note_idle_task(&folder, host);
            ["first", "second"].map(|node| step.may_have_idle_cores_on(node))
        };
        assert_eq!([idle_after("p0"), idle_after("p1")], [[true, false], [true, true]]);
    }
}
