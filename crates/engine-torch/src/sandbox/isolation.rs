//! Starts a job's Python processes, and holds them to their limits.
//!
//! Invariants, with or without isolation:
//! - A process inherits no descriptor and no environment variable but those named here or by the caller.
//! - If the processes of one sandbox pass a limit together, all of them are killed.

use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use command_fds::{CommandFdExt, FdMapping};
use parking_lot::Mutex;
use tempfile::TempDir;

use crate::sandbox::bubblewrap::{self, CODE_FOLDER, FIRST_DESCRIPTOR, SUPPORT_FOLDER};
use crate::sandbox::frozen::FrozenWatch;
use crate::sandbox::process::Shared;
use crate::sandbox::usage::Meter;
use crate::sandbox::{Cause, Environment, Limits, Process};
use trimtab_model::torch::{Code, Files, write_files};

/// In this time one thread can touch about 200 MB.
const POLL: Duration = Duration::from_millis(100);
const TRIAL_TIMEOUT: Duration = Duration::from_secs(60);

/// Why a job's code cannot be run on this machine.
#[derive(Debug, thiserror::Error)]
pub enum SandboxError {
    /// The interpreter does not run.
    #[error("cannot run {}: {}", .0.display(), .1)]
    Python(PathBuf, String),
    /// Processes cannot be isolated here.
    #[error("{0}")]
    NoIsolation(String),
    /// The operating system refused something.
    #[error("cannot start the model's process: {0}")]
    Io(#[from] std::io::Error),
}

/// How a job's processes are kept from the rest of the machine.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Isolation {
    /// By this `bwrap` program.
    Bubblewrap(PathBuf),
    /// They are not. The code can do whatever this process can, so it must be trusted.
    None,
}

impl Isolation {
    /// Bubblewrap, if this machine lets it make namespaces. This takes a few milliseconds, and needs no Python.
    pub fn find_bubblewrap() -> Result<Self, SandboxError> {
        let path = std::env::var_os("PATH").unwrap_or_default();
        let bwrap =
            std::env::split_paths(&path).map(|folder| folder.join("bwrap")).find(|bwrap| bwrap.is_file());
        let missing = || SandboxError::NoIsolation("`bwrap` is not on PATH; install bubblewrap".into());
        let bwrap = std::path::absolute(bwrap.ok_or_else(missing)?)?;
        let output = bubblewrap::trial(&bwrap).output()?;
        match output.status.success() {
            true => Ok(Self::Bubblewrap(bwrap)),
            false => Err(does_not_work(String::from_utf8_lossy(&output.stderr).trim())),
        }
    }

    /// Bubblewrap, once it has been seen to run `environment` on this machine.
    pub fn bubblewrap(environment: &Environment) -> Result<Self, SandboxError> {
        let isolation = Self::find_bubblewrap()?;
        let code = Code::from_files(&Files::new()).expect("no files are within every limit");
        let contents = Contents { code, support: Vec::new() };
        let limits = Limits { memory_bytes: 1 << 30, cores: 1 };
        let sandbox = Sandbox::new(environment.clone(), isolation.clone(), contents, limits)?;
        match sandbox.spawn(&["-c", ""], &[], Vec::new())?.ending(TRIAL_TIMEOUT) {
            Some(ending) if ending.cause == Cause::Exited(0) => Ok(isolation),
            Some(ending) => Err(does_not_work(
                &ending.output.lines().last().map_or_else(|| ending.to_string(), str::to_owned),
            )),
            None => Err(SandboxError::NoIsolation("bubblewrap does not return".into())),
        }
    }
}

fn does_not_work(why: &str) -> SandboxError {
    SandboxError::NoIsolation(format!("bubblewrap does not work here: {why}"))
}

/// The files that a sandbox holds beside its environment.
#[derive(Clone, Debug)]
pub struct Contents {
    /// The job's code. Its folder is the working directory, and `$TRIMTAB_CODE`. It is not on the import path.
    pub code: Code,
    /// Our own modules, by relative path. They are first on the import path.
    pub support: Vec<(String, Vec<u8>)>,
}

/// Starts the processes of one job on one host. Each has a sandbox and a `/tmp` of its own, and they share the limits.
#[derive(Debug)]
pub struct Sandbox {
    environment: Environment,
    code: Files,
    support: Files,
    limits: Limits,
    place: Place,
    watch: Arc<Mutex<Watch>>,
}

#[derive(Debug)]
enum Place {
    Bubblewrap(PathBuf),
    /// The files are in this private folder, laid out as they would be in a sandbox.
    Folder(TempDir),
}

#[derive(Debug, Default)]
struct Watch {
    processes: Vec<Weak<Shared>>,
    has_thread: bool,
    is_closed: bool,
    /// What the host itself holds of the memory that the job may use.
    host_bytes: Option<fn() -> u64>,
}

impl Sandbox {
    /// Starts no process yet.
    pub fn new(
        environment: Environment,
        isolation: Isolation,
        contents: Contents,
        limits: Limits,
    ) -> Result<Self, SandboxError> {
        let (code, support) = (contents.code.files(), contents.support.into_iter().collect());
        let place = match isolation {
            Isolation::Bubblewrap(bwrap) => Place::Bubblewrap(bwrap),
            Isolation::None => {
                let private = std::os::unix::fs::PermissionsExt::from_mode(0o700);
                let root = tempfile::Builder::new().prefix("trimtab-job-").permissions(private).tempdir()?;
                for (folder, files) in
                    [(CODE_FOLDER, &code), (SUPPORT_FOLDER, &support), ("/tmp", &Files::new())]
                {
                    write_files(files, &root.path().join(&folder[1..]))?;
                }
                Place::Folder(root)
            }
        };
        Ok(Self { environment, code, support, limits, place, watch: Arc::default() })
    }

