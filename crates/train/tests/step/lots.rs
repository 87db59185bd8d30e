//! A host that is lost within a step costs only its own group's work, and changes no bit.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use tokio::sync::SetOnce;
use trimtab_numerics::Random;

use super::*;

/// Hosts that keep their lots from one generation to the next.
struct Pool<'a> {
    fixture: &'a Fixture,
    lots: Vec<Lots>,
    generations: u128,
}

/// The victim dies when it has sent so many messages.
#[derive(Clone, Copy, Debug)]
struct Loss {
    victim: usize,
    messages: usize,
    is_called_in: bool,
}

fn no_lots() -> Lots {
    Lots::new(1 << 30, std::time::Duration::from_secs(3600))
}

impl<'a> Pool<'a> {
    fn new(fixture: &'a Fixture, hosts: usize) -> Self {
        Self { fixture, lots: (0..hosts).map(|_| no_lots()).collect(), generations: 0 }
    }

    async fn start(&mut self, from: Option<&Saved>) -> (Cluster, Vec<OpenLot>) {
        let mut cluster = self.fixture.start(self.lots.len(), 0, from).await;
        let open = Vec::from_iter(self.lots.iter().map(|_| OpenLot::default()));
        self.generations += 1;
        let hosts = cluster.trainers.iter_mut().zip(&self.lots).zip(&open);
        try_join_all(
            hosts.map(|((trainer, lots), open)| {
                trainer.keep_lots(lots.clone(), open.clone(), self.generations)
            }),
        )
        .await
        .unwrap();
        (cluster, open)
    }

    /// Begins the step after `from`, and ends its generation as the hosts would. An empty host replaces the victim.
    async fn lose(&mut self, from: &Saved, loss: Loss) {
        let (mut cluster, open) = self.start(Some(from)).await;
        let (has_died, sent) = (Arc::new(SetOnce::new()), AtomicUsize::new(0));
        let dies = has_died.clone();
        cluster.trainers[loss.victim].peers.tamper = Some(Arc::new(move |_, _, _| {
            if sent.fetch_add(1, Relaxed) == loss.messages {
                dies.set(()).unwrap();
            }
        }));
        let take_part = async |(rank, (mut trainer, open)): (usize, (Trainer, OpenLot))| {
            let communicator = trainer.peers.communicator().clone();
            let stop = async {
                has_died.wait().await;
                if rank != loss.victim && open.is_open() {
                    communicator.cut_off();
                    if loss.is_called_in {
                        open.call_in();
                    }
                    std::future::pending().await
                }
            };
            tokio::select! {
                biased;
                () = stop => {}
                outcome = trainer.step() => assert!(matches!(outcome, Ok(_) | Err(TrainError::Mesh(_))), "{:?}", outcome.err()),
            }
        };
        join_all(cluster.trainers.into_iter().zip(open).enumerate().map(take_part)).await;
        self.lots[loss.victim] = no_lots();
    }

    /// Returns the step's digest, and how many of its microbatches were carried over.
    async fn finish(&mut self, from: &Saved) -> (String, usize) {
        let (mut cluster, _) = self.start(Some(from)).await;
        (cluster.step().await.unwrap().digest(), cluster.trainers[0].carried_microbatches)
    }
}

fn in_groups(overrides: &[&str]) -> Fixture {
    let small = ["steps=2", "eval.every=100", "tokens_per_step=576", "parallelism.microbatch_tokens=48"];
    Fixture::new(
        &[&small, &["parallelism.partition_tokens=192", "parallelism.expert_parallel_size=2"][..], overrides]
            .concat(),
    )
}

#[tokio::test]
async fn the_other_groups_keep_all_their_work() {
    let fixture = in_groups(&["balance.capacity_factor=inf"]);
    let mut pool = Pool::new(&fixture, 6);
    let first = pool.start(None).await.0.step().await.unwrap();
    let oracle = fixture.digests(1).await.remove(1);
    for messages in [90, usize::MAX] {
        pool.lots.iter().for_each(|lots| lots.forget_up_to(2));
        pool.lose(&first, Loss { victim: 3, messages, is_called_in: false }).await;
        assert_eq!(pool.finish(&first).await, (oracle.clone(), 8), "after {messages} messages");
    }
}

#[tokio::test]
async fn samples_that_a_loss_leaves_unchecked_are_made_up_for() {
    let fixture = in_groups(&["balance.capacity_factor=inf", "steps=12"]);
    let mut pool = Pool::new(&fixture, 6);
    let of_experts = |pool: &Pool| pool.lots.iter().map(|lots| lots.owed_samples().counts()[1]).sum::<u64>();
    let first = pool.start(None).await.0.step().await.unwrap();
    assert_eq!(of_experts(&pool), 0);
    pool.lose(&first, Loss { victim: 3, messages: 90, is_called_in: false }).await;
    assert!(of_experts(&pool) > 0);
    pool.start(Some(&first)).await.0.finish().await;
    assert_eq!(of_experts(&pool), 0);
}

