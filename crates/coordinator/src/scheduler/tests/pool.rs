//! A model of a pool for the scheduler to run: jobs save steps, and every change costs a step and more.

use std::time::Duration;

use crate::scheduler::{Claim, Grant, History, Host, Room, decide};

pub(crate) const TICK: Duration = Duration::from_millis(250);
/// Forming a generation and loading the saved step.
const RESTART_SECONDS: f64 = 0.3;

pub(crate) fn hosts(count: usize) -> Vec<Host> {
    let room = Room { memory_bytes: 4 << 30, threads: 1, disk_bytes: 100 << 30 };
    (0..count).map(|_| Host { failure_domain: "rack".into(), room, is_in_backoff: false }).collect()
}

pub(crate) struct Job {
    pub claim: Claim,
    pub steps: u64,
    pub step_host_seconds: f64,
    pub submitted: Duration,
    pub started: Option<Duration>,
    pub ended: Option<Duration>,
    pub changes: usize,
    pub host_seconds: f64,
    pub grant: Option<Grant>,
    /// Work on the unsaved step; negative during a restart.
    progress_host_seconds: f64,
}

pub(crate) struct Pool {
    pub now: Duration,
    pub hosts: Vec<Host>,
    pub jobs: Vec<Job>,
    /// Over the ticks in which a job waited: host-seconds in all, and those that went into saved steps.
    pub offered_host_seconds: f64,
    pub useful_host_seconds: f64,
    history: History,
}

impl Pool {
    pub fn new(host_count: usize) -> Self {
        Self {
            now: Duration::ZERO,
            hosts: hosts(host_count),
            jobs: Vec::new(),
            offered_host_seconds: 0.0,
            useful_host_seconds: 0.0,
            history: History::default(),
        }
    }

    /// Queues a job that never ends, and whose steps take half a second on all the hosts that it wants.
    pub fn submit(&mut self, user: &str, min_hosts: usize, hosts_wanted: usize) -> usize {
        let claim = Claim {
            id: format!("j{}", self.jobs.len()),
            user: user.into(),
            weight: 1.0,
            user_cap: None,
            user_hosts_elsewhere: 0,
            reserved: 0,
            hosts_had: 0,
            priority: 0,
            hosts_wanted,
            min_hosts,
            need: Default::default(),
            unpromised_bytes: None,
            has_full_disks: false,
            held: Vec::new(),
            avoid: Default::default(),
            last_resorts: Vec::new(),
            saved_step: 0,
            failures: 0,
            is_stalled: false,
        };
        self.jobs.push(Job {
            claim,
            steps: u64::MAX,
            step_host_seconds: 0.5 * hosts_wanted as f64,
            submitted: self.now,
            started: None,
            ended: None,
            changes: 0,
            host_seconds: 0.0,
            grant: None,
            progress_host_seconds: 0.0,
        });
        self.jobs.len() - 1
    }

    pub fn held(&self, job: usize) -> usize {
        self.jobs[job].claim.held.len()
    }

    pub fn lose_last_host(&mut self) {
        self.hosts.pop();
        for claim in self.jobs.iter_mut().map(|job| &mut job.claim) {
            claim.held.retain(|&host| host < self.hosts.len());
            claim.avoid.retain(|&host| host < self.hosts.len());
        }
    }

    /// The scheduler forgets all that its snapshot lacks.
    pub fn change_leader(&mut self) {
        let snapshot = serde_json::to_value(&self.history.accounts).unwrap();
        (self.now, self.history) = Default::default();
        self.history.accounts = serde_json::from_value(snapshot).unwrap();
    }

    /// One round, and then so long without another. No job may change meanwhile.
    pub fn skip(&mut self, time: Duration) {
        self.tick();
        self.now += time;
    }

    pub fn run(&mut self, seconds: u64) {
        (0..Duration::from_secs(seconds).div_duration_f64(TICK) as u64).for_each(|_| self.tick());
    }

    /// One round, checked against the scheduler's invariants, and the work until the next.
    pub fn tick(&mut self) {
        let mut live: Vec<&mut Job> = self.jobs.iter_mut().filter(|job| job.ended.is_none()).collect();
        let claims: Vec<Claim> =
            live.iter().map(|job| Claim { hosts_had: job.claim.held.len(), ..job.claim.clone() }).collect();
        let grants = decide(&mut self.history, self.now, &claims, &self.hosts);
        check(&claims, &self.hosts, &grants);
        let work_waits = grants.iter().any(|grant| grant.hosts.is_empty());
        let mut useful = 0.0;
        for (job, grant) in live.iter_mut().zip(grants) {
            useful += job.work(grant, self.now);
        }
        if work_waits {
            self.offered_host_seconds += self.hosts.len() as f64 * TICK.as_secs_f64();
            self.useful_host_seconds += useful;
        }
        self.now += TICK;
    }
}

impl Job {
    /// Gives the host-seconds of the steps that were saved.
    fn work(&mut self, grant: Grant, now: Duration) -> f64 {
        let hosts = grant.hosts.len() as f64;
        if grant.hosts != self.claim.held {
            self.claim.held.clone_from(&grant.hosts);
            self.changes += 1;
            self.progress_host_seconds = -RESTART_SECONDS * hosts;
            self.started.get_or_insert(now);
        }
        self.grant = Some(grant);
        self.host_seconds += hosts * TICK.as_secs_f64();
        self.progress_host_seconds += hosts * TICK.as_secs_f64();
        let saved = ((self.progress_host_seconds / self.step_host_seconds) as u64)
            .min(self.steps - self.claim.saved_step);
        self.progress_host_seconds -= saved as f64 * self.step_host_seconds;
        self.claim.saved_step += saved;
        if self.claim.saved_step == self.steps {
            self.ended = Some(now);
            self.claim.held.clear();
        }
        saved as f64 * self.step_host_seconds
    }
}

fn check(claims: &[Claim], hosts: &[Host], grants: &[Grant]) {
    assert_eq!(claims.len(), grants.len());
    let mut owner = vec![None; hosts.len()];
    for (claim, grant) in claims.iter().zip(grants) {
        let count = grant.hosts.len();
        assert!(count == 0 || (claim.min_hosts..=claim.hosts_wanted).contains(&count), "{claim:?} {grant:?}");
        assert_eq!(grant.reason.is_some(), count < claim.hosts_wanted, "{claim:?} {grant:?}");
        if let Some(cap) = claim.user_cap {
            let own = || claims.iter().zip(grants).filter(|(other, _)| other.user == claim.user);
            let before: usize = own().map(|(it, _)| it.held.len()).sum();
            let meanwhile: usize = own().map(|(it, grant)| it.held.len().max(grant.hosts.len())).sum();
            let after: usize = own().map(|(_, grant)| grant.hosts.len()).sum();
            assert!(after <= cap && meanwhile <= cap.max(before), "{} passes their cap", claim.user);
        }
        for &host in &grant.hosts {
            assert!(claim.suits(host, &hosts[host]), "{claim:?} got {host}");
            assert_eq!(owner[host].replace(&claim.id), None, "host {host} is in two jobs");
        }
    }
    for (claim, grant) in claims.iter().zip(grants).filter(|(claim, _)| claim.held.len() >= claim.min_hosts) {
        let lost: Vec<usize> =
            claim.held.iter().copied().filter(|host| !grant.hosts.contains(host)).collect();
        assert!(
            lost.is_empty() || claim.user_cap.is_some() || lost.iter().any(|&host| owner[host].is_some()),
            "{claim:?} lost hosts to nobody"
        );
    }
}
