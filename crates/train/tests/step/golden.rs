//! The bits of a few jobs, which between them take every path that sets a gradient's scale or size.

use trimtab_numerics::NUMERICS_VERSION;

use super::*;

/// By version of the arithmetic, the state after each job's last step. If any must change, raise [`NUMERICS_VERSION`] and
/// add an entry. Never edit one: jobs that were saved under its version would resume with other bits.
const DIGESTS: &[(u32, &[&str])] = &[
    (5, &["5c2eb401def66c2e", "a650a1ef390c54c5", "33c1fa95790bc111"]),
    (
        6,
        &[
            "5c2eb401def66c2e",
            "a650a1ef390c54c5",
            "33c1fa95790bc111",
            "f7db122371a6d12c",
            "854e9665552e0c2a",
            "eae40665f6825bd2",
            "84a21a00b1ea09fd",
            "561fe70ddccf311f",
            "387642e0f4d04acf",
        ],
    ),
];

/// The same for the jobs of [`late_counts_and_tiny_gradients`], which were added after version 6 was released.
const LATER_DIGESTS: &[(u32, &[&str])] =
    &[(6, &["b8d01f63676a8975", "c633b5461ef034c6", "b56a8620035c910e", "931dba37de5f63bd"])];

/// The same for the job of [`a_sampled_head_on_any_hosts`].
const SAMPLED_DIGESTS: &[(u32, &str)] = &[(6, "e68f2a20224cf7ab")];

