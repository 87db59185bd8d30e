//! The steward's ledger: whose sums have each microbatch in each span, and which microbatch begins next. Pure.
//!
//! A *run* takes one microbatch through the spans. A microbatch runs again for as long as any span lacks it, and its visits
//! then add only to the spans that do.
//!
//! Invariants:
//! - A microbatch has one run at a time, and a run one visit to each span. Only that visit can be told to add, and only if the
//!   span lacks the microbatch. So the lists of the hosts that are not out are disjoint, whenever others hear of a loss.
//! - The ledger is complete only when no span lacks anything.
//! - The oldest microbatch that has never ended is in flight or next, waits for no later one, and may overdraw a replica's
//!   room. Until it is in flight, the oldest replay may. So a pass cannot deadlock, however much room it has lost.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use trimtab_checkpoint::sabotage::{Bug, planted};
use trimtab_job::placement::Replica;

/// Each replica of the first span begins with so many microbatches. The rest of the window goes to those that get on.
const OPENING_VISITS: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Run {
    /// Counts the pass's runs from 1.
    pub number: u32,
    pub microbatch: usize,
}

/// What a visit is to do.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Grant {
    pub adds: bool,
    /// Whether an earlier span adds, and so needs the gradient.
    pub passes_gradient: bool,
}

/// Whose sums have a microbatch in one span.
#[derive(Clone, Copy, PartialEq)]
enum Counted {
    Nowhere,
    By(usize),
    /// Before this pass.
    Earlier,
}

struct Microbatch {
    /// By span.
    counted: Vec<Counted>,
    /// Whether all spans have had it at once. The steward then knows all that the routing of others needs of it.
    has_ended: bool,
    has_begun: bool,
    run: Option<OpenRun>,
}

#[derive(Default)]
struct OpenRun {
    number: u32,
    dealt_to: Option<usize>,
    /// The spans that it has reached.
    reached: usize,
    has_added: bool,
    /// By span, the ranks of the visits that have not ended, and whether they add.
    visits: BTreeMap<usize, (usize, bool)>,
}

pub(super) struct Ledger {
    /// By span, those that are not out.
    replicas: Vec<Vec<Replica>>,
    out: BTreeSet<usize>,
    /// By the rank that has left, those that keep its sums.
    heirs: BTreeMap<usize, Vec<usize>>,
    in_flight_max: usize,
    microbatches: Vec<Microbatch>,
    /// Those that need a run and have none. Those that were broken off go first, since others' routing may wait for them.
    due: BTreeSet<(bool, usize)>,
    running: BTreeSet<usize>,
    runs_begun: u32,
    /// By span, the microbatches that it lacks.
    lacking: Vec<usize>,
}

impl Ledger {
    /// `is_done` is given a span and a microbatch.
    pub fn new(
        replicas: Vec<Vec<Replica>>,
        [microbatches, in_flight_max]: [usize; 2],
        is_done: impl Fn(usize, usize) -> bool,
    ) -> Self {
        let spans = 0..replicas.len();
        let microbatch = |number| {
            let of_span = |span| if is_done(span, number) { Counted::Earlier } else { Counted::Nowhere };
            let counted = spans.clone().map(of_span).collect();
            Microbatch { counted, has_ended: false, has_begun: false, run: None }
        };
        let microbatches = Vec::from_iter((0..microbatches).map(microbatch));
        let lacking = |span| microbatches.iter().filter(|it| it.counted[span] == Counted::Nowhere).count();
        let (lacking, (out, heirs, due, running)) = (spans.map(lacking).collect(), Default::default());
        let mut ledger =
            Self { replicas, out, heirs, in_flight_max, microbatches, due, running, runs_begun: 0, lacking };
        (0..ledger.microbatches.len()).for_each(|microbatch| ledger.settle(microbatch));
        ledger
    }

    /// The replicas of each span together have room for so many runs.
    fn window(&self) -> usize {
        let rooms = self.replicas.iter().map(|replicas| replicas.iter().map(|it| it.room).sum());
        rooms.fold(self.in_flight_max, usize::min)
    }

    /// Begins a run, if one is due and the window has room. The caller deals it to the first span.
    pub fn begin(&mut self) -> Option<Run> {
        let (&(can_wait, microbatch), window) = (self.due.first()?, self.window());
        if can_wait
            && (self.running.len() >= window || (self.runs_begun as usize) < window && self.is_crowded())
        {
            return None;
        }
        self.due.pop_first();
        self.running.insert(microbatch);
        self.runs_begun += 1;
        let (number, entry) = (self.runs_begun, &mut self.microbatches[microbatch]);
        (entry.has_begun, entry.run) = (true, Some(OpenRun { number, ..OpenRun::default() }));
        Some(Run { number, microbatch })
    }