#[tokio::test]
async fn losses_at_any_messages_and_other_groups_afterwards_change_no_bit() {
    let jobs: [&[&str]; 7] = [
        &[],
        &[REROUTE, "parallelism.microbatches_in_flight=1"],
        &[
            "balance.capacity_factor=inf",
            "parallelism.partition_tokens=144",
            "parallelism.microbatches_in_flight=2",
        ],
        &[
            "parallelism.partition_tokens=576",
            "balance.controller='aux'",
            "parallelism.microbatches_in_flight=2",
        ],
        &["parallelism.expert_parallel_size=1", "balance.capacity_factor=inf"],
        &[
            "parallelism.pipeline_stages=2",
            "model.tie_embeddings=true",
            "balance.capacity_factor=inf",
            "parallelism.microbatches_in_flight=2",
        ],
        &[LORA, "balance.capacity_factor=inf"],
    ];
    for (job, overrides) in (0..).zip(jobs) {
        let fixture = in_groups(overrides);
        let (oracle, mut counts) = (fixture.digests(1).await.remove(1), Vec::new());
        for seed in 0..15 {
            let draw =
                |index, count: usize| Random::new(seed, "losses").fork(job).bits(index) as usize % count;
            let mut pool = Pool::new(&fixture, 6);
            let first = pool.start(None).await.0.step().await.unwrap();
            let loss = |it: u64| Loss {
                victim: draw(it, 6),
                messages: draw(it + 1, 250),
                is_called_in: draw(it + 2, 2) == 0,
            };
            let losses = Vec::from_iter([10, 20, 30].into_iter().take(1 + draw(0, 3)).map(loss));
            for &loss in &losses {
                pool.lose(&first, loss).await;
                pool.lots.rotate_left(draw(1, 2));
            }
            pool.lots.resize_with(5 + draw(2, 3), Lots::default);
            let (digest, carried) = pool.finish(&first).await;
            assert_eq!(digest, oracle, "{overrides:?} after {losses:?}");
            counts.push(carried);
        }
        assert!(counts.iter().filter(|&&carried| carried > 0).count() >= 3, "{counts:?} with {overrides:?}");
    }
}

#[tokio::test]
async fn nothing_is_carried_over_once_a_host_has_seen_wrong_arithmetic() {
    let fixture = in_groups(&["balance.capacity_factor=inf"]);
    let mut pool = Pool::new(&fixture, 6);
    let first = pool.start(None).await.0.step().await.unwrap();
    pool.lose(&first, Loss { victim: 0, messages: usize::MAX, is_called_in: false }).await;
    let (mut cluster, _) = pool.start(Some(&first)).await;
    cluster.check(None, Some((0, cross_check::ALWAYS_WRONG)));
    assert!(matches!(cluster.step().await.err(), Some(TrainError::WrongResult { culprit: 0, .. })));
    pool.lots[0] = Lots::default();
    assert_eq!(pool.finish(&first).await, (fixture.digests(1).await.remove(1), 0));
}

#[tokio::test]
async fn hosts_are_level_in_a_step_that_carries_work_over() {
    let fixture = in_groups(&["balance.capacity_factor=inf"]);
    let mut pool = Pool::new(&fixture, 6);
    let first = pool.start(None).await.0.step().await.unwrap();
    pool.lose(&first, Loss { victim: 0, messages: usize::MAX, is_called_in: false }).await;
    pool.lots.resize_with(10, Lots::default);
    let load = pool.start(Some(&first)).await.0.step().await.unwrap().record.busiest_host();
    assert!(load <= 1.3, "the busiest host has {load} times the mean");
}

#[tokio::test]
async fn a_loss_early_in_a_step_leaves_room_for_the_lots_of_the_unsaved_one() {
    let fixture = in_groups(&[
        "balance.capacity_factor=inf",
        "parallelism.microbatches_in_flight=1",
        "steps=3",
        "parallelism.expert_parallel_size=1",
    ]);
    let mut pool = Pool::new(&fixture, 6);
    pool.lots.fill_with(|| Lots::new(0, std::time::Duration::from_secs(3600)));
    let first = pool.start(None).await.0.step().await.unwrap();
    let second = pool.start(Some(&first)).await.0.step().await.unwrap();
    pool.lose(&second, Loss { victim: 3, messages: 60, is_called_in: true }).await;
    assert_eq!(pool.finish(&first).await, (second.digest(), 10));
}