    /// Counts what `host_bytes` returns toward the limit on memory too.
    pub fn share_memory_with(&self, host_bytes: fn() -> u64) {
        self.watch.lock().host_bytes = Some(host_bytes);
    }

    /// Kills its processes, and any that it is asked to start later.
    pub fn close(&self) {
        let mut watch = self.watch.lock();
        watch.is_closed = true;
        watch.processes.iter().filter_map(Weak::upgrade).for_each(|process| process.kill(None));
        // A thread that hangs may keep the sandbox from being dropped before the job's process exits.
        if let Place::Folder(root) = &self.place {
            let _ = std::fs::remove_dir_all(root.path());
        }
    }

    /// What its processes may use.
    pub fn limits(&self) -> Limits {
        self.limits
    }

    /// Runs the environment's Python with `arguments`. `descriptors` become its descriptors 3, 4 and so on.
    pub fn spawn(
        &self,
        arguments: &[&str],
        variables: &[(&str, &str)],
        mut descriptors: Vec<OwnedFd>,
    ) -> Result<Process, SandboxError> {
        let (python, kept_descriptors) =
            (self.environment.python(), FIRST_DESCRIPTOR as usize + descriptors.len());
        let (mut command, root, user, parent) = match &self.place {
            Place::Bubblewrap(bwrap) => {
                let folders = [(CODE_FOLDER, &self.code), (SUPPORT_FOLDER, &self.support)];
                let mut command =
                    bubblewrap::command(bwrap, &self.environment, folders, &self.limits, &mut descriptors)?;
                command.arg(python).current_dir("/");
                (command, Path::new("/"), bubblewrap::user_to_become().unwrap_or(0), 0)
            }
            Place::Folder(root) => {
                let mut command = Command::new(python);
                command.current_dir(root.path().join(&CODE_FOLDER[1..]));
                (command, root.path(), 0, std::process::id())
            }
        };
        command.args(["-I", "-S", "-c", include_str!("enter.py")]);
        command.args(
            [user as usize, parent as usize, kept_descriptors, self.limits.tasks_max()]
                .map(|n| n.to_string()),
        );
        command.arg(python).args(arguments);
        self.set_variables(&mut command, root);
        command.envs(variables.iter().copied());
        let map = |(parent_fd, child_fd)| FdMapping { parent_fd, child_fd };
        let mappings = descriptors.into_iter().zip(FIRST_DESCRIPTOR..).map(map).collect();
        command.fd_mappings(mappings).expect("each descriptor has its own number");
        let process = Process::spawn(command)?;
        self.watch(&process)?;
        Ok(process)
    }

    fn set_variables(&self, command: &mut Command, root: &Path) {
        let programs = self.environment.python().parent().unwrap_or(root).display();
        command.env_clear().env("PATH", format!("{programs}:/usr/bin:/bin:/usr/sbin:/sbin"));
        // Caches, such as that of `torch.compile`, go under these two, where no other job can poison them.
        let folders = [
            ("HOME", "/tmp"),
            ("TMPDIR", "/tmp"),
            ("TRIMTAB_CODE", CODE_FOLDER),
            ("PYTHONPATH", SUPPORT_FOLDER),
        ];
        command.envs(folders.map(|(name, folder)| (name, root.join(&folder[1..]))));
        command.envs([
            ("USER", "job"),
            ("LANG", "C.UTF-8"),
            ("PYTHONHASHSEED", "0"),
            ("HF_HUB_OFFLINE", "1"),
        ]);
        command.env("PYTHONUSERBASE", &self.environment.user_base);
        let flags = ["DONTWRITEBYTECODE", "FAULTHANDLER", "SAFEPATH", "UNBUFFERED"];
        command.envs(flags.map(|flag| (format!("PYTHON{flag}"), "1")));
    }

    fn watch(&self, process: &Process) -> std::io::Result<()> {
        let mut watch = self.watch.lock();
        if watch.is_closed {
            return Err(std::io::Error::other("the job has been stopped"));
        }
        watch.processes.push(Arc::downgrade(&process.0));
        if !watch.has_thread {
            let (shared, limits) = (self.watch.clone(), self.limits);
            std::thread::Builder::new().name("job-limits".into()).spawn(move || enforce(&shared, &limits))?;
            watch.has_thread = true;
        }
        Ok(())
    }
}

/// Runs for as long as the sandbox has a process.
fn enforce(watch: &Mutex<Watch>, limits: &Limits) {
    let (mut meter, mut polled_at) = (Meter::default(), Instant::now());
    let mut frozen = FrozenWatch::default();
    loop {
        std::thread::sleep(POLL);
        let processes: Vec<Arc<Shared>> = {
            let mut watch = watch.lock();
            watch
                .processes
                .retain(|process| process.upgrade().is_some_and(|process| process.pid().is_some()));
            if watch.processes.is_empty() {
                watch.has_thread = false;
                return;
            }
            watch.processes.iter().filter_map(Weak::upgrade).collect()
        };
        let pids: Vec<u32> = processes.iter().filter_map(|process| process.pid()).collect();
        let elapsed = std::mem::replace(&mut polled_at, Instant::now()).elapsed();
        let host_bytes = watch.lock().host_bytes.map_or(0, |host_bytes| host_bytes());
        if let Err(what) = meter.check(&pids, host_bytes, elapsed, limits) {
            processes.iter().for_each(|process| process.kill(Some(Cause::OverLimit(what.clone()))));
            meter = Meter::default();
        }
        if frozen.is_frozen(&pids) {
            processes.iter().for_each(|process| process.kill(Some(Cause::Frozen)));
        }
    }
}
