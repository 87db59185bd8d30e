//! Adapts the scheduler to the coordinator's `Policy`: it turns ids into indices, and works out what each job
//! needs.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use trimtab_checkpoint::{HostId, JobId};
use trimtab_job::Job;
use trimtab_job::placement::{MemoryNeed, footprint};

use crate::policy::{Claim, Grant, Offer, Policy};
use crate::scheduler::{self as schedule, History, Need, Room};

/// Sizing a job takes time in proportion to its layers, while no other event is handled. So one decision sizes queued jobs with at
/// most this many between them. The others keep their last size, or wait, until a later decision.
const LAYERS_SIZED_MAX: usize = 4096;

/// Fair share between users, with priorities, backfill and preemption.
#[derive(Default)]
pub struct FairShare {
    history: History,
    /// Those of the trusted hosts and of all, sorted.
    memories: [Vec<Memory>; 2],
    sizes: BTreeMap<JobId, Size>,
}

/// A host's memory, and the threads that share it.
type Memory = (u64, usize);

struct Size {
    job: Arc<Job>,
    /// Every order causes a decision, which must not take longer for long job files in the queue.
    hosts_wanted: usize,
    min_hosts: usize,
    need: Need,
    /// Whether the hosts have changed since it was worked out.
    is_stale: bool,
}

/// The number of hosts that the job asks for, limited to the number among which its steps can be divided
/// evenly.
pub fn hosts_wanted(job: &Job) -> usize {
    job.spec.hosts.unwrap_or(0).min(trimtab_job::placement::hosts_max(job)).max(job.min_hosts())
}

fn too_small_for_its_hosts(job: &Job) -> Option<String> {
    let usable = hosts_wanted(job);
    (job.spec.hosts? > usable).then(|| {
        format!(
            "its steps can be shared evenly among {usable} hosts at most; raise `tokens_per_step` to use more"
        )
    })
}

impl Size {
    /// The job's size on the `trusted` hosts if they can hold it, and otherwise on `all`.
    fn among(job: &Arc<Job>, [trusted, all]: &[Vec<Memory>; 2]) -> Self {
        let size = Self::of(job, trusted);
        if size.fits(trusted) || trusted.len() == all.len() { size } else { Self::of(job, all) }
    }

    fn fits(&self, memories: &[Memory]) -> bool {
        with_room(memories, self.need.memory) >= self.min_hosts
    }

    /// A job may not shrink so far that its share no longer fits in a host's memory. The memory that counts
    /// is that of the smallest host in the job's widest run. Otherwise a few large hosts would keep it off
    /// many small ones.
    fn of(job: &Arc<Job>, memories: &[Memory]) -> Self {
        let hosts_wanted = hosts_wanted(job);
        let most = hosts_wanted.min(memories.len()).max(job.min_hosts());
        let large_enough = |hosts: usize| with_room(memories, footprint(job, hosts).memory);
        // Fewer hosts seldom need less, so most numbers of hosts need not be tried.
        let mut widest = most.min(memories.len());
        while widest >= job.min_hosts() {
            match large_enough(widest) {
                large_enough if large_enough < widest => widest = large_enough,
                _ => break,
            }
        }
        let sizes = Vec::from_iter(job.min_hosts()..=widest);
        let fits = |&hosts: &usize| large_enough(hosts) >= widest;
        let too_few =
            if sizes.first().is_some_and(fits) { 0 } else { sizes.partition_point(|hosts| !fits(hosts)) };
        let min_hosts = sizes.get(too_few).copied().unwrap_or(most);
        let need =
            Need { memory: footprint(job, min_hosts).memory, disk_bytes: footprint(job, most).disk_bytes };
        Self { job: job.clone(), hosts_wanted, min_hosts, need, is_stale: false }
    }
}

fn with_room(memories: &[Memory], need: MemoryNeed) -> usize {
    memories.iter().filter(|&&(bytes, threads)| bytes >= need.bytes(threads)).count()
}

/// Whether `job` could run if it had hosts with these `memories` to itself.
pub(crate) fn fits_in_memory(job: &Arc<Job>, memories: impl Iterator<Item = Memory>) -> bool {
    let memories = Vec::from_iter(memories);
    Size::of(job, &memories).fits(&memories)
}

