//! A cluster from `trimtab cluster up`, found through its `cluster.json`, with one job that clients watch.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use rustix::process::Signal;
use serde::Deserialize;
use trimtab_job::JobSpec;

use super::clients::Clients;
use super::program::{Program, signal, stdout_of};
use crate::history::{Expected, Step, check};
use crate::nemesis::Witness;

/// Only a hang takes this long. The callers judge the times that they measure.
const PATIENCE: Duration = Duration::from_secs(600);

/// One process of `cluster.json`.
#[derive(Clone, Deserialize)]
pub struct Process {
    /// Its process id in the records.
    pub id: String,
    /// Its disk.
    pub dir: PathBuf,
    role: String,
    pid: u32,
    argv: Vec<String>,
}

impl Process {
    fn restart(&mut self, folder: &Path) -> anyhow::Result<Child> {
        let has_arguments =
            |pid| fs::read(format!("/proc/{pid}/cmdline")).is_ok_and(|arguments| !arguments.is_empty());
        wait_for("a killed process to end", || (!has_arguments(self.pid)).then_some(()))?;
        let log =
            fs::File::options().create(true).append(true).open(folder.join(format!("{}.log", self.id)))?;
        let child =
            Command::new(&self.argv[0]).args(&self.argv[1..]).stdout(Stdio::null()).stderr(log).spawn()?;
        self.pid = child.id();
        Ok(child)
    }
}

/// A running cluster that restarts nothing by itself. It is stopped when this is dropped.
pub struct Local {
    /// The program, pointed at this cluster.
    pub program: Program,
    /// Its hosts.
    pub hosts: Vec<Process>,
    servers: Vec<Process>,
    folder: PathBuf,
    restarted: Vec<Child>,
}

impl Local {
    /// Starts a cluster under `folder` that can run `spec`.
    pub fn up(trimtab: &Path, folder: &Path, spec: &JobSpec, hosts: usize) -> anyhow::Result<Self> {
        fs::create_dir_all(folder)?;
        let program = Program::for_dir(trimtab, &folder.join("cluster"));
        let mut up = program.command(&[
            "cluster",
            "up",
            "--no-restart",
            "--threads",
            "1",
            "--hosts",
            &hosts.to_string(),
        ]);
        stdout_of(up.arg("--data-root").arg(&spec.data.path))?;
        let mut local = Self {
            program,
            hosts: Vec::new(),
            servers: Vec::new(),
            folder: folder.into(),
            restarted: Vec::new(),
        };
        let mut listing: serde_json::Value =
            serde_json::from_slice(&fs::read(folder.join("cluster/cluster.json"))?)?;
        let processes: Vec<Process> = serde_json::from_value(listing["processes"].take())?;
        (local.hosts, local.servers) = processes.into_iter().partition(|process| process.role == "host");
        Ok(local)
    }

    /// Submits a job, and sets clients to watch it.
    pub fn submit(&self, spec: &JobSpec) -> anyhow::Result<Watched> {
        let witness = Witness::new(self.program.submit(spec, &self.folder)?, spec.steps);
        let shelves = self.hosts.iter().map(|host| host.dir.clone()).collect();
        let clients = Clients::start(self.program.clone(), witness.clone(), shelves);
        Ok(Watched { id: witness.job().to_string(), witness, clients, expected: Expected::of(spec) })
    }

    /// Signals a host.
    pub fn signal(&self, host: usize, which: Signal) {
        signal(self.hosts[host].pid, which);
    }

    /// Runs the `argv` of a host that was killed.
    pub fn restart(&mut self, host: usize) -> anyhow::Result<()> {
        self.restarted.push(self.hosts[host].restart(&self.folder)?);
        Ok(())
    }

    /// Kills the servers and starts them again, so that they have nothing in memory to answer from.
    pub fn restart_servers(&mut self) -> anyhow::Result<()> {
        for server in &mut self.servers {
            signal(server.pid, Signal::KILL);
            self.restarted.push(server.restart(&self.folder)?);
        }
        Ok(())
    }
}

impl Drop for Local {
    fn drop(&mut self) {
        for child in &mut self.restarted {
            let _ = child.kill().and_then(|()| child.wait());
        }
        if let Err(error) = stdout_of(&mut self.program.command(&["cluster", "down"])) {
            tracing::warn!("the cluster may still be running: {error:#}");
        }
    }
}

/// A job, and its clients.
pub struct Watched {
    /// The job's id.
    pub id: String,
    /// What the clients have seen.
    pub witness: Witness,
    clients: Clients,
    expected: Expected,
}

/// Polls until `find` has an answer.
pub fn wait_for<T>(what: &str, mut find: impl FnMut() -> Option<T>) -> anyhow::Result<T> {
    let began = Instant::now();
    loop {
        if let Some(found) = find() {
            return Ok(found);
        }
        ensure!(began.elapsed() < PATIENCE, "waited {PATIENCE:?} for {what}");
        sleep(Duration::from_millis(100));
    }
}

impl Watched {
    /// Waits until `count` steps that were saved after an instant had `hosts` hosts, and returns the first.
    pub fn await_steps(&self, after_s: f64, hosts: usize, count: usize) -> anyhow::Result<Step> {
        wait_for(&format!("{count} steps on {hosts} hosts"), || {
            let mut steps = self.witness.saved_after(after_s);
            steps.retain(|step| step.layers[0].host_load.len() == hosts);
            (steps.len() >= count).then(|| steps.swap_remove(0))
        })
    }

    /// Stops the job and checks its history, comparing it with what `clean_run` gives for its last step.
    pub fn judge(
        self,
        local: &Local,
        clean_run: impl FnOnce(u64) -> anyhow::Result<Option<Vec<Step>>>,
    ) -> anyhow::Result<Vec<Step>> {
        if !self.witness.has_seen_the_end() {
            stdout_of(&mut local.program.command(&["pause", &self.id]))?;
        }
        let last_step = self.clients.finish()?;
        let expected = Expected {
            last_step,
            clean_steps: clean_run(last_step).context("the clean run")?,
            ..self.expected
        };
        let violations = check(&self.witness.history(), &expected);
        ensure!(violations.is_empty(), "promises were broken: {violations:#?}");
        Ok(self.witness.saved_after(0.0))
    }
}
