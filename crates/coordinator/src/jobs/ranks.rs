//! Which host gets which rank. Pure.
//!
//! A rank decides a host's peers and its partner, and first contact between two machines can be slow. So hosts
//! keep their ranks from generation to generation, and a gap is filled by a newcomer or by one of the last ranks. Ranks never
//! change a result, so a seat that is forgotten or wrong costs time and nothing else.

use std::cmp::Reverse;

use trimtab_checkpoint::{HostId, JobId};

use trimtab_protocol::LastRank;

/// `hosts` in order of rank, given where each last sat. Of two with one seat, the later sitter in this job keeps
/// it. A seat in another job counts too, so that a job which takes over its hosts finds their paths open.
pub(crate) fn in_rank_order<'a>(
    job: &JobId,
    hosts: &[HostId],
    last_rank_of: impl Fn(&HostId) -> Option<&'a LastRank>,
) -> Vec<HostId> {
    let mut claims: Vec<_> = hosts.iter().map(|host| (host, last_rank_of(host))).collect();
    claims.sort_by_key(|(_, last_rank)| {
        Reverse(last_rank.map(|last_rank| (last_rank.generation.job == *job, last_rank.generation.number)))
    });
    let (mut ranks, mut backoff) = (vec![None; hosts.len()], Vec::new());
    for (host, last_rank) in claims {
        match last_rank.and_then(|last_rank| ranks.get_mut(last_rank.rank)) {
            Some(free @ None) => *free = Some(host),
            _ => backoff.push(host),
        }
    }
    let mut backoff = backoff.into_iter();
    ranks.into_iter().filter_map(|seated| seated.or_else(|| backoff.next())).cloned().collect()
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
