//! A job that leaves its routing alone keeps its hosts level, however hot an expert is.

use parking_lot::Mutex;

use super::*;
use crate::exec::Address;

const HOT: u32 = 17;

fn unsteered(overrides: &[&str]) -> Fixture {
    let job = [
        "steps=2",
        "model.layers=6",
        "model.experts=80",
        "balance.controller='none'",
        "balance.capacity_factor=inf",
        "tokens_per_step=3840",
        "parallelism.microbatch_tokens=480",
        "parallelism.microbatches_in_flight=4",
    ];
    Fixture::new(&[&job, overrides].concat())
}

/// Every token chooses one expert, which so has 40 times its share.
async fn start_hot(fixture: &Fixture, hosts: usize) -> Cluster {
    let mut cluster = fixture.start(hosts, 0, None).await;
    let bias_e = Vec::from_iter((0..80).map(|expert| f32::from(expert == HOT)));
    for trainer in &mut cluster.trainers {
        trainer.state.controllers.iter_mut().for_each(|controller| controller.set_bias(&bias_e));
    }
    cluster
}

#[tokio::test]
async fn hosts_are_level_with_one_expert_at_40_times_its_share() {
    let oracle = start_hot(&unsteered(&[]), 1).await.finish().await;
    for (hosts, group, stages) in [(8, 8, 1), (13, 13, 1), (8, 4, 1), (8, 8, 2), (12, 6, 2)] {
        let shape = [
            format!("parallelism.expert_parallel_size={group}"),
            format!("parallelism.pipeline_stages={stages}"),
        ];
        let mut cluster = start_hot(&unsteered(&[&shape[0], &shape[1]]), hosts).await;
        for digest in &oracle {
            let saved = cluster.step().await.unwrap();
            assert_eq!((saved.record.hottest_expert(), saved.record.dropped()), (40.0, 0));
            assert!(saved.record.busiest_host() <= 1.3, "{} with {shape:?}", saved.record.busiest_host());
            assert_eq!(&saved.digest(), digest, "{shape:?}");
        }
    }
}

#[tokio::test]
async fn a_hot_expert_and_its_sums_do_not_travel_for_each_microbatch() {
    for (overrides, has_spare_memory) in [(&[][..], true), (&[], false), (&[LORA], true), (&[LORA], false)] {
        let fixture = unsteered(&[overrides, &["parallelism.expert_parallel_size=4"]].concat());
        let mut cluster = start_hot(&fixture, 4).await;
        let journeys = Arc::new(Mutex::new(BTreeMap::<_, usize>::new()));
        for (from, trainer) in cluster.trainers.iter_mut().enumerate() {
            if !has_spare_memory {
                trainer.context.spare_kib.forget_permits(usize::MAX);
            }
            let journeys = journeys.clone();
            trainer.peers.tamper = Some(Arc::new(move |to, address, parts| {
                let layer = match address {
                    Address::ShadowWeights { at, expert: HOT }
                    | Address::ShadowGradient { at, expert: HOT } => at.layer,
                    Address::OwedGradient { layer, expert: HOT } => layer,
                    _ => return,
                };
                *journeys.lock().entry((from, to, layer)).or_default() += usize::from(!parts.is_empty());
            }));
        }
        let oracle = start_hot(&fixture, 1).await.step().await.unwrap();
        assert_eq!(cluster.step().await.unwrap().digest(), oracle.digest());
        // Of the eight microbatches, four are in flight together.
        let (journeys, most) = (journeys.lock(), if has_spare_memory { 1 } else { 4 });
        assert!(journeys.len() >= 24 && journeys.values().all(|it| (1..=most).contains(it)), "{journeys:?}");
    }
}
