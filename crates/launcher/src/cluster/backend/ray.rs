//! Runs hosts as Ray tasks. Ray's API is in Python, so one small Python driver submits them all.
//!
//! The driver ends when its standard input closes, and Ray then ends its tasks. Hosts on Ray therefore never
//! outlive the supervisor.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Write};
use std::path::Path;
use std::process::{ChildStdin, Command, Stdio};
use std::sync::mpsc::{self, Receiver, TryRecvError};

use super::Ending;
use crate::cluster::layout::find_program;
use crate::cluster::processes::Process;

fn driver() -> Command {
    // The Python that has Ray is the one installed beside the `ray` program.
    let beside_ray =
        find_program("ray").and_then(|ray| ray.canonicalize().ok()).map(|ray| ray.with_file_name("python3"));
    let mut python = Command::new(beside_ray.filter(|python| python.exists()).unwrap_or("python3".into()));
    python.args(["-c", include_str!("ray_driver.py")]);
    python
}

/// Prints the name of each machine that is up.
pub fn list_live_machines() -> Command {
    let mut driver = driver();
    driver.arg("machines");
    driver
}

/// A running driver.
pub struct Ray {
    requests: ChildStdin,
    endings: Receiver<(String, Option<i32>)>,
    running: BTreeSet<String>,
    is_gone: bool,
}

impl Ray {
    pub fn start(log: File) -> io::Result<Self> {
        let mut driver = driver().stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(log).spawn()?;
        let (requests, answers) = driver.stdin.take().zip(driver.stdout.take()).expect("both were piped");
        let (sender, endings) = mpsc::sync_channel(1024);
        std::thread::spawn(move || {
            let lines = BufReader::new(answers).lines().map_while(Result::ok);
            lines
                .filter_map(|line| serde_json::from_str(&line).ok())
                .try_for_each(|ending| sender.send(ending))
        });
        Ok(Self { requests, endings, running: BTreeSet::new(), is_gone: false })
    }

    /// Submits a host, to run on `machine` if one is named.
    pub fn run(
        &mut self,
        host: &Process,
        log: &Path,
        threads: usize,
        machine: Option<&str>,
    ) -> io::Result<()> {
        let request = serde_json::json!({ "id": host.id, "argv": host.argv, "log": log, "cpus": threads, "machine": machine });
        self.requests.write_all(format!("{request}\n").as_bytes())?;
        self.running.insert(host.id.clone());
        Ok(())
    }

    /// Kills the hosts. With a notice, each would wait for a leader until that has run out.
    pub fn stop(mut self) {
        let _ = self.requests.write_all(b"null\n");
    }

    /// The hosts that have ended since the last call: all of them, if the driver has.
    pub fn ended(&mut self) -> Vec<(String, Ending)> {
        let mut ended = Vec::new();
        loop {
            match self.endings.try_recv() {
                Ok((id, status)) => {
                    ended.extend(self.running.take(&id).map(|id| (id, Ending::of_status(status))))
                }
                Err(TryRecvError::Empty) => return ended,
                Err(TryRecvError::Disconnected) => {
                    self.is_gone = true;
                    ended.extend(
                        std::mem::take(&mut self.running).into_iter().map(|id| (id, Ending::Failed(1))),
                    );
                    return ended;
                }
            }
        }
    }

    pub fn is_gone(&self) -> bool {
        self.is_gone
    }
}
