//! Prunes of archives that are put together in memory.

use std::sync::Arc;

use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use trimtab_checkpoint::files::File;
use trimtab_checkpoint::saved::Contribution;
use trimtab_checkpoint::saved::{Chunk, Manifest, Shard};
use trimtab_coordinator::Submission;
use trimtab_job::{Job, JobSpec};

use super::*;
use crate::index::Index;
use crate::lineage::Lineage;

const WEEK: Duration = Duration::from_secs(7 * 24 * 3600);

/// The archive of a job with frozen weights.
struct Scene {
    archive: Archive,
    id: JobId,
    submission: Submission,
    /// The pool that writes the next index.
    pool: Option<String>,
}

impl Scene {
    async fn new(archive: Archive) -> Self {
        archive.init().await.unwrap();
        let folder = tempfile::tempdir().unwrap();
        let data =
            trimtab_data::write_synthetic(&folder.path().join("data"), 256, &[("text", 40_000)]).unwrap();
        let spec = JobSpec::parse("steps = 99\ndata.path = 'data'\nlora.rank = 2\nsave.keep_every = 0", &[]);
        let submission = Submission::new("ada", Job::bind(spec.unwrap(), &data).unwrap().into(), 0.0);
        Self { archive, id: "j".parse().unwrap(), submission, pool: None }
    }

    /// Two pools pack the same frozen weights into different files.
    fn frozen_shard(&self, pool: &'static str) -> File {
        File::new(self.id.clone(), 1, 1, Kind::Shard, pool.into())
    }

    fn manifest(&self, step: u64, frozen: &File, kept: &[&File]) -> File {
        let chunks = vec![Chunk { index: 0, range: 0..1, hash: blake3::hash(b"frozen") }];
        let shards = vec![Shard { file: frozen.id().clone(), chunks }];
        let kept = kept.iter().map(|it| it.id().clone()).collect();
        Manifest { step, shards, kept, ..Manifest::before_first_step(0, blake3::hash(b"")) }
            .to_file(self.id.clone(), 1)
    }

    /// Writes the `files`, and an index of the last.
    async fn add(&self, files: &[&File], lost: &[&File]) {
        for file in files {
            self.archive.write(file.id(), file.bytes().clone()).await.unwrap();
        }
        let (manifest, lost) =
            (files[files.len() - 1].id().clone(), lost.iter().map(|it| it.id().clone()).collect());
        let index = Index { submission: self.submission.clone(), pool: self.pool.clone(), manifest, lost };
        let catalog = self.archive.catalog(&self.id).await.unwrap();
        self.archive.add_index(&catalog, Lineage::default(), &index).await.unwrap();
    }

    async fn prune(&self, weeks_later: u32) {
        let pruned = self.archive.prune_at(SystemTime::now() + weeks_later * WEEK, false).await.unwrap();
        assert!(pruned.jobs.iter().all(|job| job.problem.is_none()), "{pruned:?}");
    }

    async fn has(&self, file: &File) -> bool {
        self.archive.read(file.id()).await.is_ok()
    }
}

#[tokio::test]
async fn a_kept_step_does_not_give_way_to_a_copy_that_has_lost_its_frozen_weights() {
    for has_lost_them in [false, true] {
        let scene = Scene::new(Archive::on("memory", InMemory::new())).await;
        let [ours, theirs, later] = ["ours", "theirs", "later"].map(|pool| scene.frozen_shard(pool));
        let [our_kept, their_kept] = [&ours, &theirs].map(|frozen| scene.manifest(4, frozen, &[]));
        scene.add(&[&ours, &our_kept, &scene.manifest(5, &ours, &[&our_kept])], &[]).await;
        let files = [&theirs, &later, &their_kept, &scene.manifest(7, &later, &[&their_kept])];
        let (lost, files) = files.split_at(has_lost_them.into());
        scene.add(files, lost).await;
        scene.prune(1).await;
        assert_eq!([scene.has(&ours).await, scene.has(&our_kept).await], [has_lost_them; 2]);
    }
}

#[tokio::test]
async fn an_interrupted_copy_of_a_later_step_goes_after_a_day_unless_it_has_its_manifest() {
    for (has_an_index, has_its_manifest) in [(true, false), (true, true), (false, false), (false, true)] {
        let scene = Scene::new(Archive::on("memory", InMemory::new())).await;
        let frozen = scene.frozen_shard("ours");
        if has_an_index {
            scene.add(&[&frozen, &scene.manifest(5, &frozen, &[])], &[]).await;
        }
        let shard = File::new(scene.id.clone(), 9, 1, Kind::Shard, "later".into());
        let manifest = scene.manifest(9, &shard, &[]);
        let left = Vec::from_iter([&shard].into_iter().chain(has_its_manifest.then_some(&manifest)));
        for file in &left {
            scene.archive.write(file.id(), file.bytes().clone()).await.unwrap();
        }
        let bytes = left.iter().map(|file| file.id().bytes).sum::<u64>();
        for (weeks_later, stays) in [(0, true), (1, has_its_manifest)] {
            let pruned = scene.archive.prune_at(SystemTime::now() + weeks_later * WEEK, false).await.unwrap();
            assert_eq!((scene.has(&shard).await, pruned.spared_bytes), (stays, u64::from(stays) * bytes));
        }
        assert_eq!(scene.has(&frozen).await, has_an_index);
    }
}

