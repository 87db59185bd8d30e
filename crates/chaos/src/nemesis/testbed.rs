//! What the nemesis can do to a cluster, simulated or real.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use trimtab_checkpoint::sabotage::TamperSite;

use super::{Ailment, Recorder};

/// A machine with one process and one disk. Hosts come first, then servers, then the store's members.
pub type Node = usize;

/// A disk's files, by path.
pub type Files = BTreeMap<String, Bytes>;

/// The shape of a cluster.
#[derive(Clone, Copy, Debug, Deserialize)]
pub struct Layout {
    /// How many hosts.
    pub host_count: usize,
    /// How many servers.
    pub server_count: usize,
    /// How many members the metadata store has.
    pub store_count: usize,
    /// How many failure domains the hosts are dealt into.
    pub racks: usize,
    /// The job's `save.copies`.
    pub copies: usize,
}

impl Layout {
    /// The hosts.
    pub fn hosts(&self) -> Range<Node> {
        0..self.host_count
    }

    /// The servers.
    pub fn servers(&self) -> Range<Node> {
        self.host_count..self.host_count + self.server_count
    }

    /// The members of the metadata store.
    pub fn store(&self) -> Range<Node> {
        self.servers().end..self.servers().end + self.store_count
    }

    /// Every node.
    pub fn all(&self) -> Range<Node> {
        0..self.store().end
    }

    /// A host's failure domain.
    pub fn rack(&self, host: Node) -> String {
        format!("rack{}", host % self.racks)
    }

    /// The process ids of some nodes.
    pub fn names(&self, nodes: &[Node]) -> Vec<String> {
        nodes.iter().map(|&node| self.name(node)).collect()
    }

    /// A node's process id.
    pub fn name(&self, node: Node) -> String {
        match node {
            _ if node < self.servers().start => format!("h{node}"),
            _ if node < self.store().start => format!("s{}", node - self.servers().start),
            _ => format!("e{}", node - self.store().start),
        }
    }
}

/// A way to stop a process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize)]
pub enum Disruption {
    /// `kill -9`.
    Kill,
    /// The machine goes dark without closing its connections.
    CutPower,
    /// `SIGSTOP`.
    Freeze,
}

/// Something that is wrong with a host's hardware.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Defect {
    /// Once, when the host next comes to that place.
    FlipsOneBit(TamperSite),
    /// In every unit.
    ComputesWrongly,
    /// Likewise, with a value that is not finite.
    ComputesNan,
    /// In every unit, and each time in the same way, so that it never contradicts itself.
    RepeatsAnError,
}

/// A part of a step. The runtime marks its start with a `tracing` event whose target is `phase`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Phase {
    /// Summing each expert's demand.
    Counts,
    /// Sending rows to their experts.
    Dispatch,
    /// Sending the experts' outputs back.
    Combine,
    /// The backward pass.
    Backward,
    /// Writing shards.
    Write,
    /// Rank 0 asks the coordinator for the swap.
    Commit,
    /// Loading the saved step in a new generation.
    Recover,
}

impl Phase {
    /// Reads a marker's `phase` field.
    pub fn parse(name: &str) -> Option<Self> {
        Some(match name {
            "counts" => Self::Counts,
            "dispatch" => Self::Dispatch,
            "combine" => Self::Combine,
            "backward" => Self::Backward,
            "write" => Self::Write,
            "commit" => Self::Commit,
            "recover" => Self::Recover,
            _ => return None,
        })
    }
}

/// A disruption that waits for a phase.
#[derive(Clone, Copy, Debug)]
pub struct Trigger {
    /// The phase.
    pub phase: Phase,
    /// How many entries into it, by any process, to let pass.
    pub skip: usize,
    /// What to do.
    pub disruption: Disruption,
    /// To whom, if not to the process that enters the phase.
    pub victim: Option<Node>,
}

impl Trigger {
    /// Notes that `node` has entered `phase`, and returns the victim and the disruption if that is due.
    pub fn fires(slot: &mut Option<Self>, node: Node, phase: Phase) -> Option<(Node, Disruption)> {
        let trigger = slot.as_mut().filter(|trigger| trigger.phase == phase)?;
        if trigger.skip > 0 {
            trigger.skip -= 1;
            return None;
        }
        slot.take().map(|trigger| (trigger.victim.unwrap_or(node), trigger.disruption))
    }
}

