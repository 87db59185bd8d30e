//! Clients that keep asking about one job through the public commands, and write down every answer.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;
use std::process::Stdio;
use std::sync::Arc;
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::process::Signal;
use trimtab_checkpoint::files::{File, FileId};

use super::program::{Program, now_s, printed_steps, signal};
use crate::history::Seen;
use crate::nemesis::Recorder;

const STATUS_PAUSE: Duration = Duration::from_millis(250);
const LISTING_PAUSE: Duration = Duration::from_secs(20);
/// Files of older steps are being collected, so a slower look at the disks may miss every whole step.
const GLANCE_MAX: Duration = Duration::from_millis(20);

/// One job's clients. They stop when this is dropped.
pub struct Clients(Arc<Shared>);

struct Shared {
    program: Program,
    job: String,
    recorder: Recorder,
    disks: Vec<PathBuf>,
    /// The pid of the running `steps --follow`, if any; `None` once the clients must stop.
    follower: Mutex<Option<u32>>,
}

impl Clients {
    /// Starts a follower, a poller of status and a lister. `disks` are the folders of the hosts' files.
    pub fn start(program: Program, recorder: Recorder, disks: Vec<PathBuf>) -> Self {
        let job = recorder.job().to_string();
        let shared = Arc::new(Shared { program, job, recorder, disks, follower: Mutex::new(Some(0)) });
        let repeat = |pause: Duration, ask: fn(&Shared, u64) -> anyhow::Result<()>| {
            let shared = shared.clone();
            thread::spawn(move || {
                for round in (0..).take_while(|_| shared.follower.lock().is_some()) {
                    if let Err(error) = ask(&shared, round) {
                        tracing::debug!("a client got no answer: {error:#}");
                    }
                    sleep(pause);
                }
            })
        };
        repeat(STATUS_PAUSE, Shared::follow);
        repeat(STATUS_PAUSE, |shared, _| shared.ask_status());
        repeat(LISTING_PAUSE, |shared, _| shared.list_steps().map(drop));
        Self(shared)
    }

    /// Stops the clients, then reads all the records and the whole drop log. Returns the newest step.
    pub fn finish(self) -> anyhow::Result<u64> {
        let shared = self.0.clone();
        drop(self);
        let through_step = shared.list_steps()?;
        let asked_at = now_s();
        let dropped = shared.program.drops(&shared.job, through_step)?;
        let rerouted = shared.program.rerouted(&shared.job, through_step)?;
        shared.recorder.record(
            "auditor",
            (asked_at, now_s()),
            Seen::Drops { through_step, dropped, rerouted },
        );
        Ok(through_step)
    }
}

impl Drop for Clients {
    fn drop(&mut self) {
        if let Some(pid) = self.0.follower.lock().take() {
            signal(pid, Signal::KILL);
        }
    }
}

impl Shared {
    fn ask_status(&self) -> anyhow::Result<()> {
        let asked_at = now_s();
        let status = self.program.status(&self.job)?;
        self.recorder.record("poller", (asked_at, now_s()), Seen::Status(status));
        Ok(())
    }

    fn list_steps(&self) -> anyhow::Result<u64> {
        let asked_at = now_s();
        let steps = self.program.steps(&self.job)?;
        let newest = steps.last().map_or(0, |step| step.step);
        self.recorder.record("lister", (asked_at, now_s()), Seen::Steps(steps));
        Ok(newest)
    }

    fn follow(&self, round: u64) -> anyhow::Result<()> {
        if self.recorder.has_seen_the_end() {
            return Ok(());
        }
        let (client, asked_at) = (format!("follower {round}"), now_s());
        let mut child = {
            let mut follower = self.follower.lock();
            let Some(pid) = follower.as_mut() else { return Ok(()) };
            let mut command = self.program.command(&["steps", &self.job, "--follow"]);
            let child = command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn()?;
            *pid = child.id();
            child
        };
        for step in printed_steps(&mut child) {
            if step.saved_at > asked_at {
                self.count_copies(step.step);
            }
            self.recorder.record(&client, (asked_at, now_s()), Seen::Followed(step));
        }
        self.follower.lock().iter_mut().for_each(|pid| *pid = 0);
        child.kill()?;
        child.wait()?;
        Ok(())
    }

    /// A file gets its name only once it is synced, so names are enough here. The simulator checks that they are.
    fn count_copies(&self, step: u64) {
        let names = |disk: &PathBuf| -> BTreeSet<String> {
            let entries = fs::read_dir(disk).into_iter().flatten().flatten();
            entries.filter_map(|entry| entry.file_name().into_string().ok()).collect()
        };
        let read = |id: &FileId| {
            self.disks
                .iter()
                .find_map(|disk| File::checked(id, fs::read(disk.join(id.to_string())).ok()?.into()))
        };
        loop {
            let began = Instant::now();
            let listings: Vec<_> = self.disks.iter().map(names).collect();
            let seen = self.recorder.count_copies(step, &listings, read);
            if began.elapsed() < GLANCE_MAX {
                return self.recorder.record("disks", (now_s(), now_s()), seen);
            }
        }
    }
}
