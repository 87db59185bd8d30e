//! A whole cluster in one process, on real sockets and real folders, through the leader's handle.

mod long_history;
mod long_passes;
mod lost_steps;
mod old_store;
mod small_records;
mod stuck_hosts;

use std::{collections::BTreeMap, path::PathBuf, sync::Arc, time::Duration};

use tempfile::TempDir;
use tokio::{sync::watch, time::sleep};
use tokio_util::task::AbortOnDropHandle;
use trimtab_checkpoint::JobId;
use trimtab_checkpoint::files::{LocalDisk, Peer};
use trimtab_coordinator as coordinator;
use trimtab_coordinator::{
    Claim, CoordinatorConfig, DesiredState, Grant, HostState, JobState, JobView, Leader, Offer, Policy, Role,
};
use trimtab_host::{HostConfig, Machine};
use trimtab_job::{Job, JobSpec};
use trimtab_metastore::{Embedded, MetaStore};
use trimtab_net::{Endpoint, Platform, Purpose, Receiver, Secret, Sender, Tcp};
use trimtab_numerics::NUMERICS_VERSION;
use trimtab_protocol::HostInfo;

const STEPS: u64 = 12;
/// Only so that a hang fails.
const TIMEOUT: Duration = Duration::from_secs(300);

struct EveryHost;

impl Policy for EveryHost {
    fn decide(&mut self, _: Duration, claims: &[Claim], offers: &[Offer]) -> BTreeMap<JobId, Grant> {
        let hosts = offers.iter().map(|offer| offer.id.clone()).collect();
        claims
            .first()
            .map(|claim| (claim.id.clone(), Grant { hosts, ..Grant::default() }))
            .into_iter()
            .collect()
    }
}

struct Cluster {
    folder: TempDir,
    endpoint: Endpoint,
    processes: Vec<AbortOnDropHandle<()>>,
    starts: u64,
    server_address: String,
    /// By default a server expects the hosts that start with it.
    expected_hosts: Option<usize>,
}

impl Cluster {
    fn new() -> Self {
        let endpoint = Endpoint::new(Arc::new(Tcp), Secret::generate(), false);
        Self {
            folder: tempfile::tempdir().unwrap(),
            endpoint,
            processes: Vec::new(),
            starts: 0,
            server_address: String::new(),
            expected_hosts: None,
        }
    }

    fn disk(&self, host: usize) -> PathBuf {
        self.folder.path().join(format!("h{host}"))
    }

    /// Stops everything, and starts these hosts under a server whose store is empty.
    async fn start_without_store(&mut self, hosts: &[usize]) -> Leader {
        self.start(&format!("store{}", self.starts + 1), hosts).await
    }

    /// Likewise, with the store that is in the folder of this name.
    async fn start(&mut self, store: &str, hosts: &[usize]) -> Leader {
        self.stop().await;
        self.start_on(Arc::new(Embedded::open(&self.folder.path().join(store)).unwrap()), hosts).await
    }

    /// Starts a server, and returns its role.
    async fn start_server(
        &mut self,
        store: Arc<dyn MetaStore>,
        api_url: &str,
        hosts: usize,
    ) -> watch::Receiver<Role> {
        self.starts += 1;
        let acceptor = self.endpoint.listen("127.0.0.1:0").await.unwrap();
        self.server_address = acceptor.address().to_owned();
        let config = CoordinatorConfig {
            server_id: "s0".into(),
            api_url: api_url.into(),
            nonce: self.starts,
            expected_hosts: self.expected_hosts.unwrap_or(hosts),
            trains: true,
            data_roots: Default::default(),
            store,
            endpoint: self.endpoint.clone(),
            policy: Box::new(|| Box::new(EveryHost)),
            platform: Platform::REAL,
            seal_bytes: Machine::REAL.seal_bytes,
        };
        let (role, roles) = watch::channel(Role::Electing);
        self.processes.push(AbortOnDropHandle::new(tokio::spawn(futures::FutureExt::map(
            coordinator::serve(config, acceptor, role),
            drop,
        ))));
        roles
    }

    async fn start_on(&mut self, store: Arc<dyn MetaStore>, hosts: &[usize]) -> Leader {
        let mut roles = self.start_server(store, "", hosts.len()).await;
        for &index in hosts {
            self.start_host(index).await;
        }
        match &*roles.wait_for(|role| matches!(role, Role::Leading(_))).await.unwrap() {
            Role::Leading(leader) => leader.clone(),
            _ => unreachable!(),
        }
    }

    async fn stop(&mut self) {
        for process in self.processes.drain(..) {
            process.abort();
            let _ = process.await;
        }
    }

