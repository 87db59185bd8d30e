//! Keeps an attempt at an order that was held up from undoing a later order. No I/O.
//!
//! As in Chubby, an attempt carries a sequencer, which the leader issued before the attempt was sent. An order that is given
//! after that attempt was given up therefore has a later one.
//!
//! Invariants:
//! - A sequencer holds only in the term that issued it. Nothing is stored, so a store that goes back changes nothing.
//! - An order is checked and noted in the same critical section in which it takes effect.
//! - Orders on different subjects never refuse each other, unless an attempt is older than half of all the notes there is room for.
//! - Nobody can starve an administrator's order, since one that another user has overtaken reserves its subject.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use tokio::time::Instant;
use trimtab_checkpoint::{HostId, JobId};

use crate::error::LeaderError;

/// An attempt that is younger than this gives way to no other user, so that orders which are merely concurrent all succeed.
const PROMPT_US: u64 = 1_000_000;
/// How long other users' orders wait for an administrator to repeat one that they have overtaken.
const RESERVATION_US: u64 = 10_000_000;
/// With so many notes of a user's order on a subject, the older half is forgotten.
const NOTES_MAX: usize = 1 << 16;

/// An attempt's place among the orders of one term.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sequencer {
    term_id: u128,
    /// By the leader's clock. No two are equal.
    issued_us: u64,
}

impl fmt::Display for Sequencer {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{:x}-{}", self.term_id, self.issued_us)
    }
}

impl FromStr for Sequencer {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = || {
            let (term_id, issued_us) = text.split_once('-')?;
            let term_id = u128::from_str_radix(term_id, 16).ok()?;
            Some(Self { term_id, issued_us: issued_us.parse().ok()? })
        };
        parse().ok_or("that is no sequencer; `GET /v1/sequencer` gives one")
    }
}

/// What an order changes.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Subject {
    DesiredState(JobId),
    JobFile(JobId),
    Host(HostId),
    User(String),
    Limits(String),
    Reservation(JobId),
}

/// One attempt at an order.
#[derive(Clone)]
pub(crate) struct Attempt {
    pub user: String,
    pub is_admin: bool,
    pub sequencer: Sequencer,
}

/// The sequencers of one term.
pub(super) struct Sequence {
    term_id: u128,
    began: Instant,
    issued_us: u64,
    /// The newest with which each user has given an order.
    newest_us: BTreeMap<Subject, BTreeMap<String, u64>>,
    notes: usize,
    /// The newest in a note that was forgotten. Every user counts as having given an order with it on every subject.
    forgotten_us: u64,
    /// For which administrator each is reserved, and until when.
    reservations: BTreeMap<Subject, (String, u64)>,
}

impl Sequence {
    pub fn new(term_id: u128) -> Self {
        Self {
            term_id,
            began: Instant::now(),
            issued_us: 0,
            newest_us: BTreeMap::new(),
            notes: 0,
            forgotten_us: 0,
            reservations: BTreeMap::new(),
        }
    }

    fn now_us(&self) -> u64 {
        (self.began.elapsed().as_micros() as u64).max(self.issued_us)
    }

    pub fn issue(&mut self) -> Sequencer {
        self.issued_us = self.now_us() + 1;
        Sequencer { term_id: self.term_id, issued_us: self.issued_us }
    }

    /// Fails unless this term may have issued it. One from the future would refuse everybody else's orders.
    pub fn check_issued(&self, sequencer: Sequencer) -> Result<(), LeaderError> {
        let is_ours = sequencer.term_id == self.term_id && sequencer.issued_us <= self.issued_us;
        is_ours.then_some(()).ok_or(LeaderError::Overtaken)
    }

    /// Notes `attempt`, or fails if it must not take effect.
    pub fn admit(
        &mut self,
        subject: Subject,
        attempt: &Attempt,
        is_a_change: impl FnOnce() -> bool,
    ) -> Result<(), LeaderError> {
        let now_us = self.now_us();
        self.reservations.retain(|_, (_, until_us)| *until_us > now_us);
        if self.reservations.get(&subject).is_some_and(|(admin, _)| *admin != attempt.user) {
            return Err(LeaderError::Unavailable(
                "an administrator's order is about to be repeated, and goes first; try again".into(),
            ));
        }
        match self.check(&subject, attempt) {
            Err(refusal) if is_a_change() => {
                // If a later order of the same administrator has come, nobody waits to repeat this one.
                if attempt.is_admin && self.own_us(&subject, &attempt.user) < attempt.sequencer.issued_us {
                    self.reservations.insert(subject, (attempt.user.clone(), now_us + RESERVATION_US));
                }
                Err(refusal)
            }
            _ => {
                self.reservations.remove(&subject);
                self.note(subject, attempt);
                Ok(())
            }
        }
    }

    fn own_us(&self, subject: &Subject, user: &str) -> u64 {
        self.newest_us
            .get(subject)
            .and_then(|newest| newest.get(user))
            .copied()
            .unwrap_or(0)
            .max(self.forgotten_us)
    }

