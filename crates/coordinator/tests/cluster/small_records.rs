//! Whatever a job brings, its record is small, and the store can hold and list every record.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use async_trait::async_trait;
use trimtab_coordinator::{Account, LeaderError};
use trimtab_job::Upload;
use trimtab_metastore::{Entry, MetaStoreError};
use trimtab_model::torch::Code;

use super::*;

const ETCD_REQUEST_BYTES: usize = 1536 << 10;

/// Refuses a swap that is too long, as etcd does, and notes the longest record of a job that it is given.
struct Limited {
    store: Embedded,
    request_bytes_max: usize,
    longest_record_bytes: AtomicUsize,
}

impl Limited {
    fn new(cluster: &Cluster, request_bytes_max: usize) -> Arc<Self> {
        let store = Embedded::open(&cluster.folder.path().join("store")).unwrap();
        Arc::new(Self { store, request_bytes_max, longest_record_bytes: 0.into() })
    }

    async fn bytes(&self) -> usize {
        self.list("").await.unwrap().iter().map(|(_, value)| value.len()).sum()
    }
}

#[async_trait]
impl MetaStore for Limited {
    async fn get(&self, key: &str) -> Result<Option<Entry>, MetaStoreError> {
        self.store.get(key).await
    }

    async fn list(&self, prefix: &str) -> Result<Vec<(String, Entry)>, MetaStoreError> {
        self.store.list(prefix).await
    }

    async fn swap(&self, key: &str, old: Option<&[u8]>, new: Option<&[u8]>) -> Result<bool, MetaStoreError> {
        let [old_bytes, new_bytes] = [old, new].map(|value| value.map_or(0, <[u8]>::len));
        if key.starts_with("jobs/") {
            self.longest_record_bytes.fetch_max(new_bytes, Relaxed);
        }
        if old_bytes + new_bytes > self.request_bytes_max {
            return Err(MetaStoreError("request is too large".into()));
        }
        self.store.swap(key, old, new).await
    }
}

/// A job whose file takes over 200 kB.
fn long_job(cluster: &Cluster) -> Job {
    let mut job = cluster.job(0);
    let phases = (1..=1000).map(|step| format!("{{ from_step = {step}, weights = {{ text = 1e180 }} }}"));
    let mixture = format!("data.mixture=[{}]", Vec::from_iter(phases).join(","));
    job.spec = JobSpec::parse(&job.spec.to_job_file(), &[mixture]).unwrap();
    job
}