    async fn start_host(&mut self, index: usize) {
        self.start_odd_host(index, |_| ()).await;
    }

    async fn start_odd_host(&mut self, index: usize, change: impl FnOnce(&mut HostConfig)) {
        let acceptor = self.endpoint.listen("127.0.0.1:0").await.unwrap();
        let peer = Peer { id: format!("h{index}").parse().unwrap(), address: acceptor.address().into() };
        let mut config = HostConfig {
            info: HostInfo {
                heartbeat_timeout: HostInfo::DEFAULT_HEARTBEAT_TIMEOUT,
                python: Default::default(),
                peer,
                domain: format!("rack{}", index % 2),
                is_spot: false,
                memory_bytes: u64::MAX,
                threads: 1,
            },
            servers: vec![self.server_address.clone()],
            endpoint: self.endpoint.clone(),
            disk: Arc::new(LocalDisk::new(self.disk(index))),
            python: Default::default(),
            job_program: None,
            machine: Machine::REAL,
        };
        change(&mut config);
        self.processes.push(AbortOnDropHandle::new(tokio::spawn(trimtab_host::serve(config, acceptor))));
    }

    /// Says hello as a host would. The session lasts as long as the connection that this returns.
    async fn join(&self, numerics: u32, info: HostInfo) -> Result<(Sender, Receiver), String> {
        let connection = self.endpoint.dial(&self.server_address, Purpose::Control).await.unwrap();
        let (mut sender, mut receiver) = connection.split();
        let hello = trimtab_protocol::Hello {
            numerics,
            info,
            last_rank: None,
            leaderless_for: Some(Duration::ZERO),
            idle_for: None,
            running: None,
            is_empty: false,
        };
        sender.send(&hello, Default::default()).await.unwrap();
        let (greeting, _) = receiver.receive::<Result<(), String>>(1 << 10).await.unwrap();
        greeting.map(|()| (sender, receiver))
    }

    fn job(&self, seed: u64) -> Job {
        let path = self.folder.path().join(format!("data{seed}"));
        let data = trimtab_data::write_synthetic(&path, 256, &[("text", 40_000)]).unwrap();
        let toml = format!(
            "seed = {seed}\nsteps = {STEPS}\ntokens_per_step = 512\nsave.keep_every = 5\nbalance.capacity_factor = 1.0\nbalance.overflow = 'drop'\n\
             model = {{ hidden = 16, heads = 2, seq_len = 16, experts = 5, expert_width = 16 }}\ndata.path = {path:?}"
        );
        Job::bind(JobSpec::parse(&toml, &[]).unwrap(), &data).unwrap()
    }

    async fn train(&mut self) -> (Leader, JobView) {
        let job = self.job(0);
        let leader = self.start_without_store(&[0, 1, 2, 3]).await;
        let submitting = leader.clone();
        tokio::spawn(async move { submitting.submit(&id(), "ada", job).await }).await.unwrap().unwrap();
        let view = job_when(&leader, |view| view.state == JobState::Done).await;
        (leader, view)
    }

    /// The files of jobs.
    fn files(&self, host: usize) -> Vec<PathBuf> {
        let paths =
            std::fs::read_dir(self.disk(host)).into_iter().flatten().map(|entry| entry.unwrap().path());
        paths.filter(|path| !path.to_string_lossy().contains("/_pool.")).collect()
    }
}

fn id() -> JobId {
    "job".parse().unwrap()
}

