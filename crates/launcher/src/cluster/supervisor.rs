//! The process that keeps a cluster's processes running and `cluster.json` current.
//!
//! - It starts a process only if none is running under that id, and adopts one that was started by hand.
//! - Training never depends on the supervisor, which holds no connections and no state except its ports.
//! - SIGTERM stops the cluster, once its jobs have saved their finished steps. SIGHUP rereads the layout, and starts whatever is not running.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::Context;
use rustix::process::Signal;
use tokio::signal::unix::{SignalKind, signal};

use super::backend::{Ending, Launcher, Turn};
use super::ballast;
use super::control::ClusterLock;
use super::folder::Folder;
use super::home::Home;
use super::layout::{Layout, Lifetime};
use super::listing::Listing;
use super::ports::Reservation;
use super::processes::{Machine, Process, Role};
use crate::failure::Outcome;
use crate::process::presence::{self, Claim, Presence};
use crate::process::{is_ending, is_frozen, raise_open_file_limit};

const TICK: Duration = Duration::from_millis(20);
/// Looking at a host on another machine takes a round trip to the shared file system.
const TICKS_BETWEEN_REMOTE_LOOKS: u64 = 25;
const TICKS_BETWEEN_LOG_TRIMS: u64 = 3_000;
const TICKS_BETWEEN_TOP_UPS: u64 = 50;
/// An attempt that a quota refuses may use up the quota for a moment, so it is seldom repeated.
const TICKS_AFTER_A_REFUSED_TOP_UP: u64 = 180_000;
const RESTART_DELAY_MIN: Duration = Duration::from_millis(200);
const RESTART_DELAY_MAX: Duration = Duration::from_secs(10);
/// A host waits this long at most for those of an earlier [`Turn`].
const TURN_AWAITED_MAX: Duration = Duration::from_secs(30);

/// Runs the cluster that the folder's layout describes, until its lifetime ends or it is told to stop. Its jobs
/// may take `memory_bytes` of this machine.
pub async fn supervise(folder: Folder, memory_bytes: u64) -> Outcome {
    // A new session keeps away the terminal's Ctrl-C and hang-up, which are meant for the command that
    // started us.
    let _ = rustix::process::setsid();
    raise_open_file_limit();
    let (mut stop, mut reload) = (signal(SignalKind::terminate())?, signal(SignalKind::hangup())?);
    let mut supervisor = Supervisor::new(folder.clone(), memory_bytes)?;
    // Before the claim, which that command waits for, so that it never reads a port that is someone else's.
    let mut outcome = supervisor.lay_out();
    let _claim = Claim::take(&folder.supervisor(), "")?;
    // Standard input was the cluster lock, inherited from the command that started us. This releases it.
    rustix::stdio::dup2_stdin(std::fs::File::open("/dev/null")?)?;
    while outcome.is_ok() && !supervisor.is_unwanted() {
        supervisor.tick();
        tokio::select! {
            _ = stop.recv() => {
                super::backend::stop_servers(&folder, &supervisor.layout);
                break;
            }
            _ = reload.recv() => outcome = supervisor.lay_out(),
            () = tokio::time::sleep(TICK) => {}
        }
    }
    supervisor.launcher.stop_all()?;
    outcome
}

struct Supervisor {
    folder: Folder,
    layout: Layout,
    machine: Machine,
    launcher: Launcher,
    parts: Vec<Part>,
    ports: BTreeMap<String, Reservation>,
    /// Which server `cluster.json` points to.
    server: usize,
    listing_is_stale: bool,
    ticks: u64,
    /// The tick at which the ballast is next looked at.
    next_top_up: u64,
    /// Taken when the last client command has finished, so that no new one finds the cluster half stopped.
    lock: Option<ClusterLock>,
}

struct Part {
    process: Process,
    state: State,
    restart_delay: Duration,
    /// Whether it starts again after its next end, even under `--no-restart`.
    is_replaced: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    /// Started by us at that time, and not seen to end.
    Launched(Instant),
    /// Started by someone else.
    Adopted,
    /// To be started at that time.
    Due(Instant),
    /// Left dead.
    Ended,
}