/// A job that waits for hosts, with almost 1 MiB of code.
pub fn job_with_code(cluster: &Cluster) -> Job {
    let mut noise = vec![0; 760 << 10];
    blake3::Hasher::new().finalize_xof().fill(&mut noise);
    let code = Code::from_files(&[("model.py".into(), noise)].into()).unwrap();
    let mut spec =
        JobSpec::parse("steps = 1\ndata.path = 'data'\nmodel.code = 'code'\nmin_hosts = 99", &[]).unwrap();
    spec.attach(Some(&code), None).unwrap();
    Job { spec, upload: Some(Upload { code, is_trusted: false }), ..cluster.job(9) }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_long_error_does_not_reach_the_record() {
    let mut cluster = Cluster::new();
    let (job, store) = (cluster.job(0), Limited::new(&cluster, ETCD_REQUEST_BYTES));
    let manifest = job.spec.data.path.join("dataset.json");
    let good = std::fs::read(&manifest).unwrap();
    std::fs::write(&manifest, format!(r#"{{"format": "{}"}}"#, "A".repeat(1_000_000))).unwrap();
    let leader = cluster.start_on(store.clone(), &[0, 1]).await;
    leader.submit(&id(), "ada", job).await.unwrap();
    let cause = job_when(&leader, |view| view.recovering.is_some()).await.recovering.unwrap().cause;
    assert!(cause.contains("AAAA") && cause.len() < 10_000, "{}", cause.len());

    std::fs::write(&manifest, good).unwrap();
    job_when(&leader, |view| view.state == JobState::Done).await;
    assert!(store.longest_record_bytes.load(Relaxed) < 5000);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_long_job_file_is_stored_once_and_goes_with_its_job() {
    let mut cluster = Cluster::new();
    let (mut job, store) = (long_job(&cluster), Limited::new(&cluster, ETCD_REQUEST_BYTES));
    let leader = cluster.start_on(store.clone(), &[0, 1]).await;
    for priority in [0, 1, 0] {
        job.spec.priority = priority;
        leader.submit(&id(), "ada", job.clone()).await.unwrap();
    }
    let done = job_when(&leader, |view| view.state == JobState::Done).await;
    assert!(store.longest_record_bytes.load(Relaxed) < 5000);
    assert!((200_000..300_000).contains(&store.bytes().await));

    cluster.stop().await;
    let leader = cluster.start_on(store.clone(), &[0, 1]).await;
    assert_eq!(leader.job(&id()).unwrap().submission, done.submission);
    assert_eq!(store.list("unreadable/").await.unwrap(), []);
    leader.set_desired_state(&id(), DesiredState::Delete).await.unwrap();
    assert!(store.bytes().await < 10_000);

    cluster.stop().await;
    assert!(cluster.start_on(store.clone(), &[0, 1]).await.jobs().is_empty());
    assert_eq!(store.list("unreadable/").await.unwrap(), []);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_job_goes_on_from_the_longest_record_that_an_earlier_version_could_write() {
    let mut cluster = Cluster::new();
    let (mut job, store) = (long_job(&cluster), Limited::new(&cluster, ETCD_REQUEST_BYTES));
    job.spec.min_hosts = Some(3);
    let leader = cluster.start_on(store.clone(), &[0, 1]).await;
    let submission =
        serde_json::to_string(&leader.submit(&id(), "ada", job).await.unwrap().submission).unwrap();
    cluster.stop().await;
    let cause = "A".repeat(ETCD_REQUEST_BYTES - submission.len() - 500);
    let recovery = format!(r#"{{"step":0,"at":0,"cause":"{cause}","seconds":1,"hosts":2}}"#);
    let old =
        format!(r#"{{"card":{submission},"epoch":0,"saved":null,"recoveries":[{recovery}],"term_id":1}}"#);
    let new = store.get("jobs/job").await.unwrap();
    assert!(store.store.swap("jobs/job", new.as_deref(), Some(old.as_bytes())).await.unwrap());

    let leader = cluster.start_on(store.clone(), &[0, 1, 2]).await;
    job_when(&leader, |view| view.state == JobState::Done).await;
    assert!(store.longest_record_bytes.load(Relaxed) < 5000);
    assert_eq!(store.list("unreadable/").await.unwrap(), []);
}

#[tokio::test(flavor = "multi_thread")]
async fn code_that_the_store_refuses_fails_its_request_and_not_the_term() {
    let mut cluster = Cluster::new();
    let (refused, job) = (job_with_code(&cluster), cluster.job(0));
    let leader = cluster.start_on(Limited::new(&cluster, 100_000), &[0, 1]).await;
    let refusal = leader.submit(&id(), "ada", refused).await.err().unwrap();
    assert!(refusal.to_string().contains("too large"), "{refusal}");
    leader.submit(&id(), "ada", job).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_user_keeps_only_so_much_in_the_store_under_any_leader() {
    let mut cluster = Cluster::new();
    let (job, store) = (job_with_code(&cluster), Limited::new(&cluster, ETCD_REQUEST_BYTES));
    let submit = async |leader: &Leader, user, number: usize| {
        leader.submit(&format!("job{number}").parse().unwrap(), user, job.clone()).await.map(drop)
    };
    let (leader, mut count) = (cluster.start_on(store.clone(), &[0, 1]).await, 0);
    while submit(&leader, "ada", count).await.is_ok() {
        count += 1;
        assert!(count < 130);
    }
    assert!(count > 120);

    cluster.stop().await;
    let leader = cluster.start_on(store, &[0, 1]).await;
    assert!(matches!(submit(&leader, "ada", count).await, Err(LeaderError::Conflict(_))));
    submit(&leader, "ada", 0).await.unwrap();
    submit(&leader, "bo", 1000).await.unwrap();
    leader.set_desired_state(&"job0".parse().unwrap(), DesiredState::Delete).await.unwrap();
    submit(&leader, "ada", count).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn the_leader_remembers_no_sequencer_of_a_job_that_it_had_no_room_for() {
    let mut cluster = Cluster::new();
    let (large, store) = (job_with_code(&cluster), Limited::new(&cluster, ETCD_REQUEST_BYTES));
    let leader = cluster.start_on(store, &[0, 1]).await;
    let attempt = || leader.for_attempt("ada", false, leader.sequencer()).unwrap();
    let (earlier, mut ids) = (attempt(), (0..130).map(|number| format!("job{number}").parse().unwrap()));
    let refused = loop {
        let id = ids.next().unwrap();
        if attempt().submit(&id, "ada", large.clone()).await.is_err() {
            break id;
        }
    };
    leader.set_desired_state(&"job0".parse().unwrap(), DesiredState::Delete).await.unwrap();
    earlier.submit(&refused, "ada", large).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn forks_that_fail_while_a_host_is_away_do_not_pile_up_in_the_register() {
    let mut cluster = Cluster::new();
    let (mut job, store) = (cluster.job(0), Limited::new(&cluster, ETCD_REQUEST_BYTES));
    job.spec.save.copies = 3;
    let leader = cluster.start_on(store.clone(), &[0, 1, 2]).await;
    leader.submit(&id(), "ada", job).await.unwrap();
    job_when(&leader, |view| view.state == JobState::Done).await;
    drop(cluster.processes.pop());
    until(async || leader.hosts()[2].state == HostState::Down).await;

    let fork = async |user, name: String, copies| {
        let fork = leader.begin_fork(&id(), None, &name.parse().unwrap()).await?;
        let open = |path: &_| trimtab_data::Dataset::open(path).map_err(trimtab_job::JobError::from);
        let job = fork.parent.fork(fork.point.clone(), &[format!("save.copies={copies}")], open).unwrap();
        fork.finish(user, job).await.map(drop)
    };
    for number in 0..40 {
        fork("ada", format!("failed{number}"), 3).await.unwrap_err();
    }
    let register = String::from_utf8(store.get("register").await.unwrap().unwrap()).unwrap();
    assert!((1..=32).contains(&register.matches("\"failed").count()), "{register}");
    until(async || fork("bo", "fork".into(), 2).await.is_ok()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fork_that_fails_leaves_nothing_in_the_store() {
    let mut cluster = Cluster::new();
    let (mut job, store) = (cluster.job(0), Limited::new(&cluster, ETCD_REQUEST_BYTES));
    job.spec.save.copies = 3;
    let leader = cluster.start_on(store.clone(), &[0, 1, 2]).await;
    leader.submit(&id(), "ada", job).await.unwrap();
    job_when(&leader, |view| view.state == JobState::Done).await;
    drop(cluster.processes.pop());
    until(async || leader.hosts()[2].state == HostState::Down).await;

    let fork = leader.begin_fork(&id(), None, &"failed".parse().unwrap()).await.unwrap();
    let open = |path: &_| trimtab_data::Dataset::open(path).map_err(trimtab_job::JobError::from);
    let job = fork.parent.fork(fork.point.clone(), &[], open).unwrap();
    fork.finish("ada", job).await.map(drop).unwrap_err();
    cluster.start_host(2).await;
    let register = async || String::from_utf8(store.get("register").await.unwrap().unwrap()).unwrap();
    until(async || !register().await.contains("\"failed")).await;
    assert_eq!(store.get("jobs/failed").await.unwrap(), None);
}

fn account(number: usize) -> (blake3::Hash, Account) {
    (blake3::hash(&number.to_le_bytes()), Account { user: format!("{number:064}"), is_admin: false })
}

#[tokio::test(flavor = "multi_thread")]
async fn a_token_that_the_register_has_no_room_for_fails_its_request_and_not_the_term() {
    let mut cluster = Cluster::new();
    let leader = cluster.start_on(Limited::new(&cluster, ETCD_REQUEST_BYTES), &[0, 1]).await;
    let add = async |number| {
        let (hash, account) = account(number);
        leader.add_account(hash, &account).await
    };
    until(async || add(0).await.is_ok()).await;
    let mut outcomes = Vec::new();
    for first in (1..5000).step_by(250) {
        outcomes.extend(futures::future::join_all((first..first + 250).map(add)).await);
        if outcomes.iter().any(Result::is_err) {
            break;
        }
    }
    let issued = outcomes.iter().take_while(|it| **it == Ok(true)).count();
    assert!((2000..3000).contains(&issued), "{issued}");
    assert!(outcomes[issued..].iter().all(|it| matches!(it, Err(LeaderError::Conflict(_)))));
    assert_eq!(add(0).await, Ok(true));
    for number in 0..2 {
        assert_eq!(leader.revoke_account(&account(number).1.user).await, Ok(true));
    }
    assert_eq!(add(9999).await, Ok(true));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pool_whose_tokens_made_the_register_too_long_to_replace_comes_back_with_all_of_them() {
    let mut cluster = Cluster::new();
    let (job, store) = (cluster.job(0), Limited::new(&cluster, ETCD_REQUEST_BYTES));
    let leader = cluster.start_on(store.clone(), &[0, 1]).await;
    until(async || leader.accounts().is_ok()).await;
    cluster.stop().await;
    let tokens = BTreeMap::from_iter((0..5000).map(account).map(|(hash, it)| (hash.to_string(), it)));
    let tokens = format!(r#""accounts":{}"#, serde_json::to_string(&tokens).unwrap());
    // A write of the stopped server may still land.
    until(async || {
        let new = String::from_utf8(store.get("register").await.unwrap().unwrap()).unwrap();
        let old = new.replace(r#""accounts":{}"#, &tokens);
        assert!(2 * old.len() > ETCD_REQUEST_BYTES);
        store.store.swap("register", Some(new.as_bytes()), Some(old.as_bytes())).await.unwrap()
    })
    .await;

    for _ in 0..2 {
        let leader = cluster.start_on(store.clone(), &[0, 1]).await;
        until(async || match leader.submit(&id(), "ada", job.clone()).await {
            Err(LeaderError::Unavailable(_)) => false,
            outcome => outcome.map(|_| true).unwrap(),
        })
        .await;
        job_when(&leader, |view| view.state == JobState::Done).await;
        until(async || leader.accounts().is_ok_and(|all| all.len() == 5000)).await;
        cluster.stop().await;
    }
}
