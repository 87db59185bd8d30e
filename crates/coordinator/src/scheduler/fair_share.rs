//! Adapts the scheduler to the coordinator's `Policy`: it turns ids into indices, and works out what each job
//! needs.
//!
//! Invariant: in a server, a decision waits only briefly for sizes, and no user's jobs wait for those of another.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use trimtab_checkpoint::{HostId, JobId};
use trimtab_job::Job;
use trimtab_job::placement::{JobBytes, MemoryNeed, footprint, memory_without_reserve};

use crate::policy::{Claim, Grant, Offer, Policy};
use crate::scheduler::disk_bounds::{self, Verdict};
use crate::scheduler::workers::Workers;
use crate::scheduler::{self as schedule, History, Need, Room};

/// A user's queued jobs are sized in batches with at most this many layers, so that their running and new jobs need not wait
/// for the whole queue. The others keep their last size, or wait, until a later decision.
const LAYERS_SIZED_MAX: usize = 4096;
/// So many numbers of hosts, from the fewest that fit, are each tried.
const UNEVEN_SIZES_MAX: usize = 32;
/// How long a server's decision waits for the sizes that it has asked for. No other event is handled meanwhile.
const SIZING_WAIT: Duration = Duration::from_millis(100);

/// Fair share between users, with priorities, backfill and preemption.
#[derive(Default)]
pub struct FairShare {
    history: History,
    /// Those of the trusted hosts and of all, sorted.
    memories: [Vec<Memory>; 2],
    /// How often those have changed.
    memories_version: u64,
    sizes: BTreeMap<JobId, Size>,
    sizers: Workers<(JobId, Size)>,
    has_archive: bool,
}

/// A host's memory, and the threads that share it.
type Memory = (u64, usize);

struct Size {
    job: Arc<Job>,
    /// Every order causes a decision, which must not take longer for long job files in the queue.
    hosts_wanted: usize,
    min_hosts: usize,
    need: Need,
    state_bytes: Option<u64>,
    /// What it needs of each disk in a pool with an archive.
    archived_disk_bytes: u64,
    bytes: JobBytes,
    /// That of the memories which it was worked out for. `None` for a stand-in.
    memories_version: Option<u64>,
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
    /// Lets a running job keep its hosts until its size is known. Fewer of them may lack the memory.
    fn stand_in(claim: &Claim) -> Self {
        let (job, hosts) = (claim.job.clone(), claim.hosts_had.max(claim.job.min_hosts()));
        let (need, state_bytes, archived_disk_bytes, bytes) = Default::default();
        Self {
            job,
            hosts_wanted: hosts,
            min_hosts: hosts,
            need,
            state_bytes,
            archived_disk_bytes,
            bytes,
            memories_version: None,
        }
    }

    /// The job's size on the `trusted` hosts if they can hold it, and otherwise on `all`.
    fn among(job: &Arc<Job>, [trusted, all]: &[Vec<Memory>; 2]) -> Self {
        let size = Self::of(job, trusted);
        if size.fits(trusted) || trusted.len() == all.len() { size } else { Self::of(job, all) }
    }

    /// For a job with saved steps. It goes without its reserve if such hosts would lack room for that even with none away.
    fn or_without_reserve(self, memories: &[Memory], hosts_known: usize) -> Self {
        let (job, most) = (&self.job, self.hosts_wanted.min(hosts_known));
        let with = |need: fn(&Job, usize) -> MemoryNeed| with_room(memories, need(job, most));
        if self.fits(memories) || with(memory_without_reserve) <= with(whole_memory) {
            return self;
        }
        Self::needing(memory_without_reserve, job, memories)
    }

    fn fits(&self, memories: &[Memory]) -> bool {
        with_room(memories, self.need.memory) >= self.min_hosts
    }

    /// A job may not shrink so far that its share no longer fits in a host's memory. The memory that counts
    /// is that of the smallest host in the job's widest run. Otherwise a few large hosts would keep it off
    /// many small ones.
    fn of(job: &Arc<Job>, memories: &[Memory]) -> Self {
        Self::needing(whole_memory, job, memories)
    }

