//! What hosts measure of themselves, so that the leader can tell where a job's time goes.
//!
//! Every chain of waiting ends at a processor, a disk, a link, or a process that does not run. Hosts measure those four
//! ends and judge nothing, because only a comparison with other hosts says what is slow.
//!
//! Invariant: a measurement covers the time since the one before, and has a fixed size however large the job is.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use trimtab_checkpoint::HostId;
use trimtab_net::{Since, Traffic};

use crate::{GenerationId, Report};

/// How often each host of a generation sends its [`Vitals`].
pub const VITALS_EVERY: Duration = Duration::from_secs(1);

/// How much a disk or a set of threads was used.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Usage {
    /// The time for which at least one call was under way.
    pub busy: Duration,
    /// The time of all calls added up, with what has passed of those that are still under way.
    pub total: Duration,
    pub finished_calls: u64,
}

/// A host's heartbeat.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Pulse {
    pub elapsed: Duration,
    /// How late its timer was, which is how long the process did not get to run.
    pub stopped: Duration,
    pub disk: Usage,
    /// How long its latest sync took, however long ago, or the oldest one under way if that has taken longer.
    pub sync: Duration,
    /// What it offers jobs now. That is less than it said at first while a killed process cannot end.
    pub memory_bytes: u64,
    #[serde(with = "Since::<16>")]
    pub traffic: Traffic,
}

/// How a host's work for a generation goes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Vitals {
    pub elapsed: Duration,
    /// As in [`Pulse`], for the process that does the work.
    pub stopped: Duration,
    /// The compute threads' tasks, and the polls of the step.
    pub compute: Usage,
    /// The processor time of those threads. A job's own code runs in other processes.
    pub processor: Duration,
    /// That process's own use of the disk, which the host's [`Pulse`] does not see.
    pub disk: Usage,
    /// Whether a poll, which is where data is read, has lasted all this time and no thread has woken. A thread that
    /// waits for a job's own code does wake.
    pub is_poll_blocked: bool,
    /// Whether it waits for its Python to say what is installed, which takes a fraction of a second on a healthy host.
    pub is_starting_python: bool,
    /// Whether it builds or tests a job's own model.
    pub is_building_model: bool,
    /// Whether its requests for other hosts' files have advanced, if only by a part of one file.
    pub has_heard_files: bool,
    pub progress: trimtab_job::StepProgress,
    /// Round trips to a few other ranks, over the links that the job uses.
    pub round_trips: Vec<(usize, Duration)>,
    /// Its writes to the few hosts that keep its copies without training the job, and so have no such links.
    pub outside_writes: Vec<(HostId, Usage)>,
    /// That process's own, which the host's [`Pulse`] does not count.
    #[serde(with = "Since::<16>")]
    pub traffic: Traffic,
    /// As in [`Pulse`], for that process's own syncs.
    #[serde(with = "Since::<18>")]
    pub sync: Duration,
}

/// From a host to the leader.
#[derive(Debug, Serialize, Deserialize)]
pub enum FromHost {
    Pulse(Pulse),
    Report(GenerationId, Report),
    /// It has been given notice, and may be killed after this time.
    Leaving(Duration),
    /// It asks for [`Order::Ready`](crate::Order::Ready). Not for a leader before protocol 16.
    AwaitsRepair,
}

/// What a host says when it has killed a job's process for its silence.
pub const PROCESS_IS_FROZEN: &str = "the job's process is frozen, or gets no processor time";

/// What is said of a host that has been starting Python for long.
pub const PYTHON_IS_BLOCKED: &str =
    "Python is blocked, probably on the file system that it is installed on, and has not started";
