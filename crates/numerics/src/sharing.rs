//! Loops whose pieces other threads may take, so that all of a host's threads can work on one task.
//!
//! This file has no threads of its own. A thread that belongs to no [`Team`] runs each loop as a plain one.
//!
//! Invariants:
//! - Pieces write disjoint results, add integers, or add in their [`Turn`]. So no bit depends on who runs them.
//! - Pieces begin in order, and wait only for earlier ones. So the earliest unfinished piece never waits.
//! - A loop returns only once every piece that began has ended. It then passes on the first panic, if there was one.

use std::any::Any;
use std::cell::{Cell, RefCell};
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::rc::Rc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

use parking_lot::Mutex;

/// One thread's way to the threads that may help it.
pub trait Team {
    /// Whether a loop of about so many multiply-adds repays waking a thread.
    fn is_worth_sharing(&self, macs: usize) -> bool;

    /// Whether a thread has nothing to do at this moment.
    fn has_idle_thread(&self) -> bool;

    /// Calls [`SharedLoop::run_piece`], here and on any other threads, until no piece is left and all calls have ended.
    fn run(&self, pieces: &SharedLoop);

    /// Returns once `is_over` holds. Whoever may have made it hold calls [`Self::wake`].
    fn wait_until(&self, is_over: &dyn Fn() -> bool);

    /// Makes every thread that is in [`Self::wait_until`] look again.
    fn wake(&self);
}

thread_local!(static TEAM: RefCell<Option<Rc<dyn Team>>> = const { RefCell::new(None) });

/// From now on, the calling thread shares its loops with `team`. Every thread that runs their pieces must join it.
pub fn join_team(team: Rc<dyn Team>) {
    TEAM.set(Some(team));
}

fn team() -> Option<Rc<dyn Team>> {
    TEAM.with_borrow(Clone::clone)
}

fn team_for(macs: usize) -> Option<Rc<dyn Team>> {
    team().filter(|team| team.is_worth_sharing(macs))
}

/// Calls `work` on every piece. Together they take about as long as `macs` multiply-adds in a product. Loops may nest.
pub fn share<Piece: Send>(macs: usize, pieces: impl IntoIterator<Item = Piece>, work: impl Fn(Piece) + Sync) {
    share_in_turns(macs, pieces, |piece, _| work(piece));
}

/// As [`share`], for pieces that also add to common sums of floats.
pub fn share_in_turns<Piece: Send>(
    macs: usize,
    pieces: impl IntoIterator<Item = Piece>,
    work: impl Fn(Piece, &Turn) + Sync,
) {
    let work: &(dyn Fn(Piece, &Turn) + Sync) = &work;
    let Some(team) = team_for(macs) else {
        return pieces
            .into_iter()
            .enumerate()
            .for_each(|(index, piece)| work(piece, &Turn::new(index, None)));
    };
    let pieces = Vec::from_iter(pieces.into_iter().map(|piece| Mutex::new(Some(piece))));
    run_loop(&*team, pieces.len(), &|turn| {
        let piece = pieces[turn.piece].lock().take();
        work(piece.expect("a piece begins once"), turn);
    });
}

/// Whether a loop of so many multiply-adds would get help at once. It is for work that costs more in pieces.
pub fn has_idle_help(macs: usize) -> bool {
    team_for(macs).is_some_and(|team| team.has_idle_thread())
}

/// What copying or norming one value costs, in the multiply-adds that [`share`] counts.
pub const MACS_PER_VALUE: usize = 64;

fn run_loop(team: &dyn Team, count: usize, work: &(dyn Fn(&Turn) + Sync)) {
    if count <= 1 {
        return (0..count).for_each(|piece| work(&Turn::new(piece, None)));
    }
    let shared = SharedLoop {
        work,
        begun: AtomicUsize::new(0),
        ended: AtomicUsize::new(0),
        next_sums: (0..count).map(|_| AtomicUsize::new(0)).collect(),
        waiting: AtomicUsize::new(0),
        has_failed: AtomicBool::new(false),
        panic: Mutex::new(None),
    };
    team.run(&shared);
    if let Some(panic) = shared.panic.into_inner() {
        resume_unwind(panic);
    }
}

/// A loop in progress.
pub struct SharedLoop<'a> {
    work: &'a (dyn Fn(&Turn) + Sync),
    begun: AtomicUsize,
    /// All pieces before this one have ended.
    ended: AtomicUsize,
    /// For each piece, the first sum to which it may still add, or [`ENDED`].
    next_sums: Vec<AtomicUsize>,
    /// Pieces that wait for their turn.
    waiting: AtomicUsize,
    has_failed: AtomicBool,
    panic: Mutex<Option<Box<dyn Any + Send>>>,
}

const ENDED: usize = usize::MAX;

