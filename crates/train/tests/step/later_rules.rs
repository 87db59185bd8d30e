//! The rules that only new jobs get.

use super::*;

#[tokio::test]
async fn fine_rows_change_only_the_evaluation_and_on_any_hosts() {
    let last = async |hosts, key| {
        Fixture::new(&["steps=1", "optimizer.lr=0", "balance.controller=none", key]).last_step(hosts).await
    };
    let (usual, fine) = (last(1, "eval.fine_rows=false").await, last(3, "eval.fine_rows=true").await);
    assert_eq!((fine.state_digest(), fine.record.loss), (usual.state_digest(), usual.record.loss));
    assert_ne!(fine.record.heldout_loss, usual.record.heldout_loss);
    assert_eq!(fine.record.heldout_loss, last(1, "exchange.precision=bf16").await.record.heldout_loss);
}

#[tokio::test]
async fn adamw_does_not_count_skipped_updates_and_nor_does_a_replay() {
    const SKIPPED: u64 = 5;
    let keys = ["steps=9", "spikes.skip_above=6", "optimizer.schedule=constant", "optimizer.weight_decay=0"];
    let fixture = Fixture::new(&keys);
    let mut cluster = fixture.start(1, 0, None).await;
    cluster.trainers[0].state.is_logged = true;
    // After so low losses, all of the first steps are outliers.
    cluster.trainers[0].state.controllers[0].annex = postcard::to_stdvec(&vec![[0.1f32; 2]; 16]).unwrap();
    for _ in 1..SKIPPED {
        cluster.step().await.unwrap();
    }
    let before = cluster.step().await.unwrap();
    assert!(before.record.update_skipped);
    let trainer = &mut cluster.trainers[0];
    Arc::make_mut(&mut trainer.context.job).spec.spikes.skip_above = None;
    let output = trainer.step().await.unwrap();
    let ((chunk, after, _), (_, logged, _)) = (&output.chunks[0], &output.gradients[0]);

    // AdamW's first update moves a weight by the rate.
    let weights = |bytes: &[u8]| bytemuck::pod_collect_to_vec::<_, f32>(&bytes[..bytes.len() / 3]);
    let moves =
        weights(after).into_iter().zip(weights(&before.chunks[chunk])).map(|(new, old)| (new - old).abs());
    let largest = moves.fold(0.0, f32::max);
    assert!((largest - 1e-2).abs() < 1e-5, "{largest}");

    let replayer = Replayer::new(&fixture.job, Arc::new(NativeEngine::new(fixture.job.native())));
    let mut replaying = replayer.begin(*chunk, Some(&before.chunks[chunk])).unwrap();
    replaying.apply(logged).unwrap();
    assert!(replaying.finish() == after);
}