    fn needing(memory: fn(&Job, usize) -> MemoryNeed, job: &Arc<Job>, memories: &[Memory]) -> Self {
        let hosts_wanted = hosts_wanted(job);
        let most = hosts_wanted.min(memories.len()).max(job.min_hosts());
        let large_enough = |hosts: usize| with_room(memories, memory(job, hosts));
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
        // A pipeline may need more on one more host, since that divides its stages less evenly.
        let last_misfit = sizes[too_few..].iter().take(UNEVEN_SIZES_MAX).rposition(|hosts| !fits(hosts));
        let min_hosts =
            sizes.get(too_few + last_misfit.map_or(0, |place| place + 1)).copied().unwrap_or(most);
        let widest = footprint(job, most);
        let need = Need { memory: memory(job, min_hosts), disk_bytes: widest.disk_bytes };
        let state_bytes = Some(job.description().sum(|chunk| chunk.bytes()));
        Self {
            job: job.clone(),
            hosts_wanted,
            min_hosts,
            need,
            state_bytes,
            archived_disk_bytes: widest.disk_needed_bytes(true),
            bytes: JobBytes::new(job, hosts_wanted),
            memories_version: None,
        }
    }
}

fn whole_memory(job: &Job, hosts: usize) -> MemoryNeed {
    footprint(job, hosts).memory
}

fn with_room(memories: &[Memory], need: MemoryNeed) -> usize {
    memories.iter().filter(|&&(bytes, threads)| bytes >= need.bytes(threads)).count()
}

/// Whether `job` could run if it had hosts with these `memories` to itself.
pub(crate) fn fits_in_memory(job: &Arc<Job>, memories: impl Iterator<Item = Memory>) -> bool {
    let memories = Vec::from_iter(memories);
    Size::of(job, &memories).fits(&memories)
}

/// The fewest hosts on which the scheduler would run `job`, among those with these `memories` and threads.
pub fn fewest_hosts(job: &Job, memories: impl Iterator<Item = (u64, usize)>) -> usize {
    Size::of(&Arc::new(job.clone()), &Vec::from_iter(memories)).min_hosts
}

impl Policy for FairShare {
    fn decide(&mut self, now: Duration, claims: &[Claim], offers: &[Offer]) -> BTreeMap<JobId, Grant> {
        self.update_sizes(claims, offers);
        let mut claims: Vec<&Claim> =
            claims.iter().filter(|claim| self.sizes.contains_key(&claim.id)).collect();
        claims.sort_by(|one, other| one.submitted_at.total_cmp(&other.submitted_at));
        let sizes = &self.sizes;
        let growth_bytes = |claim: &Claim| {
            disk_bounds::growth_bytes(claim, sizes[&claim.id].bytes, sizes[&claim.id].hosts_wanted)
        };
        let answer = |claim: &Claim, hosts, reason: Option<schedule::Reason>, must_save| {
            let reason = reason.map(|it| it.to_string()).or_else(|| too_small_for_its_hosts(&claim.job));
            let Size { min_hosts, need: Need { memory, .. }, state_bytes, .. } = sizes[&claim.id];
            let disk_bytes = growth_bytes(claim);
            (claim.id.clone(), Grant { hosts, min_hosts, memory, state_bytes, disk_bytes, reason, must_save })
        };
        let (mut answers, mut unpromised_bytes) = (BTreeMap::new(), Vec::new());
        let growths = Vec::from_iter(claims.iter().map(|&it| (it, growth_bytes(it))));
        claims.clear();
        for (&(claim, bytes), verdict) in growths.iter().zip(disk_bounds::judge(&growths)) {
            unpromised_bytes.push(match verdict {
                Verdict::Waits(reason) => {
                    answers.extend([answer(claim, Vec::new(), Some(reason), false)]);
                    continue;
                }
                Verdict::FitsInto(left_bytes) => Some((bytes, left_bytes)),
                Verdict::HasRoom => None,
            });
            claims.push(claim);
        }

        let indices: BTreeMap<&HostId, usize> = offers.iter().map(|offer| &offer.id).zip(0..).collect();
        let mut claimed = BTreeMap::<&str, usize>::new();
        claims.iter().for_each(|claim| *claimed.entry(&claim.user).or_default() += claim.hosts_had);
        let mut indexed =
            Vec::from_iter(claims.iter().zip(unpromised_bytes).map(|(claim, unpromised_bytes)| {
                schedule::Claim {
                    unpromised_bytes,
                    user_hosts_elsewhere: claim.user_hosts.saturating_sub(claimed[claim.user.as_str()]),
                    ..index(claim, &self.sizes[&claim.id], self.has_archive, offers, &indices)
                }
            }));
        let hosts: Vec<_> = offers.iter().map(host).collect();
        let mut in_backoff = Vec::from_iter((0..hosts.len()).filter(|&host| hosts[host].is_in_backoff));
        in_backoff.sort_by_key(|&host| offers[host].backoff);
        if !in_backoff.is_empty() {
            indexed.iter_mut().for_each(|claim| claim.choose_last_resorts(&hosts, &in_backoff));
        }

        let grants = schedule::decide(&mut self.history, now, &indexed, &hosts);
        answers.extend(claims.iter().zip(grants).map(|(claim, grant)| {
            let hosts = grant.hosts.iter().map(|&host| offers[host].id.clone()).collect();
            answer(claim, hosts, grant.reason, grant.must_save)
        }));
        answers
    }

