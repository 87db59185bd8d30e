//! Which hosts vote on a revision, and how many of them are enough. No I/O.
//!
//! Invariants:
//! - Any two majorities of the same voters share a host. A leader confirms only with a majority, and takes over or answers
//!   only while the hosts that it lacks could confirm nothing.
//! - As in Raft's joint consensus, a revision that changes the voters needs a majority of the old ones and of the new.
//! - A drained host is released only while the present hosts that stay are a majority.
//! - A forgotten host counts on neither side. Spot hosts are never listed.

use std::collections::{BTreeMap, BTreeSet};

use tokio::time::Instant;
use trimtab_checkpoint::HostId;

use crate::state::register::revision::Revision;
use crate::state::{HostEntry, State};

/// With fewer, no voter may be lost.
const VOTERS_MIN: usize = 3;
/// File systems refuse a new file before the last block is taken.
const FULL_BELOW_BYTES: u64 = 1 << 20;

/// The first of them breaks ties.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Voters(pub BTreeSet<HostId>);

/// A stable host, as far as its vote depends on it.
struct Candidate<'a> {
    id: &'a HostId,
    /// `None` if this leader has never seen it.
    domain: Option<&'a str>,
    is_present: bool,
    is_draining: bool,
    /// Whether no job or file needs it any more.
    is_drained: bool,
}

impl Voters {
    /// Whether those that `count` could confirm a new leader's first revision. Of two voters that takes both.
    pub fn is_majority(&self, counts: impl Fn(&HostId) -> bool) -> bool {
        let (votes, all) = (self.0.iter().filter(|id| counts(id)).count(), self.0.len());
        2 * votes > all || 2 * votes == all && votes > 1 && self.0.first().is_some_and(counts)
    }

    /// Whether they could confirm a revision. See [`Revision::one_of_two_will_do`].
    pub fn can_confirm(&self, one_of_two_will_do: bool, counts: impl Fn(&HostId) -> bool) -> bool {
        if one_of_two_will_do && self.0.len() == 2 {
            self.0.iter().any(counts)
        } else {
            self.is_majority(counts)
        }
    }

    /// `None` if every one has been forgotten.
    pub fn among(&self, is_known: impl Fn(&HostId) -> bool) -> Option<Self> {
        Some(Self(self.0.iter().filter(|id| is_known(id)).cloned().collect())).filter(|it| !it.0.is_empty())
    }

    /// Every host that is not draining, less the absent ones whose places new hosts have taken.
    fn next(&self, hosts: &[Candidate<'_>]) -> Self {
        let old = &self.0;
        let (present, absent): (Vec<_>, Vec<_>) = hosts.iter().partition(|it| it.is_present);
        let (draining, mut next): (Vec<_>, Vec<_>) = present.into_iter().partition(|it| it.is_draining);
        let (drained, missed): (Vec<_>, Vec<_>) =
            absent.into_iter().filter(|it| old.contains(it.id)).partition(|it| it.is_draining);
        let newcomers = next.iter().filter(|it| !old.contains(it.id)).count();
        next.extend(missed.into_iter().skip(newcomers));
        if next.iter().all(|it| it.domain.is_some()) {
            limit_largest_domain(&mut next);
        }
        // Otherwise it would matter which host is lost next.
        let could_tie = next.len() > VOTERS_MIN && next.len().is_multiple_of(2);
        next.pop_if(|it| could_tie && !it.is_present);
        let mut leaving = Vec::from_iter(draining.into_iter().chain(drained));
        if let [last] = next[..] {
            // One host is a majority only of itself, so the others vote until the first of them is to be switched off.
            let is_alone = last.is_present && leaving.iter().any(|it| it.is_present && it.is_drained);
            leaving.retain(|it| old.contains(it.id) && !is_alone);
        }
        next.extend(leaving.into_iter().take(VOTERS_MIN.saturating_sub(next.len())));
        Self(next.into_iter().map(|it| it.id.clone()).collect())
    }
}

/// With three failure domains or more, leaves each with fewer than half of the votes, so that any one may be lost.
fn limit_largest_domain(voters: &mut Vec<&Candidate<'_>>) {
    let mut sizes = BTreeMap::<_, usize>::new();
    voters.iter().for_each(|it| *sizes.entry(it.domain).or_default() += 1);
    let Some((&largest, size)) = sizes.iter().max_by_key(|it| it.1).filter(|_| sizes.len() >= 3) else {
        return;
    };
    let mut places = 1..voters.len() - size;
    voters.retain(|it| it.domain != largest || places.next().is_some());
}

impl Revision {
    /// Each set of which it needed a majority, the newest last.
    pub fn voters(&self) -> Vec<Voters> {
        let hosts = Voters(self.hosts().cloned().collect());
        if self.non_voters.is_empty() {
            // One that names none was confirmed by any two of the hosts that were present.
            return Vec::from_iter(hosts.among(|id| self.present.len() < 2 || self.present.contains(id)));
        }
        self.non_voters.iter().filter_map(|without| hosts.among(|id| !without.contains(id))).collect()
    }

