//! The explanations that a job's owner is given for having fewer hosts than the job wants.

use super::Claim;
use super::shares::Shares;

/// Why a job has fewer hosts than it wants.
#[derive(Clone, Debug, PartialEq, Eq, derive_more::Display)]
pub(crate) enum Reason {
    #[display(
        "needs at least {needed} hosts, and the pool has {usable} usable; add hosts or lower `min_hosts`"
    )]
    PoolTooSmall { needed: usize, usable: usize },
    #[display(
        "needs at least {needed} hosts, and only {suitable} have the memory, the disk and the data for it"
    )]
    TooFewSuitable { needed: usize, suitable: usize },
    #[display(
        "waiting for {needed} hosts: it is this user's turn, once the jobs on them reach a good moment"
    )]
    HostsOnTheirWay { needed: usize },
    #[display("waiting for {needed} hosts, behind {users} user(s) who have had less of the pool lately")]
    BehindUsers { needed: usize, users: usize },
    #[display("behind {jobs} of this user's own jobs; a higher `priority` goes first")]
    BehindOwnJobs { jobs: usize },
    #[display("on {hosts} of the {wanted} hosts that it wants: the pool has no more that it can use")]
    NoMoreHosts { hosts: usize, wanted: usize },
    #[display("on {hosts} of the {wanted} hosts that it wants: the others are shared with other jobs")]
    Sharing { hosts: usize, wanted: usize },
}

impl Reason {
    pub(super) fn of_all(
        shares: &Shares,
        claims: &[Claim],
        given: &[Vec<usize>],
        usable: usize,
    ) -> Vec<Option<Self>> {
        let mut places = vec![None; claims.len()];
        for (users_ahead, queue) in shares.queues.iter().enumerate() {
            queue
                .iter()
                .enumerate()
                .for_each(|(jobs_ahead, &job)| places[job] = Some((users_ahead, jobs_ahead)));
        }
        let reason = |(job, claim): (usize, &Claim)| {
            let (hosts, wanted, needed) = (given[job].len(), claim.hosts_wanted, claim.min_hosts);
            let suitable = shares.suitable[job];
            Some(match places[job] {
                _ if hosts == wanted => return None,
                _ if hosts > 0 && hosts >= suitable => Self::NoMoreHosts { hosts, wanted },
                _ if hosts > 0 => Self::Sharing { hosts, wanted },
                None if usable < needed => Self::PoolTooSmall { needed, usable },
                None => Self::TooFewSuitable { needed, suitable },
                Some(_) if shares.deserved[job] > 0 => Self::HostsOnTheirWay { needed },
                Some((users, 0)) => Self::BehindUsers { needed, users },
                Some((_, jobs)) => Self::BehindOwnJobs { jobs },
            })
        };
        claims.iter().enumerate().map(reason).collect()
    }
}
