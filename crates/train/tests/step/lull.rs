//! The last step goes to the saver in the next step's lull, and the next update may wait for the saver. So every step
//! must have a lull on every host.

use futures::FutureExt;

use super::*;

#[tokio::test]
async fn a_group_that_gets_no_microbatch_has_a_lull_too() {
    let mut fixture = Fixture::new(&[
        "save.snapshot_every=8",
        "eval.every=0",
        "tokens_per_step=7200",
        "parallelism.microbatch_tokens=3600",
        "parallelism.expert_parallel_size=2",
        "model.experts=2",
    ]);
    // Three groups are planned, and there are two microbatches. In a pool it is a slow group that gets none.
    Arc::make_mut(&mut fixture.planned).spec.parallelism.microbatch_tokens = Some(600);
    let mut cluster = fixture.start_on(HostShape::uniform(6, 1, 1), 0, None).await;
    for step in 1..=3 {
        let lulls = Vec::from_iter(cluster.trainers.iter().map(Trainer::next_lull));
        let loads = cluster.step().await.unwrap().record.layers.remove(0).host_load;
        assert_eq!(loads.values().filter(|&&load| load == 0).count(), 2, "{loads:?}");
        for (rank, lull) in lulls.into_iter().enumerate() {
            assert!(lull.now_or_never().is_some(), "rank {rank} had no lull in step {step}");
        }
    }
}
