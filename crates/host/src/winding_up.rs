//! A generation that has been interrupted, and whose trainer goes on. A replica group does so until the next generation needs the
//! rest of its lot. A pass on whole layers runs to its end without the hosts that are out, and the next generation waits for it.
//!
//! Invariant: from the interruption on, it writes no file and reports nothing but findings. What else goes wrong is the next
//! generation's fault.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::SetOnce;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;
use trimtab_checkpoint::files::Peer;
use trimtab_protocol::{Assignment, Fault, Role};
use trimtab_train::{Charge, OpenLot};

use crate::faults::link_fault;
use crate::leader_link::Reporter;
use crate::roll_call::{Answer, Verdict};
use crate::vitals::ComputeMeter;

/// A host may close its links before a slower one has heard that the pass is complete. The leader sees for itself if one has died.
const LAST_WORD_AWAITED_FOR: Duration = Duration::from_secs(2);
const PROGRESS_POLL: Duration = Duration::from_millis(100);

/// What a generation shares with its process, so that its lot can outlive it. Cheap to clone.
#[derive(Clone, Default)]
pub(super) struct LotControl {
    pub open: OpenLot,
    pub interruption: CancellationToken,
    /// Says that this host has been told to hand in its sums.
    pub has_notice: CancellationToken,
    /// Says that its task has dropped the trainer, by ending or by giving the generation up.
    pub ended: CancellationToken,
    /// Set once the trainer is gone, with its fault if it had one.
    pub outcome: Arc<SetOnce<Option<Fault>>>,
    /// The next generation takes it over, so that its vitals show the lot's progress.
    pub meter: ComputeMeter,
}

impl LotControl {
    /// Whether a trainer has work to go on with. One that was dropped runs until its next await, and may open a lot meanwhile.
    pub fn can_go_on(&self) -> bool {
        self.open.is_open() && !self.ended.is_cancelled()
    }

    /// Runs the trainer, and notes how that has ended.
    pub async fn attend(
        self,
        training: impl Future<Output = Result<(), Fault>>,
        reporter: Reporter,
    ) -> Result<(), Fault> {
        struct Cancelled<'a>(&'a SetOnce<Option<Fault>>);
        impl Drop for Cancelled<'_> {
            fn drop(&mut self) {
                let _ = self.0.set(None);
            }
        }
        let _unless_it_ends = Cancelled(&self.outcome);
        let Err(fault) = training.await else { return Ok(()) };
        reporter.report_finding(&fault).await;
        let _ = self.outcome.set(Some(fault.clone()));
        Err(fault)
    }
}

/// Dropping it gives the lot up.
pub(super) struct WindingUp {
    pub control: LotControl,
    pub role: Role,
    /// The ranks without which its pass goes on.
    out: BTreeSet<usize>,
    /// See [`Assignment::findings`].
    findings: u32,
    pub task: AbortOnDropHandle<()>,
    /// What later generations have loaded beside it.
    pub loaded: Vec<Charge>,
}

/// The hosts of this host's replica group.
pub(super) fn own_group(role: &Role) -> impl Iterator<Item = &Peer> {
    let groups = role.placement.parallelism.groups.iter();
    let ranks = groups.filter(|ranks| ranks.contains(&(role.rank as u32))).flatten();
    ranks.map(|&rank| &role.members[rank as usize])
}

impl WindingUp {
    pub fn begin(assignment: &Assignment, control: LotControl, task: AbortOnDropHandle<()>) -> Self {
        control.interruption.cancel();
        Self {
            control,
            role: assignment.role.clone(),
            out: BTreeSet::new(),
            findings: assignment.findings,
            task,
            loaded: Vec::new(),
        }
    }

    pub fn has_whole_layers(&self) -> bool {
        self.role.placement.parallelism.has_whole_layers()
    }

    /// A group's lot counts only in a generation that has all of its hosts, and a pass only if it is of the next step.
    pub fn is_of_use_to(&self, next: &Assignment) -> bool {
        self.findings == next.findings
            && match self.has_whole_layers() {
                true => {
                    self.control.open.step().is_none_or(|step| step == next.saved_step + 1)
                        && next.calls_the_roll()
                }
                false => {
                    !next.placement.parallelism.has_whole_layers()
                        && own_group(&self.role).all(|host| next.members.contains(host))
                }
            }
    }

    pub fn answer(&self, next: &Assignment) -> Option<Answer> {
        (self.has_whole_layers() && self.control.open.is_open() && self.is_of_use_to(next)).then(|| Answer {
            mesh_id: self.role.mesh_id,
            size: self.role.members.len(),
            rank: self.role.rank,
            out: self.out.clone(),
            broken_links: self.control.open.broken_links(),
            is_complete: self.control.open.is_complete(),
        })
    }

    /// Has its pass go on without those who are out, or ends it. Returns the pass in the first case.
    pub fn obey(&mut self, verdict: Option<&Verdict>) -> Option<Pass> {
        let Role { mesh_id, rank, members, .. } = &self.role;
        let Some(Verdict { out, .. }) = verdict.filter(|it| it.mesh_id == *mesh_id && !it.out.contains(rank))
        else {
            self.task.abort();
            return None;
        };
        self.out.extend(out);
        self.control.open.leave_out(&Vec::from_iter(self.out.iter().copied()));
        Some(Pass { control: self.control.clone(), members: members.clone() })
    }

    /// Returns when the group has finished the microbatches that it has begun.
    pub fn call_in(&self) -> impl Future<Output = ()> + use<> {
        self.control.open.call_in();
        let ended = self.control.ended.clone();
        async move { ended.cancelled().await }
    }
}

/// An earlier generation's pass that a generation waits for.
pub(super) struct Pass {
    control: LotControl,
    members: Arc<[Peer]>,
}

impl Pass {
    /// Fails if a link to a host that is not out has failed, so that another generation takes another roll call.
    pub async fn end(&self) -> Result<(), Fault> {
        let LotControl { open, outcome, .. } = &self.control;
        let failure = async {
            loop {
                let error = open.cut_off().await;
                tokio::time::sleep(LAST_WORD_AWAITED_FOR).await;
                if !open.broken_links().is_empty() {
                    return error;
                }
            }
        };
        tokio::select! {
            biased;
            outcome = outcome.wait() => match outcome {
                // A pass that has been wound up ends in this way, whether or not it is complete.
                None | Some(Fault::Closed(_) | Fault::Cut(_)) => Ok(()),
                Some(fault) => Err(fault.clone()),
            },
            error = failure => Err(link_fault(&self.members, &error)),
        }
    }

    /// Completes when this host's trainer is gone, for whatever reason.
    pub async fn left(&self) {
        self.control.outcome.wait().await;
    }

    /// Completes once this host's experts have processed tokens again, here or on another replica, or have no more to process.
    pub async fn serves(&self) {
        let LotControl { open, meter, .. } = &self.control;
        let (before, times_served) = (meter.progress(), open.times_served());
        while open.is_open()
            && open.times_served() == times_served
            && meter.progress().parts_done == before.parts_done
            && before.parts_done < before.parts
        {
            tokio::time::sleep(PROGRESS_POLL).await;
        }
    }
}