#[tokio::test]
async fn a_finding_after_a_prune_marks_a_job_that_another_pool_has_archived_again() {
    let mut scene = Scene::new(Archive::on("memory", InMemory::new())).await;
    let frozen = scene.frozen_shard("first");
    let joined = Contribution { after_step: 0, times_quarantined: 0 };
    let contributors = BTreeMap::from([("h1".parse().unwrap(), joined)]);
    let [early, ours, theirs] = [(3, 1), (5, 1), (5, 2)].map(|(step, generation)| {
        let manifest = Manifest::from_file(&scene.manifest(step, &frozen, &[])).unwrap();
        Manifest { contributors: contributors.clone(), ..manifest }.to_file(scene.id.clone(), generation)
    });
    scene.pool = Some("first".into());
    scene.add(&[&frozen, &early], &[]).await;
    scene.add(&[&ours], &[]).await;
    scene.submission.marks.leave_pool(Some("first"), 5);
    scene.pool = Some("second".into());
    scene.add(&[&theirs], &[]).await;
    scene.prune(1).await;
    assert!(!scene.has(&early).await);

    scene.archive.objects.put(&".findings-first/h1.1".into(), "".into()).await.unwrap();
    let catalog = scene.archive.catalog(&scene.id).await.unwrap();
    let mut marks = Marks::default();
    for entry in scene.archive.entries(&catalog, Lineage::default(), 5).await.unwrap() {
        marks.merge(&entry.index.submission.marks);
    }
    assert!(!marks.is_empty());
}

#[tokio::test]
async fn the_findings_and_accusations_of_a_pool_mark_a_job_after_its_last_index_is_pruned() {
    for is_accusation in [false, true] {
        let mut scene = Scene::new(Archive::on("memory", InMemory::new())).await;
        let frozen = scene.frozen_shard("first");
        let mut ours = Manifest::from_file(&scene.manifest(5, &frozen, &[])).unwrap();
        ours.contributors.insert("h1".parse().unwrap(), Contribution { after_step: 0, times_quarantined: 0 });
        let ours = ours.to_file(scene.id.clone(), 1);
        scene.pool = Some("first".into());
        scene.add(&[&frozen, &ours], &[]).await;
        // An index that names no pool is taken to go on from any other.
        scene.pool = None;
        scene.add(&[&scene.manifest(7, &frozen, &[])], &[]).await;
        scene.prune(1).await;
        assert!(!scene.has(&ours).await);

        let accuser = trimtab_coordinator::Family::of(&scene.submission).accusers().next().unwrap();
        let what = if is_accusation { format!("by-{accuser}") } else { "1".into() };
        for (name, is_marked) in [("h2.1", false), ("h1.by-another", false), (&format!("h1.{what}"), true)] {
            scene.archive.objects.put(&format!(".findings-first/{name}").into(), "".into()).await.unwrap();
            let catalog = scene.archive.catalog(&scene.id).await.unwrap();
            let entries = scene.archive.entries(&catalog, Lineage::default(), 7).await.unwrap();
            assert_eq!(!entries[0].index.submission.marks.is_empty(), is_marked, "{name}");
        }
    }
}

#[tokio::test]
async fn frozen_weights_stay_while_the_manifest_of_a_later_kept_step_is_lost() {
    for is_kept in [false, true] {
        let scene = Scene::new(Archive::on("memory", InMemory::new())).await;
        let [frozen, later] = ["first", "later"].map(|pool| scene.frozen_shard(pool));
        let lost = scene.manifest(4, &frozen, &[]);
        let kept = Vec::from_iter(is_kept.then_some(&lost));
        scene.add(&[&frozen, &later, &scene.manifest(7, &later, &kept)], &kept).await;
        scene.prune(1).await;
        assert_eq!(scene.has(&frozen).await, is_kept);
    }
}

