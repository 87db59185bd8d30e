//! Two pools train, archive, restore and submit one id at random, beside damage and prunes that may be killed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use object_store::ObjectStoreExt;
use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use proptest::prelude::*;
use trimtab_checkpoint::JobId;
use trimtab_checkpoint::files::{File, FileId, Kind};
use trimtab_checkpoint::saved::{Chunk, Manifest, Segment, Shard, history};
use trimtab_coordinator::{DesiredState, Saved, Submission};
use trimtab_job::{Job, JobSpec};

use crate::index::Index;
use crate::lineage::Lineage;
use crate::objects::folder_of;
use crate::plan::Plan;
use crate::{Archive, Restore};

static ID: LazyLock<JobId> = LazyLock::new(|| "j".parse().unwrap());

#[derive(Clone, Debug)]
enum Action {
    /// And then archives the job.
    Train {
        pool: usize,
        steps: u64,
        errs: bool,
        loses_records: bool,
        ends: bool,
    },
    Restore {
        pool: usize,
        step: Option<u64>,
    },
    /// Another run of the same job file takes the id.
    Submit {
        pool: usize,
    },
    Damage(prop::sample::Index),
    Prune {
        deletions_max: u64,
    },
}

fn actions() -> impl Strategy<Value = Vec<Action>> {
    let rarely = || prop::bool::weighted(0.15);
    let train =
        |(pool, steps, errs, loses_records, ends)| Action::Train { pool, steps, errs, loses_records, ends };
    let action = prop_oneof![
        12 => (0..2_usize, 0..6_u64, rarely(), rarely(), rarely()).prop_map(train),
        5 => (0..2_usize, prop::option::of(1..10_u64)).prop_map(|(pool, step)| Action::Restore { pool, step }),
        1 => (0..2_usize).prop_map(|pool| Action::Submit { pool }),
        1 => any::<prop::sample::Index>().prop_map(Action::Damage),
        3 => (0..30_u64).prop_map(|deletions_max| Action::Prune { deletions_max }),
    ];
    prop::collection::vec(action, 1..16)
}

/// The job as one pool has it.
struct Run {
    /// A pool uses an id only once.
    pool: usize,
    submission: Submission,
    manifest: Manifest,
    name: Option<FileId>,
    files: BTreeMap<FileId, File>,
}

impl Run {
    fn new(now: usize) -> Self {
        let spec = JobSpec::parse("steps = 999\ndata.path = 'data'\nsave.keep_every = 3", &[]).unwrap();
        let job = Job { spec, vocab: 256, data_digest: blake3::hash(b""), upload: None };
        let manifest = Manifest::before_first_step(0, job.fingerprint());
        Self {
            pool: now,
            submission: Submission::new("ada", job.into(), now as f64),
            manifest,
            name: None,
            files: [].into(),
        }
    }

    async fn restored(archive: &Archive, plan: Plan) -> Option<Self> {
        let mut names = Vec::from_iter(plan.manifest.files().chain(plan.manifest.earlier()).cloned());
        for earlier in plan.manifest.earlier() {
            let file = plan.read(archive, earlier, false).await.ok()??;
            names.extend(Manifest::from_file(&file).unwrap().shard_files().cloned());
        }
        let mut files = BTreeMap::new();
        for name in names {
            files.extend(plan.read(archive, &name, false).await.ok()?.map(|file| (name, file)));
        }
        let mut run =
            Self { pool: 0, submission: plan.index.submission, manifest: plan.manifest, name: None, files };
        let manifest = run.save();
        run.submission.initial_step = Some(Saved { manifest, digest: run.manifest.digest().to_string() });
        Some(run)
    }

    fn add(&mut self, file: File) -> FileId {
        self.files.entry(file.id().clone()).or_insert(file).id().clone()
    }

    fn save(&mut self) -> FileId {
        let name = self.add(self.manifest.to_file(ID.clone(), 1));
        self.name.insert(name).clone()
    }

    fn step(&mut self, now: usize, errs: bool) {
        let weights = Bytes::from(format!("{} {:?}", self.manifest.digest(), errs.then_some(now)));
        let step = self.manifest.step + 1;
        let chunks = vec![Chunk { index: 0, range: 0..weights.len() as u64, hash: blake3::hash(&weights) }];
        let file = self.add(File::new(ID.clone(), step, 1, Kind::Shard, weights));
        (self.manifest.step, self.manifest.shards) = (step, vec![Shard { file, chunks }]);
        self.manifest.kept.extend(self.name.clone().filter(|it| self.submission.keeps(it.step)));
        self.manifest.previous = self.name.take();
        let record =
            serde_json::json!({ "step": step, "time": now, "digest": self.manifest.digest().to_string() });
        self.manifest.records = self.append(self.manifest.records.clone(), Kind::Records, record.to_string());
        self.manifest.chain = history::extend_chain(self.manifest.chain, record.to_string().as_bytes(), b"");
        self.manifest.drops = self.append(self.manifest.drops.clone(), Kind::Drops, String::new());
        self.save();
    }

    fn append(&mut self, mut segments: Vec<Segment>, kind: Kind, entry: String) -> Vec<Segment> {
        let (entries, step) = ([entry.into()], self.manifest.step);
        let readable = segments.iter().rev().take_while(|it| self.files.contains_key(&it.file)).count();
        let merged =
            segments.split_off(segments.len() - history::to_merge(&segments, &entries).min(readable));
        let absorbed = Vec::from_iter(merged.iter().map(|it| self.files[&it.file].bytes().clone()));
        let file = self.add(File::new(ID.clone(), step, 1, kind, history::join(&absorbed, &entries)));
        segments.push(Segment {
            first_step: merged.first().map_or(step, |it| it.first_step),
            file,
            index: None,
        });
        segments
    }

