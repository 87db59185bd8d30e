//! Starts processes and detects that they have ended, as child processes or through Slurm or Ray.
//!
//! Only hosts are started through Slurm or Ray. Every process's output goes to the cluster's `logs` folder.

mod ray;
mod slurm;

use std::collections::HashMap;
use std::process::{Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};
use std::{fmt, fs, io};

use rustix::process::{Signal, WaitOptions, wait};

use self::ray::Ray;
use super::folder::Folder;
use super::layout::{Layout, Lifetime};
use super::processes::Process;
use super::settings::Backend;
use crate::launcher::failure::{Failure, Outcome};
use crate::launcher::process::presence::{self, Presence};
use crate::launcher::process::{exists, parent_watch, signal};

/// This is long, because Slurm is slow to cancel a job, and the kernel is slow to end a process with much
/// memory.
const STOP_TIMEOUT: Duration = Duration::from_secs(60);

/// How a process ended.
#[derive(Debug, PartialEq)]
pub enum Ending {
    /// It exited successfully.
    Finished,
    /// It exited with this status.
    Failed(i32),
    /// It was killed by a signal, or its machine went down.
    Killed,
}

impl Ending {
    /// Backends report a signal as a status that is negative, or above 128.
    fn of_status(status: Option<i32>) -> Self {
        match status {
            Some(0) => Self::Finished,
            Some(status @ 1..=128) => Self::Failed(status),
            _ => Self::Killed,
        }
    }
}

impl fmt::Display for Ending {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Finished => write!(formatter, "finished"),
            Self::Failed(status) => write!(formatter, "failed with exit status {status}; see its log"),
            Self::Killed => write!(formatter, "was killed"),
        }
    }
}

/// Starts and stops processes for the supervisor. It reaps every child of this process.
pub struct Launcher {
    folder: Folder,
    layout: Layout,
    threads: usize,
    /// For each child's pid: the id of the process that it is (or, for `srun`, stands for), and the signal
    /// that stops it.
    children: HashMap<u32, (String, Signal)>,
    ray: Option<Ray>,
}

impl Launcher {
    pub fn new(folder: Folder, layout: Layout, threads: usize) -> io::Result<Self> {
        // An etcd whose `trimtab etcd` was killed becomes our child, and so leaves no zombie.
        rustix::process::set_child_subreaper(Some(rustix::process::getpid()))?;
        Ok(Self { folder, layout, threads, children: HashMap::new(), ray: None })
    }

    /// Starts a process, and gives its pid if that is known yet.
    pub fn start(&mut self, process: &Process) -> io::Result<Option<u32>> {
        let settings = &self.layout.settings;
        // A host whose disk is on its own machine must restart on that machine.
        let last = settings
            .host_disks
            .as_ref()
            .and_then(|_| Presence::last(&self.folder.presences().join(&process.id)));
        let machine = last.as_ref().map(|last| last.machine.as_str());
        match if self.layout.is_local(process.role) { Backend::Local } else { settings.on } {
            Backend::Local => {
                let mut command = Command::new(&process.argv[0]);
                if self.layout.lifetime != Lifetime::UntilDown {
                    parent_watch::tie(&mut command);
                }
                self.spawn(&process.id, command.args(&process.argv[1..]), Signal::KILL).map(Some)
            }
            Backend::Slurm => {
                let mut srun = slurm::srun(&self.layout, process, self.threads, machine);
                self.spawn(&process.id, &mut srun, Signal::TERM).map(|_| None)
            }
            Backend::Ray => {
                let ray = match &mut self.ray {
                    Some(ray) => ray,
                    none => none.insert(Ray::start(self.folder.open_log("ray")?)?),
                };
                ray.run(process, &self.folder.log(&process.id), self.threads, machine).map(|()| None)
            }
        }
    }

    fn spawn(&mut self, id: &str, command: &mut Command, stop: Signal) -> io::Result<u32> {
        let log = self.folder.open_log(id)?;
        let pid = command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).spawn()?.id();
        self.children.insert(pid, (id.to_owned(), stop));
        Ok(pid)
    }

    /// The ids of the processes that have ended since the last call.
    pub fn ended(&mut self) -> Vec<(String, Ending)> {
        let mut ended = self.ray.as_mut().map(Ray::ended).unwrap_or_default();
        self.ray.take_if(|ray| ray.is_gone());
        while let Ok(Some((pid, status))) = wait(WaitOptions::NOHANG) {
            if let Some((id, _)) = self.children.remove(&pid.as_raw_pid().unsigned_abs()) {
                ended.push((id, Ending::of_status(status.exit_status())));
            }
        }
        ended
    }

    /// Ends every process of the cluster, whoever started it.
    pub fn stop_all(&mut self) -> Outcome {
        // The servers are stopped first, so that they do not treat the stopping hosts as failures.
        let mut children: Vec<_> = self.children.iter().collect();
        children.sort_by_key(|(_, (id, _))| id.starts_with('h'));
        children.into_iter().for_each(|(&pid, &(_, stop))| signal(pid, stop));
        self.ray = None;
        let outcome = sweep(&self.folder, &self.layout);
        let deadline = Instant::now() + STOP_TIMEOUT;
        // An error means that no child is left.
        while let Ok(reaped) = wait(WaitOptions::NOHANG)
            && Instant::now() < deadline
        {
            if reaped.is_none() {
                sleep(Duration::from_millis(2));
            }
        }
        outcome
    }
}

/// Ends every process of the folder's cluster, and waits until they are gone. It needs no supervisor.
pub fn sweep(folder: &Folder, layout: &Layout) -> Outcome {
    if layout.settings.on == Backend::Slurm {
        slurm::cancel(layout);
    }
    let mut taken: Vec<_> =
        fs::read_dir(folder.presences()).into_iter().flatten().flatten().map(|file| file.path()).collect();
    let mut dying = Vec::new();
    let deadline = Instant::now() + STOP_TIMEOUT;
    loop {
        taken.retain(|file| presence::is_taken(file));
        for running in taken.iter().filter_map(|file| Presence::of(file)).filter(Presence::is_here) {
            for pid in [running.holder_pid, running.pid] {
                signal(pid, Signal::KILL);
                dying.push(pid);
            }
        }
        dying.retain(|&pid| exists(pid));
        if taken.is_empty() && dying.is_empty() {
            return Ok(());
        }
        if Instant::now() > deadline {
            return Err(Failure::other(format!(
                "some processes will not stop: the holders of {taken:?}, pids {dying:?}"
            )));
        }
        sleep(Duration::from_millis(5));
    }
}