impl Policy for FairShare {
    fn decide(&mut self, now: Duration, claims: &[Claim], offers: &[Offer]) -> BTreeMap<JobId, Grant> {
        self.update_sizes(claims, offers);
        let mut claims: Vec<&Claim> =
            claims.iter().filter(|claim| self.sizes.contains_key(&claim.id)).collect();
        claims.sort_by(|one, other| one.submitted_at.total_cmp(&other.submitted_at));
        let indices: BTreeMap<&HostId, usize> = offers.iter().map(|offer| &offer.id).zip(0..).collect();
        let mut indexed: Vec<_> =
            claims.iter().map(|claim| index(claim, &self.sizes[&claim.id], &indices)).collect();
        let hosts: Vec<_> = offers.iter().map(host).collect();
        let mut in_backoff = Vec::from_iter((0..hosts.len()).filter(|&host| hosts[host].is_in_backoff));
        in_backoff.sort_by_key(|&host| offers[host].backoff);
        if !in_backoff.is_empty() {
            indexed.iter_mut().for_each(|claim| claim.choose_last_resorts(&hosts, &in_backoff));
        }

        let grants = schedule::decide(&mut self.history, now, &indexed, &hosts);
        let grants = claims.iter().zip(grants).map(|(claim, grant)| {
            let hosts = grant.hosts.iter().map(|&host| offers[host].id.clone()).collect();
            let reason =
                grant.reason.map(|it| it.to_string()).or_else(|| too_small_for_its_hosts(&claim.job));
            let Size { min_hosts, need, .. } = self.sizes[&claim.id];
            (
                claim.id.clone(),
                Grant { hosts, min_hosts, memory: need.memory, reason, must_save: grant.must_save },
            )
        });
        grants.collect()
    }

    fn snapshot(&self) -> serde_json::Value {
        serde_json::to_value(&self.history.accounts).expect("plain data always encodes")
    }

    fn restore(&mut self, snapshot: serde_json::Value) {
        self.history.accounts = serde_json::from_value(snapshot).unwrap_or_default();
    }
}

impl FairShare {
    fn update_sizes(&mut self, claims: &[Claim], offers: &[Offer]) {
        let memories = [false, true].map(|with_backoff| {
            let counted = offers.iter().filter(|offer| with_backoff || offer.backoff.is_none());
            let mut memories = Vec::from_iter(counted.map(|offer| (offer.memory_bytes, offer.threads)));
            memories.sort_unstable();
            memories
        });
        let jobs = BTreeMap::from_iter(claims.iter().map(|claim| (&claim.id, &claim.job)));
        self.sizes.retain(|id, size| jobs.get(id).is_some_and(|job| Arc::ptr_eq(&size.job, job)));
        let have_changed = memories != self.memories;
        self.sizes.values_mut().for_each(|size| size.is_stale |= have_changed);
        self.memories = memories;

        let layers = |claim: &Claim| if claim.held.is_empty() { claim.job.spec.model.layers } else { 0 };
        let mut due = Vec::from_iter(
            claims.iter().filter(|claim| self.sizes.get(&claim.id).is_none_or(|size| size.is_stale)),
        );
        // Running jobs come first, and then new ones.
        due.sort_by_key(|claim| (claim.held.is_empty(), self.sizes.contains_key(&claim.id), layers(claim)));
        let mut layers_sized = 0;
        for claim in due {
            if layers_sized >= LAYERS_SIZED_MAX {
                break;
            }
            layers_sized += layers(claim);
            self.sizes.insert(claim.id.clone(), Size::among(&claim.job, &self.memories));
        }
    }
}

fn index(claim: &Claim, size: &Size, indices: &BTreeMap<&HostId, usize>) -> schedule::Claim {
    let index_of = |host: &HostId| indices.get(host).copied();
    schedule::Claim {
        id: claim.id.to_string(),
        user: claim.user.clone(),
        priority: claim.job.spec.priority.into(),
        hosts_wanted: size.hosts_wanted,
        min_hosts: size.min_hosts,
        // Once a job has begun, its own files are part of what fills the disks.
        need: Need { disk_bytes: if claim.saved_step == 0 { size.need.disk_bytes } else { 0 }, ..size.need },
        has_full_disks: claim.has_full_disks,
        held: claim.held.iter().filter_map(index_of).collect(),
        avoid: claim.avoid.iter().filter_map(index_of).collect(),
        last_resorts: Vec::new(),
        saved_step: claim.saved_step,
        failures: claim.failures,
        is_stalled: claim.is_stalled,
    }
}

