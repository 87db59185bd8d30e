//! The spill plan: which host computes which expert chunks. A *queue* is one expert's rows in one microbatch.
//!
//! A plan is a pure function of the counts. It guarantees that:
//! - a queue's segments tile its kept places in order, and are cut only between chunks, so the
//!   plan cannot change a sum;
//! - a host has at most one segment of a queue, and never both lends and borrows;
//! - no host ends more than 3% or one chunk, whichever is more, above its target, and none above
//!   1.25 times the job's mean so long as these hosts' own mean is a chunk below that.
//!
//! Where chunks are too large for that, [`Plan::in_turns`] has the hosts take turns at the remainder. Each then has exactly
//! an even share on average over the turns. If all chunks are full, it is never a whole chunk above that.
//!
//! Where hosts need only be level over a step, [`Plan::with_leeway`] lets the excess of one microbatch cancel against others.
//! On average over the turns, no host then has more than its ceiling, whatever the speeds and the size of a chunk.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;

/// How far above its target a host may stay. Closing the gap would cost more in borrowed weights.
const TOLERANCE_PERCENT: u64 = 3;
/// The most that a fast host is given, in percent of the mean.
const CEILING_PERCENT: u64 = 125;

/// A run of one queue, and the host that computes it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Segment {
    /// The queue's number.
    pub queue: u32,
    /// The rank that computes it. If that is not the queue's holder, it borrows the weights.
    pub host: u32,
    /// Places in the queue. Never empty, and starts at a multiple of the chunk size.
    pub places: Range<u64>,
}

/// The division of one layer's expert work among the hosts, for one step.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Plan {
    /// Sorted by queue, then place.
    segments: Vec<Segment>,
    /// Queue `q` has `segments[queue_starts[q]..queue_starts[q + 1]]`.
    queue_starts: Vec<usize>,
    loads: Vec<u64>,
}

/// The rows that each host may still get, over a run of microbatches that one host plans in one layer.
#[derive(Clone, Debug)]
pub struct Leeway {
    even_shares: Vec<u32>,
    /// Over the hosts' even shares. The load promise rests on it.
    ceiling: Budget,
    /// Over their targets. With none, nothing is spilled for the sake of speed.
    unspilled: Option<Budget>,
}

impl Leeway {
    /// For the rows of so many `microbatches` like the first. A host may pass its part of `even_shares` by `load_max`,
    /// which is a factor, and its target by the part `excess_max` and the tolerance.
    pub fn new(microbatches: f64, even_shares: Vec<u32>, load_max: f64, excess_max: Option<f64>) -> Self {
        let tolerance = TOLERANCE_PERCENT as f64 / 100.0;
        let budget = |factor| Budget { advance: microbatches * tolerance, factor, rows: Vec::new() };
        let ceiling = budget((load_max - tolerance).max(1.0));
        Self { even_shares, ceiling, unspilled: excess_max.map(|excess| budget(1.0 + excess)) }
    }
}

/// It begins as an `advance` of the first microbatch's shares, and each microbatch adds `factor` times its own.
#[derive(Clone, Debug)]
struct Budget {
    advance: f64,
    factor: f64,
    /// By host. Empty before the first microbatch.
    rows: Vec<f64>,
}

impl Budget {
    fn add(&mut self, shares: impl Iterator<Item = f64> + Clone) {
        if self.rows.is_empty() {
            self.rows.extend(shares.clone().map(|share| share * self.advance));
        }
        self.rows.iter_mut().zip(shares).for_each(|(rows, share)| *rows += share * self.factor);
    }

    fn covers(&self, loads: &[u64]) -> bool {
        as_floats(loads).zip(&self.rows).all(|(load, &rows)| load <= rows)
    }

    fn spend(&mut self, loads: impl Iterator<Item = f64>) {
        self.rows.iter_mut().zip(loads).for_each(|(rows, load)| *rows -= load);
    }
}