    fn snapshot(&self) -> serde_json::Value {
        serde_json::to_value(&self.history.accounts).expect("plain data always encodes")
    }

    fn restore(&mut self, snapshot: serde_json::Value) {
        self.history.accounts = serde_json::from_value(snapshot).unwrap_or_default();
    }
}

impl FairShare {
    /// For a server. The default sizes jobs within its decisions, which keeps the simulator deterministic.
    pub fn sizing_on_threads() -> Self {
        Self { sizers: Workers::on_threads(SIZING_WAIT), ..Self::default() }
    }

    /// An archive holds on to the steps that it copies, so jobs need more of each disk.
    pub fn with_archive(self, has_archive: bool) -> Self {
        Self { has_archive, ..self }
    }

    fn update_sizes(&mut self, claims: &[Claim], offers: &[Offer]) {
        let memories = [false, true].map(|with_backoff| {
            let counted = offers.iter().filter(|offer| with_backoff || offer.backoff.is_none());
            let mut memories = Vec::from_iter(counted.map(|offer| (offer.memory_bytes, offer.threads)));
            memories.sort_unstable();
            memories
        });
        self.memories_version += u64::from(memories != self.memories);
        self.memories = memories;
        self.sizes.retain(|_, size| size.memories_version.is_some());
        self.take_sizes(claims);

        let memories_version = Some(self.memories_version);
        let layers = |claim: &Claim| if claim.held.is_empty() { claim.job.spec.model.layers } else { 0 };
        let mut due = Vec::from_iter(claims.iter().filter(|claim| {
            self.sizes.get(&claim.id).is_none_or(|size| size.memories_version != memories_version)
        }));
        if due.is_empty() {
            return;
        }
        // Running jobs come first, and then new ones.
        due.sort_by_key(|it| (&it.user, it.held.is_empty(), self.sizes.contains_key(&it.id), layers(it)));
        self.sizers.start(due.chunk_by(|one, other| one.user == other.user).map(|own| {
            let (mut layers_sized, memories) = (0, self.memories.clone());
            let batch = own.iter().take_while(|claim| {
                let has_room = layers_sized < LAYERS_SIZED_MAX;
                layers_sized += layers(claim);
                has_room
            });
            let jobs = Vec::from_iter(batch.map(|claim| {
                (claim.id.clone(), claim.job.clone(), (claim.saved_step > 0).then_some(claim.hosts_known))
            }));
            let size = move |(id, job, begun_among)| {
                let mut size = Size::among(&job, &memories);
                if let Some(hosts_known) = begun_among {
                    size = size.or_without_reserve(&memories[1], hosts_known);
                }
                (id, Size { memories_version, ..size })
            };
            (own[0].user.as_str(), jobs.into_iter().map(size))
        }));
        self.take_sizes(claims);
        for claim in claims.iter().filter(|claim| !claim.held.is_empty()) {
            self.sizes.entry(claim.id.clone()).or_insert_with(|| Size::stand_in(claim));
        }
    }

