//! Which hosts the leader hears directly, and which through them. See [`trimtab_protocol::heartbeat`].
//!
//! Invariants:
//! - A ward keeps its sentry for as long as both are present, unless it is made one, so a change opens few connections.
//! - A pool with no more hosts than `CoordinatorConfig::sentries` has no wards, and is given no posts.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    sync::Arc,
    time::Duration,
};

use tokio::time::sleep;
use trimtab_checkpoint::HostId;

use super::{roster::Session, term::Term};
use trimtab_protocol::heartbeat::Heart;
use trimtab_protocol::{Order, Post, Ticket};

const REVIEW_EVERY: Duration = Duration::from_millis(500);
/// A connection that is quiet for long may be forgotten by a firewall, so a few of the quietest are used at each review.
const CHECKS_PER_REVIEW: usize = 8;
const CHECK_AFTER: Duration = Duration::from_secs(30);

/// The sessions of the sentries, each with those of its wards.
type Groups = BTreeMap<u64, BTreeSet<u64>>;

/// A session's place in the groups.
#[derive(Default)]
pub(super) struct Posting {
    pub sentry: Option<HostId>,
    pub wards: BTreeMap<u64, Arc<Heart>>,
}

/// Keeps every present host posted.
pub(super) async fn run(term: &Term) -> Infallible {
    let mut groups = Groups::new();
    loop {
        sleep(REVIEW_EVERY).await;
        let mut state = term.state.lock();
        let sessions = state.hosts.values_mut().filter_map(|host| host.session.as_mut());
        let mut sessions: BTreeMap<u64, &mut Session> =
            sessions.map(|session| (session.number, session)).collect();
        let next = regroup(groups.clone(), &sessions.keys().copied().collect(), term.config.sentries);
        for (sentry, wards) in next.iter().filter(|(sentry, wards)| groups.get(sentry) != Some(wards)) {
            post(term.id, &mut sessions, *sentry, wards);
        }
        groups = next;

        let hearts = sessions.values().map(|session| (session.heart.heard_at(), &session.heart));
        let mut quiet: Vec<_> = hearts.filter(|(heard_at, _)| heard_at.elapsed() > CHECK_AFTER).collect();
        quiet.sort_by_key(|(heard_at, _)| *heard_at);
        quiet.iter().take(CHECKS_PER_REVIEW).for_each(|(_, heart)| heart.check());
    }
}

/// Tells one group what is new to it.
fn post(term: u128, sessions: &mut BTreeMap<u64, &mut Session>, sentry: u64, wards: &BTreeSet<u64>) {
    let ticket = |session: &u64| Ticket { term, session: *session };
    let hearts = wards.iter().map(|ward| (*ward, sessions[ward].heart.clone())).collect();
    let head = sessions.get_mut(&sentry).expect("the groups are of present hosts");
    let before = std::mem::replace(&mut head.posting, Posting { sentry: None, wards: hearts });
    if before.sentry.is_some() || !before.wards.is_empty() || !wards.is_empty() {
        head.order(Order::Post(Post::Sentry(wards.iter().map(ticket).collect())));
    }
    let peer = head.info.peer.clone();
    for number in wards.iter().filter(|ward| !before.wards.contains_key(ward)) {
        let ward = sessions.get_mut(number).expect("the groups are of present hosts");
        ward.posting.sentry = Some(peer.id.clone());
        ward.order(Order::Post(Post::Ward { sentry: peer.address.clone(), ticket: ticket(number) }));
    }
}

/// Groups of just the `present`, as like `groups` as may be. Past the square of `sentries` there are more groups, or each
/// sentry would hear more hosts than the leader does.
fn regroup(mut groups: Groups, present: &BTreeSet<u64>, sentries: usize) -> Groups {
    groups.retain(|sentry, _| present.contains(sentry));
    groups.values_mut().for_each(|wards| wards.retain(|ward| present.contains(ward)));
    let placed: BTreeSet<u64> = groups.keys().chain(groups.values().flatten()).copied().collect();
    let mut unplaced = present.difference(&placed).copied();
    while groups.len() < sentries.max(present.len().isqrt()) {
        let promoted = || groups.values_mut().max_by_key(|wards| wards.len())?.pop_last();
        let Some(sentry) = unplaced.next().or_else(promoted) else { break };
        groups.insert(sentry, BTreeSet::new());
    }
    for ward in unplaced {
        groups.values_mut().min_by_key(|wards| wards.len()).expect("a root is at least 1").insert(ward);
    }
    groups
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pairs(groups: &Groups) -> BTreeSet<(u64, u64)> {
        groups.iter().flat_map(|(sentry, wards)| wards.iter().map(|ward| (*sentry, *ward))).collect()
    }

    #[test]
    fn nobody_hears_more_than_the_root_of_a_large_pool() {
        for (hosts, sentries, wards_max) in
            [(0, 0, 0), (32, 32, 0), (33, 32, 1), (1000, 32, 31), (10_000, 100, 99)]
        {
            let groups = regroup(Groups::new(), &(0..hosts).collect(), 32);
            assert_eq!(groups.len(), sentries);
            assert_eq!(groups.values().map(BTreeSet::len).max().unwrap_or(0), wards_max);
            assert_eq!(groups.len() + pairs(&groups).len(), hosts as usize);
        }
    }

    #[test]
    fn only_the_wards_of_a_lost_sentry_move() {
        let before = regroup(Groups::new(), &(0..1000).collect(), 32);
        let after = regroup(before.clone(), &(1..999).collect(), 32);
        assert_eq!((after.len(), pairs(&after).len()), (32, 966));
        assert!(pairs(&after).difference(&pairs(&before)).all(|(_, ward)| before[&0].contains(ward)));
    }

    #[test]
    fn a_pool_that_has_become_small_has_no_wards() {
        let large = regroup(Groups::new(), &(0..100).collect(), 32);
        assert_eq!(pairs(&regroup(large, &(20..50).collect(), 32)), BTreeSet::new());
    }
}