fn host(offer: &Offer) -> schedule::Host {
    let room = Room {
        memory_bytes: offer.memory_bytes,
        threads: offer.threads,
        disk_bytes: offer.free_bytes.unwrap_or(u64::MAX),
    };
    schedule::Host { failure_domain: offer.domain.clone(), room, is_in_backoff: offer.backoff.is_some() }
}

#[cfg(test)]
mod tests {
    use trimtab_job::JobSpec;

    use super::*;

    fn job(tokens: usize, hosts: usize) -> Job {
        let folder = tempfile::tempdir().unwrap();
        let data =
            trimtab_data::write_synthetic(&folder.path().join("data"), 256, &[("text", 40_000)]).unwrap();
        let file = format!("steps = 1\ntokens_per_step = {tokens}\nhosts = {hosts}\ndata.path = \"data\"");
        Job::bind(JobSpec::parse(&file, &[]).unwrap(), &data).unwrap()
    }

    #[test]
    fn a_few_large_hosts_do_not_keep_a_job_off_many_small_ones() {
        let job = Arc::new(job(4_194_304, 128));
        let [large, small, tiny] = [3, 10, 500].map(|hosts| footprint(&job, hosts).memory.bytes(1));
        let size = |memories: &[&[u64]]| {
            let size = Size::of(&job, &Vec::from_iter(memories.concat().into_iter().map(|bytes| (bytes, 1))));
            (size.min_hosts, size.need.memory.bytes(1))
        };
        assert_eq!(size(&[&[large; 3], &[small; 229]]), (10, small));
        assert_eq!(size(&[&[large; 3], &[tiny; 229]]), (3, large));
        assert_eq!(size(&[&[large; 128], &[small; 229]]), (3, large));
    }

    #[test]
    fn hosts_with_more_threads_must_be_more_or_larger() {
        let job = Arc::new(job(4_194_304, 128));
        let bytes = footprint(&job, 10).memory.bytes(8);
        assert_eq!(Size::of(&job, &[(bytes, 8); 16]).min_hosts, 10);
        assert!(Size::of(&job, &[(bytes, 1); 16]).min_hosts < 10);
        assert!(!fits_in_memory(&job, [(bytes, 8); 9].into_iter()));
    }

    #[test]
    fn a_long_queue_is_sized_a_part_at_a_time_but_running_and_small_jobs_at_once() {
        let (small, mut deep) = (job(1024, 2), job(1024, 2));
        deep.spec.model.layers = 256;
        let offer = |id: &str| Offer {
            id: id.parse().unwrap(),
            domain: id.into(),
            memory_bytes: 1 << 40,
            threads: 1,
            free_bytes: None,
            backoff: None,
        };
        let claim = |id: String, job: &Job, held| {
            let (id, job) = (id.parse().unwrap(), Arc::new(job.clone()));
            Claim {
                id,
                user: "ada".into(),
                job,
                submitted_at: 0.0,
                saved_step: 0,
                failures: 0,
                is_stalled: false,
                has_full_disks: false,
                held,
                avoid: Vec::new(),
            }
        };
        let offers = ["a", "b"].map(offer);
        let mut claims =
            Vec::from_iter((0..40).map(|number| claim(format!("deep{number}"), &deep, Vec::new())));
        claims.push(claim("small".into(), &small, Vec::new()));
        claims.push(claim("running".into(), &deep, offers.iter().map(|offer| offer.id.clone()).collect()));

        let mut policy = FairShare::default();
        let first = policy.decide(Duration::ZERO, &claims, &offers);
        assert!(first.len() == 18 && claims[40..].iter().all(|claim| first.contains_key(&claim.id)));
        assert_eq!([(); 2].map(|()| policy.decide(Duration::ZERO, &claims, &offers).len()), [34, 42]);
    }

    #[test]
    fn a_job_gets_no_more_hosts_than_it_can_keep_even() {
        assert_eq!(hosts_wanted(&job(131_072, 300)), 128);
        assert!(too_small_for_its_hosts(&job(131_072, 300)).is_some());
        assert_eq!(hosts_wanted(&job(4_194_304, 1000)), 1000);
        assert_eq!(too_small_for_its_hosts(&job(4_194_304, 1000)), None);
    }
}