#[tokio::test(start_paused = true)]
async fn a_prune_that_is_stopped_for_weeks_before_a_deletion_takes_no_file_that_is_needed_again() {
    let archive = Archive::on("memory", InMemory::new());
    let stop = ThrottleConfig { wait_delete_per_call: 3 * WEEK, ..ThrottleConfig::default() };
    let without_retries = Arc::new(ThrottledStore::new(archive.objects.clone(), stop));
    let stopped = Scene::new(Archive { without_retries, ..archive.clone() }).await;
    let scene = Scene::new(archive).await;
    let [frozen, later] = ["first", "later"].map(|pool| scene.frozen_shard(pool));
    let old = scene.manifest(4, &frozen, &[]);
    scene.add(&[&frozen, &old], &[]).await;
    scene.add(&[&later, &scene.manifest(7, &later, &[])], &[]).await;
    let meanwhile = async {
        tokio::time::sleep(WEEK).await;
        scene.prune(1).await;
        scene.prune(2).await;
        assert!(!scene.has(&old).await);
        scene.add(&[&frozen, &old, &scene.manifest(5, &frozen, &[&old])], &[]).await;
    };
    tokio::join!(stopped.prune(0), meanwhile);
    let catalog = scene.archive.catalog(&scene.id).await.unwrap();
    assert!(catalog.files.contains_key(frozen.id()) && catalog.files.contains_key(old.id()));
    assert!(catalog.set_aside.is_empty() && catalog.pending.is_empty());
}

/// A known issue.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a copy stays")]
async fn later_prunes_remove_all_that_a_killed_one_has_left() {
    let archive = Archive::on("memory", InMemory::new());
    let stop = ThrottleConfig { wait_delete_per_call: 3 * WEEK, ..ThrottleConfig::default() };
    let without_retries = Arc::new(ThrottledStore::new(archive.objects.clone(), stop));
    let killed = Scene::new(Archive { without_retries, ..archive.clone() }).await;
    let scene = Scene::new(archive).await;
    for (step, pool) in [(4, "first"), (7, "later")] {
        let frozen = scene.frozen_shard(pool);
        scene.add(&[&frozen, &scene.manifest(step, &frozen, &[])], &[]).await;
    }
    assert!(tokio::time::timeout(Duration::from_secs(1), killed.prune(0)).await.is_err());
    for week in 1..4 {
        scene.prune(week).await;
    }
    assert!(scene.archive.catalog(&scene.id).await.unwrap().set_aside.is_empty(), "a copy stays");
}

#[tokio::test]
async fn a_writer_does_not_bring_back_the_index_that_a_prune_is_removing() {
    let scene = Scene::new(Archive::on("memory", InMemory::new())).await;
    let frozen = scene.frozen_shard("first");
    let manifest = scene.manifest(4, &frozen, &[]);
    scene.add(&[&frozen, &manifest], &[]).await;
    let Scene { archive, id, submission, .. } = scene;
    let listed = archive.catalog(&id).await.unwrap();
    let [removed, _] = listed.indices.keys().next().unwrap().paths(&id);
    archive.remove(&removed).await.unwrap();
    let (pool, manifest) = (Some("other".into()), manifest.id().clone());
    let index = Index { submission, pool, manifest, lost: BTreeSet::new() };
    archive.add_index(&listed, Lineage::default(), &index).await.unwrap();
    assert!(archive.index_bytes(&removed).await.unwrap().is_none());
}

#[tokio::test(start_paused = true)]
async fn a_job_is_not_pruned_while_a_restore_has_a_lease() {
    for is_given_back in [false, true] {
        let scene = Scene::new(Archive::on("memory", InMemory::new())).await;
        let [frozen, later] = ["first", "later"].map(|pool| scene.frozen_shard(pool));
        scene.add(&[&frozen, &scene.manifest(4, &frozen, &[])], &[]).await;
        let mut lease = Some(scene.archive.lease(&scene.id).await);
        scene.add(&[&later, &scene.manifest(7, &later, &[])], &[]).await;
        assert!(scene.archive.prune(false).await.unwrap().spared_bytes > 0 && scene.has(&frozen).await);
        lease.take_if(|_| is_given_back);
        tokio::time::sleep(Duration::from_secs(1)).await;
        scene.prune((!is_given_back).into()).await;
        assert!(!scene.has(&frozen).await);
        assert!(scene.archive.catalog(&scene.id).await.unwrap().leases.is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn a_killed_prune_does_not_leave_a_damaged_copy_of_an_index_alone() {
    for damaged in 0..2 {
        let slow = ThrottleConfig { wait_delete_per_call: 2 * WEEK, ..ThrottleConfig::default() };
        let scene = Scene::new(Archive::on("memory", ThrottledStore::new(InMemory::new(), slow))).await;
        let frozen = scene.frozen_shard("first");
        for step in [4, 7] {
            scene.add(&[&frozen, &scene.manifest(step, &frozen, &[])], &[]).await;
        }
        let (_, copies) = scene.archive.catalog(&scene.id).await.unwrap().indices.pop_first().unwrap();
        scene.archive.objects.put(&copies[damaged], "damaged".into()).await.unwrap();
        assert!(tokio::time::timeout(3 * WEEK, scene.prune(0)).await.is_err());
        scene.prune(0).await;
        assert_eq!(scene.archive.catalog(&scene.id).await.unwrap().indices.len(), 1);
    }
}
