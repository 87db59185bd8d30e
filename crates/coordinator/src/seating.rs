//! Which host gets which rank. Pure.
//!
//! A rank decides a host's peers and its partner, and first contact between two machines can be slow. So hosts
//! keep their ranks from epoch to epoch, and a gap is filled by a newcomer or by one of the last ranks. Ranks never
//! change a result, so a seat that is forgotten or wrong costs time and nothing else.

use std::cmp::Reverse;

use trimtab_checkpoint::{HostId, JobId};

use trimtab_protocol::Seat;

/// `hosts` in order of rank, given where each last sat. Of two with one seat, the later sitter in this job keeps
/// it. A seat in another job counts too, so that a job which takes over its hosts finds their paths open.
pub(super) fn seat<'a>(
    job: &JobId,
    hosts: &[HostId],
    last_seat: impl Fn(&HostId) -> Option<&'a Seat>,
) -> Vec<HostId> {
    let mut claims: Vec<_> = hosts.iter().map(|host| (host, last_seat(host))).collect();
    claims.sort_by_key(|(_, seat)| Reverse(seat.map(|seat| (seat.epoch.job == *job, seat.epoch.number))));
    let (mut ranks, mut standing) = (vec![None; hosts.len()], Vec::new());
    for (host, seat) in claims {
        match seat.and_then(|seat| ranks.get_mut(seat.rank)) {
            Some(free @ None) => *free = Some(host),
            _ => standing.push(host),
        }
    }
    let mut standing = standing.into_iter();
    ranks.into_iter().filter_map(|seated| seated.or_else(|| standing.next())).cloned().collect()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use trimtab_protocol::EpochId;

    #[test]
    fn only_a_newcomer_or_the_last_rank_moves() {
        let job: JobId = "j".parse().unwrap();
        let (mut seats, mut number) = (BTreeMap::<HostId, Seat>::new(), 0);
        let mut next_epoch = |names: &str| {
            let hosts: Vec<HostId> = names.chars().map(|name| name.to_string().parse().unwrap()).collect();
            let ranked = seat(&job, &hosts, |host| seats.get(host));
            number += 1;
            for (rank, host) in ranked.iter().enumerate() {
                seats.insert(host.clone(), Seat { epoch: EpochId { job: job.clone(), number }, rank });
            }
            ranked.iter().map(HostId::to_string).collect::<String>()
        };
        assert_eq!(next_epoch("bcdef"), "bcdef");
        assert_eq!(next_epoch("bdef"), "bfde");
        assert_eq!(next_epoch("bcdef"), "bfdec");
        assert_eq!(next_epoch("abcef"), "bfaec");
        assert_eq!(next_epoch("ace"), "cea");
    }
}
