//! A generation that has been interrupted, and whose trainer goes on with its group's lot until the next one needs the rest.
//!
//! Invariant: from the interruption on, it writes no file, reports nothing, and talks only within its group.

use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;
use trimtab_checkpoint::files::Peer;
use trimtab_protocol::Assignment;
use trimtab_train::OpenLot;

use crate::vitals::ComputeMeter;

/// What a generation shares with its process, so that its lot can outlive it. Cheap to clone.
#[derive(Clone, Default)]
pub(super) struct LotControl {
    pub open: OpenLot,
    pub interruption: CancellationToken,
    /// Says that its task has ended, and so has dropped the trainer.
    pub ended: CancellationToken,
    /// The next generation takes it over, so that its vitals show the lot's progress.
    pub meter: ComputeMeter,
}

/// Dropping it gives the lot up.
pub(super) struct WindingUp {
    pub control: LotControl,
    group: Vec<Peer>,
    pub task: AbortOnDropHandle<()>,
}

/// The hosts of this host's replica group.
pub(super) fn own_group(assignment: &Assignment) -> impl Iterator<Item = &Peer> {
    let groups = assignment.placement.parallelism.groups.iter();
    let ranks = groups.filter(|ranks| ranks.contains(&(assignment.rank as u32))).flatten();
    ranks.map(|&rank| &assignment.members[rank as usize])
}

impl WindingUp {
    pub fn begin(assignment: &Assignment, control: LotControl, task: AbortOnDropHandle<()>) -> Self {
        control.interruption.cancel();
        Self { control, group: own_group(assignment).cloned().collect(), task }
    }

    /// A lot counts only in a generation that has all of its hosts.
    pub fn is_of_use_to(&self, members: &[Peer]) -> bool {
        self.group.iter().all(|host| members.contains(host))
    }

    /// Returns when the group has finished the microbatches that it has begun.
    pub fn call_in(&self) -> impl Future<Output = ()> + use<> {
        self.control.open.call_in();
        let ended = self.control.ended.clone();
        async move { ended.cancelled().await }
    }
}