async fn until(mut condition: impl AsyncFnMut() -> bool) {
    let wait = async {
        while !condition().await {
            sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(TIMEOUT, wait).await.expect("it never happened");
}

async fn job_when(leader: &Leader, condition: impl Fn(&JobView) -> bool) -> JobView {
    until(async || leader.job(&id()).is_ok_and(|view| condition(&view))).await;
    leader.job(&id()).unwrap()
}

async fn problems(leader: &Leader) -> Vec<String> {
    let leader = leader.clone();
    let found = tokio::spawn(async move { leader.verify(&id()).await }).await.unwrap().unwrap();
    assert!(found.recomputed && found.drops > 0, "{found:?}");
    found.problems
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_store_is_rebuilt_and_a_lost_disk_repaired() {
    let mut cluster = Cluster::new();
    let (leader, before) = cluster.train().await;
    let store = leader.steps(&id(), 1, 100).await.unwrap();
    assert_eq!(store.len() as u64, STEPS);
    assert_eq!(problems(&leader).await, [""; 0]);

    let leader = cluster.start_without_store(&[1, 2, 3]).await;
    assert_eq!(leader.job(&id()).unwrap().digest, before.digest);
    assert_eq!(leader.steps(&id(), 1, 100).await.unwrap(), store);
    until(async || problems(&leader).await.is_empty()).await;
    assert_eq!(leader.open(&id(), Some(5)).await.unwrap().manifest().digest().to_string(), store[4].digest);
    assert!(leader.open(&id(), Some(6)).await.is_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn two_copies_damaged_in_different_places_make_one_good_one() {
    let mut cluster = Cluster::new();
    let (leader, _) = cluster.train().await;
    let saved = leader.open(&id(), None).await.unwrap();
    let name = saved.manifest().shards[0].file.to_string();
    let copies: Vec<PathBuf> =
        (0..4).map(|host| cluster.disk(host).join(&name)).filter(|path| path.exists()).collect();
    assert_eq!(copies.len(), 2);
    for (path, last) in copies.iter().zip([false, true]) {
        let mut bytes = std::fs::read(path).unwrap();
        *if last { bytes.last_mut() } else { bytes.first_mut() }.unwrap() ^= 1;
        std::fs::write(path, bytes).unwrap();
    }
    until(async || problems(&leader).await.is_empty()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_drained_host_can_leave_and_a_deleted_job_frees_its_space() {
    let mut cluster = Cluster::new();
    let (leader, _) = cluster.train().await;
    for host in ["h0", "h1"] {
        leader.drain(&host.parse().unwrap(), true).await.unwrap();
    }
    until(async || leader.hosts().iter().filter(|host| host.state == HostState::Drained).count() == 2).await;

    let leader = cluster.start_without_store(&[2, 3]).await;
    assert_eq!(problems(&leader).await, [""; 0]);
    leader.set_desired_state(&id(), DesiredState::Delete).await.unwrap();
    until(async || cluster.files(2).len() == 1 && cluster.files(3).len() == 1).await;

    // The old disks still hold the whole job, and must not bring it back.
    assert!(cluster.start_without_store(&[0, 1, 2, 3]).await.jobs().is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_job_without_steps_that_wants_too_many_copies_keeps_no_host_from_being_drained() {
    let mut cluster = Cluster::new();
    let leader = cluster.start("store", &[0, 1, 2]).await;
    let full = Arc::new(LocalDisk::new(cluster.disk(3)).with_capacity(Some(0)));
    cluster.start_odd_host(3, |config| (config.disk, config.info.threads) = (full, 0)).await;
    until(async || leader.hosts().len() == 4).await;
    let (mut job, mut greedy) = (cluster.job(0), cluster.job(0));
    (job.spec.save.copies, greedy.spec.save.copies) = (3, 8);
    leader.submit(&id(), "ada", job).await.unwrap();
    job_when(&leader, |job| job.saved_step > 0).await;
    leader.set_desired_state(&id(), DesiredState::Delete).await.unwrap();
    leader.submit(&"waiting".parse().unwrap(), "bo", greedy).await.unwrap();
    leader.set_desired_state(&"waiting".parse().unwrap(), DesiredState::Pause).await.unwrap();
    leader.drain(&"h0".parse().unwrap(), true).await.unwrap();
    until(async || leader.hosts()[0].state == HostState::Drained).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_finished_job_cannot_ask_for_more_copies_than_hosts_and_is_named_if_it_holds_up_a_drain() {
    let mut cluster = Cluster::new();
    let (leader, _) = cluster.train().await;
    let submit = async |copies| {
        let mut job = (*leader.job(&id()).unwrap().submission.job).clone();
        job.spec.save.copies = copies;
        leader.submit(&id(), "ada", job).await
    };
    assert!(submit(16).await.is_err_and(|error| error.to_string().contains("cannot be raised to 16")));
    submit(4).await.unwrap();
    leader.drain(&"h0".parse().unwrap(), true).await.unwrap();
    let reason = leader.hosts()[0].reason.clone().unwrap();
    assert!(reason.starts_with(&format!("job {} of ", id())), "{reason}");
    submit(3).await.unwrap();
    until(async || leader.hosts()[0].state == HostState::Drained).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_host_can_be_forgotten_before_the_leader_has_noticed_that_it_was_stopped() {
    let mut cluster = Cluster::new();
    let leader = cluster.start("store", &[0, 1, 2]).await;
    until(async || leader.check_informed().is_ok()).await;
    let (host, process) = ("h2".parse().unwrap(), cluster.processes.pop());
    let (outcome, ()) = tokio::join!(biased; leader.forget(&host), async { drop(process) });
    outcome.unwrap();
}

/// As if a bit had flipped in a record that has no checksum.
#[tokio::test(flavor = "multi_thread")]
async fn a_job_does_not_go_on_under_another_job_file_than_its_steps_had() {
    let mut cluster = Cluster::new();
    let (mut job, store) =
        (cluster.job(0), Arc::new(Embedded::open(&cluster.folder.path().join("store")).unwrap()));
    (job.spec.steps, job.spec.optimizer.lr) = (1_000_000, 0.003);
    let leader = cluster.start_on(store.clone(), &[0, 1]).await;
    leader.submit(&id(), "ada", job).await.unwrap();
    job_when(&leader, |job| job.saved_step > 0).await;
    leader.set_desired_state(&id(), DesiredState::Pause).await.unwrap();
    let paused_at = leader.job(&id()).unwrap().saved_step;
    cluster.stop().await;
    let key = format!("jobs/{}", id());
    let sound = String::from_utf8(store.get(&key).await.unwrap().unwrap()).unwrap();
    let damaged = sound.replace("lr = 0.003", "lr = 0.007");
    assert!(
        damaged != sound && store.swap(&key, Some(sound.as_bytes()), Some(damaged.as_bytes())).await.unwrap()
    );

    let leader = cluster.start_on(store, &[0, 1]).await;
    until(async || leader.set_desired_state(&id(), DesiredState::Run).await.is_ok()).await;
    let is_refused = |job: &JobView| job.reason.as_ref().is_some_and(|why| why.contains("another job file"));
    assert_eq!(
        job_when(&leader, |job| is_refused(job) || job.saved_step > paused_at).await.saved_step,
        paused_at
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_job_whose_record_is_damaged_is_not_forked() {
    let mut cluster = Cluster::new();
    let (mut job, store) =
        (cluster.job(0), Arc::new(Embedded::open(&cluster.folder.path().join("store")).unwrap()));
    job.spec.optimizer.lr = 0.003;
    let leader = cluster.start_on(store.clone(), &[0, 1]).await;
    leader.submit(&id(), "ada", job).await.unwrap();
    job_when(&leader, |job| job.state == JobState::Done).await;
    cluster.stop().await;
    let key = format!("jobs/{}", id());
    let sound = String::from_utf8(store.get(&key).await.unwrap().unwrap()).unwrap();
    let damaged = sound.replace("lr = 0.003", "lr = 0.007");
    assert!(store.swap(&key, Some(sound.as_bytes()), Some(damaged.as_bytes())).await.unwrap());

    let leader = cluster.start_on(store, &[0, 1]).await;
    until(async || leader.check_informed().is_ok() && leader.open(&id(), None).await.is_ok()).await;
    let refusal = leader.begin_fork(&id(), None, &"fork".parse().unwrap()).await.err();
    assert!(refusal.is_some_and(|why| why.to_string().contains("another job file")));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_host_that_would_compute_other_bits_is_refused() {
    let mut cluster = Cluster::new();
    let leader = cluster.start_without_store(&[0]).await;
    until(async || !leader.hosts().is_empty()).await;
    let mut info = leader.hosts().remove(0).info.unwrap();
    info.peer.id = "newer".parse().unwrap();

    assert!(cluster.join(NUMERICS_VERSION + 1, info).await.err().unwrap().contains("bits"));
    assert_eq!(leader.hosts().len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_host_is_not_drained_while_nobody_knows_which_of_its_files_matter() {
    let mut cluster = Cluster::new();
    let (leader, _) = cluster.train().await;
    let manifest = leader.open(&id(), None).await.unwrap().manifest_id().to_string();
    assert!([0, 3].iter().all(|&host| cluster.disk(host).join(&manifest).exists()));

    // Host 2 has shards, and the manifest that names them is away. Host 5 has nothing, and shows that the
    // repairer has looked.
    let leader = cluster.start_without_store(&[1, 2, 4, 5]).await;
    for host in ["h2", "h5"] {
        leader.drain(&host.parse().unwrap(), true).await.unwrap();
    }
    let state = |name: &str| leader.hosts().iter().find(|host| host.id.as_str() == name).unwrap().state;
    until(async || state("h5") == HostState::Drained).await;
    assert_eq!(state("h2"), HostState::Draining);

    cluster.start_host(0).await;
    until(async || state("h2") == HostState::Drained).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_job_never_takes_up_the_steps_of_another_that_had_its_id() {
    let mut cluster = Cluster::new();
    let (_, before) = cluster.train().await;
    let forget_the_job = async |cluster: &mut Cluster| {
        cluster.start_without_store(&[]).await;
        let files = (0..4).flat_map(|host| cluster.files(host));
        files
            .filter(|path| path.extension().unwrap() == "card")
            .for_each(|path| std::fs::remove_file(path).unwrap());
        cluster.start_without_store(&[0, 1, 2, 3]).await
    };

    let leader = forget_the_job(&mut cluster).await;
    until(async || leader.status(&id()).is_ok()).await;
    let refusal = leader.submit(&id(), "ada", cluster.job(1)).await.unwrap_err();
    assert!(refusal.to_string().contains("another job"), "{refusal}");
    assert_eq!(leader.job(&id()).unwrap().submission.job, before.submission.job);

    let leader = forget_the_job(&mut cluster).await;
    until(async || leader.status(&id()).is_ok()).await;
    leader.submit(&id(), "ada", (*before.submission.job).clone()).await.unwrap();
    assert_eq!(job_when(&leader, |view| view.state == JobState::Done).await.digest, before.digest);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_host_with_the_id_of_a_live_one_is_refused_until_that_has_gone() {
    let cluster = &mut Cluster::new();
    let leader = cluster.start_without_store(&[0]).await;
    until(async || !leader.hosts().is_empty()).await;
    let info = leader.hosts().remove(0).info.unwrap();
    let join_from = async |address: &str| {
        let peer = Peer { id: "twin".parse().unwrap(), address: address.into() };
        let info = HostInfo { peer, heartbeat_timeout: TIMEOUT, ..info.clone() };
        cluster.join(NUMERICS_VERSION, info).await
    };
    let twin_is_at = async |address: &str| {
        let addresses = || leader.hosts().into_iter().filter_map(|host| Some(host.info?.peer.address));
        until(async || addresses().any(|found| &*found == address)).await;
    };

    // Host 0 sends heartbeats.
    let peer = Peer { address: "127.0.0.1:1".into(), ..info.peer.clone() };
    let namesake = HostInfo { peer, heartbeat_timeout: TIMEOUT, ..info.clone() };
    assert!(cluster.join(NUMERICS_VERSION, namesake).await.is_err_and(|why| why.contains("--id")));
    assert_eq!(leader.hosts()[0].info.as_ref().map(|it| &it.peer), Some(&info.peer));

    let first = join_from("127.0.0.1:1").await.unwrap();
    twin_is_at("127.0.0.1:1").await;
    // The first is silent, so this may be a restart on another machine.
    let (second, ()) = tokio::join!(join_from("127.0.0.1:2"), async {
        sleep(Duration::from_millis(200)).await;
        drop(first);
    });
    let _second = second.unwrap();
    twin_is_at("127.0.0.1:2").await;
}

/// Any user gets that refusal, in the queue and in the job's status.
#[tokio::test(flavor = "multi_thread")]
async fn the_refusal_to_show_an_unconfirmed_job_does_not_quote_its_code() {
    let mut cluster = Cluster::new();
    let job = small_records::job_with_code(&cluster);
    let leader = cluster.start_without_store(&[0, 1]).await;
    leader.submit(&id(), "ada", job).await.unwrap();
    leader.set_desired_state(&id(), DesiredState::Fail("Traceback".into())).await.unwrap();
    let unconfirmed = JobView { is_current: false, ..leader.job(&id()).unwrap() };
    assert_eq!(unconfirmed.reason.as_deref(), Some("Traceback"));
    assert!(!leader.check_current(&unconfirmed).unwrap_err().to_string().contains("Traceback"));
}

/// N1160.
#[tokio::test]
async fn of_two_servers_with_the_same_id_one_follows_the_other() {
    let mut cluster = Cluster::new();
    let store = Arc::new(Embedded::open(&cluster.folder.path().join("store")).unwrap());
    let mut one = cluster.start_server(store.clone(), "http://one", 0).await;
    let mut other = cluster.start_server(store, "http://other", 0).await;
    let follows = |role: &Role| matches!(role, Role::Following { .. });
    tokio::select! {
        Ok(_) = one.wait_for(follows) => {}
        Ok(_) = other.wait_for(follows) => {}
        () = sleep(Duration::from_secs(60)) => panic!("they keep taking the lease from each other"),
    }
}

/// N1195. Another pool's server may have the old address by now.
#[tokio::test]
async fn a_server_forwards_nothing_to_the_holder_of_a_lease_that_is_not_renewed() {
    let mut cluster = Cluster::new();
    let store = Arc::new(Embedded::open(&cluster.folder.path().join("store")).unwrap());
    for api_url in ["http://old", "http://new"] {
        let mut roles = cluster.start_server(store.clone(), api_url, 0).await;
        let role = roles.wait_for(|role| !matches!(role, Role::Electing)).await.unwrap().clone();
        assert!(matches!(role, Role::Leading(_)), "the server at {api_url} follows one that has stopped");
        cluster.stop().await;
    }
}
