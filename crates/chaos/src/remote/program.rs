//! Running the `trimtab` program as a user would.

use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, ensure};
use rustix::process::{Pid, Signal, kill_process};
use serde::de::DeserializeOwned;
use trimtab_checkpoint::JobId;
use trimtab_job::JobSpec;

use crate::history::{Dropped, Rerouted, Status, Step, parse_lines};

/// Seconds since 1970: the clock of `saved_at`.
pub fn now_s() -> f64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0.0, |elapsed| elapsed.as_secs_f64())
}

/// Sends a signal. A process that is gone needs none.
pub fn signal(pid: u32, signal: Signal) {
    if let Some(pid) = Pid::from_raw(pid as i32) {
        let _ = kill_process(pid, signal);
    }
}

/// Runs a command to its end, and returns what it printed.
fn stdout_of(command: &mut Command) -> anyhow::Result<String> {
    let output = command
        .stdin(Stdio::null())
        .output()
        .with_context(|| format!("cannot run {:?}", command.get_program()))?;
    let (arguments, complaint): (Vec<_>, _) =
        (command.get_args().collect(), String::from_utf8_lossy(&output.stderr));
    ensure!(output.status.success(), "{arguments:?}: {}: {complaint}", output.status);
    Ok(String::from_utf8(output.stdout)?)
}

/// The steps that a command prints, as they come. They end at the first line that is no record.
pub fn printed_steps(child: &mut Child) -> impl Iterator<Item = Step> + use<> {
    let lines = child.stdout.take().into_iter().flat_map(|stdout| BufReader::new(stdout).lines());
    lines.map_while(|line| serde_json::from_str(&line.ok()?).ok())
}

/// The path of the program. It finds its pool through this process's environment.
#[derive(Clone)]
pub struct Program(pub PathBuf);

impl Program {
    /// A command that prints JSON.
    pub fn command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(&self.0);
        command.args(arguments).arg("--json");
        command
    }

    /// Runs a command, and parses each line that it prints.
    pub fn lines<T: DeserializeOwned>(&self, arguments: &[&str]) -> anyhow::Result<Vec<T>> {
        parse_lines(&stdout_of(&mut self.command(arguments))?)
    }

    /// Queues a job, which is written to `file`, and returns its id.
    pub fn submit(&self, spec: &JobSpec, file: &Path) -> anyhow::Result<JobId> {
        std::fs::write(file, spec.to_toml())?;
        let answer: Vec<serde_json::Value> = self.lines(&["submit", &file.to_string_lossy(), "--no-wait"])?;
        Ok(answer
            .first()
            .and_then(|status| status["id"].as_str())
            .context("submit printed no id")?
            .parse()?)
    }

    /// `trimtab status`.
    pub fn status(&self, job: &str) -> anyhow::Result<Status> {
        self.lines(&["status", job])?.pop().context("status printed nothing")
    }

    /// `trimtab steps`.
    pub fn steps(&self, job: &str) -> anyhow::Result<Vec<Step>> {
        self.lines(&["steps", job])
    }

    /// `trimtab drops`, without the steps after `through_step`.
    pub fn drops(&self, job: &str, through_step: u64) -> anyhow::Result<Vec<Dropped>> {
        let mut dropped: Vec<Dropped> = self.lines(&["drops", job])?;
        dropped.retain(|dropped| dropped.step <= through_step);
        Ok(dropped)
    }

    /// The same for `trimtab drops --rerouted`.
    pub fn rerouted(&self, job: &str, through_step: u64) -> anyhow::Result<Vec<Rerouted>> {
        let mut rerouted: Vec<Rerouted> = self.lines(&["drops", job, "--rerouted"])?;
        rerouted.retain(|rerouted| rerouted.step <= through_step);
        Ok(rerouted)
    }
}
