//! Every attempt at a step has the same sums, bounds and scales on any hosts. A digest hides most differences in a bound.

use trimtab_model::ChunkGradient;

use super::*;

/// By step, attempt and chunk.
type Attempts = BTreeMap<(u64, u32, u32), (ChunkGradient, Vec<i16>)>;

const OVERFLOW: &str = "model.init_std=3";
const REFINEMENT: &str = "optimizer.eps=1e-15";
/// A router with a projection is a chunk by itself, and parts the shared experts' chunk from that of the layer's other tensors.
const MIXED_CHUNKS: &str = "model.router_projection=false";

async fn attempts(mut cluster: Cluster) -> Attempts {
    for _ in 0..2 {
        cluster.step().await.unwrap();
    }
    cluster.trainers.into_iter().flat_map(|trainer| trainer.attempts).collect()
}

#[tokio::test]
async fn redone_steps_are_alike_on_any_hosts_stages_and_memory() {
    for cause in [OVERFLOW, REFINEMENT, "optimizer.kind='muon'"] {
        for model in [
            &["model.tie_embeddings=true"][..],
            &["model.dense_layers=1"],
            &["model.tie_embeddings=true", MIXED_CHUNKS],
            &["model.dense_layers=1", MIXED_CHUNKS],
        ] {
            let keys = [model, &[cause, "model.layers=4"], &PARTITIONS].concat();
            let expected = attempts(Fixture::new(&keys).start(1, 0, None).await).await;
            assert!(expected.keys().any(|&(_, attempt, _)| attempt > 0), "{cause} redoes no step");
            for (hosts, memory_bytes, key) in [
                (2, 1 << 34, "parallelism.expert_parallel_size=2"),
                (3, 0, "parallelism.expert_parallel_size=3"),
                (5, 1 << 34, "parallelism.expert_parallel_size=2"),
                (4, 1 << 34, "parallelism.pipeline_stages=3"),
            ] {
                let shapes =
                    HostShape::uniform(hosts, 3, 1).into_iter().map(|it| HostShape { memory_bytes, ..it });
                let fixture = Fixture::new(&[&keys[..], &[key]].concat());
                let found = attempts(fixture.start_on(shapes.collect(), 0, None).await).await;
                let differing =
                    expected.keys().chain(found.keys()).find(|at| expected.get(at) != found.get(at));
                assert_eq!(differing, None, "{cause}, {model:?}, {hosts} hosts, {key}");
            }
        }
    }
}