impl Supervisor {
    fn new(folder: Folder, memory_bytes: u64) -> Outcome<Self> {
        let layout = Layout::read(&folder)?;
        let allowed = rustix::thread::sched_getaffinity(None)?;
        let cores = (0..rustix::thread::CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core));
        // A container's quota may allow fewer cores than its mask shows.
        let cores = cores.take(std::thread::available_parallelism()?.get()).collect();
        let machine = Machine { program: std::env::current_exe()?, cores, memory_bytes };
        Ok(Self {
            launcher: Launcher::new(folder.clone(), layout.clone(), layout.threads(&machine))?,
            folder,
            layout,
            machine,
            parts: Vec::new(),
            ports: BTreeMap::new(),
            server: 0,
            listing_is_stale: true,
            ticks: 0,
            next_top_up: 0,
            lock: None,
        })
    }

    /// Gives every process of the saved layout its ports and its command line, and schedules dead ones to
    /// start.
    fn lay_out(&mut self) -> Outcome {
        let mut layout = Layout::read(&self.folder)?;
        for (role, index) in layout.parts() {
            let id = role.id(index);
            if layout.is_local(role) && !self.ports.contains_key(&id) {
                let reservation = match layout.settings.port.filter(|_| role == Role::Server) {
                    Some(port) => Reservation::at(port + role.ports() * index as u16, role.ports(), true)
                        .with_context(|| format!("cannot have --port {port}"))?,
                    None => Reservation::new(role.ports(), layout.ports.get(&id).copied())?,
                };
                layout.ports.insert(id.clone(), reservation.first);
                self.ports.insert(id, reservation);
            }
        }
        layout.write(&self.folder)?;
        let due = State::Due(Instant::now());
        for part in &mut self.parts {
            let Process { id, role, pid, .. } = &part.process;
            // A process may be dead, or dying, some time before the launcher reports it.
            let is_lost = |pid| match layout.is_local(*role) {
                true => is_ending(pid),
                false => !presence::is_taken(&self.folder.presences().join(id)),
            };
            match part.state {
                State::Ended => part.state = due,
                State::Launched(_) | State::Adopted => part.is_replaced |= pid.is_some_and(is_lost),
                State::Due(_) => {}
            }
        }
        let (home, promoted) = (Home::read(&self.folder), self.layout.promoted_in(&layout));
        for (role, index) in layout.parts() {
            let process = layout.process(role, index, &self.folder, &self.machine, &home);
            match self.parts.iter_mut().find(|part| part.process.id == process.id) {
                // A server that restarts must expect the hosts that were added. One that runs on remembers them.
                Some(part) if role == Role::Server => part.process.argv = process.argv,
                Some(part) if promoted.contains(&process.id) => {
                    part.process.argv = process.argv;
                    let running =
                        Presence::of(&self.folder.presences().join(&process.id)).filter(Presence::is_here);
                    let launched = part.process.pid.filter(|_| matches!(part.state, State::Launched(_)));
                    if let Some(pid) = launched.or(running.map(|it| it.pid)) {
                        part.is_replaced = true;
                        // It may keep a running job's copies, so it gets a notice.
                        crate::process::signal(pid, Signal::TERM);
                    }
                }
                Some(_) => {}
                None => self.parts.push(Part {
                    process,
                    state: due,
                    restart_delay: RESTART_DELAY_MIN,
                    is_replaced: false,
                }),
            }
        }
        self.listing_is_stale = true;
        self.layout = layout;
        Ok(())
    }

    fn is_unwanted(&mut self) -> bool {
        match self.layout.lifetime {
            Lifetime::UntilDown => !self.folder.layout().exists(),
            Lifetime::Run => !presence::is_taken(&self.folder.owner()),
            Lifetime::Visit => {
                let is_idle =
                    |_: &ClusterLock| self.folder.clients().is_ok_and(|clients| clients.try_lock().is_ok());
                self.lock = ClusterLock::try_open(&self.folder).ok().flatten().filter(is_idle);
                self.lock.is_some() || !self.folder.layout().exists()
            }
        }
    }

    fn tick(&mut self) {
        let restart = !self.layout.settings.local.no_restart;
        for (id, ending) in self.launcher.ended() {
            tracing::warn!("{id} {ending}");
            if let Some(part) = self.parts.iter_mut().find(|part| part.process.id == id) {
                part.after(&ending, restart);
            }
        }
        let turn = self.current_turn();
        for part in 0..self.parts.len() {
            self.start_or_adopt(part, restart, turn);
        }
        self.point_to_a_live_server();
        let is_awaited =
            |Part { process, .. }: &Part| process.pid.is_none() && self.layout.is_local(process.role);
        if self.listing_is_stale && !self.parts.iter().any(is_awaited) {
            // On a full disk this is tried again at the next tick.
            self.listing_is_stale = self.write_listing().is_err();
        }
        if self.ticks.is_multiple_of(TICKS_BETWEEN_LOG_TRIMS) {
            for id in self.parts.iter().map(|part| part.process.id.as_str()).chain(["supervisor"]) {
                let _ = self.folder.trim_log(id);
            }
        }
        if self.ticks >= self.next_top_up {
            let was_granted = ballast::top_up(&self.folder, &self.layout);
            self.next_top_up +=
                if was_granted { TICKS_BETWEEN_TOP_UPS } else { TICKS_AFTER_A_REFUSED_TOP_UP };
        }
        self.ticks += 1;
    }

    /// The earliest turn of which a host does not run yet. Between two looks, only the first may go.
    fn current_turn(&self) -> Turn {
        let waits = |part: &Part| {
            matches!(part.state, State::Due(_)) && self.launcher.turn(&part.process) > Some(Turn::First)
        };
        if !self.ticks.is_multiple_of(TICKS_BETWEEN_REMOTE_LOOKS) || !self.parts.iter().any(waits) {
            return Turn::First;
        }
        let is_awaited = |Part { process, state, .. }: &&Part| {
            process.role == Role::Host
                && *state != State::Ended
                && !presence::is_taken(&self.folder.presences().join(&process.id))
        };
        let awaited = self.parts.iter().filter(is_awaited);
        awaited.filter_map(|part| self.launcher.turn(&part.process)).min().unwrap_or(Turn::Spot)
    }

    fn start_or_adopt(&mut self, part: usize, restart: bool, turn: Turn) {
        let Part { process, state, .. } = &mut self.parts[part];
        let needs_look = match state {
            State::Launched(_) if self.layout.is_local(process.role) => process.role == Role::Etcd,
            State::Launched(_) => self.ticks.is_multiple_of(TICKS_BETWEEN_REMOTE_LOOKS),
            _ => true,
        };
        if !needs_look {
            return;
        }
        let file = self.folder.presences().join(&process.id);
        if let Some(running) = Presence::of(&file) {
            if !matches!(state, State::Launched(_)) {
                *state = State::Adopted;
            }
            self.listing_is_stale |= process.pid != Some(running.pid) || process.address != running.address;
            (process.pid, process.address) = (Some(running.pid), running.address);
            return;
        }
        match *state {
            State::Adopted if !presence::is_taken(&file) => self.parts[part].after(&Ending::Killed, restart),
            State::Due(time)
                if time.elapsed() < TURN_AWAITED_MAX && self.launcher.turn(process) > Some(turn) => {}
            State::Due(time) if time <= Instant::now() => match self.launcher.start(process) {
                Ok(pid) => {
                    (*state, process.pid) = (State::Launched(Instant::now()), pid.or(process.pid));
                    self.listing_is_stale = true;
                }
                Err(error) => {
                    tracing::error!("cannot start {}: {error}", process.id);
                    self.parts[part].after(&Ending::Failed(1), true);
                }
            },
            State::Launched(_) => self.launcher.follow_pin(&process.id),
            _ => {}
        }
    }

    fn point_to_a_live_server(&mut self) {
        let servers: Vec<_> = self.parts.iter().filter(|part| part.process.role == Role::Server).collect();
        let answers = |server: &usize| {
            let Part { process, state, .. } = servers[*server];
            matches!(state, State::Launched(_) | State::Adopted) && !process.pid.is_some_and(is_frozen)
        };
        let best = (self.server..servers.len()).chain(0..self.server).find(answers).unwrap_or(self.server);
        self.listing_is_stale |= best != self.server;
        self.server = best;
    }

    fn write_listing(&self) -> std::io::Result<()> {
        // A server that has restarted has read this file again.
        let token = std::fs::read_to_string(self.folder.token())?.trim().to_owned();
        let super::Access { urls, authority } = self.layout.access_of_scripts(&self.folder);
        let processes =
            self.parts.iter().map(|part| part.process.clone()).filter(|it| it.pid.is_some()).collect();
        Listing { url: urls[self.server].clone(), urls, ca: authority, token, processes }.write(&self.folder)
    }
}

