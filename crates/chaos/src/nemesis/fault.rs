//! The catalogue of faults: what each one does, and how it is undone.
//!
//! No fault destroys the last copy of anything that was once safe, since no system could survive that.

use serde::{Deserialize, Serialize};
use trimtab_checkpoint::sabotage::TamperSite;

use super::testbed::{Defect, Disruption, Files, Node, Order, Phase, Testbed, Trigger};
use super::{Ailment, Nemesis, Remedy};

/// Longer than any recovery, so a phase that does not come by then means that the job is not running.
const TRIGGER_LIMIT_MS: u64 = 30_000;
const FLAPS: usize = 6;
/// Only this host ever computes wrongly, so that the others can outvote it.
const WRONG_HOST: Node = 1;

/// Something that goes wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Fault {
    /// `kill -9` of a process as it enters a phase. In a commit the victim is rank 0 or the coordinator; for a
    /// recovery, another host is killed first.
    KillIn(Phase),
    /// `kill -9` of the leading server at any moment.
    KillLeader,
    /// `kill -9` of every process.
    KillAll,
    /// A host goes dark while it writes.
    HostLosesPower,
    /// Every machine goes dark.
    AllLosePower,
    /// A host is killed and restarted again and again.
    HostFlaps,
    /// A host is frozen in the middle of an exchange.
    HostFrozen,
    /// The coordinator is frozen as it commits, and wakes late.
    CoordinatorFrozen,
    /// A host is cut off, both ways.
    HostIsolated,
    /// A host sends but hears nothing, or the reverse.
    HostIsolatedOneWay,
    /// The leading server is cut off, both ways.
    LeaderIsolated,
    /// All the machines are split into two sides.
    Split,
    /// One healthy host cannot send to another.
    LinkCutOneWay,
    /// A host cannot send to the leading server, or the reverse, and nothing else is cut.
    LeaderLinkCutOneWay,
    /// A host is cut off, and comes back unable to reach two others.
    HostReturnsWithDeadLinks,
    /// Three links between healthy hosts die at once.
    SeveralLinksCut,
    /// One member of the store is killed.
    StoreMemberKilled,
    /// One member of the store comes back with an empty disk.
    StoreMemberWiped,
    /// One member of the store comes back with an old disk.
    StoreMemberOld,
    /// Most members of the store are stopped.
    QuorumLost,
    /// A commit takes effect, and its answer never comes.
    CommitUnanswered,
    /// The whole store comes back empty.
    StoreLost,
    /// The whole store comes back as it was some steps ago.
    StoreRolledBack,
    /// A host's disk is emptied.
    DiskWiped,
    /// A host's disk goes back to what it held some steps ago.
    DiskOld,
    /// Files on a host's disk are flipped or cut short.
    DiskCorrupt,
    /// A host's disk fills up.
    DiskFull,
    /// As many disks as `save.copies` allows are destroyed at once, or else a whole rack's.
    DisksDestroyed,
    /// Every copy of a shard is taken away, and later given back.
    AllCopiesAway,
    /// The store is lost or rolled back while a host is dead.
    StoreErasedAndHostDead,
    /// The job is paused; then the store is rolled back to before that, while the hosts that have its submission are dead.
    StoreForgetsAPause,
    /// The leader is frozen while another takes over, and wakes to a store that has gone back to its own lease.
    StoreForgetsALeader,
    /// The job's owner pauses it.
    JobPaused,
    /// A host is drained, and then taken away with its disk.
    HostDrained,
    /// A bit flips in a host's weights, or in the copy of them that waits to be saved.
    MemoryBitFlips,
    /// A host gets every unit wrong.
    HostComputesWrongly,
    /// Likewise, with values that are not finite.
    HostComputesNan,
    /// Each sync of a host's disk takes one second, or eight.
    SlowDisk,
    /// Reads from a host's disk hang.
    SlowReads,
    /// A host's link is capped far below what the job needs.
    SlowNarrowLink,
    /// All that a host sends is delayed.
    SlowDelayedLink,
    /// A host loses a fifth of the packets that are sent to it.
    SlowLossyLink,
    /// A host computes twenty times more slowly.
    SlowProcessor,
    /// A host is stopped most of the time, and never for long enough to be dropped.
    SlowStutteringHost,
    /// Likewise the leading server.
    SlowStutteringLeader,
    /// Nothing reads the leading server's log.
    SlowLog,
    /// A host gets SIGTERM, and is started again later.
    HostGetsNotice,
    /// One, some or all spot hosts vanish with their disks, and never return.
    SpotHostsVanish,
    /// The same, before a notice has run out.
    NoticeEndsEarly,
    /// The leader stops with a write on its way, which reaches the store after another server has taken over.
    WriteOutlivesItsLeader,
    /// Two or three hosts are killed or frozen within one pass, at once or one after another.
    BurstInAPass,
}

