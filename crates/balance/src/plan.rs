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

/// By how many rows each host may still pass its targets, over a run of microbatches that one host plans in one layer.
#[derive(Clone, Debug)]
pub struct Leeway {
    microbatches: usize,
    excess_max: f64,
    /// Empty before the first microbatch.
    rows: Vec<f64>,
}

impl Leeway {
    /// It begins as the tolerance of all `microbatches` together. Each then adds `excess_max` of its targets.
    pub fn new(microbatches: usize, excess_max: f64) -> Self {
        Self { microbatches, excess_max, rows: Vec::new() }
    }

    fn add(&mut self, targets: &[u64]) {
        if self.rows.is_empty() {
            let tolerance = self.microbatches as f64 * TOLERANCE_PERCENT as f64 / 100.0;
            self.rows.extend(targets.iter().map(|&target| target as f64 * tolerance));
        }
        self.rows
            .iter_mut()
            .zip(targets)
            .for_each(|(rows, &target)| *rows += target as f64 * (1.0 + self.excess_max));
    }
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
            draft.level(&targets(kept.iter().sum(), chunk_rows, speeds, job_mean_rows));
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
        draft.level_on_average(turn);
        Self::of_draft(draft, holders)
    }

    /// The plan without spill if the hosts have the `leeway` for it, and otherwise the one with spill.
    pub fn with_leeway(
        kept: &[u64],
        chunk_rows: u64,
        holders: &[u32],
        speeds: &[u32],
        leeway: &mut Leeway,
    ) -> Self {
        let (mut draft, rows) =
            (Draft::without_spill(kept, chunk_rows, holders, speeds.len()), kept.iter().sum());
        let targets = targets(rows, chunk_rows, speeds, rows);
        leeway.add(&targets);
        if draft.loads.iter().zip(&leeway.rows).any(|(&load, &rows)| load as f64 > rows) {
            draft.level(&targets);
        }
        leeway.rows.iter_mut().zip(&draft.loads).for_each(|(rows, &load)| *rows -= load as f64);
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

/// The rows that each host should compute: in proportion to its speed, as far as the ceiling allows.
/// They add up to at least `rows`.
fn targets(rows: u64, chunk_rows: u64, speeds: &[u32], job_mean_rows: u64) -> Vec<u64> {
    let hosts = speeds.len() as u64;
    let ceiling = job_mean_rows * CEILING_PERCENT / 100;
    let ceiling = ceiling.saturating_sub(chunk_rows).min(ceiling * 100 / (100 + TOLERANCE_PERCENT));
    let ceiling = ceiling.max(rows.div_ceil(hosts));
    let speed = |host: usize| u128::from(speeds[host].max(1));
    let mut fastest_first: Vec<usize> = (0..speeds.len()).collect();
    fastest_first.sort_by_key(|&host| Reverse(speeds[host]));
    let (mut rows_left, mut speed_left) = (rows, (0..speeds.len()).map(speed).sum::<u128>());
    let mut targets = vec![0; speeds.len()];
    for host in fastest_first {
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
    /// host that lies under one of its rows, and `turn` says which row. Rows are counted in parts of `1 / hosts`.
    fn level_on_average(&mut self, turn: u32) {
        let (hosts, share) = (self.loads.len() as u64, self.loads.iter().sum::<u64>());
        let room_ends = Vec::from_iter(self.loads.iter().scan(0, |end, load| {
            *end += share.saturating_sub(load * hosts);
            Some(*end)
        }));
        let (excesses, mut at) =
            (Vec::from_iter(self.loads.iter().map(|load| (load * hosts).saturating_sub(share))), 0);
        for (lender, mut excess) in excesses.into_iter().enumerate() {
            let mut queues = std::mem::take(&mut self.residents[lender]);
            queues.sort_by_key(|&queue| Reverse(self.unspilled[queue as usize]));
            for queue in queues {
                while excess > 0 && self.unspilled[queue as usize] > 0 {
                    let end = self.unspilled[queue as usize];
                    let start = (end - 1) / self.chunk_rows * self.chunk_rows;
                    let size = (end - start) * hosts;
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
