//! Everything that a leader's state can ask to have done.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use trimtab_checkpoint::{HostId, JobId};
use trimtab_job::SelfTest;
use trimtab_protocol as protocol;
use trimtab_protocol::{Fault, Report};

use crate::state::health::{CapacityTest, Case, DiskTest, LinkTest, LoadingTest};
use crate::state::jobs::draft::Draft;
use crate::state::jobs::generation::Generation;
use crate::state::jobs::hung_data::Occasion;

/// What follows from an event. [`super::Term::handle`] carries it out.
pub(crate) enum Order {
    /// Send this to a host, if it is connected.
    Tell(HostId, protocol::Order),
    /// Pass a report to the driver of the generation that this host is in.
    Relay(HostId, Report),
    /// Wake everything that acts on the state, and everyone who watches it.
    Announce,
    /// Wake only the clients that watch it.
    ShowProgress,
    /// Ask the repairer for a pass soon.
    Repair,
    /// Write what the next leader inherits at once.
    WriteHandover,
    Start(Task),
    /// For the driver that sent the event.
    Next(Duty),
}

/// Work that goes on beside all other work, and sends events of its own.
pub(crate) enum Task {
    /// Form generations for a job for as long as it has hosts, after these duties.
    Drive(JobId, Vec<Duty>),
    PlanSuccessor(Arc<Draft>),
    /// Tell this rank 0, which waits so long at most, when the saved step has its copies again.
    Release(protocol::GenerationId, HostId, Duration),
    /// Copy the files that would go with the hosts that have a notice.
    HandOver,
    /// Probe the links of the hosts that are to join a job.
    ProbeJoining(JobId),
    /// Find out whether a job's data can be read on a host.
    ProbeData(JobId, HostId, Occasion),
    /// Ask a host for a job's files until it lists them.
    ProbeDisk(JobId, HostId),
    /// Test slow hosts until they can be taken back.
    Checkups(Case),
    /// Find out whether the link of one of a job's hosts is narrow.
    TestLink(LinkTest),
    /// Find out what a sound link can carry.
    TestCapacity(CapacityTest),
    /// Find out whether idle hosts have much faster disks than a job's own.
    TestDisks(DiskTest),
    /// Find out whether a host that is loading a job's own model has a slow processor.
    TestLoading(LoadingTest),
}

/// Work that a job's driver must finish before it forms another generation.
pub(crate) enum Duty {
    /// Commit this generation's steps until something ends it.
    Watch(Generation),
    PublishRegister,
    /// Probe every pair of the job's hosts, since these links failed. The rest is for [`super::Event::Investigated`].
    Investigate(Vec<(HostId, HostId)>, Vec<(HostId, Fault)>, Instant),
    /// A slow host explains these failed links, but links between the other hosts may be dead too.
    ProbeTheRest(Vec<(HostId, HostId)>),
    /// Hold all hosts to this self-test from now on.
    SetReference(SelfTest),
    /// The step before a wrong result may be durable and not yet committed. Unless it is fenced off, the next generation
    /// adopts it.
    /// The `accused` hosts are added to its marks.
    DiscardUncommittedStep {
        accused: std::collections::BTreeSet<HostId>,
    },
    /// The job cannot go on, for this reason.
    Fail(String),
}