fn as_floats(rows: &[u64]) -> impl Iterator<Item = f64> + Clone {
    rows.iter().map(|&rows| rows as f64)
}

impl Plan {
    /// Plans `kept[q]` rows for each queue `q`, whose weights live on rank `holders[q]`.
    ///
    /// `speeds` has one for each host, in any unit and free of noise. These hosts may be only some of the job's,
    /// over all of which the mean load is `job_mean_rows`. Without `spill`, all work stays with its holder.
    pub fn new(
        kept: &[u64],
        chunk_rows: u64,
        holders: &[u32],
        speeds: &[u32],
        job_mean_rows: u64,
        spill: bool,
    ) -> Self {
        assert!(kept.len() == holders.len() && chunk_rows > 0 && !speeds.is_empty());
        let mut draft = Draft::without_spill(kept, chunk_rows, holders, speeds.len());
        if spill {
            let (rows, ceiling) = (kept.iter().sum::<u64>(), job_mean_rows * CEILING_PERCENT / 100);
            let most = target_max(ceiling, rows.div_ceil(speeds.len() as u64), chunk_rows);
            draft.level(&targets(rows, speeds, |_| most));
        }
        Self::of_draft(draft, holders)
    }

    /// The plan with spill, unless that leaves a host above 1.25 times the job's mean. The hosts then share the rows evenly,
    /// and `turn` decides who gets the chunks that straddle two shares. It must be spread evenly over all `u32`.
    pub fn in_turns(
        kept: &[u64],
        chunk_rows: u64,
        holders: &[u32],
        speeds: &[u32],
        job_mean_rows: u64,
        turn: u32,
    ) -> Self {
        let plan = Self::new(kept, chunk_rows, holders, speeds, job_mean_rows, true);
        if plan.loads.iter().all(|load| load * 100 <= job_mean_rows * CEILING_PERCENT) {
            return plan;
        }
        let mut draft = Draft::without_spill(kept, chunk_rows, holders, speeds.len());
        draft.level_on_average(&vec![1; speeds.len()], turn);
        Self::of_draft(draft, holders)
    }

    /// The first of these for which the hosts have the `leeway`: no spill, spill by their speeds, and taking turns.
    pub fn with_leeway(
        kept: &[u64],
        chunk_rows: u64,
        holders: &[u32],
        speeds: &[u32],
        Leeway { even_shares, ceiling, unspilled }: &mut Leeway,
        turn: u32,
    ) -> Self {
        let without_spill = || Draft::without_spill(kept, chunk_rows, holders, speeds.len());
        let (mut draft, rows) = (without_spill(), kept.iter().sum::<u64>());
        let all_shares: f64 = even_shares.iter().copied().map(f64::from).sum();
        let even = Vec::from_iter(even_shares.iter().map(|&it| rows as f64 * f64::from(it) / all_shares));
        let most = |host: usize| {
            target_max((even[host] * ceiling.factor) as u64, even[host].ceil() as u64, chunk_rows)
        };
        let targets = targets(rows, speeds, most);
        ceiling.add(even.iter().copied());
        unspilled.iter_mut().for_each(|it| it.add(as_floats(&targets)));
        if !unspilled.iter().chain([&*ceiling]).all(|it| it.covers(&draft.loads)) {
            draft.level(&targets);
        }
        if ceiling.covers(&draft.loads) {
            ceiling.spend(as_floats(&draft.loads));
        } else {
            draft = without_spill();
            draft.level_on_average(even_shares, turn);
            // A host that could spend what a lucky turn has left would pass its ceiling in the long run.
            ceiling.spend(even.into_iter());
        }
        unspilled.iter_mut().for_each(|it| it.spend(as_floats(&draft.loads)));
        Self::of_draft(draft, holders)
    }

