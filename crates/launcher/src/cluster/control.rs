//! Starts and stops a cluster, even when several commands use the same folder at once.
//!
//! A command holds the folder's lock while it starts, stops or joins the cluster. Whoever has the lock
//! therefore finds the cluster either running or stopped, and it stays that way until the lock is released.

use std::fs::{self, File, TryLockError};
use std::process::{Child, Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use rustix::process::Signal;
use trimtab_net::awake::Stopwatch;

use super::backend::{servers_stop_timeout, stop_servers, sweep};
use super::folder::{Folder, create_private};
use super::home::Home;
use super::layout::{Layout, Lifetime};
use super::processes::Role;
use super::settings::Store;
use super::{ballast, certificates, legacy};
use crate::failure::{Failure, Outcome};
use crate::process::presence::{self, Claim, Presence};
use crate::process::{exists, machine_name, signal};

const POLL: Duration = Duration::from_millis(5);
/// This is long, because a client command holds the lock while Slurm schedules a stopped cluster's hosts.
const LOCK_TIMEOUT: Duration = Duration::from_secs(900);
/// What a supervisor gets to end the other processes, once the servers have stopped.
const SUPERVISOR_STOP_TIMEOUT: Duration = Duration::from_secs(20);
/// Longer than a host's notice.
const REPLACEMENT_TIMEOUT: Duration = Duration::from_secs(60);
/// How long client commands get to finish before a cluster is stopped under them.
const CLIENTS_GRACE: Duration = Duration::from_secs(5);

/// The exclusive right to start, stop or join a folder's cluster. Dropping it releases the lock.
pub struct ClusterLock {
    folder: Folder,
    lock: File,
}

impl ClusterLock {
    /// Waits for the lock, making the folder if need be.
    pub fn open(folder: &Folder) -> Outcome<Self> {
        folder.create()?;
        Home::read(folder).check_has_own_files(folder)?;
        let deadline = Instant::now() + LOCK_TIMEOUT;
        while Instant::now() < deadline {
            if let Some(lock) = Self::try_open(folder)? {
                return Ok(lock);
            }
            sleep(POLL);
        }
        Err(Failure::other(format!(
            "another command is still starting or stopping {}",
            folder.path().display()
        )))
    }

    pub(super) fn try_open(folder: &Folder) -> std::io::Result<Option<Self>> {
        let lock = File::create(folder.door())?;
        match lock.try_lock() {
            Ok(()) => Ok(Some(Self { folder: folder.clone(), lock })),
            Err(TryLockError::WouldBlock) => Ok(None),
            Err(TryLockError::Error(error)) => Err(error),
        }
    }

    /// The cluster that runs in the folder, unless it is stopped or about to be.
    pub fn running(&self) -> Outcome<Option<Running>> {
        let (folder, layout) = (self.folder.clone(), Layout::read(&self.folder)?);
        let is_supervised = presence::is_taken(&folder.supervisor());
        let server_lives = |index| presence::is_taken(&folder.presences().join(Role::Server.id(index)));
        let is_running = match layout.lifetime {
            Lifetime::UntilDown => is_supervised || (0..layout.count(Role::Server)).any(server_lives),
            Lifetime::Run => is_supervised && presence::is_taken(&folder.owner()),
            Lifetime::Visit => is_supervised,
        };
        Ok(is_running.then_some(Running {
            folder,
            layout,
            supervisor: None,
            is_untried: false,
            _owner: None,
        }))
    }

    /// Starts a cluster in place of whatever runs in the folder. It is not ready yet.
    pub fn start(&self, mut layout: Layout) -> Outcome<Running> {
        let (folder, home) = (self.folder.clone(), Home::read(&self.folder));
        home.check_is_apart(&folder, &layout)?;
        layout.check_disks_are_known(&folder)?;
        layout.check_name_is_known(&folder)?;
        layout.check_machines_are_known(&folder)?;
        self.let_clients_finish()?;
        self.stop()?;
        ballast::release_if_needed(&folder, &layout);
        let is_untried = !folder.layout().exists();
        legacy::settle_and_migrate(home, &folder, &mut layout)?;
        let _ = fs::remove_file(folder.listing());
        certificates::ensure(&certificates::api_files(&folder))?;
        if layout.store() == Store::Etcd {
            create_private(&folder.join("etcd"))?;
            certificates::ensure(&certificates::files(&folder))?;
        }
        let owner =
            (layout.lifetime == Lifetime::Run).then(|| Claim::take(&folder.owner(), "")).transpose()?;
        let supervisor = Command::new(std::env::current_exe()?)
            .args(["cluster", "supervise", "--dir"])
            .arg(folder.path())
            .current_dir("/")
            // The supervisor inherits the lock until it has claimed its presence file, in case this command
            // is killed first.
            .stdin(self.lock.try_clone()?)
            .stdout(Stdio::null())
            .stderr(folder.open_log("supervisor")?)
            .spawn()?;
        // Until the supervisor has claimed its presence file, the next holder of the lock would not see it.
        while !presence::is_taken(&folder.supervisor()) && exists(supervisor.id()) {
            sleep(POLL);
        }
        Ok(Running { folder, layout, supervisor: Some(supervisor), is_untried, _owner: owner })
    }

    /// Makes a running cluster start the hosts that `layout` adds, and any process that is dead. Returns
    /// `false` if there is no supervisor, or if the layout has changed in other ways.
    pub fn grow(&self, layout: &Layout) -> Outcome<bool> {
        let Some(supervisor) = Presence::of(&self.folder.supervisor()) else { return Ok(false) };
        let before = Layout::read(&self.folder)?;
        let promoted = before.promoted_in(layout);
        // The supervisor of an earlier release would leave those hosts as they are, and drop a setting that it does not know.
        let is_understood = runs_this_program(&supervisor)
            || promoted.is_empty() && before.has_saved_each_setting_changed_in(layout, &self.folder);
        if !before.grows_into(layout) || !is_understood {
            return Ok(false);
        }
        supervisor_is_here(&supervisor)?;
        let replaced =
            Vec::from_iter(promoted.iter().filter_map(|id| Presence::of(&self.folder.presences().join(id))));
        layout.write(&self.folder)?;
        signal(supervisor.pid, Signal::HUP);
        // Until they have ended, they would pass for the hosts that the caller waits for.
        let mut waited = Stopwatch::for_limit(REPLACEMENT_TIMEOUT);
        while replaced.iter().any(|it| exists(it.pid)) {
            if waited.elapsed() > REPLACEMENT_TIMEOUT {
                return Ok(false);
            }
            sleep(POLL);
        }
        Ok(true)
    }

    /// Waits briefly for client commands that are using the cluster. The lock keeps new ones out.
    pub fn let_clients_finish(&self) -> Outcome {
        let (clients, mut waited) = (self.folder.clients()?, Stopwatch::for_limit(CLIENTS_GRACE));
        while presence::is_taken(&self.folder.supervisor())
            && clients.try_lock().is_err()
            && waited.elapsed() < CLIENTS_GRACE
        {
            sleep(POLL);
        }
        Ok(())
    }

    /// Ends every process of the cluster, and returns when they are gone.
    pub fn stop(&self) -> Outcome {
        let layout = Layout::read(&self.folder).unwrap_or_default();
        let supervisor = || Presence::of(&self.folder.supervisor());
        supervisor().iter().try_for_each(supervisor_is_here)?;
        // The supervisor of an earlier release would kill the servers before they have saved anything.
        if supervisor().is_none_or(|it| !runs_this_program(&it)) {
            stop_servers(&self.folder, &layout);
        }
        if let Some(supervisor) = supervisor() {
            signal(supervisor.pid, Signal::TERM);
            signal(supervisor.pid, Signal::CONT);
            let limit = servers_stop_timeout(&layout) + SUPERVISOR_STOP_TIMEOUT;
            let mut waited = Stopwatch::for_limit(limit);
            while exists(supervisor.pid) && waited.elapsed() < limit {
                sleep(POLL);
            }
            if exists(supervisor.pid) {
                signal(supervisor.pid, Signal::KILL);
            }
        }
        // The Slurm jobs that have a copy's name are its original's.
        let is_copy = Home::read(&self.folder).original(&self.folder, &layout.name).is_some();
        sweep(&self.folder, &if is_copy { Layout::default() } else { layout.clone() })?;
        ballast::refill(&self.folder, &layout);
        Ok(())
    }
}

fn runs_this_program(process: &Presence) -> bool {
    let program_of = |pid: u32| fs::read_link(format!("/proc/{pid}/exe")).ok();
    program_of(process.pid) == program_of(std::process::id())
}

fn supervisor_is_here(supervisor: &Presence) -> Outcome {
    if supervisor.is_here() {
        return Ok(());
    }
    let place =
        if supervisor.machine == machine_name() { " in another container or pid namespace" } else { "" };
    Err(Failure::bad_input(format!(
        "this cluster was started on {}{place}; run the command there",
        supervisor.machine
    )))
}

/// A cluster that has been started.
pub struct Running {
    /// Where it lives.
    pub folder: Folder,
    /// What it consists of.
    pub layout: Layout,
    /// The supervisor's process, if this command started it and must reap it.
    supervisor: Option<Child>,
    /// This is the folder's first start, and no server has answered yet.
    pub(super) is_untried: bool,
    _owner: Option<Claim>,
}

impl Running {
    /// Fails if the supervisor that we started has ended.
    pub(super) fn check_supervisor(&mut self) -> Outcome {
        match self.supervisor.as_mut().map(Child::try_wait).transpose()?.flatten() {
            None => Ok(()),
            Some(status) if status.success() => Err(Failure::other("the cluster was stopped")),
            Some(status) => Err(Failure::other(format!(
                "the cluster's supervisor ended ({status}); {}",
                self.folder.log_tail("supervisor")
            ))),
        }
    }

    /// Whether another command has stopped the cluster that this one started.
    pub fn was_stopped(&mut self) -> bool {
        self.supervisor.as_mut().and_then(|it| it.try_wait().ok()?).is_some_and(|status| status.success())
    }

    /// Returns, with the reason, when the cluster that this command started ends.
    pub async fn lost(&mut self) -> Failure {
        loop {
            if let Err(failure) = self.check_supervisor() {
                return failure;
            }
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    }

    /// Stops the cluster, unless another has taken its place.
    pub fn stop(mut self, lock: &ClusterLock) -> Outcome {
        if self.check_supervisor().is_ok() || !presence::is_taken(&self.folder.supervisor()) {
            lock.stop()?;
            if self.is_untried {
                // Settings that never worked are not remembered for the next start.
                fs::remove_file(self.folder.layout())?;
            }
        }
        let _ = self.check_supervisor();
        Ok(())
    }
}
