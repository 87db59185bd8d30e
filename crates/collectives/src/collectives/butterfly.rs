//! The schedule for summing short vectors, where rounds and messages cost more than bytes.
//!
//! Write a rank in base 4. Before round k a member has the subtotal of its *block*, the ranks that share all its
//! digits from k up. It swaps that with the ranks that differ in digit k alone, so after the last round everyone
//! has the total. The base never depends on the size, so a mesh that grows or shrinks keeps its pairs.
//!
//! The last block may be short. Each place that it lacks has a *stand-in*, the member at that place in the block
//! before, which is handed the short block's subtotal and counts it as its own. Nobody in a stand-in's group has
//! a higher rank, so no scan's prefix sees the addition.

/// A round's latency is about that of two more messages in it, on small virtual machines. That makes 4 the cheapest.
const RADIX: usize = 4;

/// One member's part in one round.
#[derive(Debug, Default)]
pub(super) struct Round {
    /// Who hands this stand-in the short block's subtotal.
    pub handed_by: Option<usize>,
    /// The stand-ins that get the short block's subtotal from this member.
    pub hands_to: Vec<usize>,
    /// Those with whom it then swaps subtotals.
    pub peers: Vec<usize>,
}

/// The rounds of `rank` among `size` members.
pub(super) fn rounds(rank: usize, size: usize) -> Vec<Round> {
    let blocks = std::iter::successors(Some(1), |block| Some(block * RADIX));
    blocks.take_while(|&block| block < size).map(|block| round(rank, size, block)).collect()
}

fn round(rank: usize, size: usize, block: usize) -> Round {
    let group = rank - rank % (block * RADIX);
    let place = rank % block;
    let peers = (group + place..size).step_by(block).take(RADIX).filter(|&peer| peer != rank).collect();

    let (filled, short) = (size % block, size - size % block);
    let rank_at = |place: usize| if place < filled { short + place } else { short - block + place };
    let needs_stand_ins = filled > 0 && group < short && short < group + block * RADIX;
    if !needs_stand_ins || rank != rank_at(place) {
        return Round { peers, ..Round::default() };
    }
    // The places that have the subtotal grow fourfold with each hop, so a lone member need not tell hundreds.
    let giver = |place: usize| place % (filled * RADIX.pow((place / filled).ilog(RADIX)));
    Round {
        handed_by: (place >= filled).then(|| rank_at(giver(place))),
        hands_to: (filled..block).filter(|&other| giver(other) == place).map(rank_at).collect(),
        peers,
    }
}