    fn of_draft(Draft { unspilled, lent: mut segments, loads, .. }: Draft, holders: &[u32]) -> Self {
        let holder_segments = (0..).zip(holders).zip(unspilled).filter(|&(_, rows)| rows > 0);
        segments.extend(holder_segments.map(|((queue, &host), rows)| Segment {
            queue,
            host,
            places: 0..rows,
        }));
        segments.sort_unstable_by_key(|segment| (segment.queue, segment.places.start));
        let queue_starts = (0..=holders.len())
            .map(|q| segments.partition_point(|segment| (segment.queue as usize) < q))
            .collect();
        Self { segments, queue_starts, loads }
    }

    /// A queue's segments, in order.
    pub fn of_queue(&self, queue: u32) -> &[Segment] {
        &self.segments[self.queue_starts[queue as usize]..self.queue_starts[queue as usize + 1]]
    }

    /// The rows that each host computes.
    pub fn loads(&self) -> &[u64] {
        &self.loads
    }
}

/// The greatest target with which a host ends below its `ceiling`, or else its `even` share.
fn target_max(ceiling: u64, even: u64, chunk_rows: u64) -> u64 {
    ceiling.saturating_sub(chunk_rows).min(ceiling * 100 / (100 + TOLERANCE_PERCENT)).max(even)
}

/// The rows that each host should compute: in proportion to its speed, up to the `most` that it may have.
/// They add up to at least `rows`.
fn targets(rows: u64, speeds: &[u32], most: impl Fn(usize) -> u64) -> Vec<u64> {
    let speed = |host: usize| u128::from(speeds[host].max(1));
    let mut first_capped = Vec::from_iter(0..speeds.len());
    first_capped.sort_by_cached_key(|&host| (u128::from(most(host)) << u64::BITS) / speed(host));
    let (mut rows_left, mut speed_left) = (rows, (0..speeds.len()).map(speed).sum::<u128>());
    let mut targets = vec![0; speeds.len()];
    for host in first_capped {
        let ceiling = most(host);
        targets[host] = ((u128::from(rows_left) * speed(host)).div_ceil(speed_left) as u64).min(ceiling);
        // Only capped hosts change the proportion, so hosts of equal speed get equal targets.
        if targets[host] == ceiling {
            (rows_left, speed_left) = (rows_left.saturating_sub(ceiling), speed_left - speed(host));
        }
    }
    targets
}

/// A plan in the making. Chunks leave from the tail of a queue, so its holder keeps a prefix.
struct Draft {
    chunk_rows: u64,
    unspilled: Vec<u64>,
    residents: Vec<Vec<u32>>,
    lent: Vec<Segment>,
    loads: Vec<u64>,
}

impl Draft {
    fn without_spill(kept: &[u64], chunk_rows: u64, holders: &[u32], hosts: usize) -> Self {
        let mut residents = vec![Vec::new(); hosts];
        let mut loads = vec![0; hosts];
        for ((queue, &holder), rows) in (0..).zip(holders).zip(kept) {
            residents[holder as usize].push(queue);
            loads[holder as usize] += rows;
        }
        Self { chunk_rows, unspilled: kept.to_vec(), residents, lent: Vec::new(), loads }
    }

    /// Pairs the host most over its target with the one most under, and moves as much of the
    /// former's largest queue as fits: large moves keep the borrowed experts few.
    fn level(&mut self, targets: &[u64]) {
        let limit = |host: usize| targets[host] + targets[host] * TOLERANCE_PERCENT / 100;
        let hosts = 0..targets.len();
        let over = hosts.clone().filter(|&host| self.loads[host] > limit(host));
        let mut lenders: BinaryHeap<_> = over.map(|host| (self.loads[host] - targets[host], host)).collect();
        let under = hosts.filter(|&host| self.loads[host] < targets[host]);
        let mut borrowers: BinaryHeap<_> =
            under.map(|host| (targets[host] - self.loads[host], host)).collect();

        while let (Some((excess, lender)), Some(&(room, borrower))) = (lenders.pop(), borrowers.peek()) {
            let largest = |&&queue: &&u32| (self.unspilled[queue as usize], Reverse(queue));
            let queue = *self.residents[lender].iter().max_by_key(largest).expect("its load is its queues'");
            let end = self.unspilled[queue as usize];
            let room_to_limit = limit(borrower) - self.loads[borrower];
            let start = self.cut(end, excess, room, room_to_limit);
            if start == end {
                continue;
            }
            borrowers.pop();
            self.lend(lender, Segment { queue, host: borrower as u32, places: start..end });
            if self.loads[lender] > limit(lender) {
                lenders.push((self.loads[lender] - targets[lender], lender));
            }
            // A borrower with room left got all that this queue or this lender could usefully
            // give, so it never gets a second segment of the queue.
            if self.loads[borrower] < targets[borrower] {
                borrowers.push((targets[borrower] - self.loads[borrower], borrower));
            }
        }
    }

