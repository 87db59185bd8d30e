//! Removes the members that were taken out of `--members`, which would otherwise count towards every majority.
//!
//! Invariants:
//! - A member that runs is never removed. While members are added, some of the old ones do not list them yet.
//! - None is removed unless every listed member votes, so a removal never costs the majority.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::sleep;
use trimtab_metastore::{EtcdMember, MemberInfo};
use trimtab_net::awake::Stopwatch;

use super::member::is_listening;
use super::{Config, VOTER_POLL};

/// A member that is down for less than this is only starting, or being restarted.
const GRACE: Duration = Duration::from_secs(10);

pub async fn remove(config: &Config, me: &EtcdMember, others: &[EtcdMember]) -> ! {
    // Until when each is spared. A voter that is down already as we start with this list gets no grace.
    let (mut spared, mut is_first_look) = (BTreeMap::new(), true);
    let mut awake = Stopwatch::for_limit(GRACE);
    loop {
        let Ok(members) = awake.time(me.members()).await else {
            awake.time(sleep(VOTER_POLL)).await;
            continue;
        };
        spared.retain(|id, _| members.iter().any(|member| member.id == *id));
        for member in members.iter().filter(|member| !is_listed(config, member)) {
            let grace = if is_first_look && !member.is_learner { Duration::ZERO } else { GRACE };
            let until = spared.entry(member.id).or_insert_with(|| {
                tracing::warn!(
                    "{:?} is not in --members, and is removed once it has stopped",
                    member.peer_urls
                );
                awake.elapsed() + grace
            });
            if is_running(member).await {
                *until = awake.elapsed() + GRACE;
            } else if *until <= awake.elapsed()
                && join_all(others.iter().map(EtcdMember::probe)).await.iter().all(Result::is_ok)
                && me.remove(member.id).await.is_ok()
            {
                tracing::warn!("removed {:?}, which is not in --members", member.peer_urls);
            }
        }
        is_first_look = false;
        awake.time(sleep(VOTER_POLL)).await;
    }
}

/// A member that has moved is listed under its name, and replaces its own membership.
fn is_listed(config: &Config, member: &MemberInfo) -> bool {
    let mut listed = config.others.iter().chain([&config.me]);
    listed.any(|it| it.id == member.name || member.peer_urls.contains(&it.peer_url(config)))
}

async fn is_running(member: &MemberInfo) -> bool {
    let addresses = member.peer_urls.iter().filter_map(|url| url.split_once("://"));
    join_all(addresses.map(|(_, address)| is_listening(address))).await.contains(&true)
}