    fn list(&mut self, sets: &[Voters]) {
        let others = |voters: &Voters| self.hosts().filter(|id| !voters.0.contains(id)).cloned().collect();
        self.non_voters = sets.iter().map(others).collect();
    }
}

impl State {
    /// The known hosts that are not spot hosts.
    pub fn stable_hosts(&self) -> impl Iterator<Item = (&HostId, &HostEntry)> {
        self.hosts.iter().filter(|(_, host)| !host.is_spot())
    }

    /// The sets of voters that may be in force. There is one, unless the last leader may have left a change half done.
    pub fn voters(&self) -> Vec<Voters> {
        self.register.voters.iter().filter_map(|it| it.among(|id| self.is_stable(id))).collect()
    }

    fn is_stable(&self, id: &HostId) -> bool {
        self.hosts.get(id).is_some_and(|host| !host.is_spot())
    }

    /// Whether a leader could take over with the hosts that it `has`.
    pub fn is_majority(&self, has: impl Fn(&HostId) -> bool) -> bool {
        match &self.voters()[..] {
            [] => 2 * self.stable_hosts().filter(|(id, _)| has(id)).count() > self.hosts_expected(),
            sets => sets.iter().all(|voters| voters.is_majority(&has)),
        }
    }

    /// Whether these `holders` show that `revision` was confirmed.
    pub fn shows_confirmed(&self, revision: &Revision, holders: &BTreeSet<&HostId>) -> bool {
        let mut sets = revision.voters().into_iter().filter_map(|it| it.among(|id| self.is_stable(id)));
        revision.rank().can_be_confirmed() && sets.all(|voters| voters.is_majority(|id| holders.contains(id)))
    }

    /// The voters that do not follow this leader, if they could be following another.
    pub fn missing_majority(&self) -> Option<Vec<HostId>> {
        let is_missing = |id: &HostId| !self.hosts[id].follows();
        let voters = self.voters().into_iter().find(|voters| voters.is_majority(is_missing))?;
        Some(voters.0.into_iter().filter(is_missing).collect())
    }

    /// Two, unless the pool has fewer stable hosts than that, apart from draining ones that have stopped.
    pub fn disks_for_a_revision(&self) -> usize {
        let counted = self.stable_hosts().filter(|(_, host)| !host.draining || host.session.is_some());
        counted.take(2).count().max(self.stable_hosts().take(1).count())
    }

    /// Whether the newest revision is not confirmed, and too many voters' disks are full for that.
    pub fn lacks_room_for_a_revision(&self) -> bool {
        !self.register.is_spread && self.are_most_disks_full()
    }

    /// Such disks may still take a revision, as those do that have only reached their `--disk-mib`.
    pub fn are_most_disks_full(&self) -> bool {
        let has_room = |id: &HostId| self.hosts[id].free_bytes.is_none_or(|free| free >= FULL_BELOW_BYTES);
        self.is_majority(|_| true) && !self.is_majority(has_room)
    }

    /// Whether this draining host must stay for its vote. A pool of which no stable host stays has no majority to keep.
    pub fn needs_vote_of(&self, id: &HostId) -> bool {
        let stays = |id: &HostId| self.session(id).is_some() && !self.hosts[id].draining;
        let mut sets =
            self.register.next_leaders_voters.iter().filter_map(|it| it.among(|id| self.is_stable(id)));
        self.session(id).is_some()
            && self.stable_hosts().any(|(_, host)| !host.draining)
            && sets.any(|voters| voters.0.contains(id) && !voters.is_majority(stays))
    }

    /// Until when the leader of another store may believe that hosts follow it which are here. No client is answered before that.
    pub fn rival_answers_until(&self) -> Option<Instant> {
        let sessions = self.stable_hosts().filter_map(|(_, host)| host.session.as_ref());
        let until =
            sessions.filter(|_| self.register.may_have_rival).map(|it| it.counted_elsewhere_until).max();
        until.max(self.register.rival_answered_until).filter(|&until| Instant::now() < until)
    }

