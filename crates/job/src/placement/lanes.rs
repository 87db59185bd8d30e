//! Gives each microbatch to only some of its group's hosts, so that its messages are fewer and larger. Pure.
//!
//! A *lane* is a set of hosts that hold the tokens of every so many-th microbatch. With four lanes, a host has four times as many
//! token chunks of a quarter as many microbatches. All hosts still compute the experts of all microbatches.
//!
//! Invariant: the lanes divide the microbatches in flight. So any run of that many gives each lane equally many, and a
//! host holds about as many token chunks at once as with one lane.

use trimtab_numerics::wire::RowFormat;

use super::Placement;
use super::schedule::Dealer;
use crate::{BatchLayout, Job};

/// A message of this size costs little beside its bytes. Narrower lanes would only wait longer for a host that is held up.
const MESSAGE_BYTES_AMPLE: usize = 256 << 10;
/// A lane's microbatches over the mean lane's. A lane with fewer has fewer hosts, each of which then needs more memory.
const SHORTEST_LANE_MIN: f64 = 0.92;

/// The lanes of a `group` that takes so many `microbatches`, with so many of them `in_flight`.
pub fn lane_count(
    job: &Job,
    layout: &BatchLayout,
    placement: &Placement,
    group: usize,
    [microbatches, in_flight]: [usize; 2],
) -> usize {
    let (ranks, model) = (&placement.parallelism.groups[group], &job.spec.model);
    let machine = |rank: &u32| placement.hosts[*rank as usize].machine;
    if placement.parallelism.pipeline_stages > 1
        || ranks.iter().all(|rank| machine(rank) == machine(&ranks[0]))
    {
        return 1;
    }
    let rows = layout.sequences_in(0) * layout.seq_len * model.top_k;
    let bytes = rows * RowFormat::new(job.spec.exchange.precision, model.hidden).bytes();
    most_lanes(bytes / ranks.len().pow(2), microbatches, in_flight)
}

/// With one lane, a token holder sends an expert host so many `message_bytes`.
fn most_lanes(message_bytes: usize, microbatches: usize, in_flight: usize) -> usize {
    let in_flight = in_flight.min(microbatches);
    let suits = |&lanes: &usize| {
        in_flight.is_multiple_of(lanes)
            && lanes * message_bytes <= MESSAGE_BYTES_AMPLE
            && (microbatches - microbatches % lanes) as f64 >= SHORTEST_LANE_MIN * microbatches as f64
    };
    (1..=in_flight).rfind(suits).unwrap_or(1)
}

/// How many of each microbatch's `chunks` each host gets. Its total follows its share, and does not depend on the `lanes`.
pub(super) fn deal_chunks(chunks: &[usize], shares: &[f64], lanes: usize) -> Vec<Vec<usize>> {
    let mut dealers = match lanes {
        1 => vec![Dealer::new(shares)],
        _ => fill_lanes(chunks, shares, lanes).iter().map(|parts| Dealer::new(parts)).collect(),
    };
    chunks.iter().enumerate().map(|(turn, &chunks)| dealers[turn % lanes].deal_many(chunks)).collect()
}

/// By lane, each host's chunks. The hosts fill the lanes in order, so those of one machine mostly share a lane.
fn fill_lanes(chunks: &[usize], shares: &[f64], lanes: usize) -> Vec<Vec<f64>> {
    let mut left = Dealer::new(shares).deal_many(chunks.iter().sum());
    let fill = |lane| {
        let mut room: usize = chunks.iter().skip(lane).step_by(lanes).sum();
        let take = |left: &mut usize| {
            let part = room.min(*left);
            (room, *left) = (room - part, *left - part);
            part as f64
        };
        left.iter_mut().map(take).collect()
    };
    (0..lanes).map(fill).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn totals(dealt: &[Vec<usize>]) -> Vec<usize> {
        (0..dealt[0].len()).map(|host| dealt.iter().map(|counts| counts[host]).sum()).collect()
    }

    #[test]
    fn only_small_messages_get_lanes_and_those_stay_even() {
        assert_eq!([35_000, 100_000, 560_000].map(|bytes| most_lanes(bytes, 32, 4)), [4, 2, 1]);
        assert_eq!(
            [0, 1, 5, 6, 31, 33].map(|microbatches| most_lanes(1, microbatches, 4)),
            [1, 1, 1, 2, 2, 4]
        );
    }

    #[test]
    fn lanes_cut_the_holders_and_keep_each_hosts_work_and_memory() {
        for (hosts, lanes) in [(64, 4), (63, 4), (61, 2), (13, 4), (5, 2)] {
            let shares = Vec::from_iter((0..hosts).map(|host| 0.7 + (host * 7 % 10) as f64 / 20.0));
            let [wide, narrow] = [1, lanes].map(|lanes| deal_chunks(&[64; 32], &shares, lanes));
            assert_eq!(totals(&narrow), totals(&wide));
            assert!(narrow.iter().all(|counts| counts.iter().sum::<usize>() == 64));
            for in_flight in narrow.windows(lanes) {
                assert!(in_flight.iter().flatten().filter(|&&count| count > 0).count() < hosts + lanes);
            }
            let most_held = |dealt: &[Vec<usize>]| dealt.windows(4).flat_map(totals).max().unwrap();
            assert!(most_held(&narrow) <= most_held(&wide) + 1, "{hosts} hosts");
        }
    }
}
