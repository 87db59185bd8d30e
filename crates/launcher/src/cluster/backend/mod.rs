//! Starts processes and detects that they have ended, as child processes or through Slurm or Ray.
//!
//! Only hosts are started through Slurm or Ray. Every process's output goes to the cluster's `logs` folder.

mod ray;
mod slurm;
pub(super) mod step;

use std::collections::{BTreeMap, HashMap};
use std::process::{ChildStdin, Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};
use std::{fmt, fs, io};

use rustix::process::{Signal, WaitOptions, wait};
use trimtab_net::awake::Stopwatch;

use self::ray::Ray;
use self::step::Step;
use super::folder::Folder;
use super::layout::{Layout, Lifetime};
use super::processes::{Process, Role};
use super::settings::Backend;
use crate::failure::{Failure, Outcome};
use crate::process::presence::{self, Presence};
use crate::process::{catches, exists, is_frozen, parent_watch, signal};

/// This is long, because Slurm is slow to cancel a job, and the kernel is slow to end a process with much
/// memory.
const STOP_TIMEOUT: Duration = Duration::from_secs(60);
/// A leader gives up sooner by itself.
const SAVE_TIMEOUT: Duration = Duration::from_secs(25);
const EVACUATION_TIMEOUT: Duration = Duration::from_secs(600);
const ASK_TIMEOUT: Duration = Duration::from_secs(60);
/// Longer than Slurm takes to place a host for which there is room.
const ROOM_AWAITED_MAX: Duration = Duration::from_secs(20);

/// How a process ended. None ends because its work is done, whatever its status: `srun` exits with 0 when its node fails.
#[derive(Debug, PartialEq)]
pub enum Ending {
    /// It exited with this status.
    Failed(i32),
    /// It was killed by a signal, or its machine went down.
    Killed,
}

impl Ending {
    /// Backends report a signal as a status that is negative, or above 128.
    fn of_status(status: Option<i32>) -> Self {
        match status {
            Some(status @ 0..=128) => Self::Failed(status),
            _ => Self::Killed,
        }
    }
}

impl fmt::Display for Ending {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Failed(status) => write!(formatter, "ended with exit status {status}; see its log"),
            Self::Killed => write!(formatter, "was killed"),
        }
    }
}

/// The order in which hosts go to a backend, since a later one could take the room that an earlier one needs.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Turn {
    /// A stable host that is bound to a machine, or that has its disk on a shared file system.
    First,
    /// A stable host that will be bound to the machine which it gets.
    Unbound,
    /// The pool starts without these.
    Spot,
}

/// Starts and stops processes for the supervisor. It reaps every child of this process.
pub struct Launcher {
    folder: Folder,
    layout: Layout,
    threads: usize,
    /// For each child's pid: the id of the process that it is (or, for `srun`, stands for), and the signal
    /// that stops it.
    children: HashMap<u32, (String, Signal)>,
    /// The machine that each host's last `srun` has asked for.
    pins: HashMap<String, String>,
    /// The hosts that are to go to Slurm together, by whether they are spot hosts and by their machine.
    unsent: BTreeMap<(bool, Option<String>), Vec<Process>>,
    /// The children that stand for several hosts.
    steps: HashMap<u32, Step>,
    /// Since when Slurm has had each host that is bound to a machine, until it is seen to run or ends.
    unplaced: HashMap<String, Instant>,
    looked_at: Instant,
    ray: Option<Ray>,
}

impl Launcher {
    pub fn new(folder: Folder, layout: Layout, threads: usize) -> io::Result<Self> {
        // An etcd whose `trimtab etcd` was killed becomes our child, and so leaves no zombie.
        rustix::process::set_child_subreaper(Some(rustix::process::getpid()))?;
        let (children, pins, unsent, steps, unplaced) = Default::default();
        Ok(Self {
            folder,
            layout,
            threads,
            children,
            pins,
            unsent,
            steps,
            unplaced,
            looked_at: Instant::now(),
            ray: None,
        })
    }

