//! Plans a successor: its placement, and which chunks each host gives and takes. No I/O.

use std::collections::BTreeMap;
use std::sync::Arc;

use trimtab_checkpoint::HostId;
use trimtab_job::placement::SavePlan;
use trimtab_job::{DataRoots, Job, SelfTest};
use trimtab_protocol::{GenerationId, HostInfo, LastRank, Move, Preparation, Role, Trade};

use crate::state::jobs::assign::{host_shapes, mesh_id, placement};
use crate::state::jobs::relays::{Moves, RELAYS_SINCE_PROTOCOL, through_relays};

/// A successor's hosts, each with what it did last.
pub(crate) struct Draft {
    pub predecessor: GenerationId,
    /// Counts that generation's drafts.
    pub serial: u32,
    pub job: Arc<Job>,
    pub saved_step: u64,
    pub reference: Option<SelfTest>,
    /// By rank.
    pub members: Vec<(HostInfo, Option<LastRank>)>,
    pub leavers: Vec<(HostInfo, Option<LastRank>)>,
    /// Of both kinds of host.
    pub sessions: BTreeMap<HostId, u64>,
    pub ranks_on_probation: Vec<usize>,
    /// That of all its hosts.
    pub protocol: u32,
}

impl Draft {
    /// The hosts of both generations, by their ranks in the trade.
    pub fn parties(&self) -> impl Iterator<Item = &(HostInfo, Option<LastRank>)> {
        self.members.iter().chain(&self.leavers)
    }

    /// One for each party. This may take long.
    pub fn preparations(&self, term: u128, data_roots: &DataRoots) -> Vec<Preparation> {
        let Self { predecessor, serial, job, .. } = self;
        let [mesh_id, trade_id] =
            ["successor", "trade"].map(|kind| mesh_id(term, format_args!("{predecessor:?} {kind} {serial}")));
        let trainers = Vec::from_iter(self.members.iter().map(|(info, last)| (info, last.as_ref())));
        let plan = if trainers.iter().any(|(info, _)| info.is_spot) {
            SavePlan::on_spot_hosts
        } else {
            SavePlan::new
        };
        let first = Role {
            mesh_id,
            job: job.clone(),
            data_roots: data_roots.clone(),
            members: trainers.iter().map(|(info, _)| info.peer.clone()).collect(),
            placement: placement(
                &job.to_plan_after(self.saved_step).for_hosts_of(self.protocol),
                &predecessor.job,
                &trainers,
                &[],
            ),
            rank: 0,
            logs_gradients: plan(job, trainers.len()).has_log(),
            confirm_step: None,
            ranks_on_probation: self.ranks_on_probation.clone(),
            reference: self.reference.clone(),
        };
        let parties = Vec::from_iter(
            self.parties()
                .map(|(info, last)| (&info.peer, last.as_ref().filter(|it| it.generation == *predecessor))),
        );
        let prepare = |rank: usize| Preparation {
            predecessor: predecessor.clone(),
            is_newcomer: parties[rank].1.is_none(),
            mesh_id,
            role: (rank < trainers.len()).then(|| Role { rank, ..first.clone() }),
            trade: Trade { mesh_id: trade_id, rank, gives: Vec::new(), takes: Vec::new() },
        };
        let mut preparations = Vec::from_iter((0..parties.len()).map(prepare));
        let mut moves = Moves::new();
        for (from, (_, last)) in parties.iter().enumerate() {
            for &chunk in last.iter().flat_map(|last| &last.owned_chunks) {
                moves.entry((from, first.placement.owners[chunk as usize] as usize)).or_default().push(chunk);
            }
        }
        moves.retain(|(from, to), _| from != to);
        let shapes = host_shapes(self.parties().map(|(info, _)| info));
        let mut relays = Vec::from_iter(
            (0..trainers.len())
                .filter(|&it| self.protocol >= RELAYS_SINCE_PROTOCOL && parties[it].1.is_some()),
        );
        // The last step's copies are about to fill the stable hosts' links.
        relays.sort_by_key(|&rank| !shapes[rank].is_spot);
        let machines = Vec::from_iter(shapes.iter().map(|shape| shape.machine));
        for ((from, to), chunks) in through_relays(moves, &machines, &relays) {
            let with = |rank: usize| Move { rank, peer: parties[rank].0.clone(), chunks: chunks.clone() };
            preparations[from].trade.gives.push(with(to));
            preparations[to].trade.takes.push(with(from));
        }
        preparations
    }
}