impl Part {
    /// A process that was killed restarts at once. One that exits with an error restarts with a growing
    /// delay.
    fn after(&mut self, ending: &Ending, restart: bool) {
        let ran_long = matches!(self.state, State::Launched(since) if since.elapsed() > RESTART_DELAY_MAX);
        self.restart_delay = match ending {
            Ending::Failed(_) if !ran_long => (self.restart_delay * 2).min(RESTART_DELAY_MAX),
            _ => RESTART_DELAY_MIN,
        };
        let restart = std::mem::take(&mut self.is_replaced) || restart;
        self.state = if restart { State::Due(Instant::now() + self.restart_delay) } else { State::Ended };
    }
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    #[test]
    fn a_reload_revives_a_process_whose_end_is_yet_to_be_reported_and_none_that_ends_later() {
        let root = tempfile::tempdir().unwrap();
        let folder = Folder::at(root.path()).unwrap();
        folder.create().unwrap();
        let mut layout = Layout::read(&folder).unwrap();
        (layout.disks, layout.settings.hosts) = (2, 2);
        layout.write(&folder).unwrap();
        let mut supervisor = Supervisor::new(folder, 1 << 30).unwrap();
        supervisor.lay_out().unwrap();
        let mut children = [0, 1].map(|_| Command::new("sleep").arg("600").spawn().unwrap());
        let hosts = supervisor.parts.iter_mut().filter(|part| part.process.role == Role::Host);
        for (part, child) in hosts.zip(&children) {
            (part.state, part.process.pid) = (State::Launched(Instant::now()), Some(child.id()));
        }

        children[0].kill().unwrap();
        let reloaded = supervisor.lay_out();
        for child in &mut children {
            child.kill().and_then(|()| child.wait()).unwrap();
        }
        reloaded.unwrap();
        let hosts = supervisor.parts.iter_mut().filter(|part| part.process.role == Role::Host);
        let is_revived = |part: &mut Part| {
            part.after(&Ending::Killed, false);
            matches!(part.state, State::Due(_))
        };
        assert_eq!(Vec::from_iter(hosts.map(is_revived)), [true, false]);
    }
}