    /// Starts a process, and gives its pid if that is known yet.
    pub fn start(&mut self, process: &Process) -> io::Result<Option<u32>> {
        let pin = pin(&self.folder, &self.layout, &process.id);
        let machine = pin.as_deref();
        match if self.layout.is_local(process.role) { Backend::Local } else { self.layout.settings.on } {
            Backend::Local => {
                let mut command = Command::new(&process.argv[0]);
                if self.layout.lifetime != Lifetime::UntilDown {
                    parent_watch::tie(&mut command);
                }
                command.args(&process.argv[1..]).stdin(Stdio::null());
                self.spawn(&process.id, &mut command, Signal::KILL).map(|(pid, _)| Some(pid))
            }
            Backend::Slurm => {
                self.folder.open_log(&process.id)?;
                self.unsent
                    .entry((process.role == Role::Spot, pin.clone()))
                    .or_default()
                    .push(process.clone());
                self.unplaced.extend(pin.as_ref().map(|_| (process.id.clone(), Instant::now())));
                self.pins.remove(&process.id);
                self.pins.extend(pin.map(|machine| (process.id.clone(), machine)));
                Ok(None)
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

    /// Gives Slurm the hosts that were started since the last call. Returns those for which that failed.
    fn send_to_slurm(&mut self) -> Vec<(String, Ending)> {
        let (mut failed, size) =
            (Vec::new(), self.layout.settings.hosts_per_step.map_or(1, usize::from).max(1));
        for ((_, machine), hosts) in std::mem::take(&mut self.unsent) {
            for hosts in hosts.chunks(size) {
                let mut srun =
                    slurm::srun(&self.layout, &self.folder, hosts, self.threads, machine.as_deref());
                srun.stdin(if hosts.len() > 1 { Stdio::piped() } else { Stdio::null() });
                match self.spawn(&hosts[0].id, &mut srun, Signal::TERM) {
                    Ok((pid, input)) => {
                        self.steps.extend((hosts.len() > 1).then(|| (pid, Step::of(hosts, input))))
                    }
                    Err(error) => {
                        tracing::error!("cannot start {}: {error}", hosts[0].id);
                        failed.extend(hosts.iter().map(|host| (host.id.clone(), Ending::Failed(1))));
                    }
                }
            }
        }
        failed
    }

    /// When the backend is to be given this process, unless it is a local one.
    pub fn turn(&self, process: &Process) -> Option<Turn> {
        let is_unbound = || {
            self.layout.settings.host_disks.is_some()
                && pin(&self.folder, &self.layout, &process.id).is_none()
        };
        (!self.layout.is_local(process.role)).then(|| match process.role {
            Role::Spot => Turn::Spot,
            _ if is_unbound() => Turn::Unbound,
            _ => Turn::First,
        })
    }

    /// Ends an `srun` that waits for a machine to which its host is no longer bound. Ray never waits for one that is down.
    pub fn follow_pin(&mut self, id: &str) {
        if self.pins.contains_key(id) && presence::is_cleared(&self.folder.presences().join(id)) {
            self.pins.remove(id);
            let sruns = self.children.iter().filter(|(pid, (child, _))| match self.steps.get(pid) {
                Some(step) => !step.has_begun && step.hosts().any(|host| host == id),
                None => child == id,
            });
            sruns.for_each(|(&pid, &(_, stop))| signal(pid, stop));
        }
    }

    fn spawn(
        &mut self,
        id: &str,
        command: &mut Command,
        stop: Signal,
    ) -> io::Result<(u32, Option<ChildStdin>)> {
        let log = self.folder.open_log(id)?;
        let mut child = command.stdout(log.try_clone()?).stderr(log).spawn()?;
        self.children.insert(child.id(), (id.to_owned(), stop));
        Ok((child.id(), child.stdin.take()))
    }

    /// A task that has left its machine to a stable host keeps its cores there until its whole step ends.
    fn free_idle_cores(&mut self) {
        if self.looked_at.elapsed() < step::LOOK_EVERY {
            return;
        }
        self.looked_at = Instant::now();
        self.unplaced.retain(|id, _| !step::runs(&self.folder, id));
        let overdue = self.unplaced.iter().filter(|(_, since)| since.elapsed() > ROOM_AWAITED_MAX);
        for node in overdue.filter_map(|(id, _)| self.pins.get(id)) {
            self.steps
                .values_mut()
                .filter(|step| step.may_have_idle_cores_on(node))
                .for_each(Step::give_notice);
        }
    }

    /// The ids of the processes that have ended since the last call.
    pub fn ended(&mut self) -> Vec<(String, Ending)> {
        let mut ended = self.ray.as_mut().map(Ray::ended).unwrap_or_default();
        self.ray.take_if(|ray| ray.is_gone());
        ended.extend(self.send_to_slurm());
        while let Ok(Some((pid, status))) = wait(WaitOptions::NOHANG) {
            let pid = pid.as_raw_pid().unsigned_abs();
            if let Some((id, _)) = self.children.remove(&pid) {
                let ids = self.steps.remove(&pid).map_or(vec![id], |step| step.hosts().cloned().collect());
                ended.extend(ids.into_iter().map(|id| (id, Ending::of_status(status.exit_status()))));
            }
        }
        for (&pid, step) in &mut self.steps {
            let lost = step.take_lost(Instant::now(), |id| step::runs(&self.folder, id));
            lost.iter().for_each(|id| step.note_idle_task(&self.folder, id));
            if !lost.is_empty() && step.hosts().next().is_none() {
                signal(pid, Signal::TERM);
            }
            ended.extend(lost.into_iter().map(|id| (id, Ending::Killed)));
        }
        ended.iter().for_each(|(id, _)| _ = self.unplaced.remove(id));
        self.free_idle_cores();
        ended
    }

    /// Ends every process of the cluster, whoever started it.
    pub fn stop_all(&mut self) -> Outcome {
        // The servers are stopped first, so that they do not treat the stopping hosts as failures.
        let mut children: Vec<_> = self.children.iter().collect();
        children.sort_by_key(|(_, (id, _))| Role::Host.has(id) || Role::Spot.has(id));
        children.into_iter().for_each(|(&pid, &(_, stop))| signal(pid, stop));
        self.ray.take().into_iter().for_each(Ray::stop);
        let outcome = sweep(&self.folder, &self.layout);
        let mut waited = Stopwatch::for_limit(STOP_TIMEOUT);
        // An error means that no child is left.
        while let Ok(reaped) = wait(WaitOptions::NOHANG)
            && waited.elapsed() < STOP_TIMEOUT
        {
            if reaped.is_none() {
                sleep(Duration::from_millis(2));
            }
        }
        outcome
    }
}

/// The machine that has a stable host's disk, and on which it must therefore restart.
fn pin(folder: &Folder, layout: &Layout, host: &str) -> Option<String> {
    layout.settings.host_disks.as_ref().filter(|_| Role::Host.has(host))?;
    let last = Presence::last(&folder.presences().join(host))?;
    Some(if layout.settings.on == Backend::Slurm { slurm::node_of(last) } else { last.machine })
}

/// Whether each of these `hosts` is bound to a machine that the backend knows to be down.
pub async fn are_all_stranded(folder: &Folder, layout: &Layout, hosts: &[String]) -> bool {
    let pins = Option::<Vec<_>>::from_iter(hosts.iter().map(|host| pin(folder, layout, host)));
    let Some(pins) = pins else { return false };
    match layout.settings.on {
        Backend::Local => false,
        Backend::Slurm => ask(slurm::list_nodes())
            .await
            .is_some_and(|nodes| !pins.iter().any(|machine| slurm::is_up(&nodes, machine))),
        Backend::Ray => ask(ray::list_live_machines())
            .await
            .is_some_and(|live| !live.lines().any(|line| pins.iter().any(|machine| machine == line))),
    }
}

/// What a backend's command prints, if it succeeds in time.
async fn ask(command: Command) -> Option<String> {
    let mut command = tokio::process::Command::from(command);
    let output = command.stdin(Stdio::null()).kill_on_drop(true).output();
    let output = tokio::time::timeout(ASK_TIMEOUT, output).await.ok()?.ok()?;
    String::from_utf8(output.stdout).ok().filter(|_| output.status.success())
}

/// Whether the stable hosts must take over the spot hosts' copies before the cluster stops.
fn needs_evacuation(layout: &Layout) -> bool {
    layout.count(Role::Spot) > 0 && !layout.finds_spot_disks_again()
}

/// How long [`stop_servers`] may take.
pub fn servers_stop_timeout(layout: &Layout) -> Duration {
    SAVE_TIMEOUT + if needs_evacuation(layout) { EVACUATION_TIMEOUT } else { Duration::ZERO }
}

/// Tells the servers to stop, and waits while the leader has its jobs' finished steps saved on disks that come back.
pub fn stop_servers(folder: &Folder, layout: &Layout) {
    let presence = |index| Presence::of(&folder.presences().join(Role::Server.id(index)));
    let servers = Vec::from_iter(layout.indices(Role::Server).filter_map(presence).filter(Presence::is_here));
    for server in &servers {
        // SIGUSR1 would end a server of an earlier release before it has saved anything.
        let evacuates = needs_evacuation(layout) && catches(server.pid, Signal::USR1);
        signal(server.pid, if evacuates { Signal::USR1 } else { Signal::TERM });
    }
    let limit = servers_stop_timeout(layout);
    let mut waited = Stopwatch::for_limit(limit);
    while servers.iter().any(|it| exists(it.pid) && !is_frozen(it.pid)) && waited.elapsed() < limit {
        sleep(Duration::from_millis(2));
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
    let mut waited = Stopwatch::for_limit(STOP_TIMEOUT);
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
        if waited.elapsed() > STOP_TIMEOUT {
            return Err(Failure::other(format!(
                "some processes will not stop: the holders of {taken:?}, pids {dying:?}"
            )));
        }
        sleep(Duration::from_millis(5));
    }
}
