//! The explanations that a job's owner is given for having fewer hosts than the job wants.

use std::collections::BTreeMap;

use bytesize::ByteSize;

use super::shares::Shares;
use super::{Claim, Host};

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
    #[display("needs at least {needed} hosts, and {reserved} of the pool's are reserved for other jobs")]
    BehindReservations { needed: usize, reserved: usize },
    #[display(
        "needs at least {needed} hosts, and takes turns with other jobs since only {reserved} are reserved for it"
    )]
    AboveReservation { needed: usize, reserved: usize },
    #[display(
        "needs at least {needed} hosts, and this user's --max-hosts is {cap}; an administrator can raise it"
    )]
    AboveHostCap { needed: usize, cap: usize },
    #[display(
        "on {hosts} of the {wanted} hosts that it wants: this user's jobs have {all}, and their --max-hosts is {cap}"
    )]
    AtHostCap { hosts: usize, wanted: usize, all: usize, cap: usize },
    #[display(
        "this user's jobs would take {needed} of disk, and their --max-disk-gib allows {cap}; `trimtab delete` some that have \
         ended, or ask an administrator for more"
    )]
    AboveDiskCap { needed: ByteSize, cap: ByteSize },
    #[display(
        "this user's jobs would take {needed} of disk, and one user gets three quarters of the room, which is {bound}; \
         `trimtab delete` some that have ended, or ask an administrator to set --max-disk-gib"
    )]
    AboveDiskShare { needed: ByteSize, bound: ByteSize },
}

impl Reason {
    pub(super) fn of_all(
        shares: &Shares,
        claims: &[Claim],
        given: &[Vec<usize>],
        pool: &[Host],
    ) -> Vec<Option<Self>> {
        let mut places = vec![None; claims.len()];
        for (users_ahead, queue) in shares.queues.iter().enumerate() {
            queue
                .iter()
                .enumerate()
                .for_each(|(jobs_ahead, &job)| places[job] = Some((users_ahead, jobs_ahead)));
        }
        let mut hosts_by_user = BTreeMap::<&str, usize>::new();
        for (claim, hosts) in claims.iter().zip(given).filter(|(claim, _)| claim.user_cap.is_some()) {
            *hosts_by_user.entry(&claim.user).or_default() += hosts.len();
        }
        let (reserved, usable) = (shares.reserved.iter().sum(), pool.len());
        let reservations = Vec::from_iter((0..claims.len()).filter(|&job| shares.reserved[job] > 0));
        // Shares treat all hosts as equal, but reservations may have taken the only ones that suit a job.
        let lacks_unreserved_hosts = |job: usize| {
            let suitable_in =
                |other: usize| given[other].iter().filter(|&&it| claims[job].suits(it, &pool[it])).count();
            let others = reservations.iter().filter(|&&other| other != job);
            let taken: usize = others.map(|&other| suitable_in(other).min(shares.reserved[other])).sum();
            shares.suitable[job] < taken + claims[job].min_hosts
        };
        let reason = |(job, claim): (usize, &Claim)| {
            let (hosts, wanted, needed) = (given[job].len(), claim.hosts_wanted, claim.min_hosts);
            let suitable = shares.suitable[job];
            let (cap, all) = claim.user_cap.map_or((usize::MAX, 0), |cap| {
                (cap, hosts_by_user[&*claim.user] + claim.user_hosts_elsewhere)
            });
            Some(match places[job] {
                _ if hosts == wanted => return None,
                _ if needed > cap => Self::AboveHostCap { needed, cap },
                _ if all + needed.saturating_sub(hosts).max(1) > cap => {
                    Self::AtHostCap { hosts, wanted, all, cap }
                }
                _ if hosts > 0 && hosts >= suitable => Self::NoMoreHosts { hosts, wanted },
                _ if hosts > 0 => Self::Sharing { hosts, wanted },
                None if usable < needed => Self::PoolTooSmall { needed, usable },
                None => Self::TooFewSuitable { needed, suitable },
                Some(_) if shares.is_shut_out[job] => Self::BehindReservations { needed, reserved },
                Some(_) if shares.deserved[job] > 0 => match lacks_unreserved_hosts(job) {
                    true => Self::BehindReservations { needed, reserved },
                    false => Self::HostsOnTheirWay { needed },
                },
                Some(_) if (1..needed).contains(&claim.reserved) => {
                    Self::AboveReservation { needed, reserved: claim.reserved }
                }
                Some((users, 0)) => Self::BehindUsers { needed, users },
                Some((_, jobs)) => Self::BehindOwnJobs { jobs },
            })
        };
        claims.iter().enumerate().map(reason).collect()
    }
}
