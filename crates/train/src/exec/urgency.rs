//! The order in which a host's messages leave.
//!
//! Routing's short messages go first. Then come tokens, from the oldest microbatch to the newest, and last what only the end
//! of the step waits for. Weights travel as part of the first microbatch, each just ahead of the tokens that need them.
//!
//! Nothing starves: whatever overtakes a message belongs to the same pass, which has only so many bytes.

use trimtab_net::collectives::Priority;

use super::{Address, Place};

/// Beyond every microbatch, and every position within one.
const END: usize = 1 << 30;
/// A layer has two buckets of weights.
const POSITIONS_PER_BUCKET: usize = 4;
const POSITIONS_PER_LAYER: usize = 2 * POSITIONS_PER_BUCKET;

impl Address {
    pub(super) fn priority(self) -> Priority {
        let forward = |at: Place, offset| (at.microbatch, POSITIONS_PER_LAYER * at.layer + offset);
        let backward = |at: Place, offset| (at.microbatch, END - forward(at, offset).1);
        let (microbatch, position) = match self {
            Self::Bias { .. }
            | Self::Counts { .. }
            | Self::Demand { .. }
            | Self::Plan { .. }
            | Self::Rerouted { .. }
            | Self::Room(_)
            | Self::Notice { .. }
            | Self::Delivery { .. }
            | Self::Progress(_)
            | Self::Arrived(_)
            | Self::Request { .. }
            | Self::Bid { .. }
            | Self::Grant(_)
            | Self::Overdraft { .. }
            | Self::StripeOffer
            | Self::StripeAnswer
            | Self::Receipt
            | Self::Released
            | Self::UpdateResult { .. }
            | Self::SampleSettled { .. } => return Priority::Control,
            Self::CarriedLedger { .. } | Self::Stripe => (0, 0),
            Self::Weights(edge) => (0, POSITIONS_PER_BUCKET * edge.bucket),
            Self::Hidden(at) => forward(at, 1),
            Self::ShadowWeights { at, .. } => forward(at, POSITIONS_PER_BUCKET + 1),
            Self::Dispatch(at) => forward(at, POSITIONS_PER_BUCKET + 2),
            Self::Combine(at) => forward(at, POSITIONS_PER_BUCKET + 3),
            Self::OutputGradients(at) => backward(at, 3),
            Self::InputGradients(at) => backward(at, 2),
            Self::ShadowGradient { at, .. } => backward(at, 1),
            Self::HiddenGradients(at) => backward(at, 0),
            Self::Sample(_) | Self::Update { .. } => (END, 0),
            Self::Gradients(_) | Self::CarriedSums { .. } | Self::MirroredPart { .. } => (END, 1),
        };
        Priority::Bulk(((microbatch as u64) << 32) + position as u64)
    }
}
