//! A generation's successor goes on from memory, and gets the chunks that have moved during its first step.

use futures::FutureExt;

use super::*;

impl Fixture {
    /// The successor of `old`, whose hosts had these ranks in it, if any.
    async fn succeed(&self, old: Cluster, old_ranks: &[Option<usize>]) -> Cluster {
        let placement = Arc::new(Placement::fresh(&self.planned, HostShape::uniform(old_ranks.len(), 3, 1)));
        let mut inheritances = Vec::from_iter(old_ranks.iter().map(|_| Inheritance::default()));
        let mut posted = Vec::new();
        for (old_rank, trainer) in old.trainers.into_iter().enumerate() {
            let others =
                Vec::from_iter((0..old_ranks.len()).filter(|&rank| old_ranks[rank] != Some(old_rank)));
            let owned = Vec::from_iter(trainer.context.placement.owned_by(old_rank));
            let to = |&rank: &usize| {
                Vec::from_iter(placement.owned_by(rank).filter(|chunk| owned.contains(chunk)))
            };
            let gives = Vec::from_iter(others.iter().map(to));
            let (kept, parcels) = trainer.retire(&gives).await.unwrap();
            if let Some(rank) = old_ranks.iter().position(|it| *it == Some(old_rank)) {
                inheritances[rank] = kept;
            }
            posted.extend(
                others.into_iter().zip(gives).zip(parcels).filter(|((_, chunks), _)| !chunks.is_empty()),
            );
        }
        posted.into_iter().for_each(|((rank, chunks), parcel)| inheritances[rank].add(chunks, parcel));
        let start = |(communicator, inheritance)| {
            let engine = Arc::new(NativeEngine::new(self.job.native()));
            let (job, data, origin) =
                (self.job.clone(), self.data.clone(), Origin::Inherited(async { inheritance }.boxed()));
            Trainer::start(engine, job, data, communicator, placement.clone(), Compute::default(), origin)
        };
        let hosts = Communicator::in_process(old_ranks.len()).await.into_iter().zip(inheritances);
        Cluster { job: self.job.clone(), trainers: try_join_all(hosts.map(start)).await.unwrap() }
    }
}

impl Cluster {
    /// A step whose late chunks come only once its gradients are complete.
    async fn step_with(&mut self, late: impl Fn(u32) -> (Bytes, blake3::Hash)) -> Result<Saved, TrainError> {
        let (computed, mut is_computed) = tokio::sync::watch::channel(0);
        self.trainers[0].announce_updates(computed);
        let (inlets, count) = (
            Vec::from_iter(self.trainers.iter_mut().map(Trainer::late_chunks)),
            Chunks::of(&self.job).count(),
        );
        let deliver = async {
            is_computed.changed().await.unwrap();
            for inlet in inlets {
                for chunk in (0..count).filter(|&chunk| inlet.contains(chunk)) {
                    let (bytes, hash) = late(chunk);
                    inlet.deliver(chunk, &bytes, hash);
                }
            }
        };
        tokio::join!(self.step(), deliver).0
    }
}

impl Saved {
    fn chunk(&self, chunk: u32) -> (Bytes, blake3::Hash) {
        (self.chunks[&chunk].clone(), blake3::hash(&self.chunks[&chunk]))
    }
}

#[tokio::test]
async fn the_result_is_the_same_whoever_stays_leaves_or_joins() {
    let changes: [&[Option<usize>]; 3] =
        [&[None, Some(1), Some(2), Some(3), None], &[Some(4), Some(0)], &[None; 11]];
    // A loss mask makes each step change the scales of the working copies before their chunks have come.
    for fixture in [
        Fixture::new(&PARTITIONS),
        Fixture::new(&["exchange.precision='f32'"]),
        Fixture::masked(9, &[]),
        Fixture::masked(9, &[LORA]),
    ] {
        let mut cluster = fixture.start(4, 0, None).await;
        let mut saved = vec![cluster.step().await.unwrap()];
        for old_ranks in changes {
            cluster = fixture.succeed(cluster, old_ranks).await;
            saved.push(cluster.step_with(|chunk| saved.last().unwrap().chunk(chunk)).await.unwrap());
        }
        assert_eq!(Vec::from_iter(saved.iter().map(Saved::digest)), fixture.digests(1).await);
    }
}

#[tokio::test]
async fn a_late_chunk_that_is_damaged_or_of_another_step_is_refused() {
    let fixture = Fixture::new(&[]);
    for (has_its_own_hash, words) in [(true, "with other weights"), (false, "failed its checksum")] {
        let mut cluster = fixture.start(2, 0, None).await;
        let (first, second) = (cluster.step().await.unwrap(), cluster.step().await.unwrap());
        let mut cluster = fixture.succeed(cluster, &[Some(0), None]).await;
        let hashed = if has_its_own_hash { &first } else { &second };
        let error =
            cluster.step_with(|chunk| (first.chunk(chunk).0, hashed.chunk(chunk).1)).await.err().unwrap();
        assert!(error.to_string().contains(words), "{error}");
    }
}

#[tokio::test]
async fn all_hosts_learn_the_last_step_and_newcomers_learn_what_was_measured() {
    let fixture = Fixture::new(&[]);
    let mut cluster = fixture.start(3, 0, None).await;
    cluster.step().await.unwrap();
    cluster.trainers[0].boundary.want(true);
    cluster.step().await.unwrap();
    for trainer in &mut cluster.trainers {
        assert_eq!(trainer.boundary.last_step(), Some(2));
        trainer.speeds.observe(&[100, 100, 50], 0.5);
        (0..9).for_each(|_| trainer.speculation.observe(1, 1.0, 9));
    }
    for trainer in fixture.succeed(cluster, &[None, Some(2), Some(1)]).await.trainers {
        assert_eq!(
            (trainer.speeds.measured(), trainer.speeds.expert_time_share()),
            (&[1.0, 0.875, 1.0][..], 0.5)
        );
        assert!(trainer.speculation.expects_no_drops());
    }
}