    /// Whether the first span has enough to do while the line fills.
    fn is_crowded(&self) -> bool {
        let runs = self.running.iter().filter_map(|&it| self.microbatches[it].run.as_ref());
        runs.filter(|run| run.reached <= 1).count() >= OPENING_VISITS * self.replicas[0].len()
    }

    fn open(&mut self, run: Run) -> Option<&mut OpenRun> {
        self.microbatches.get_mut(run.microbatch)?.run.as_mut().filter(|it| it.number == run.number)
    }

    /// `rank` has taken the run in the first span, or was lost while it was being offered.
    pub fn note_dealt(&mut self, run: Run, rank: usize) {
        if let Some(open) = self.open(run) {
            open.dealt_to = Some(rank);
            self.settle(run.microbatch);
        }
    }

    /// `None` if the run is over, since the host from which `rank` has taken it is out. A visit that
    /// `is_repeat` takes the place of another, which will get no gradient.
    pub fn grant(&mut self, run: Run, span: usize, rank: usize, is_repeat: bool) -> Option<Grant> {
        let lacks = *self.microbatches.get(run.microbatch)?.counted.get(span)? == Counted::Nowhere;
        let (adds, is_out) = (lacks || planted(Bug::ReplayAddsEverywhere), self.out.contains(&rank));
        let is_next = |open: &OpenRun| {
            if is_repeat { open.visits.contains_key(&(span + 1)) } else { open.reached == span }
        };
        let open = self.open(run).filter(|open| is_next(open) && !is_out)?;
        let grant = Grant { adds, passes_gradient: span > 0 && open.has_added };
        (open.reached, open.has_added) = (open.reached.max(span + 1), open.has_added || adds);
        open.visits.insert(span, (rank, adds));
        Some(grant)
    }

    /// Ends a visit. One that `is_whole` has gone both ways, and its host will finish whatever it has to add.
    pub fn end(&mut self, run: Run, span: usize, rank: usize, is_whole: bool) {
        let open = self.open(run).filter(|open| open.visits.get(&span).is_some_and(|visit| visit.0 == rank));
        let Some((_, adds)) = open.and_then(|open| open.visits.remove(&span)) else { return };
        let counted = &mut self.microbatches[run.microbatch].counted[span];
        if adds && is_whole && *counted == Counted::Nowhere {
            *counted = Counted::By(rank);
            self.lacking[span] -= 1;
        }
        self.settle(run.microbatch);
    }

    /// Strikes out all that `rank` has added and all that it has inherited, unless it has `heirs`. Returns false if that leaves
    /// a span without a replica.
    pub fn leave_out(&mut self, rank: usize, heirs: Option<Vec<usize>>) -> bool {
        self.out.insert(rank);
        let mut lost = Vec::from_iter(heirs.is_none().then_some(Counted::By(rank)));
        self.heirs.extend(heirs.map(|heirs| (rank, heirs)));
        loop {
            let is_lost = |heir: &usize| self.out.contains(heir) && !self.heirs.contains_key(heir);
            let Some((&origin, _)) = self.heirs.iter().find(|(_, heirs)| heirs.iter().any(is_lost)) else {
                break;
            };
            self.heirs.remove(&origin);
            lost.push(Counted::By(origin));
        }
        self.replicas.iter_mut().for_each(|replicas| replicas.retain(|it| it.rank != rank));
        for microbatch in 0..self.microbatches.len() {
            let Microbatch { counted, run, .. } = &mut self.microbatches[microbatch];
            for (counted, lacking) in counted.iter_mut().zip(&mut self.lacking) {
                if lost.contains(counted) && !planted(Bug::LostSumsStillCount) {
                    (*counted, *lacking) = (Counted::Nowhere, *lacking + 1);
                }
            }
            run.iter_mut().for_each(|run| run.visits.retain(|_, visit| visit.0 != rank));
            self.settle(microbatch);
        }
        self.replicas.iter().all(|replicas| !replicas.is_empty())
    }

    /// Ends the microbatch's run if it has no visit and can get none. It is then due unless every span has it.
    fn settle(&mut self, microbatch: usize) {
        let Microbatch { counted, has_ended, has_begun, run } = &mut self.microbatches[microbatch];
        let is_awaited =
            |run: &OpenRun| run.reached == 0 && run.dealt_to.is_none_or(|it| !self.out.contains(&it));
        if run.as_ref().is_some_and(|run| !run.visits.is_empty() || is_awaited(run)) {
            return;
        }
        *run = None;
        self.running.remove(&microbatch);
        match counted.contains(&Counted::Nowhere) {
            true => _ = self.due.insert((*has_ended || !*has_begun, microbatch)),
            false => *has_ended = true,
        }
    }