impl Fault {
    /// Faults of memory and arithmetic. They are listed apart, since a longer [`Self::ALL`] changes every seed's scenario.
    pub const HARDWARE: [Self; 3] = [Self::MemoryBitFlips, Self::HostComputesWrongly, Self::HostComputesNan];

    /// Every other fault.
    pub const ALL: [Self; 38] = [
        Self::KillIn(Phase::Counts),
        Self::KillIn(Phase::Dispatch),
        Self::KillIn(Phase::Combine),
        Self::KillIn(Phase::Backward),
        Self::KillIn(Phase::Write),
        Self::KillIn(Phase::Commit),
        Self::KillIn(Phase::Recover),
        Self::KillLeader,
        Self::KillAll,
        Self::HostLosesPower,
        Self::AllLosePower,
        Self::HostFlaps,
        Self::HostFrozen,
        Self::CoordinatorFrozen,
        Self::HostIsolated,
        Self::HostIsolatedOneWay,
        Self::LeaderIsolated,
        Self::Split,
        Self::LinkCutOneWay,
        Self::LeaderLinkCutOneWay,
        Self::StoreMemberKilled,
        Self::StoreMemberWiped,
        Self::StoreMemberOld,
        Self::QuorumLost,
        Self::CommitUnanswered,
        Self::StoreLost,
        Self::StoreRolledBack,
        Self::DiskWiped,
        Self::DiskOld,
        Self::DiskCorrupt,
        Self::DiskFull,
        Self::DisksDestroyed,
        Self::AllCopiesAway,
        Self::StoreErasedAndHostDead,
        Self::StoreForgetsAPause,
        Self::StoreForgetsALeader,
        Self::JobPaused,
        Self::HostDrained,
    ];

    /// Faults that need more hosts than [`Self::ALL`] does, and so have scenarios of their own.
    pub const DEAD_LINKS: [Self; 2] = [Self::HostReturnsWithDeadLinks, Self::SeveralLinksCut];

    /// Faults that make something slow. They are listed apart for the same reason as [`Self::HARDWARE`].
    pub const SLOW: [Self; 9] = [
        Self::SlowDisk,
        Self::SlowReads,
        Self::SlowNarrowLink,
        Self::SlowDelayedLink,
        Self::SlowLossyLink,
        Self::SlowProcessor,
        Self::SlowStutteringHost,
        Self::SlowStutteringLeader,
        Self::SlowLog,
    ];

    /// Faults that a step on whole layers should outlive.
    pub const IN_STEPS: [Self; 12] = [
        Self::KillIn(Phase::Dispatch),
        Self::KillIn(Phase::Backward),
        Self::KillIn(Phase::Write),
        Self::KillIn(Phase::Recover),
        Self::HostFrozen,
        Self::HostIsolated,
        Self::HostLosesPower,
        Self::LinkCutOneWay,
        Self::LeaderLinkCutOneWay,
        Self::HostGetsNotice,
        Self::BurstInAPass,
        Self::BurstInAPass,
    ];

    /// Faults of a cluster that has spot hosts.
    pub const SPOT: [Self; 3] = [Self::HostGetsNotice, Self::SpotHostsVanish, Self::NoticeEndsEarly];

    /// Whether a cluster with this one fault must go on saving steps before it is undone.
    pub fn is_survivable(self) -> bool {
        use Fault::*;
        !matches!(
            self,
            KillIn(Phase::Recover)
                | KillAll
                | AllLosePower
                | Split
                | QuorumLost
                | AllCopiesAway
                | StoreForgetsAPause
                | JobPaused
                | BurstInAPass
        )
    }

