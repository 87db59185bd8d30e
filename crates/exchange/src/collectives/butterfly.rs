//! The schedule for summing short vectors, where rounds and messages cost more than bytes.
//!
//! Write a member's *seat* in mixed radix. In round k it swaps subtotals with the seats that differ only in
//! digit k, so after the last round everyone has the total. When the size has no good factors, the first
//! few pairs of ranks share a seat, at the price of two more rounds. Seats keep the order of ranks, which
//! the scan relies on.

/// A round's latency, in units of the time that one more message in it takes: about 1 ms against 0.45 ms
/// on small virtual machines.
const ROUND_COST: usize = 2;
const RADIX_MAX: usize = 16;

#[derive(Debug)]
pub(super) struct Butterfly {
    radices: Vec<usize>,
    shared_seats: usize,
}

pub(super) enum Role {
    /// Hands its vector to the rank before it, and gets the result back.
    Guest,
    /// Takes part in the rounds, also on behalf of the next rank if it has a guest.
    Seated { has_guest: bool, groups: Vec<Vec<usize>> },
}

impl Butterfly {
    /// The cheapest schedule for `size` members.
    pub fn new(size: usize) -> Self {
        // For each number of seats: the least cost, and the radix of one round that achieves it.
        let mut best: Vec<Option<(usize, usize)>> = vec![None, Some((0, 1))];
        for seats in 2..=size {
            let radices = (2..=RADIX_MAX).filter(|radix| seats % radix == 0);
            let costs =
                radices.filter_map(|radix| Some((best[seats / radix]?.0 + ROUND_COST + radix - 1, radix)));
            best.push(costs.min());
        }
        let sharing_cost = |seats| if seats == size { 0 } else { 2 * (ROUND_COST + 1) };
        let (_, seats) = (size.div_ceil(2)..=size)
            .filter_map(|seats| Some((best[seats]?.0 + sharing_cost(seats), seats)))
            .min()
            .expect("the range holds a power of two");
        let (mut radices, mut rest) = (Vec::new(), seats);
        while let Some((_, radix @ 2..)) = best[rest] {
            radices.push(radix);
            rest /= radix;
        }
        Self { radices, shared_seats: size - seats }
    }

    /// Each group lists the ranks that swap subtotals in one round, in order, `rank` among them.
    pub fn role(&self, rank: usize) -> Role {
        let shares_seat = rank < 2 * self.shared_seats;
        if shares_seat && rank % 2 == 1 {
            return Role::Guest;
        }
        let seat = if shares_seat { rank / 2 } else { rank - self.shared_seats };
        let rank_at = |seat: usize| seat + seat.min(self.shared_seats);
        let mut stride = 1;
        let groups = self.radices.iter().map(|&radix| {
            let first = seat - seat / stride % radix * stride;
            let group = (0..radix).map(|digit| rank_at(first + digit * stride)).collect();
            stride *= radix;
            group
        });
        Role::Seated { has_guest: shares_seat, groups: groups.collect() }
    }
}
