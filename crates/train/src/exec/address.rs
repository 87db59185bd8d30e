//! The name of each message of a pass.
//!
//! Invariant: different addresses have different tags.

use trimtab_net::collectives::Tag;

/// One microbatch at one MoE layer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize)]
pub(crate) struct Place {
    pub microbatch: usize,
    pub layer: usize,
}

/// One batch of a bucket's chunks, on one level of the tree between their owners and their replicas.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct TreeEdge {
    pub bucket: usize,
    pub level: usize,
    pub batch: usize,
}

/// One piece of a sampled unit's input.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct SamplePiece {
    /// The span around whose hosts it travels.
    pub span: usize,
    /// Whether it is for the second host or the third.
    pub hop: usize,
    pub number: usize,
    pub piece: usize,
}

/// What a message is, and which one of its kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::IntoStaticStr)]
pub(crate) enum Address {
    Weights(TreeEdge),
    Gradients(TreeEdge),
    Bias {
        at: Place,
        round: usize,
    },
    Counts {
        at: Place,
        round: usize,
    },
    Demand {
        at: Place,
        is_rerouted: bool,
    },
    /// `order` counts the routing leader's earlier orders to this token holder.
    Plan {
        at: Place,
        order: usize,
    },
    /// The answer to that order.
    Rerouted {
        at: Place,
        order: usize,
    },
    Room(Place),
    /// How far the partition's steering has come before this microbatch.
    Progress(Place),
    Dispatch(Place),
    Combine(Place),
    OutputGradients(Place),
    InputGradients(Place),
    ShadowWeights {
        at: Place,
        expert: u32,
    },
    ShadowGradient {
        at: Place,
        expert: u32,
    },
    /// Sums that the sender has kept from an earlier generation.
    CarriedSums {
        part: usize,
        bucket: usize,
    },
    /// The accounts that go with them.
    CarriedLedger {
        part: usize,
    },
    /// Between a group's first host and another, about a lot that is closed within the pass.
    Delivery {
        number: usize,
        round: usize,
    },
    /// A copy of the sender's part of that lot.
    MirroredPart {
        number: usize,
    },
    /// Within a group that is cut off from the others.
    Notice {
        number: usize,
    },
    Sample(SamplePiece),
    /// The hidden states that enter a layer.
    Hidden(Place),
    /// Their gradient, which is empty in an evaluation.
    HiddenGradients(Place),
    /// The receiver of the hidden states has them.
    Arrived(Place),
    /// The length of a stripe, from a host that leaves, and whether the heir has room for it.
    StripeOffer,
    StripeAnswer,
    /// Part of the share of a host that leaves.
    Stripe,
    /// An heir has that.
    Receipt,
    /// The steward knows the heirs.
    Released,
    /// Whatever a replica of whole layers is sent unasked.
    Request {
        number: usize,
    },
    /// The answer to an offer of a microbatch.
    Bid {
        at: Place,
        attempt: usize,
    },
    /// The steward's answer to a replica that has taken a microbatch.
    Grant(Place),
    /// Its answer to a sender that has found no room.
    Overdraft {
        at: Place,
        attempt: usize,
    },
    SampleSettled {
        span: usize,
        number: usize,
    },
    /// The input of a chunk's update, for the host that is `hop` ranks after its owner.
    Update {
        hop: usize,
        number: usize,
    },
    UpdateResult {
        hop: usize,
        number: usize,
    },
}

impl Address {
    pub(super) fn tag(self, sequence: u64) -> Tag {
        let on_tree = |edge: TreeEdge| [edge.bucket, edge.level, edge.batch];
        let within = |at: Place, index| [at.microbatch, at.layer, index];
        let (kind, indices) = match self {
            Self::Weights(edge) => (0, on_tree(edge)),
            Self::Gradients(edge) => (1, on_tree(edge)),
            Self::Bias { at, round } => (2, within(at, round)),
            Self::Counts { at, round } => (3, within(at, round)),
            Self::Demand { at, is_rerouted } => (4, within(at, is_rerouted.into())),
            Self::Plan { at, order } => (5, within(at, order)),
            Self::Rerouted { at, order } => (6, within(at, order)),
            Self::Room(at) => (7, within(at, 0)),
            Self::Dispatch(at) => (8, within(at, 0)),
            Self::Combine(at) => (9, within(at, 0)),
            Self::OutputGradients(at) => (10, within(at, 0)),
            Self::InputGradients(at) => (11, within(at, 0)),
            Self::ShadowWeights { at, expert } => (12, within(at, expert as usize)),
            Self::ShadowGradient { at, expert } => (13, within(at, expert as usize)),
            Self::Sample(SamplePiece { span, hop, number, piece }) => (14, [2 * span + hop, number, piece]),
            Self::SampleSettled { span, number } => (15, [span, number, 0]),
            Self::Hidden(at) => (16, within(at, 0)),
            Self::HiddenGradients(at) => (17, within(at, 0)),
            Self::Progress(at) => (18, within(at, 0)),
            Self::Arrived(at) => (45, within(at, 0)),
            Self::Request { number } => (46, [number, 0, 0]),
            Self::Bid { at, attempt } => (47, within(at, attempt)),
            Self::Grant(at) => (48, within(at, 0)),
            Self::Overdraft { at, attempt } => (61, within(at, attempt)),
            Self::StripeOffer => (58, [0; 3]),
            Self::StripeAnswer => (59, [0; 3]),
            Self::Stripe => (60, [0; 3]),
            Self::Receipt => (62, [0; 3]),
            Self::Released => (63, [0; 3]),
            Self::CarriedSums { part, bucket } => (19, [part, bucket, 0]),
            Self::CarriedLedger { part } => (40, [part, 0, 0]),
            Self::Delivery { number, round } => (41, [number, round, 0]),
            Self::MirroredPart { number } => (42, [number, 0, 0]),
            Self::Notice { number } => (20, [number, 0, 0]),
            Self::Update { hop, number } => (43, [hop, number, 0]),
            Self::UpdateResult { hop, number } => (44, [hop, number, 0]),
        };
        Tag { sequence, kind, indices: indices.map(|index| index as u32) }
    }
}
