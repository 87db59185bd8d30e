//! A gradient that is finite in `f32` never fails a job, however large it is.

use super::*;

#[tokio::test]
async fn huge_gradients_are_clipped_with_the_same_bits_on_any_hosts() {
    for init_std in ["model.init_std=1", "model.init_std=30"] {
        let fixture =
            Fixture::new(&[init_std, "model.hidden=256", "model.layers=4", "tokens_per_step=480", "steps=2"]);
        let mut cluster = fixture.start(1, 0, None).await;
        let first = cluster.step().await.unwrap();
        assert!(first.record.gradient_norm > 10.0, "{}", first.record.gradient_norm);
        assert_eq!([vec![first.digest()], cluster.finish().await].concat(), fixture.digests(3).await);
    }
}

/// The scales follow the optimizer's second moments, so moments far below the next gradient force a second attempt.
#[tokio::test]
async fn a_step_that_is_redone_finds_the_gradient_that_fine_scales_do() {
    let mut norms = Vec::new();
    for precision in ["numerics.factors='bf16'", "numerics.factors='f32'"] {
        let fixture = Fixture::new(&[
            "model.init_std=3",
            "exchange.precision='f32'",
            "parallelism.expert_parallel_size=2",
            precision,
        ]);
        let mut cluster = fixture.start(2, 0, None).await;
        let passes = Arc::new(parking_lot::Mutex::new(0));
        let counted = passes.clone();
        cluster.trainers[0].peers.tamper = Some(Arc::new(move |to, address, _| {
            *counted.lock() += usize::from(
                (to, address) == (0, exec::Address::Dispatch(exec::Place { microbatch: 0, layer: 0 })),
            );
        }));
        norms.push(cluster.step().await.unwrap().record.gradient_norm);
        assert_eq!(*passes.lock(), 2, "{precision}");
    }
    assert!((norms[0] / norms[1] - 1.0).abs() < 0.3, "{norms:?}");
}