    fn state(&self, name: &FileId) -> Manifest {
        Manifest::from_file(&self.files[name]).unwrap()
    }

    async fn store(&self, archive: &Archive) {
        let Some(manifest) = self.name.clone() else { return };
        let mut named = Vec::from_iter(self.manifest.history_files().cloned());
        for name in self.manifest.earlier().chain([&manifest]) {
            named.extend(self.state(name).shard_files().chain([name]).cloned());
        }
        let mut lost = BTreeSet::new();
        for name in named {
            match self.files.get(&name).cloned().or(archive.read(&name).await.ok()) {
                Some(file) => archive.write(&name, file.bytes().clone()).await.unwrap(),
                None => drop(lost.insert(name)),
            }
        }
        let index =
            Index { submission: self.submission.clone(), pool: Some(self.pool.to_string()), manifest, lost };
        archive.add_index(&archive.catalog(&ID).await.unwrap(), Lineage::default(), &index).await.unwrap();
    }

    /// Its records, and the digests of the steps that it keeps or has ended with.
    fn facts(&self) -> BTreeSet<Bytes> {
        let records = self.manifest.records.iter().filter_map(|it| self.files.get(&it.file));
        let has_ended = self.submission.desired_state == DesiredState::Cancel;
        let own = self.name.iter().filter(|it| has_ended || self.submission.keeps(it.step));
        let states = self
            .manifest
            .kept
            .iter()
            .chain(own)
            .map(|it| format!("{} {}", it.step, self.state(it).digest()).into());
        records.flat_map(|file| history::entries(file.bytes().clone())).chain(states).collect()
    }
}

async fn restore(archive: &Archive, step: Option<u64>, index: Option<String>) -> Option<Run> {
    let (archived, id) = (ID.clone(), ID.clone());
    let asked = Restore {
        archived,
        id,
        step,
        index,
        skips_damaged: false,
        submission: None,
        earlier_bindings: Vec::new(),
    };
    let plan = archive.plan(&asked, false).await.ok()?;
    plan.check_has_no_rival().ok()?;
    Run::restored(archive, plan).await
}

/// What any restore gives.
async fn all_facts(archive: &Archive) -> BTreeSet<Bytes> {
    let mut facts = BTreeSet::new();
    for name in archive.catalog(&ID).await.unwrap().indices.keys() {
        facts.extend(restore(archive, None, Some(format!("{name}.json"))).await.iter().flat_map(Run::facts));
    }
    facts
}

async fn assert_a_prune_loses_nothing(archive: &Archive, deletions_max: u64) {
    let (newest, facts) = (restore(archive, None, None).await, all_facts(archive).await);
    let slow = ThrottleConfig { wait_delete_per_call: Duration::from_secs(1), ..ThrottleConfig::default() };
    let slow = Archive::on("memory", ThrottledStore::new(Arc::clone(&archive.objects), slow));
    let next_week = SystemTime::now() + Duration::from_secs(7 * 24 * 3600);
    let _ = tokio::time::timeout(Duration::from_secs(deletions_max), slow.prune_at(next_week, false)).await;
    assert_eq!(&facts - &all_facts(archive).await, BTreeSet::new(), "no index gives these any more");
    if let Some(before) = newest {
        let after = restore(archive, None, None).await.expect("the job can no longer be restored");
        assert_eq!(after.manifest.digest(), before.manifest.digest());
        assert_eq!(&before.facts() - &after.facts(), BTreeSet::new(), "the job has lost these");
    }
}

async fn play(actions: &[Action]) -> Archive {
    let (archive, mut runs) = (Archive::on("memory", InMemory::new()), [Run::new(0), Run::new(1)]);
    archive.init().await.unwrap();
    for (now, action) in (2..).zip(actions) {
        match *action {
            Action::Train { pool, steps, errs, loses_records, ends } => {
                let run = &mut runs[pool];
                (0..steps).for_each(|_| run.step(now, errs));
                if let Some(last) = run.manifest.records.last().filter(|_| loses_records) {
                    run.files.remove(&last.file);
                }
                run.submission.desired_state = if ends { DesiredState::Cancel } else { DesiredState::Pause };
                run.store(&archive).await;
            }
            Action::Restore { pool, step } => {
                if let Some(run) = restore(&archive, step, None).await {
                    runs[pool] = Run { pool: now, ..run };
                }
            }
            Action::Submit { pool } => runs[pool] = Run::new(now),
            Action::Damage(choice) => {
                let objects = archive.list(&folder_of(&ID)).await.unwrap();
                if !objects.is_empty() {
                    let object = choice.get(&objects);
                    archive
                        .objects
                        .put(&object.location, vec![1; object.size as usize].into())
                        .await
                        .unwrap();
                }
            }
            Action::Prune { deletions_max } => assert_a_prune_loses_nothing(&archive, deletions_max).await,
        }
    }
    assert_a_prune_loses_nothing(&archive, 1_000_000).await;
    archive
}

proptest! {
    #[test]
    fn a_prune_takes_nothing_that_a_restore_gave(actions in actions()) {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
        runtime.unwrap().block_on(play(&actions));
    }
}

#[tokio::test(start_paused = true)]
async fn only_the_user_chooses_between_branches_with_different_weights() {
    let train = |pool, steps, errs| Action::Train { pool, steps, errs, loses_records: false, ends: false };
    for (errs, steps) in [(false, 5), (true, 4), (true, 5)] {
        let moved = Action::Restore { pool: 1, step: None };
        let archive = play(&[train(0, 4, false), moved, train(0, 4, false), train(1, steps, errs)]).await;
        for (step, differs) in [(None, errs), (Some(6), errs), (Some(3), false)] {
            assert_eq!(restore(&archive, step, None).await.is_none(), differs, "{step:?}");
        }
    }
}