/// Something that a user or an operator asks for.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Order {
    /// `trimtab pause`.
    Pause,
    /// `trimtab resume`.
    Resume,
    /// `trimtab drain`, until the host may be switched off.
    Drain(Node),
    /// `trimtab drain --undo`.
    Undrain(Node),
}

/// A cluster that runs one job while clients watch it.
pub trait Testbed {
    /// Its shape.
    fn layout(&self) -> Layout;
    /// What the clients have seen.
    fn recorder(&self) -> &Recorder;
    /// The time, on the clock of the records' `saved_at`.
    fn now_s(&self) -> f64;
    /// Lets time pass.
    fn wait(&mut self, ms: u64);

    /// Gives an order, and says whether it was carried out within `limit_ms`.
    fn order(&mut self, order: Order, limit_ms: u64) -> bool;

    /// Stops processes all at once, except those that are dead already.
    fn disrupt(&mut self, nodes: &[Node], disruption: Disruption);
    /// Waits at most `limit_ms` for the trigger to fire, and returns its victim.
    fn await_trigger(&mut self, trigger: Trigger, limit_ms: u64) -> Option<Node>;
    /// Starts a dead process or wakes a frozen one.
    fn revive(&mut self, node: Node);
    /// A value in the metadata store, if the store answers.
    fn record(&self, key: &str) -> Option<Vec<u8>>;
    /// Waits at most `limit_ms` for a write of `key`, and keeps it from reaching the store, if this testbed can. Returns its sender.
    fn hold_write(&mut self, _key: &str, _limit_ms: u64) -> Option<Node> {
        None
    }
    /// Lets that write reach the store, and the answer its sender.
    fn release_write(&mut self) {}

    /// Silently drops all that each first node sends to each second.
    fn cut(&mut self, pairs: &[(Node, Node)]);
    /// Undoes one such call.
    fn mend(&mut self, pairs: &[(Node, Node)]);

    /// Copies a disk.
    fn files(&self, node: Node) -> Files;
    /// Makes a disk hold `files` and nothing else.
    fn replace_files(&mut self, node: Node, files: Files);
    /// Says that these stopped members of the store have been given other disks, which an operator may have to act on.
    fn note_replaced_members(&mut self, _members: &[Node]) {}
    /// Waits until the members of the store whose disks were replaced vote again, apart from `victim`.
    fn await_voters(&mut self, _victim: Node) {}
    /// Fills a host's disk, or makes room again.
    fn set_full(&mut self, host: Node, full: bool);

    /// Makes a machine slow, or ends that. Says whether this testbed can.
    fn set_ailing(&mut self, node: Node, ailment: Ailment, is_ailing: bool) -> bool;

    /// Makes a host's hardware faulty, or sound again. Says whether this testbed can.
    fn set_defect(&mut self, _host: Node, _defect: Option<Defect>) -> bool {
        false
    }

    /// The hosts that were started with `--spot`.
    fn spot_hosts(&self) -> Range<Node> {
        0..0
    }

    /// Sends a host SIGTERM, with so long a `--notice`. Says whether it got that.
    fn give_notice(&mut self, _host: Node, _notice_ms: u64) -> bool {
        false
    }

    /// Whether a host that was given notice has ended.
    fn has_exited(&self, _host: Node) -> bool {
        false
    }

    /// Has a stopped spot host start under a new id, as another machine would.
    fn replace_machine(&mut self, _host: Node) {}

    /// The server that holds the lease, or else the first.
    fn leader(&self) -> Node {
        let lease: Option<Value> =
            self.record("leader").and_then(|bytes| serde_json::from_slice(&bytes).ok());
        let layout = self.layout();
        let holds_it =
            |&server: &Node| lease.as_ref().is_some_and(|lease| lease["server_id"] == layout.name(server));
        layout.servers().find(holds_it).unwrap_or(layout.servers().start)
    }

    /// The job's saved step according to the metadata store itself.
    fn committed_step(&self) -> Option<u64> {
        Some(Position::of(&self.record(&self.recorder().record_key())?)?.step)
    }
}

/// What a job's record in the store says.
#[derive(Clone, Copy, Debug, Default)]
pub struct Position {
    /// The newest generation.
    pub generation: u64,
    /// The saved step.
    pub step: u64,
}

impl Position {
    /// Reads a job's record.
    pub fn of(record: &[u8]) -> Option<Self> {
        let record: Value = serde_json::from_slice(record).ok()?;
        Some(Self {
            generation: record["epoch"].as_u64()?,
            step: record["saved"]["manifest"]["step"].as_u64().unwrap_or(0),
        })
    }
}