    /// Takes in the sizes that are ready, and drops those of jobs that have gone or changed.
    fn take_sizes(&mut self, claims: &[Claim]) {
        self.sizes.extend(self.sizers.take_results());
        let jobs = BTreeMap::from_iter(claims.iter().map(|claim| (&claim.id, &claim.job)));
        self.sizes.retain(|id, size| jobs.get(id).is_some_and(|job| Arc::ptr_eq(&size.job, job)));
    }
}

fn index(
    claim: &Claim,
    size: &Size,
    has_archive: bool,
    offers: &[Offer],
    indices: &BTreeMap<&HostId, usize>,
) -> schedule::Claim {
    let index_of = |host: &HostId| indices.get(host).copied();
    // A job whose size is not known gets no new host, which might be too small.
    let offered = size.memories_version.is_none().then(|| indices.keys().copied());
    let untried = offered.into_iter().flatten().filter(|host| claim.held.binary_search(host).is_err());
    // Running on its hosts shows that they have the memory only while none of them is missing.
    let has_memory = |host: &usize| {
        let Offer { memory_bytes, threads, .. } = offers[*host];
        claim.held.len() >= claim.hosts_had || memory_bytes >= size.need.memory.bytes(threads)
    };
    let disk_bytes = if has_archive { size.archived_disk_bytes } else { size.need.disk_bytes };
    schedule::Claim {
        id: claim.id.to_string(),
        user: claim.user.clone(),
        weight: claim.limits.weight(),
        user_cap: claim.limits.max_hosts,
        user_hosts_elsewhere: 0,
        reserved: claim.reserved_hosts,
        hosts_had: claim.hosts_had,
        priority: claim.job.spec.priority.into(),
        hosts_wanted: size.hosts_wanted,
        min_hosts: size.min_hosts,
        // Once a job has begun, its own files are part of what fills the disks.
        need: Need {
            disk_bytes: if claim.saved_step > 0 || claim.has_state { 0 } else { disk_bytes },
            ..size.need
        },
        unpromised_bytes: None,
        has_full_disks: claim.has_full_disks,
        held: claim.held.iter().filter_map(index_of).filter(has_memory).collect(),
        avoid: claim.avoid.iter().chain(untried).filter_map(index_of).collect(),
        last_resorts: Vec::new(),
        saved_step: claim.saved_step,
        failures: claim.setbacks,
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
pub(super) mod tests {
    use trimtab_job::JobSpec;

    use super::*;

    pub fn job(tokens: usize, hosts: usize) -> Job {
        let folder = tempfile::tempdir().unwrap();
        let data =
            trimtab_data::write_synthetic(&folder.path().join("data"), 256, &[("text", 40_000)]).unwrap();
        let file = format!("steps = 1\ntokens_per_step = {tokens}\nhosts = {hosts}\ndata.path = \"data\"");
        Job::bind(JobSpec::parse(&file, &[]).unwrap(), &data).unwrap()
    }

    pub fn claim(id: String, job: &Job, held: Vec<HostId>) -> Claim {
        let (id, job) = (id.parse().unwrap(), Arc::new(job.clone()));
        Claim {
            id,
            user: "ada".into(),
            limits: Default::default(),
            user_hosts: 0,
            reserved_hosts: 0,
            disk: Default::default(),
            job,
            submitted_at: 0.0,
            saved_step: 0,
            first_step: 0,
            has_state: false,
            setbacks: 0,
            is_stalled: false,
            has_full_disks: false,
            hosts_had: held.len(),
            hosts_known: 2,
            held,
            avoid: Vec::new(),
        }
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
    fn a_saved_job_goes_without_its_reserve_unless_that_needs_only_a_host_that_is_away() {
        let mut job = job(4_194_304, 8);
        job.spec.balance.controller = trimtab_balance::ControllerKind::None;
        let job = Arc::new(job);
        let runs =
            |memories: &[Memory]| Size::of(&job, memories).or_without_reserve(memories, 4).fits(memories);
        let [earlier, whole] = [memory_without_reserve, whole_memory].map(|need| (need(&job, 4).bytes(1), 1));
        assert!(!fits_in_memory(&job, [earlier; 4].into_iter()) && runs(&[earlier; 4]));
        assert!(memory_without_reserve(&job, 3).bytes(1) <= whole.0 && !runs(&[whole; 3]));
    }

    pub fn offer(id: &str) -> Offer {
        Offer {
            id: id.parse().unwrap(),
            domain: id.into(),
            memory_bytes: 1 << 40,
            threads: 1,
            free_bytes: None,
            backoff: None,
        }
    }

    #[test]
    fn the_hosts_of_a_job_that_is_being_stopped_count_toward_its_users_cap() {
        let granted = [2, 0].map(|user_hosts| {
            let mut next = Claim { user_hosts, ..claim("next".into(), &job(1024, 2), Vec::new()) };
            next.limits.max_hosts = Some(2);
            let grants =
                FairShare::default().decide(Duration::ZERO, &[next], &["a", "b", "c", "d"].map(offer));
            grants.into_values().map(|grant| grant.hosts.len()).sum::<usize>()
        });
        assert_eq!(granted, [0, 2]);
    }

    #[test]
    fn a_long_queue_is_sized_a_part_at_a_time_but_running_and_small_jobs_at_once() {
        let (small, mut deep) = (job(1024, 2), job(1024, 2));
        deep.spec.model.layers = 256;
        let offers = ["a", "b"].map(offer);
        let mut claims =
            Vec::from_iter((0..40).map(|number| claim(format!("deep{number}"), &deep, Vec::new())));
        claims.push(claim("small".into(), &small, Vec::new()));
        claims.push(claim("running".into(), &deep, offers.iter().map(|offer| offer.id.clone()).collect()));

        let mut policy = FairShare::default();
        let first = policy.decide(Duration::ZERO, &claims, &offers);
        assert!(first.len() == 18 && claims[40..].iter().all(|claim| first.contains_key(&claim.id)));
        assert_eq!([(); 2].map(|()| policy.decide(Duration::ZERO, &claims, &offers).len()), [34, 42]);

        // While the sizing of one user's jobs does not end, the running one keeps its hosts, and another user's is sized.
        let mut policy = FairShare::sizing_on_threads();
        let (_unfinished, endless) = std::sync::mpsc::channel();
        policy.sizers.start([("ada", endless.into_iter())].into_iter());
        (claims[40].user, claims[40].avoid) = ("bo".into(), claims[41].held.clone());
        let decide = || policy.decide(Duration::ZERO, &claims, &offers);
        let grants = std::iter::repeat_with(decide).find(|it| it.contains_key(&claims[40].id)).unwrap();
        assert_eq!((grants.len(), &grants[&claims[41].id].hosts), (2, &claims[41].held));
        claims[41].hosts_had = 3;
        let grants = policy.decide(Duration::ZERO, &claims, &offers);
        assert!(grants[&claims[41].id].hosts.is_empty(), "it may not fit on fewer hosts than it had");
    }

    #[test]
    fn a_job_gets_no_more_hosts_than_it_can_keep_even() {
        assert_eq!(hosts_wanted(&job(131_072, 300)), 128);
        assert!(too_small_for_its_hosts(&job(131_072, 300)).is_some());
        assert_eq!(hosts_wanted(&job(4_194_304, 1000)), 1000);
        assert_eq!(too_small_for_its_hosts(&job(4_194_304, 1000)), None);
    }
}
