//! Frozen weights and adapters. `python/tests/test_lora.py` compares their arithmetic with PEFT's.

use trimtab_job::export::NamedTensor;

use super::*;

const FREEZE: &str = "model.freeze=['*.layers.0.*', '*.k_proj.*', '*embed*', '*.gate.weight']";

#[tokio::test]
async fn any_hosts_stages_groups_and_threads_give_one_digest_also_from_a_saved_step() {
    let latent =
        ["model.family='deepseek_v3'", "model.q_lora_rank=6", "model.dense_layers=1", "model.layers=3"];
    let jobs: [&[&str]; 6] = [
        &[FREEZE],
        &["model.freeze=['*.experts.*', 'lm_head.*']", "optimizer.kind='muon'"],
        &[LORA, "model.expert_width=150", "checks.one_in=2"],
        &[
            LORA,
            "balance.controller='none'",
            "balance.capacity_factor=inf",
            "model.top_k=1",
            "model.experts=2",
        ],
        &["lora.targets=['o_proj']", "model.tie_embeddings=true", "parallelism.recompute=true"],
        &[&latent[..], &[LORA, "optimizer.kind='muon'"]].concat(),
    ];
    for job in jobs {
        let fixture = |further: &[&str]| Fixture::new(&[job, &PARTITIONS, &["steps=3"], further].concat());
        let first =
            fixture(&["parallelism.expert_parallel_size=3"]).start(3, 2, None).await.step().await.unwrap();
        let oracle = fixture(&[]).digests(1).await;
        assert_eq!(first.digest(), oracle[0], "{job:?}");
        for stages in ["parallelism.pipeline_stages=1", "parallelism.pipeline_stages=2"] {
            let cluster =
                fixture(&["parallelism.expert_parallel_size=4", stages]).start(8, 2, Some(&first)).await;
            assert_eq!(cluster.finish().await, oracle[1..], "{job:?} with {stages}");
        }
    }
}

/// The names of the tensors that differ between a job's first step and its second.
async fn changed_tensors(overrides: &[&str]) -> Vec<String> {
    let fixture = Fixture::new(overrides);
    let mut cluster = fixture.start(2, 0, None).await;
    let steps = [cluster.step().await.unwrap(), cluster.step().await.unwrap()];
    let [first, second] = steps.map(|step| named_tensors(&fixture.job, &step.chunks).unwrap());
    let is_weight = |tensor: &NamedTensor| tensor.name.ends_with("weight");
    first.into_iter().zip(second).filter(|(a, b)| a != b && is_weight(a)).map(|(it, _)| it.name).collect()
}

#[tokio::test]
async fn exactly_the_tensors_change_that_are_not_frozen_or_have_adapters() {
    let all = changed_tensors(&[]).await;
    let those = |parts: &[&str], wanted| {
        Vec::from_iter(all.iter().filter(|name| parts.iter().any(|it| name.contains(it)) == wanted).cloned())
    };
    assert_eq!(
        changed_tensors(&[FREEZE]).await,
        those(&["layers.0.", "k_proj", "embed", "gate.weight"], false)
    );
    let adapted = changed_tensors(&["lora.targets=['1.self_attn.v_proj', 'experts.down_proj']"]).await;
    let mut expected = those(&["1.self_attn.v_proj", "down_proj"], true);
    expected.retain(|name| !name.contains("shared"));
    assert_eq!(adapted, expected);
}

#[tokio::test]
async fn frozen_weights_travel_only_in_the_first_step() {
    let keys =
        ["model.freeze=['*.experts.*']", "model.expert_width=4096", "model.shared_experts=0", "eval.every=0"];
    let groups =
        ["tokens_per_step=48", "parallelism.microbatch_tokens=24", "parallelism.expert_parallel_size=1"];
    let fixture = Fixture::new(&[&keys[..], &groups].concat());
    let (mut cluster, frozen_bytes) =
        (fixture.start(2, 0, None).await, 2 * fixture.job.description().expert_parameters());
    assert!(cluster.step().await.unwrap().record.bytes_sent > frozen_bytes);
    assert!(cluster.step().await.unwrap().record.bytes_sent < frozen_bytes / 20);
}
