//! Assigns ranks to hosts. No I/O.
//!
//! A rank determines a host's peers and its copyset, and the first connection between two machines can be
//! slow. Hosts therefore keep their ranks from one generation to the next, and a gap is filled by a new host
//! or by one of the last ranks. Ranks never affect the result, so a forgotten or wrong rank only costs time.

use std::cmp::Reverse;

use trimtab_checkpoint::{HostId, JobId};
use trimtab_protocol::LastRank;

/// Returns `hosts` in order of rank, given the rank that each had last. If two claim one rank, the one that
/// had it later in this job keeps it. A rank in another job counts too, so that a job which takes over that
/// job's hosts can reuse their connections.
pub(crate) fn in_rank_order<'a>(
    job: &JobId,
    hosts: &[HostId],
    last_rank_of: impl Fn(&HostId) -> Option<&'a LastRank>,
) -> Vec<HostId> {
    let mut claims: Vec<_> = hosts.iter().map(|host| (host, last_rank_of(host))).collect();
    claims.sort_by_key(|(_, last_rank)| {
        Reverse(last_rank.map(|last_rank| (last_rank.generation.job == *job, last_rank.generation.number)))
    });
    let (mut ranks, mut unranked) = (vec![None; hosts.len()], Vec::new());
    for (host, last_rank) in claims {
        match last_rank.and_then(|last_rank| ranks.get_mut(last_rank.rank)) {
            Some(free @ None) => *free = Some(host),
            _ => unranked.push(host),
        }
    }
    let mut unranked = unranked.into_iter();
    ranks.into_iter().filter_map(|holder| holder.or_else(|| unranked.next())).cloned().collect()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use trimtab_protocol::GenerationId;

    #[test]
    fn only_a_newcomer_or_the_last_rank_moves() {
        let job: JobId = "j".parse().unwrap();
        let (mut last_ranks, mut number) = (BTreeMap::<HostId, LastRank>::new(), 0);
        let mut next_generation = |names: &str| {
            let hosts: Vec<HostId> = names.chars().map(|name| name.to_string().parse().unwrap()).collect();
            let ranked = in_rank_order(&job, &hosts, |host| last_ranks.get(host));
            number += 1;
            for (rank, host) in ranked.iter().enumerate() {
                last_ranks.insert(
                    host.clone(),
                    LastRank {
                        generation: GenerationId { job: job.clone(), number },
                        rank,
                        owned_chunks: Vec::new(),
                    },
                );
            }
            ranked.iter().map(HostId::to_string).collect::<String>()
        };
        assert_eq!(next_generation("bcdef"), "bcdef");
        assert_eq!(next_generation("bdef"), "bfde");
        assert_eq!(next_generation("bcdef"), "bfdec");
        assert_eq!(next_generation("abcef"), "bfaec");
        assert_eq!(next_generation("ace"), "cea");
    }
}