    /// Systematic sampling. The lenders' excess rows are laid end to end, and so is the borrowers' room. A chunk goes to the
    /// host that lies under one of its rows, and `turn` says which row. Rows are counted in parts of one over all `shares`.
    fn level_on_average(&mut self, shares: &[u32], turn: u32) {
        let (parts, rows) =
            (shares.iter().copied().map(u64::from).sum::<u64>(), self.loads.iter().sum::<u64>());
        let hosts =
            self.loads.iter().zip(shares).map(|(load, &share)| (load * parts, rows * u64::from(share)));
        let room_ends = Vec::from_iter(hosts.clone().scan(0, |end, (load, share)| {
            *end += share.saturating_sub(load);
            Some(*end)
        }));
        let (excesses, mut at) = (Vec::from_iter(hosts.map(|(load, share)| load.saturating_sub(share))), 0);
        for (lender, mut excess) in excesses.into_iter().enumerate() {
            let mut queues = std::mem::take(&mut self.residents[lender]);
            queues.sort_by_key(|&queue| Reverse(self.unspilled[queue as usize]));
            for queue in queues {
                while excess > 0 && self.unspilled[queue as usize] > 0 {
                    let end = self.unspilled[queue as usize];
                    let start = (end - 1) / self.chunk_rows * self.chunk_rows;
                    let size = (end - start) * parts;
                    let (part, first) =
                        (size.min(excess), ((u128::from(turn) * u128::from(size)) >> 32) as u64);
                    // The rows that decide are a chunk apart along the line, so no borrower gets every lender's last chunk.
                    let point = (first + size - at % size) % size;
                    // Otherwise the row is within the lender's own share, and this is its last chunk to decide.
                    if point < part {
                        let host = room_ends.partition_point(|&end| end <= at + point) as u32;
                        self.lend(lender, Segment { queue, host, places: start..end });
                    }
                    (at, excess) = (at + part, excess - part);
                }
            }
        }
        // A borrower's chunks of one queue are neighbours, from the last to the first.
        self.lent.dedup_by(|earlier, later| {
            let is_same_run = (earlier.queue, earlier.host) == (later.queue, later.host);
            if is_same_run {
                later.places.start = earlier.places.start;
            }
            is_same_run
        });
    }

    /// Where to cut a queue that ends at `end`, for a lender `excess` rows over its target and a
    /// borrower `room` rows under its own. Returns `end` if the excess is less than a chunk.
    fn cut(&self, end: u64, excess: u64, room: u64, room_to_limit: u64) -> u64 {
        let at_most = |rows: u64| end.saturating_sub(rows).next_multiple_of(self.chunk_rows).min(end);
        let fills_room = end.saturating_sub(room) / self.chunk_rows * self.chunk_rows;
        // A lender never falls below its target, so while any host is over there is one under.
        at_most(excess).max(at_most(room_to_limit).min(fills_room))
    }

    fn lend(&mut self, lender: usize, segment: Segment) {
        let rows = segment.places.end - segment.places.start;
        self.unspilled[segment.queue as usize] -= rows;
        self.loads[lender] -= rows;
        self.loads[segment.host as usize] += rows;
        self.lent.push(segment);
    }
}
