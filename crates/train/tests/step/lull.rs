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

#[tokio::test]
async fn a_host_that_has_only_the_head_has_its_lull_within_the_pass() {
    let keys = ["save.snapshot_every=8", "eval.every=0", "model.layers=1", "parallelism.pipeline_stages=8"];
    let fixture = Fixture::new(&[&keys[..], &PARTITIONS].concat());
    let mut placement = Placement::fresh(&fixture.planned, HostShape::uniform(8, 1, 1));
    let plan = &mut placement.parallelism;
    (plan.groups, plan.pipeline_stages, plan.stage_load_max) = (vec![(0..8).collect()], 8, f64::INFINITY);
    plan.work.link_token_bytes = f64::MAX;
    let mut cluster = fixture.start_with(placement, 0, None).await;
    for _ in 0..2 {
        cluster.step().await.unwrap();
    }
    let (head, was_in_time) = (&mut cluster.trainers[7], Arc::new(parking_lot::Mutex::new(false)));
    assert_eq!(head.context.holders.ep_rank(7, 0), None);
    let (lull, seen) = (head.next_lull().shared(), was_in_time.clone());
    head.peers.tamper = Some(Arc::new(move |_, address, _| {
        if matches!(address, exec::Address::HiddenGradients(_)) {
            *seen.lock() |= lull.clone().now_or_never().is_some();
        }
    }));
    cluster.step().await.unwrap();
    assert!(*was_in_time.lock());
}