impl SharedLoop<'_> {
    /// How many pieces are yet to begin. After a panic none is.
    pub fn pieces_left(&self) -> usize {
        if self.has_failed.load(SeqCst) {
            0
        } else {
            self.next_sums.len().saturating_sub(self.begun.load(SeqCst))
        }
    }

    /// Runs the next piece, and returns whether there was one. It never panics.
    pub fn run_piece(&self) -> bool {
        let piece = self.begun.fetch_add(1, SeqCst);
        if piece >= self.next_sums.len() || self.has_failed.load(SeqCst) {
            return false;
        }
        if let Err(panic) = catch_unwind(AssertUnwindSafe(|| (self.work)(&Turn::new(piece, Some(self))))) {
            self.panic.lock().get_or_insert(panic);
            self.has_failed.store(true, SeqCst);
        }
        self.advance(piece, ENDED);
        true
    }

    fn advance(&self, piece: usize, next_sum: usize) {
        if self.next_sums[piece].swap(next_sum, SeqCst) != next_sum && self.waiting.load(SeqCst) > 0 {
            team().inspect(|team| team.wake());
        }
    }

    fn has_turn(&self, piece: usize, sum: usize) -> bool {
        (self.ended.load(SeqCst)..piece).all(|earlier| {
            let next_sum = self.next_sums[earlier].load(SeqCst);
            if next_sum == ENDED {
                let _ = self.ended.compare_exchange(earlier, earlier + 1, SeqCst, SeqCst);
            }
            next_sum > sum
        })
    }

    fn wait_for_turn(&self, piece: usize, sum: usize) {
        if !self.has_turn(piece, sum) {
            self.waiting.fetch_add(1, SeqCst);
            let team = team().expect("only a team's threads run its pieces");
            team.wait_until(&|| self.has_turn(piece, sum) || self.has_failed.load(SeqCst));
            self.waiting.fetch_sub(1, SeqCst);
        }
        if self.has_failed.load(SeqCst) {
            // The loop keeps the earlier panic.
            resume_unwind(Box::new(()));
        }
    }
}

/// A piece's place in the order of its loop.
pub struct Turn<'a> {
    piece: usize,
    next_sum: Cell<usize>,
    shared: Option<&'a SharedLoop<'a>>,
}

impl<'a> Turn<'a> {
    fn new(piece: usize, shared: Option<&'a SharedLoop<'a>>) -> Self {
        Self { piece, next_sum: Cell::new(0), shared }
    }

    /// Waits until all earlier pieces have ended, but for the last `lead`. That bounds what piles up behind a slow one.
    pub fn limit_lead(&self, lead: usize) {
        self.shared.inspect(|shared| shared.wait_for_turn(self.piece.saturating_sub(lead), ENDED - 1));
    }

    /// Calls `add` on `sum` after all earlier pieces have, and before any later one does. The loop's pieces agree on a
    /// `number` for each of their sums. Each takes them in rising order, and may skip any.
    pub fn add_to<Sum>(&self, number: usize, sum: &Mutex<Sum>, add: impl FnOnce(&mut Sum)) {
        assert!(self.next_sum.replace(number + 1) <= number);
        if let Some(shared) = self.shared {
            shared.advance(self.piece, number);
            shared.wait_for_turn(self.piece, number);
        }
        add(&mut sum.lock());
        self.shared.inspect(|shared| shared.advance(self.piece, number + 1));
    }
}

/// A team for tests. It hands every loop, however small, to so many new threads.
#[derive(Clone, Copy)]
pub struct EagerTeam(pub usize);

impl Team for EagerTeam {
    fn is_worth_sharing(&self, _: usize) -> bool {
        true
    }

    fn has_idle_thread(&self) -> bool {
        true
    }

    fn run(&self, pieces: &SharedLoop) {
        std::thread::scope(|scope| {
            for _ in 0..self.0 {
                scope.spawn(|| {
                    join_team(Rc::new(*self));
                    while pieces.run_piece() {
                        std::thread::yield_now();
                    }
                });
            }
        });
    }

    fn wait_until(&self, is_over: &dyn Fn() -> bool) {
        while !is_over() {
            std::thread::yield_now();
        }
    }

    fn wake(&self) {}
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use super::*;
    use crate::WrongProduct;

    #[test]
    fn pieces_add_to_each_sum_in_order_whichever_sums_they_skip() {
        join_team(Rc::new(EagerTeam(4)));
        let (sums, four_at_once) = (<[Mutex<Vec<usize>>; 3]>::default(), Barrier::new(4));
        let adds = |piece: usize, number: usize| (piece * 5) >> number & 1 == 1;
        share_in_turns(0, 0..200, |piece, turn| {
            four_at_once.wait();
            for number in (0..3).filter(|&number| adds(piece, number)) {
                turn.add_to(number, &sums[number], |sum| sum.push(piece));
            }
        });
        for (number, sum) in sums.into_iter().enumerate() {
            assert_eq!(sum.into_inner(), Vec::from_iter((0..200).filter(|&piece| adds(piece, number))));
        }
    }

    #[test]
    fn a_panic_ends_the_pieces_that_wait_for_it_and_reaches_the_caller() {
        join_team(Rc::new(EagerTeam(3)));
        let (sum, all_begun) = (Mutex::new(0), Barrier::new(3));
        let outcome = catch_unwind(AssertUnwindSafe(|| {
            share_in_turns(0, 0..100, |piece, turn| {
                all_begun.wait();
                if piece == 0 {
                    resume_unwind(Box::new(WrongProduct));
                }
                turn.add_to(0, &sum, |sum| *sum += 1);
            });
        }));
        assert!(outcome.unwrap_err().is::<WrongProduct>());
        assert_eq!(sum.into_inner(), 0);
    }
}
