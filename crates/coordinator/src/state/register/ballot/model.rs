//! Goes through every short history of three disks and a store, and looks for one in which a confirmed revision is outranked.
//!
//! Any disk may refuse any revision, as a full one does, and one may be wiped. A server may restart at any moment, with any
//! disk away. The store may be lost, or go back to anything that it has ever held.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use super::*;

const DISKS: usize = 3;
const ALL: u8 = (1 << DISKS) - 1;

#[derive(Clone, Copy, PartialEq)]
enum Rule {
    Promises,
    /// Each term passes over two ballots, and asks for none.
    EveryTermAdds,
    /// The revision that asks for a ballot is confirmed like any other.
    AskingConfirms,
    /// A disk keeps only its newest revision.
    DisksForgetPromises,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Revision {
    rank: Rank,
    /// Whether it is the last that was confirmed, or follows from that.
    is_current: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Term {
    head: Revision,
    ballot: Ballot,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct World {
    /// A wiped one is empty, and has no vote.
    disks: [Vec<Revision>; DISKS],
    /// All that the store has held.
    backups: BTreeSet<Revision>,
    term: Option<Term>,
    may_wipe: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    /// A term begins with this in its store, and hears the disks of a mask.
    Restart(Option<Revision>, u8),
    /// The term stores a revision, and the disks of a mask take it.
    Write(u8),
    Wipe(usize),
}

impl World {
    fn new(first_number: u64) -> Self {
        let first = Revision { rank: Rank { number: first_number, asks_for: 0 }, is_current: true };
        Self { disks: [(); DISKS].map(|()| vec![first]), backups: [first].into(), term: None, may_wipe: true }
    }

    fn disks(&self, mask: u8) -> impl Iterator<Item = &Vec<Revision>> {
        self.disks.iter().enumerate().filter(move |(disk, _)| mask >> disk & 1 == 1).map(|(_, it)| it)
    }

    fn quorums(&self) -> impl Iterator<Item = u8> {
        (0..=ALL).filter(|&mask| 2 * self.disks(mask).filter(|disk| !disk.is_empty()).count() > DISKS)
    }

    fn restarts(&self) -> impl Iterator<Item = (Option<Revision>, u8)> {
        let stores = self.backups.iter().copied().map(Some).chain([None]);
        stores.flat_map(|store| self.quorums().map(move |heard| (store, heard)))
    }

    /// Of two with the same number, the worse one.
    fn head(&self, store: Option<Revision>, heard: u8) -> Revision {
        let found = self.disks(heard).flatten().copied().chain(store);
        found.max_by_key(|it| (it.rank.number, !it.is_current)).expect("a quorum has a revision")
    }

    /// Whether some next leader lacks what was confirmed, at once or when the other disks return.
    fn goes_back(&self) -> bool {
        self.restarts().any(|(store, heard)| !self.head(store, heard).is_current)
    }

    fn after(&self, step: Step, rule: Rule) -> Self {
        let mut next = self.clone();
        match step {
            Step::Restart(store, heard) => {
                let found = self.disks(heard).flatten().copied().chain(store).map(|it| it.rank);
                let ballot = Ballot { is_promised: rule == Rule::EveryTermAdds, ..Ballot::above(found) };
                next.term = Some(Term { head: self.head(store, heard), ballot });
            }
            Step::Write(takers) => next.write(takers, rule),
            Step::Wipe(disk) => (next.disks[disk], next.may_wipe) = (Vec::new(), false),
        }
        next.disks.sort();
        next
    }

    fn write(&mut self, takers: u8, rule: Rule) {
        let Term { head, mut ballot } = self.term.expect("only a term writes");
        let rank = ballot.next(head.rank.number);
        if 2 * takers.count_ones() as usize > DISKS {
            ballot = Ballot::promised_by(rank);
            if rank.can_be_confirmed() || rule == Rule::AskingConfirms {
                self.disks.iter_mut().flatten().for_each(|it| it.is_current = false);
                self.backups = self.backups.iter().map(|it| Revision { is_current: false, ..*it }).collect();
            }
        }
        let head = Revision { rank, ..head };
        for (_, disk) in self.disks.iter_mut().enumerate().filter(|(disk, _)| takers >> disk & 1 == 1) {
            disk.push(head);
            let newest = disk.iter().map(|it| it.rank).max().expect("one was just added");
            disk.retain(|it| match rule {
                Rule::DisksForgetPromises => it.rank == newest,
                _ => !newest.replaces(it.rank),
            });
            disk.sort();
            disk.dedup();
        }
        self.backups.insert(head);
        self.term = Some(Term { head, ballot });
    }
}

/// The shortest history with at most so many `writes` that goes back, or else the number of states.
fn search(rule: Rule, first_number: u64, writes: usize, has_backups: bool) -> Result<usize, Vec<Step>> {
    // Each state, with the fewest writes that lead to it.
    let mut seen = BTreeMap::from([(World::new(first_number), 0)]);
    let mut open = VecDeque::from([(World::new(first_number), Vec::new(), 0)]);
    while let Some((world, history, written)) = open.pop_front() {
        let restarts = world.restarts().map(|(store, heard)| Step::Restart(store, heard));
        let wipes = (0..DISKS).filter(|_| world.may_wipe).map(Step::Wipe);
        let attempts = (0..=ALL).filter(|_| world.term.is_some()).map(Step::Write);
        for step in restarts.chain(wipes).chain(attempts) {
            let (mut next, is_write) = (world.after(step, rule), matches!(step, Step::Write(_)));
            if let Some(term) = next.term.filter(|_| is_write && !has_backups) {
                next.backups = [term.head].into();
            }
            let written = written + usize::from(is_write);
            if seen.get(&next).is_some_and(|&fewest| fewest <= written) {
                continue;
            }
            seen.insert(next.clone(), written);
            let history = [&history[..], &[step]].concat();
            if next.goes_back() {
                return Err(history);
            }
            match is_write {
                false => open.push_front((next, history, written)),
                true if written < writes => open.push_back((next, history, written)),
                true => {}
            }
        }
    }
    Ok(seen.len())
}

fn check(first_number: u64, writes: usize, has_backups: bool) {
    let states = search(Rule::Promises, first_number, writes, has_backups).unwrap();
    println!("{states} states");
    assert!(states > 10_000, "only {states} states");
}

#[test]
fn no_history_of_full_disks_restarts_and_lost_stores_goes_back() {
    check(NUMBERS_PER_BALLOT, 7, false);
}

#[test]
fn nor_does_one_in_which_the_store_goes_back_to_any_backup() {
    check(NUMBERS_PER_BALLOT, 6, true);
}

#[test]
fn nor_does_one_that_uses_up_the_numbers_of_a_ballot() {
    check(2 * NUMBERS_PER_BALLOT - 3, 6, false);
    let ballot = Ballot { number: 1, is_promised: true };
    let last = Rank { number: 2 * NUMBERS_PER_BALLOT - 1, asks_for: 2 };
    assert_eq!([ballot.next(last.number - 1), ballot.next(last.number)], [last; 2]);
}

/// The model has one term at a time. Here a stand-in with an empty store has found the attempt of a term that then goes on.
#[test]
fn no_term_confirms_a_revision_below_those_with_which_another_has_asked_for_a_ballot() {
    let ballot = Ballot::promised_by(Rank { number: NUMBERS_PER_BALLOT, asks_for: 0 });
    let attempt = ballot.next(NUMBERS_PER_BALLOT);
    let asked = (0..6).fold(attempt, |head, _| Ballot::above([head]).next(head.number));
    let second = ballot.next(attempt.number);
    assert!(second < asked && !second.can_be_confirmed());
    let third = Ballot::promised_by(second).next(second.number);
    assert!(third > asked && third.can_be_confirmed());
}

#[test]
fn terms_that_add_to_the_number_let_one_disk_outrank_a_majority() {
    let history = search(Rule::EveryTermAdds, NUMBERS_PER_BALLOT, 6, false).unwrap_err();
    let takers = history.iter().filter_map(|step| match step {
        Step::Write(takers) => Some(takers.count_ones()),
        _ => None,
    });
    // A revision that one disk took, a lost store, and then one that is confirmed.
    assert_eq!(Vec::from_iter(takers), [1, 2], "{history:?}");
    assert!(history.iter().any(|step| matches!(step, Step::Restart(None, _))), "{history:?}");
}

#[test]
fn each_part_of_the_rule_is_needed() {
    for rule in [Rule::AskingConfirms, Rule::DisksForgetPromises] {
        assert!(search(rule, NUMBERS_PER_BALLOT, 7, false).is_err());
    }
}