    /// Whether it destroys the store's memory, so that only the hosts' disks know the saved step.
    pub fn erases_store(self) -> bool {
        matches!(
            self,
            Self::StoreLost
                | Self::StoreRolledBack
                | Self::StoreErasedAndHostDead
                | Self::StoreForgetsAPause
                | Self::StoreForgetsALeader
        )
    }
}

fn one_way(from: &[Node], to: &[Node]) -> Vec<(Node, Node)> {
    from.iter().flat_map(|&from| to.iter().map(move |&to| (from, to))).collect()
}

fn both_ways(side: &[Node], other: &[Node]) -> Vec<(Node, Node)> {
    [one_way(side, other), one_way(other, side)].concat()
}

impl<T: Testbed> Nemesis<'_, T> {
    /// Returns what undoes the fault, or `None` if it found no victim.
    pub(super) fn inflict(&mut self, fault: Fault) -> Option<Remedy> {
        let layout = self.testbed.layout();
        let all: Vec<Node> = layout.all().collect();
        let all_but = |node: Node| layout.all().filter(|&other| other != node).collect::<Vec<_>>();
        let hosts = self.rng.shuffled(layout.hosts());
        let (host, leader) = (hosts[0], self.testbed.leader());
        tracing::info!("{fault:?}, with {} and {} to hand", layout.name(host), layout.name(leader));
        match fault {
            Fault::KillIn(Phase::Recover) => Some(self.kill_during_recovery(host)),
            Fault::KillIn(Phase::Commit) if self.rng.one_in(2) => {
                self.await_trigger(Phase::Commit, Disruption::Kill, Some(leader))
            }
            Fault::KillIn(phase) => self.await_trigger(phase, Disruption::Kill, None),
            Fault::KillLeader => Some(self.disrupt(&[leader], Disruption::Kill)),
            Fault::KillAll => Some(self.disrupt(&all, Disruption::Kill)),
            Fault::HostLosesPower => self.await_trigger(Phase::Write, Disruption::CutPower, None),
            Fault::AllLosePower => Some(self.disrupt(&all, Disruption::CutPower)),
            Fault::HostFlaps => Some(self.flap(host)),
            Fault::HostFrozen => self.await_trigger(Phase::Dispatch, Disruption::Freeze, None),
            Fault::CoordinatorFrozen => self.await_trigger(Phase::Commit, Disruption::Freeze, Some(leader)),
            Fault::HostIsolated => Some(self.cut(both_ways(&[host], &all_but(host)))),
            Fault::HostIsolatedOneWay => {
                let pairs =
                    self.rng.pick(&[one_way(&[host], &all_but(host)), one_way(&all_but(host), &[host])]);
                Some(self.cut(pairs))
            }
            Fault::LeaderIsolated => Some(self.cut(both_ways(&[leader], &all_but(leader)))),
            Fault::Split => {
                let nodes = self.rng.shuffled(layout.all());
                let (side, other) = nodes.split_at(1 + self.rng.index(nodes.len() - 1));
                Some(self.cut(both_ways(side, other)))
            }
            Fault::LinkCutOneWay => Some(self.cut(vec![(host, hosts[1])])),
            Fault::HostReturnsWithDeadLinks => Some(self.return_with_dead_links(&hosts)),
            Fault::SeveralLinksCut => self.cut_several_links(&hosts),
            Fault::LeaderLinkCutOneWay => {
                let pair = self.rng.pick(&[(host, leader), (leader, host)]);
                Some(self.cut(vec![pair]))
            }
            Fault::StoreMemberKilled => {
                let member = self.spare_member()?;
                // The others are a majority only once they have caught up.
                self.testbed.await_voters(member);
                Some(self.disrupt(&[member], Disruption::Kill))
            }
            Fault::StoreMemberWiped | Fault::StoreMemberOld => {
                let member = self.spare_member()?;
                Some(self.rewind_store(&[member], fault == Fault::StoreMemberOld))
            }
            Fault::QuorumLost => {
                let (members, disruption) = (
                    self.rng.shuffled(layout.store()),
                    self.rng.pick(&[Disruption::Kill, Disruption::Freeze]),
                );
                Some(self.disrupt(&members[..layout.store_count / 2 + 1], disruption))
            }
            Fault::CommitUnanswered => self.silence_a_commit(leader),
            Fault::StoreLost | Fault::StoreRolledBack => {
                self.erase_store(fault == Fault::StoreRolledBack, None)
            }
            Fault::DiskWiped => self.spoil_disks(&[host], |_, _| Files::new()),
            Fault::DiskOld => {
                let old = self.testbed.files(host);
                self.let_steps_pass();
                self.spoil_disks(&[host], |_, _| old.clone())
            }
            Fault::DiskCorrupt => self.spoil_disks(&[host], super::disks::corrupt),
            Fault::DiskFull => {
                self.testbed.set_full(host, true);
                Some(Remedy { full: Some(host), ..Remedy::default() })
            }
            Fault::DisksDestroyed => self.destroy_disks(&hosts),
            Fault::AllCopiesAway => self.take_all_copies_away(),
            Fault::StoreErasedAndHostDead => self.erase_store_and_kill(host),
            Fault::StoreForgetsAPause => self.forget_a_pause(),
            Fault::StoreForgetsALeader => self.forget_a_leader(leader),
            Fault::JobPaused => self.pause().map(|(remedy, _)| remedy),
            Fault::HostDrained => self.drain_and_remove(host),
            Fault::MemoryBitFlips => {
                let site = self.rng.pick(&[TamperSite::State, TamperSite::Snapshot]);
                // Not on the host that may be computing wrongly, whose defect this would end in mid-step.
                let host = hosts.into_iter().find(|&host| host != WRONG_HOST)?;
                self.testbed.set_defect(host, Some(Defect::FlipsOneBit(site))).then(Remedy::default)
            }
            Fault::HostComputesWrongly => self.restart_with(WRONG_HOST, Some(Defect::ComputesWrongly)),
            Fault::HostComputesNan => self.restart_with(WRONG_HOST, Some(Defect::ComputesNan)),
            Fault::SlowDisk => {
                let sync_ms = self.rng.pick(&[1000, 8000]);
                self.sicken(host, Ailment::SlowDisk { sync_ms })
            }
            Fault::SlowReads => self.sicken(host, Ailment::HungReads),
            Fault::SlowNarrowLink => self.sicken(host, Ailment::NarrowLink { kbit_per_s: 200 }),
            Fault::SlowDelayedLink => self.sicken(host, Ailment::DelayedLink { delay_ms: 400 }),
            Fault::SlowLossyLink => self.sicken(host, Ailment::LossyLink { percent: 20 }),
            Fault::SlowProcessor => self.sicken(host, Ailment::SlowProcessor { times: 20 }),
            Fault::SlowStutteringHost => self.sicken(host, Ailment::Stutter),
            Fault::SlowStutteringLeader => self.sicken(leader, Ailment::Stutter),
            Fault::SlowLog => self.sicken(leader, Ailment::BlockedLog),
            Fault::HostGetsNotice => self.stop_with_notice(host),
            Fault::SpotHostsVanish => self.take_spot_hosts(false),
            Fault::NoticeEndsEarly => self.take_spot_hosts(true),
            Fault::WriteOutlivesItsLeader => self.delay_a_write(),
            Fault::BurstInAPass => self.burst(&hosts),
        }
    }

    /// A host's first unit is always checked, so a defect that comes with a restart can spoil no saved step.
    pub(super) fn restart_with(&mut self, host: Node, defect: Option<Defect>) -> Option<Remedy> {
        self.testbed.set_defect(host, defect).then(|| {
            self.testbed.disrupt(&[host], Disruption::Kill);
            self.testbed.revive(host);
            Remedy { defective: Some(host), ..Remedy::default() }
        })
    }

    pub(super) fn disrupt(&mut self, nodes: &[Node], disruption: Disruption) -> Remedy {
        self.testbed.disrupt(nodes, disruption);
        Remedy::reviving(nodes)
    }

    fn cut(&mut self, pairs: Vec<(Node, Node)>) -> Remedy {
        self.testbed.cut(&pairs);
        Remedy { cuts: pairs, ..Remedy::default() }
    }

    fn await_trigger(
        &mut self,
        phase: Phase,
        disruption: Disruption,
        victim: Option<Node>,
    ) -> Option<Remedy> {
        if self.testbed.recorder().has_seen_the_end() {
            return None;
        }
        let skip = self.rng.index(if matches!(phase, Phase::Commit | Phase::Recover) { 2 } else { 8 });
        let victim =
            self.testbed.await_trigger(Trigger { phase, skip, disruption, victim }, TRIGGER_LIMIT_MS)?;
        Some(Remedy::reviving(&[victim]))
    }

    fn kill_during_recovery(&mut self, first: Node) -> Remedy {
        self.testbed.disrupt(&[first], Disruption::Kill);
        let mut remedy = self
            .await_trigger(Phase::Recover, Disruption::Kill, None)
            .unwrap_or(Remedy { missed: true, ..Remedy::default() });
        remedy.stopped.push(first);
        remedy
    }

    fn burst(&mut self, hosts: &[Node]) -> Option<Remedy> {
        let mut remedy = self.await_trigger(Phase::Backward, Disruption::Kill, Some(hosts[0]))?;
        for &host in &hosts[1..2 + self.rng.index(2)] {
            self.testbed.wait(self.rng.any_scale(1000));
            self.testbed.disrupt(&[host], self.rng.pick(&[Disruption::Kill, Disruption::Freeze]));
            remedy.stopped.push(host);
        }
        Some(remedy)
    }

    fn flap(&mut self, host: Node) -> Remedy {
        for _ in 0..FLAPS {
            self.testbed.disrupt(&[host], Disruption::Kill);
            self.testbed.wait(self.rng.any_scale(500));
            self.testbed.revive(host);
            self.testbed.wait(self.rng.within(100..=2000));
        }
        Remedy::default()
    }

    /// A member whose loss leaves a quorum.
    fn spare_member(&mut self) -> Option<Node> {
        let layout = self.testbed.layout();
        (layout.store_count >= 3).then(|| self.rng.shuffled(layout.store())[0])
    }

    /// Cuts the store's answers to the leader, and looks in the store for a commit that got through.
    fn silence_a_commit(&mut self, leader: Node) -> Option<Remedy> {
        let members: Vec<Node> = self.testbed.layout().store().collect();
        let writer = self.await_trigger(Phase::Write, Disruption::Freeze, None)?;
        self.testbed.wait(100);
        let before = self.testbed.committed_step();
        let remedy = self.cut(one_way(&members, &[leader]));
        self.undo(writer);
        let took_effect = self.within(2000, |testbed| before.is_some() && testbed.committed_step() > before);
        Some(Remedy { missed: !took_effect, ..remedy })
    }

    fn delay_a_write(&mut self) -> Option<Remedy> {
        if self.testbed.recorder().has_seen_the_end() {
            return None;
        }
        let sender = self.testbed.hold_write(&self.testbed.recorder().record_key(), TRIGGER_LIMIT_MS)?;
        let disruption = self.rng.pick(&[Disruption::Freeze, Disruption::Kill]);
        let stopped = self.disrupt(&[sender], disruption);
        let is_deposed = (0..TRIGGER_LIMIT_MS).any(|_| {
            self.testbed.wait(1);
            self.testbed.leader() != sender
        });
        // Until the successor has written the record itself, the late write still takes effect.
        if self.rng.one_in(2) {
            self.let_steps_pass();
        }
        self.testbed.wait(self.rng.any_scale(2000));
        self.testbed.release_write();
        self.undo(stopped);
        Some(Remedy { missed: !is_deposed, ..Remedy::default() })
    }

    /// Also returns the step at which the job stands, if the pause was confirmed.
    pub(super) fn pause(&mut self) -> Option<(Remedy, Option<u64>)> {
        self.testbed.recorder().newest().filter(|_| !self.testbed.recorder().has_seen_the_end())?;
        let paused = self.testbed.order(Order::Pause, 5000);
        let step = self.testbed.committed_step();
        let moved = paused && step.is_some() && self.within(2000, |testbed| testbed.committed_step() > step);
        let complaint = moved.then(|| "a step was saved after `pause` had returned".into());
        Some((Remedy { order: Some(Order::Resume), complaint, ..Remedy::default() }, step.filter(|_| paused)))
    }
}