    /// Whether a run that finds no room may take some all the same.
    pub fn may_overdraw(&self, run: Run) -> bool {
        let oldest = self.microbatches.iter().position(|it| !it.has_ended);
        oldest.filter(|it| self.running.contains(it)).or(self.running.first().copied())
            == Some(run.microbatch)
    }

    pub fn has_all(&self, span: usize) -> bool {
        self.lacking[span] == 0
    }

    pub fn is_complete(&self) -> bool {
        self.due.is_empty() && self.running.is_empty()
    }

    pub fn out(&self) -> &BTreeSet<usize> {
        &self.out
    }

    /// Those of them whose sums count all the same.
    pub fn handed_in(&self) -> Vec<usize> {
        self.heirs.keys().copied().collect()
    }

    /// The runs of microbatches that had run before, in this pass.
    pub fn replays(&self) -> usize {
        self.runs_begun as usize - self.microbatches.iter().filter(|it| it.has_begun).count()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Two spans on the ranks 1 and 2, and 3 and 4. Each has room for two runs.
    fn ledger(microbatches: usize) -> Ledger {
        let span = |ranks: [usize; 2]| ranks.map(|rank| Replica { rank, share: 0.5, room: 2 }).to_vec();
        Ledger::new(vec![span([1, 2]), span([3, 4])], [microbatches, 4], |_, _| false)
    }

    /// Takes a run through these ranks and back, and returns where it adds.
    fn pass(ledger: &mut Ledger, run: Run, ranks: [usize; 2]) -> [bool; 2] {
        let adds = [0, 1].map(|span| ledger.grant(run, span, ranks[span], false).unwrap().adds);
        [1, 0].into_iter().for_each(|span| ledger.end(run, span, ranks[span], true));
        adds
    }

    #[test]
    fn a_microbatch_runs_again_only_after_its_last_visit_has_ended_and_a_late_one_is_refused() {
        let mut ledger = ledger(2);
        let [first, second] = [(); 2].map(|()| ledger.begin().unwrap());
        [first, second].into_iter().for_each(|run| _ = ledger.grant(run, 0, 1, false));
        ledger.grant(first, 1, 3, false).unwrap();
        assert!(ledger.leave_out(1, None));
        let again = ledger.begin().unwrap();
        assert_eq!((again.microbatch, ledger.begin()), (1, None));
        assert_eq!((ledger.grant(second, 1, 4, false), ledger.grant(again, 0, 1, false)), (None, None));
        assert_eq!(pass(&mut ledger, again, [2, 4]), [true, true]);

        ledger.end(first, 1, 3, true);
        let again = ledger.begin().unwrap();
        assert_eq!(pass(&mut ledger, again, [2, 4]), [true, false]);
        assert!(ledger.is_complete() && !ledger.leave_out(2, None));
    }

    #[test]
    fn a_run_that_was_broken_off_goes_before_replays_and_beyond_the_window_and_may_overdraw() {
        let mut ledger = ledger(9);
        let ended = ledger.begin().unwrap();
        pass(&mut ledger, ended, [1, 3]);
        let mut runs = Vec::new();
        while let Some(run) = ledger.begin() {
            ledger.grant(run, 0, if run.microbatch == 1 { 1 } else { 2 }, false).unwrap();
            runs.push(run);
        }
        assert!(runs.len() == 4 && ledger.leave_out(1, None));
        let again = ledger.begin().unwrap();
        assert_eq!((again.microbatch, ledger.begin()), (1, None));
        assert!(ledger.may_overdraw(again) && !ledger.may_overdraw(runs[1]));
    }

    #[test]
    fn sums_that_were_handed_in_count_until_an_heir_is_out() {
        for heir_is_out_first in [false, true] {
            let mut ledger = ledger(1);
            let run = ledger.begin().unwrap();
            pass(&mut ledger, run, [1, 3]);
            if heir_is_out_first {
                ledger.leave_out(4, None);
            }
            ledger.leave_out(1, Some(vec![3, 4]));
            assert_eq!(ledger.is_complete(), !heir_is_out_first);
            ledger.leave_out(4, None);
            assert!(ledger.handed_in().is_empty() && !ledger.has_all(0) && ledger.has_all(1));
        }
    }
}
