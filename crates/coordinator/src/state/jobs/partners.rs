//! Chooses the hosts on which each chunk's gradient log begins anew at its next snapshot. No I/O.
//!
//! A host that has the log makes the snapshot by replay, and any other must be sent it. The planned copysets follow from ranks,
//! so one host more or less changes nearly all of them. A chunk therefore keeps its partners, and the plan is only for those that cannot.
//!
//! Invariants:
//! - Each chunk's copyset begins with its owner, and is as safe as the planned ones.
//! - A host keeps at most twice as many copysets as were planned for it, so few combinations of failures lose data.
//! - Copies leave a host that has well over its planned share, so one that is added relieves the others.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use trimtab_checkpoint::saved::{Site, Spread, repair_targets};

const COPYSETS_KEPT_PER_PLANNED: usize = 2;
/// A host may keep one part in so many more than the plan gives the fullest of its kind. Plans differ by less from one generation to the next.
const SLACK_DIVISOR: u64 = 8;

/// Sites, beginning with a chunk's owner.
type Copyset = Vec<usize>;

/// A chunk, as its owner finds it.
#[derive(Clone)]
pub(super) struct Log {
    pub bytes: u64,
    /// The sites on which its log goes on.
    pub holders: Vec<usize>,
}

/// Those of the `holders` that together are as safe as the `planned` copyset, if there are such. Earlier ones are preferred.
pub(super) fn as_safe_as(planned: &[usize], holders: &[usize], sites: &[Site<'_>]) -> Option<Vec<usize>> {
    let candidates = Vec::from_iter(holders.iter().map(|&site| sites[site]));
    let mut chosen = repair_targets(&candidates, &[], |_| true, planned.len());
    chosen.sort_unstable();
    let chosen = Vec::from_iter(chosen.into_iter().map(|place| holders[place]));
    let spread = |set: &[usize]| Spread::of(set.iter().map(|&site| sites[site]), planned.len());
    spread(&chosen).covers(&spread(planned)).then_some(chosen)
}

/// For each member, a copyset for each of its `logs`.
pub(super) fn copysets_of_chunks(
    sites: &[Site<'_>],
    planned: &[Vec<Copyset>],
    logs: &[Vec<Log>],
) -> Vec<Vec<Copyset>> {
    let kept = Vec::from_iter(planned.iter().zip(logs).map(|(planned, logs)| kept(sites, planned, logs)));
    let mut room = Room::new(sites, planned, logs);
    for (set, log) in kept.iter().flatten().zip(logs.iter().flatten()) {
        set.iter().for_each(|set| room.take(set, log.bytes as i64));
    }
    let mut chosen = Vec::new();
    for ((kept, planned), logs) in kept.into_iter().zip(planned).zip(logs) {
        let mut open = Vec::from_iter(kept.iter().flatten().cloned());
        open.sort_unstable();
        open.dedup();
        let choose = |((kept, log), dealt): ((Option<Copyset>, &Log), &Copyset)| {
            let bytes = log.bytes as i64;
            kept.iter().for_each(|set| room.take(set, -bytes));
            let roomiest = |sets: &[Copyset]| sets.iter().max_by_key(|set| room.left_in(set)).cloned();
            let has_room = |set: &Copyset| room.left_in(set) >= bytes;
            let may_be_dealt = kept.is_none() && (open.len() < planned.len() || open.contains(dealt));
            let set = (kept.clone().filter(|set| room.left_in(set) > 0))
                .or_else(|| Some(dealt.clone()).filter(|set| may_be_dealt && has_room(set)))
                .or_else(|| roomiest(&open).filter(has_room))
                .or_else(|| roomiest(planned).filter(|set| kept.is_none() || has_room(set)))
                .or(kept)
                .expect("every member has a planned copyset");
            room.take(&set, bytes);
            open.extend((!open.contains(&set)).then(|| set.clone()));
            set
        };
        chosen.push(kept.into_iter().zip(logs).zip(planned.iter().cycle()).map(choose).collect());
    }
    chosen
}

/// The copyset with which each of one owner's chunks would send no snapshot, if that is among the owner's most common ones.
fn kept(sites: &[Site<'_>], planned: &[Copyset], logs: &[Log]) -> Vec<Option<Copyset>> {
    let (owner, mut shared_bytes) = (planned[0][0], BTreeMap::<usize, u64>::new());
    for Log { bytes, holders } in logs {
        holders.iter().for_each(|&site| *shared_bytes.entry(site).or_default() += bytes);
    }
    let with_owner = |log: &Log| {
        let mut holders = Vec::from_iter(log.holders.iter().copied().filter(|&site| site != owner));
        holders.sort_by_key(|site| (Reverse(shared_bytes[site]), *site));
        holders.insert(0, owner);
        as_safe_as(&planned[0], &holders, sites)
            .filter(|set| set[0] == owner && set.len() <= planned[0].len())
    };
    let (sets, mut bytes) = (Vec::from_iter(logs.iter().map(with_owner)), BTreeMap::<_, u64>::new());
    for (set, log) in sets.iter().zip(logs).filter(|(set, _)| set.is_some()) {
        *bytes.entry(set).or_default() += log.bytes;
    }
    let mut common = Vec::from_iter(bytes.keys().copied());
    common.sort_by_key(|set| Reverse(bytes[set]));
    common.truncate(COPYSETS_KEPT_PER_PLANNED * planned.len());
    sets.iter().map(|set| set.clone().filter(|_| common.contains(&set))).collect()
}

/// The bytes that each site may still take for others.
struct Room(Vec<i64>);

impl Room {
    fn new(sites: &[Site<'_>], planned: &[Vec<Copyset>], logs: &[Vec<Log>]) -> Self {
        let owned = Vec::from_iter(logs.iter().map(|logs| logs.iter().map(|log| log.bytes).sum::<u64>()));
        let mut planned_bytes = vec![0; sites.len()];
        for (sets, bytes) in planned.iter().zip(&owned) {
            sets.iter().flatten().for_each(|&site| planned_bytes[site] += bytes / sets.len() as u64);
        }
        let mut fullest = [planned_bytes.iter().sum::<u64>() / planned.len() as u64; 2];
        for (site, &bytes) in sites.iter().zip(&planned_bytes) {
            let fullest = &mut fullest[usize::from(site.is_spot)];
            *fullest = bytes.max(*fullest);
        }
        let room = |(index, site): (usize, &Site<'_>)| {
            let bytes = fullest[usize::from(site.is_spot)];
            (bytes + bytes / SLACK_DIVISOR) as i64 - owned.get(index).copied().unwrap_or(0) as i64
        };
        Self(sites.iter().enumerate().map(room).collect())
    }

    fn left_in(&self, set: &[usize]) -> i64 {
        set[1..].iter().map(|&site| self.0[site]).min().unwrap_or(i64::MAX)
    }

    fn take(&mut self, set: &[usize], bytes: i64) {
        set[1..].iter().for_each(|&site| self.0[site] -= bytes);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use trimtab_checkpoint::saved::scattered_copysets;
    use trimtab_job::placement::{Chunks, Content, HostShape, OwnerHint, Placement, SavePlan};
    use trimtab_job::{Job, JobSpec};

    use super::*;

    const OCEAN: &str = include_str!("../../../../../bench/ocean.toml");
    /// It has fewer and far larger experts.
    const ABYSS: &str = "steps = 250
        data.path = 'data'
        [model]
        layers = 28
        dense_layers = 1
        dense_width = 12288
        hidden = 2560
        heads = 20
        kv_heads = 4
        seq_len = 4096
        experts = 64
        shared_experts = 2
        top_k = 6
        expert_width = 1536";
    /// Hosts are numbers, and those from this one on are spot hosts.
    const SPOT: usize = 1000;

    struct Pool {
        job: Job,
        /// By rank.
        hosts: Vec<usize>,
        /// By chunk. Their holders are hosts, and the first is the owner.
        logs: Vec<Log>,
    }

    impl Pool {
        fn new(job_file: &str, hosts: usize, stable: usize) -> Self {
            let keys = [format!("tokens_per_step={}", hosts << 15), format!("hosts={hosts}")];
            let spec = JobSpec::parse(job_file, &keys).unwrap();
            let job = Job { spec, vocab: 32_768, data_digest: blake3::hash(b""), upload: None };
            let chunks = Chunks::of(&job);
            let log = |chunk| match chunks.get(chunk) {
                Some(Content::Model(id)) => chunks.description().size_of(id).bytes(),
                _ => 0,
            };
            let logs = (0..chunks.count()).map(log).map(|bytes| Log { bytes, holders: Vec::new() }).collect();
            let mut pool = Self { job, hosts: (0..stable).chain(SPOT..).take(hosts).collect(), logs };
            pool.go_on();
            pool
        }

        /// Lets every chunk have a turn. Returns what has changed owner and what was sent to a new partner, in hosts' shares.
        fn go_on(&mut self) -> [f64; 2] {
            let (hosts, size) = (&self.hosts, self.hosts.len());
            let rank = |host: &usize| hosts.iter().position(|it| it == host);
            let hint = |chunk: u32| OwnerHint {
                last_owner: self.logs[chunk as usize].holders.first().and_then(rank).map(|it| it as u32),
                on_disk: Vec::new(),
            };
            let owned = Placement::new(&self.job, HostShape::uniform(size, 1, 8), hint).chunks_by_owner();
            let names = Vec::from_iter(hosts.iter().map(usize::to_string));
            let sites = names.iter().zip(hosts).map(|(domain, &host)| Site { domain, is_spot: host >= SPOT });
            let sites = Vec::from_iter(sites);
            let planned = scattered_copysets(&sites, size, 2, SavePlan::new(&self.job, size).copysets);
            let by_rank = |&chunk: &u32| {
                let Log { bytes, holders } = &self.logs[chunk as usize];
                Log { bytes: *bytes, holders: holders.iter().filter_map(rank).collect() }
            };
            let logs = Vec::from_iter(owned.iter().map(|chunks| chunks.iter().map(by_rank).collect()));
            let (chosen, mut bytes) = (copysets_of_chunks(&sites, &planned, &logs), [0; 2]);
            for sets in &chosen {
                assert!(BTreeSet::from_iter(sets).len() <= 3 * planned[0].len());
            }
            for (&chunk, set) in owned.iter().flatten().zip(chosen.iter().flatten()) {
                let (log, set) = (&mut self.logs[chunk as usize], [hosts[set[0]], hosts[set[1]]]);
                assert!(set[0] != set[1] && set.iter().any(|&host| host < SPOT));
                bytes[0] += log.bytes * u64::from(log.holders.first() != Some(&set[0]));
                bytes[1] += log.bytes * u64::from(!log.holders.contains(&set[1]));
                log.holders = set.into();
            }
            bytes.map(|bytes| self.shares(bytes))
        }

        fn shares(&self, bytes: u64) -> f64 {
            (bytes * self.hosts.len() as u64) as f64 / self.logs.iter().map(|it| it.bytes).sum::<u64>() as f64
        }

        fn held_by(&self, host: usize) -> f64 {
            self.shares(self.logs.iter().filter(|it| it.holders.contains(&host)).map(|it| it.bytes).sum())
        }
    }

    /// Nothing is repaired here, so what a leaver has held must be sent. With fewer experts in a layer than hosts, a host that
    /// takes one of the leaver's may have to pass another on.
    #[test]
    fn a_change_of_hosts_costs_about_what_the_host_held() {
        for (job_file, hosts, stable) in [(OCEAN, 16, 6), (OCEAN, 16, 16), (ABYSS, 64, 8), (ABYSS, 128, 16)] {
            let mut pool = Pool::new(job_file, hosts, stable);
            assert_eq!(pool.go_on(), [0.0; 2]);
            for round in 1..=3 {
                let rank = hosts - 2 * round;
                let (leaver, held) = (pool.hosts[rank], pool.held_by(pool.hosts[rank]));
                pool.hosts[rank] += 200;
                let replaced = pool.go_on();
                pool.hosts.swap_remove(rank);
                let left = pool.go_on();
                pool.hosts.push(leaver + 400);
                let changes = [replaced, left, pool.go_on()];
                println!("{hosts} hosts, {stable} stable, {held:.2} held: {changes:.2?}");
                assert!(changes.iter().all(|&[moved, sent]| moved < 2.0 && sent < held + 0.5));
            }
        }
    }

    #[test]
    fn a_new_stable_host_relieves_the_others() {
        let mut pool = Pool::new(OCEAN, 16, 2);
        assert!(pool.held_by(0) >= 7.9);
        pool.hosts[15] = 2;
        pool.go_on();
        assert!((0..3).all(|host| pool.held_by(host) < 6.6), "{:?}", [0, 1, 2].map(|it| pool.held_by(it)));
    }
}