    /// Gives the next revision the voters that are in force, and then those that suit the pool as it is now.
    pub(super) fn add_voters(&self, revision: &mut Revision) {
        let hosts = Vec::from_iter(self.stable_hosts().map(|(id, host)| {
            Candidate {
                id,
                domain: host
                    .session
                    .as_ref()
                    .map(|it| &it.info)
                    .or(host.lost_info.as_ref())
                    .map(|it| it.domain.as_str()),
                is_present: host.session.is_some(),
                is_draining: host.draining,
                is_drained: host.drained,
            }
        }));
        revision.one_of_two_will_do = hosts.len() < self.hosts.len()
            || self.register.head.one_of_two_will_do && !revision.away.is_empty();
        let mut sets = self.voters();
        let next = sets.last().cloned().unwrap_or_default().next(&hosts);
        // A change that cannot be confirmed would only give the next leader more hosts to wait for.
        if sets
            .iter()
            .chain([&next])
            .all(|voters| voters.can_confirm(revision.one_of_two_will_do, |id| revision.present.contains(id)))
        {
            sets.retain(|voters| *voters != next);
            sets.push(next);
        }
        revision.list(&sets);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn voters(letters: &str) -> Voters {
        Voters(letters.chars().map(|name| name.to_string().parse().unwrap()).collect())
    }

    /// `domains` has a character for each of the hosts a, b, c and so on, which is `-` for one that is away.
    /// Those of the `draining` that are drained are in capitals.
    fn next(old: &str, domains: &str, draining: &str) -> String {
        let ids = voters(&"abcdefgh"[..domains.len()]).0;
        let hosts = Vec::from_iter(ids.iter().enumerate().map(|(at, id)| Candidate {
            id,
            domain: Some(&domains[at..=at]).filter(|&it| it != "-"),
            is_present: &domains[at..=at] != "-",
            is_draining: draining.to_lowercase().contains(id.as_str()),
            is_drained: draining.contains(&id.as_str().to_uppercase()),
        }));
        voters(old).next(&hosts).0.iter().map(HostId::as_str).collect()
    }

    #[test]
    fn of_two_sides_exactly_one_is_a_majority_unless_two_hosts_are_apart() {
        for count in 1..=8 {
            let all = voters(&"abcdefgh"[..count]);
            for side in 0..1_u32 << count {
                let is_here = |id: &HostId| side >> (id.as_str().as_bytes()[0] - b'a') & 1 == 1;
                let majorities =
                    u32::from(all.is_majority(is_here)) + u32::from(all.is_majority(|id| !is_here(id)));
                assert_eq!(majorities, u32::from(count != 2 || side.count_ones() != 1));
            }
        }
    }

    #[test]
    fn an_absent_host_keeps_its_vote_unless_it_is_replaced_or_would_allow_a_tie() {
        assert_eq!(next("abcde", "--111", ""), "abcde");
        assert_eq!(next("abcde", "--1111", ""), "bcdef");
        assert_eq!(next("abcd", "-111", ""), "bcd");
        assert_eq!(next("bcd", "1111", ""), "abcd");
        assert_eq!(next("ab", "-1", ""), "ab");
    }

    #[test]
    fn draining_hosts_vote_only_to_make_three() {
        assert_eq!(next("abcdef", "111111", "abc"), "def");
        assert_eq!(next("abcdef", "111111", "abcd"), "aef");
        assert_eq!(next("eaf", "----11", "abcd"), "aef");
    }

    #[test]
    fn the_last_host_that_stays_votes_alone_once_another_is_drained() {
        assert_eq!(next("abc", "111", "bc"), "abc");
        assert_eq!(next("abc", "111", "Bc"), "a");
        assert_eq!(next("a", "111", "bc"), "a");
        assert_eq!(next("abc", "-11", "BC"), "abc");
    }

    #[test]
    fn no_rack_of_three_has_half_of_the_votes() {
        assert_eq!(next("abcd", "1123", ""), "acd");
        assert_eq!(next("abcdefgh", "11111233", ""), "abfgh");
        assert_eq!(next("abfgh", "11111233", ""), "abfgh");
        assert_eq!(next("abcd", "1112", ""), "abcd");
    }

    #[test]
    fn nor_has_it_when_its_other_hosts_take_the_place_of_its_voter() {
        assert_eq!(next("aef", "-11123", ""), "bef");
    }

    #[test]
    fn a_revision_gives_back_the_voters_that_it_lists() {
        let mut revision =
            Revision { present: voters("abde").0.into_iter().collect(), ..Revision::default() };
        revision.away.extend(voters("c").0);
        assert_eq!(revision.voters(), [voters("abde")]);
        let sets = [voters("abc"), voters("dabe")];
        revision.list(&sets);
        assert_eq!(revision.voters(), sets);
    }
}