#[tokio::test]
async fn digests() {
    let in_partitions = |more: &[&'static str]| [&PARTITIONS, more].concat();
    let fixtures = [
        Fixture::new(&[]),
        Fixture::new(&PARTITIONS),
        Fixture::new(&[REROUTE]),
        // It clips in every step, so the last bits of the norm count.
        Fixture::new(&[
            "model.hidden=256",
            "model.layers=4",
            "tokens_per_step=480",
            "optimizer.clip_norm=0.1",
        ]),
        Fixture::new(&in_partitions(&["optimizer.kind='muon'"])),
        Fixture::masked(40, &in_partitions(&["balance.controller='aux'"])),
        // Its sums overflow.
        Fixture::new(&["model.init_std=30", "steps=2"]),
        Fixture::new(&["exchange.precision='f32'", "model.gate='sigmoid'"]),
    ];
    let mut digests = Vec::new();
    for fixture in fixtures {
        digests.push(fixture.last_step(3).await.state_digest());
    }
    let (fixture, saved) = rounding::after_the_gradient_has_fallen(&[]).await;
    digests.push(fixture.start(3, 0, Some(&saved)).await.step().await.unwrap().state_digest());

    assert!(DIGESTS.is_sorted_by(|older, newer| older.0 < newer.0));
    let digests = Vec::from_iter(digests.iter().map(String::as_str));
    assert_eq!((NUMERICS_VERSION, &digests[..]), DIGESTS[DIGESTS.len() - 1]);
}

#[tokio::test]
async fn a_sampled_head_on_any_hosts() {
    let fixture = Fixture::new(&[
        "numerics.factors='int16'",
        "numerics.head_samples=256",
        "model.vocab=4200",
        "checks.one_in=2",
    ]);
    for hosts in [1, 3] {
        let digest = fixture.last_step(hosts).await.state_digest();
        assert_eq!((NUMERICS_VERSION, &*digest), SAMPLED_DIGESTS[SAMPLED_DIGESTS.len() - 1]);
    }
}

#[tokio::test]
async fn products_of_bytes() {
    const DIGESTS: &[(u32, [&str; 4])] =
        &[(6, ["5f5f720b7c399003", "5cac11a587c3df9e", "2433e45adbd55bb9", "871348e722bf89a6"])];
    let mut digests = Vec::new();
    for factors in [
        "numerics.backward_factors='int7'",
        "numerics.backward_factors='int8'",
        "numerics.logit_factors='int7'",
        "numerics.forward_factors='int7'",
    ] {
        let fixture = Fixture::new(&[
            "model.hidden=200",
            "model.expert_width=150",
            "model.seq_len=80",
            "tokens_per_step=960",
            "numerics.factors='int16'",
            factors,
        ]);
        let digest = fixture.last_step(3).await.state_digest();
        assert_eq!(fixture.last_step(1).await.state_digest(), digest);
        digests.push(digest);
    }
    assert_eq!((NUMERICS_VERSION, std::array::from_fn(|it| &*digests[it])), DIGESTS[DIGESTS.len() - 1]);
}

#[tokio::test]
async fn the_rules_of_cheaper_arithmetic() {
    use trimtab_job::Rule::*;
    const DIGESTS: &[(u32, &str)] = &[(6, "04a7c14a20a475d9")];
    let rules = [RoundsActivations, IntegerAttention, GateAndUpOfBytes, LongSpans].map(|it| it as u64);
    let rules = format!("rules={}", rules.iter().sum::<u64>());
    // Three hosts in a pipeline keep gate and up values, and one host computes the shared experts' again.
    for (hosts, plan) in [(3, "parallelism.pipeline_stages=2"), (1, "parallelism.recompute=true")] {
        let fixture = Fixture::new(&[
            "model.hidden=264",
            "model.expert_width=150",
            "model.shared_experts=1",
            "model.seq_len=256",
            "tokens_per_step=1536",
            "numerics.backward_factors='int7'",
            &rules,
            plan,
        ]);
        let digest = fixture.last_step(hosts).await.state_digest();
        assert_eq!((NUMERICS_VERSION, &*digest), DIGESTS[DIGESTS.len() - 1]);
    }
}

#[tokio::test]
async fn the_rule_of_longer_spans() {
    use trimtab_job::Rule::*;
    const DIGESTS: &[(u32, &str)] = &[(6, "4f092c45b15dca74")];
    let rules =
        [RoundsActivations, IntegerAttention, GateAndUpOfBytes, LongSpans, LongerSpans].map(|it| it as u64);
    let rules = format!("rules={}", rules.iter().sum::<u64>());
    for (hosts, plan) in [(2, "parallelism.recompute=false"), (1, "parallelism.recompute=true")] {
        let fixture = Fixture::new(&[
            "steps=2",
            "model.layers=1",
            "model.hidden=584",
            "model.experts=4",
            "model.expert_width=600",
            "model.shared_experts=1",
            "model.seq_len=640",
            "tokens_per_step=1280",
            "numerics.backward_factors='int7'",
            &rules,
            plan,
        ]);
        let digest = fixture.last_step(hosts).await.state_digest();
        assert_eq!((NUMERICS_VERSION, &*digest), DIGESTS[DIGESTS.len() - 1]);
    }
}

#[tokio::test]
async fn late_counts_and_tiny_gradients() {
    let from_small_weights = ["optimizer.kind='muon'", "model.init_std=0.001"];
    let fixtures = [
        Fixture::new(&["balance.count_lag=2", "balance.group_tokens=400", "steps=6"]),
        // It routes a single token, so experts are at the ends of a swing and the dither has a gain within the step.
        Fixture::repetitive(&[
            "balance.count_lag=2",
            "model.experts=64",
            "model.top_k=1",
            "steps=6",
            "tokens_per_step=7200",
        ]),
        // As it was saved before there was such a key.
        Fixture::new(&[&from_small_weights[..], &["numerics.tiny_gradients=false"]].concat()),
        Fixture::new(&from_small_weights),
    ];
    let mut digests = Vec::new();
    for fixture in fixtures {
        digests.push(fixture.last_step(3).await.state_digest());
    }
    let digests = Vec::from_iter(digests.iter().map(String::as_str));
    assert_eq!((NUMERICS_VERSION, &digests[..]), LATER_DIGESTS[LATER_DIGESTS.len() - 1]);
}