    /// Fails if `attempt` could undo a later order.
    fn check(&self, subject: &Subject, Attempt { user, sequencer, .. }: &Attempt) -> Result<(), LeaderError> {
        let issued_us = sequencer.issued_us;
        let (age_us, newest) = (self.now_us() - issued_us, self.newest_us.get(subject));
        let own_us = self.own_us(subject, user);
        let overtakes =
            |(other, &us): (&String, &u64)| us > issued_us && (other == user || age_us >= PROMPT_US);
        if own_us > issued_us || newest.into_iter().flatten().any(overtakes) {
            Err(LeaderError::Overtaken)
        } else {
            Ok(())
        }
    }

    fn note(&mut self, subject: Subject, Attempt { user, sequencer, .. }: &Attempt) {
        let newest_us = self.newest_us.entry(subject).or_default().entry(user.clone()).or_default();
        self.notes += usize::from(*newest_us == 0);
        *newest_us = sequencer.issued_us.max(*newest_us).max(1);
        if self.notes >= NOTES_MAX {
            self.forget_older_half();
        }
    }

    fn forget_older_half(&mut self) {
        let mut all_us = Vec::from_iter(self.newest_us.values().flat_map(BTreeMap::values).copied());
        self.forgotten_us = self.forgotten_us.max(*all_us.select_nth_unstable(self.notes / 2).1);
        self.newest_us.retain(|_, newest| {
            newest.retain(|_, us| *us > self.forgotten_us);
            !newest.is_empty()
        });
        self.notes = self.newest_us.values().map(BTreeMap::len).sum();
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::time::advance;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn job(id: &str) -> Subject {
        Subject::DesiredState(id.parse().unwrap())
    }

    fn attempt(sequence: &mut Sequence, user: &str) -> Attempt {
        Attempt { user: user.into(), is_admin: user == "admin", sequencer: sequence.issue() }
    }

    #[tokio::test(start_paused = true)]
    async fn an_attempt_gives_way_to_its_own_user_at_once_and_to_another_once_it_is_late() {
        let mut sequence = Sequence::new(7);
        let [adas, admins, later] = ["ada", "admin", "ada"].map(|user| attempt(&mut sequence, user));
        sequence.note(job("a"), &later);
        sequence.note(job("a"), &adas);
        assert_eq!(sequence.check(&job("a"), &adas), Err(LeaderError::Overtaken));
        assert_eq!(sequence.check(&job("a"), &admins), Ok(()));

        advance(2 * SECOND).await;
        assert_eq!(sequence.check(&job("a"), &adas), Err(LeaderError::Overtaken));
        assert_eq!(sequence.check(&job("a"), &admins), Err(LeaderError::Overtaken));
        assert_eq!((sequence.check(&job("a"), &later), sequence.check(&job("b"), &adas)), (Ok(()), Ok(())));
    }

    #[tokio::test(start_paused = true)]
    async fn only_an_overtaken_administrator_reserves_a_subject_and_only_until_the_repeat_or_for_a_while() {
        let sequence = &mut Sequence::new(7);
        let passes = |sequence: &mut Sequence, user| {
            let prompt = attempt(sequence, user);
            sequence.admit(job("a"), &prompt, || false).is_ok()
        };
        for (late, later, reserves, repeats) in [
            ("ada", "admin", false, false),
            ("admin", "admin", false, false),
            ("admin", "ada", true, true),
            ("admin", "ada", true, false),
        ] {
            let held = attempt(sequence, late);
            assert!(passes(sequence, later));
            advance(2 * SECOND).await;
            assert!(sequence.admit(job("a"), &held, || true).is_err());
            assert_eq!(passes(sequence, "bo"), !reserves, "{late}, {later}");
            if repeats {
                assert!(passes(sequence, "admin"));
            } else {
                advance(10 * SECOND).await;
            }
            assert!(passes(sequence, "bo"));
        }
    }

    #[test]
    fn a_sequencer_of_another_term_or_from_the_future_is_refused() {
        let mut sequence = Sequence::new(7);
        let issued: Sequencer = sequence.issue().to_string().parse().unwrap();
        assert_eq!(sequence.check_issued(issued), Ok(()));
        for other in [Sequencer { term_id: 8, ..issued }, Sequencer { issued_us: u64::MAX, ..issued }] {
            assert_eq!(sequence.check_issued(other), Err(LeaderError::Overtaken));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_notes_are_bounded_and_one_that_is_forgotten_still_refuses_a_late_attempt() {
        let sequence = &mut Sequence::new(7);
        let [own, others, later] = ["ada", "bo", "ada"].map(|user| attempt(sequence, user));
        sequence.admit(job("a"), &later, || true).unwrap();
        for number in 0..3 * NOTES_MAX {
            let revocation = attempt(sequence, "admin");
            sequence.admit(Subject::User(number.to_string()), &revocation, || true).unwrap();
            assert!(sequence.newest_us.len() <= NOTES_MAX);
        }
        assert!(sequence.admit(job("a"), &own, || true).is_err());
        advance(2 * SECOND).await;
        assert!(sequence.admit(job("a"), &others, || true).is_err());
        let repeat = attempt(sequence, "bo");
        assert_eq!(sequence.admit(job("a"), &repeat, || true), Ok(()));
    }
}
