//! A wrong unit that is sampled is blamed on the host that computed it, and sound hosts always agree.

use std::cell::Cell;

use trimtab_checkpoint::sabotage::{Tamper, TamperSite};

use super::*;

thread_local! {
    /// The units that the faulty host still computes correctly before it spoils one.
    static SOUND_UNITS: Cell<Option<u64>> = const { Cell::new(None) };
}

const SPOILS_ONE_UNIT: Tamper = |site, bytes| {
    if site == TamperSite::UnitResult
        && SOUND_UNITS.replace(SOUND_UNITS.get().and_then(|left| left.checked_sub(1))) == Some(0)
    {
        bytes[0] ^= 1;
    }
};

/// The same input always gives the same wrong result, so only another host can show it up.
pub(super) const ALWAYS_WRONG: Tamper = |site, bytes| {
    if site == TamperSite::UnitResult {
        bytes[0] ^= 1;
    }
};

impl Cluster {
    pub(super) fn check(&mut self, confirm_step: Option<u64>, faulty: Option<(usize, Tamper)>) {
        for (rank, trainer) in self.trainers.iter_mut().enumerate() {
            let mut checks = Checks { confirm_step, ..Checks::default() };
            checks.tamper = faulty.filter(|(at, _)| *at == rank).map_or(checks.tamper, |(_, tamper)| tamper);
            trainer.set_checks(checks);
        }
    }
}

#[tokio::test]
async fn checking_every_unit_finds_nothing_and_changes_nothing() {
    let variants: [&[&str]; 5] = [
        &[],
        &[PARTITIONS[0], PARTITIONS[1], "parallelism.expert_parallel_size=2"],
        &[PARTITIONS[0], PARTITIONS[1], "parallelism.expert_parallel_size=1"],
        &["balance.controller='aux'", "parallelism.recompute=true", "exchange.precision='int8'"],
        &["model.gate='softmax'", "exchange.precision='f32'"],
    ];
    for overrides in variants {
        let fixture = Fixture::new(overrides);
        let clean = fixture.digests(1).await;
        for (hosts, threads) in [(1, 0), (2, 0), (4, 2)] {
            let mut cluster = fixture.start(hosts, threads, None).await;
            cluster.check(Some(2), None);
            assert_eq!(cluster.finish().await, clean, "{overrides:?} on {hosts} hosts");
        }
    }
}

/// It sends several times more samples than may be unsettled at once.
#[tokio::test]
async fn a_step_that_waits_for_its_samples_ends() {
    let fixture = Fixture::new(&["tokens_per_step=48000", "steps=1", "model.expert_width=256"]);
    let mut cluster = fixture.start(3, 1, None).await;
    cluster.check(Some(1), None);
    assert_eq!(cluster.finish().await, fixture.digests(1).await);
}

#[tokio::test]
async fn the_last_bit_of_any_checked_unit_is_blamed_on_its_host() {
    let (fixture, mut kinds) = (Fixture::new(&[]), BTreeMap::new());
    for (trial, sound_units) in (0..900).step_by(13).enumerate() {
        let (hosts, faulty) = (2 + trial % 2, trial % 4 / 2);
        let mut cluster = fixture.start(hosts, 0, None).await;
        cluster.check(Some(1), Some((faulty, SPOILS_ONE_UNIT)));
        SOUND_UNITS.set(Some(sound_units));
        match cluster.step().await.err() {
            Some(TrainError::WrongResult { culprit, what }) if culprit == faulty => {
                *kinds.entry(what.contains("token chunk")).or_insert(0) += 1;
            }
            other => panic!("unit {sound_units} of rank {faulty} of {hosts}: {other:?}"),
        }
    }
    assert_eq!(kinds.len(), 2, "both token chunks and expert chunks must have been spoiled: {kinds:?}");
}

#[tokio::test]
async fn a_host_that_is_always_wrong_completes_no_step_and_is_named_if_there_is_a_third() {
    let fixture = Fixture::new(&[]);
    for (hosts, faulty) in [(2, 1), (3, 0), (3, 2), (5, 3)] {
        let mut cluster = fixture.start(hosts, 0, None).await;
        cluster.check(None, Some((faulty, ALWAYS_WRONG)));
        match cluster.step().await.err() {
            Some(TrainError::Disputed { step: 1, .. }) if hosts == 2 => {}
            Some(TrainError::WrongResult { culprit, .. }) if hosts > 2 && culprit == faulty => {}
            other => panic!("rank {faulty} of {hosts}: {other:?}"),
        }
    }
}

#[tokio::test]
async fn every_unit_is_checked_on_a_host_on_probation_and_in_a_job_that_asks_for_it() {
    for (overrides, ranks_on_probation) in [(&[][..], vec![1]), (&["checks.one_in=1"], vec![])] {
        let fixture = Fixture::new(overrides);
        for sound_units in [None, Some(5), Some(38), Some(171)] {
            let mut cluster = fixture.start(3, 0, None).await;
            for (rank, trainer) in cluster.trainers.iter_mut().enumerate() {
                let checks = Checks { ranks_on_probation: ranks_on_probation.clone(), ..Checks::default() };
                trainer.set_checks(if rank == 1 {
                    Checks { tamper: SPOILS_ONE_UNIT, ..checks }
                } else {
                    checks
                });
            }
            SOUND_UNITS.set(sound_units);
            if sound_units.is_none() {
                assert_eq!(cluster.finish().await, Fixture::new(&[]).digests(1).await);
            } else {
                let error = cluster.step().await.err();
                assert!(matches!(error, Some(TrainError::WrongResult { culprit: 1, .. })), "{error:?}");
            }
        }
    }
}

#[tokio::test]
async fn checking_every_unit_finds_a_bit_that_flips_in_a_waiting_row() {
    let fixture = Fixture::new(&["steps=1", "exchange.precision='f32'"]);
    let mut cluster = fixture.start(2, 0, None).await;
    cluster.check(Some(1), None);
    cluster.trainers[1].peers.tamper = Some(Arc::new(|_, address, parts| {
        if matches!(address, crate::exec::Address::Combine(_)) {
            let mut rows = parts[0].to_vec();
            rows[10] ^= 1;
            parts[0] = rows.into();
        }
    }));
    if let Ok(saved) = cluster.step().await {
        assert_eq!(saved.digest(), fixture.digests(1).await[0], "a wrong step has passed");
    }
}

#[tokio::test]
async fn a_host_whose_updates_are_always_wrong_is_named_if_there_is_a_third() {
    let (fixture, faulty_job) = (Fixture::new(&[]), Fixture::new(&["optimizer.weight_decay=0.5"]).job);
    for (hosts, faulty, on_probation) in [(2, 1, 1), (3, 0, 0), (3, 0, 2), (5, 4, 4)] {
        let mut cluster = fixture.start(hosts, 0, None).await;
        for trainer in &mut cluster.trainers {
            trainer.set_checks(Checks { ranks_on_probation: vec![on_probation], ..Checks::default() });
        }
        cluster.trainers[faulty].context.engine = Arc::new(NativeEngine::new(faulty_job.native()));
        match cluster.step().await.err() {
            Some(TrainError::Disputed { step: 1, .. }) if hosts == 2 => {}
            Some(TrainError::WrongResult { culprit, .. }) if hosts > 2 && culprit == faulty => {}
            other => panic!("rank {faulty} of {hosts}: {other:?}"),
        }
    }
}

#[tokio::test]
async fn choices_of_experts_that_are_always_wrong_are_found_even_on_one_host() {
    const WRONG_CHOICES: Tamper = |site, bytes| bytes[0] *= u8::from(site != TamperSite::Choices);
    for checks in ["checks.one_in=1", "tokens_per_step=48000"] {
        let fixture = Fixture::new(&["model.top_k=1", checks]);
        let mut cluster = fixture.start(1, 0, None).await;
        cluster.check(None, Some((0, WRONG_CHOICES)));
        let error = cluster.step().await.err();
        assert!(matches!(error, Some(TrainError::Corrupt { rank: 0, .. })), "{checks}: {error:?}");
    }
}

/// The host that leads the routing gives one expert too much bias, whenever it corrects it.
#[tokio::test]
async fn checking_every_unit_finds_a_bias_that_is_always_wrong() {
    let fixture = Fixture::new(&["steps=1"]);
    let mut cluster = fixture.start(3, 0, None).await;
    cluster.check(Some(1), None);
    cluster.trainers[0].peers.tamper = Some(Arc::new(|_, address, parts| {
        if matches!(address, crate::exec::Address::Bias { .. }) {
            let mut settings: Vec<(Vec<f32>, f32)> = crate::exec::decode(0, &parts[0]).unwrap();
            settings[0].0[0] += 0.1;
            parts[0] = crate::exec::encode(&settings);
        }
    }));
    if let Ok(saved) = cluster.step().await {
        assert_eq!(saved.digest(), fixture.digests(1).await[0], "a wrong step has passed");
    }
}

thread_local! {
    static SPOILED_CALCULATION: Cell<&'static str> = const { Cell::new("") };
}

/// Both runs on the faulty host would agree, and a row's tag stays right.
const SPOILS_A_CALCULATION: Tamper = |site, bytes| {
    if site == TamperSite::Calculation(SPOILED_CALCULATION.get()) {
        match SPOILED_CALCULATION.get() {
            "a correction of the bias" => bytes.rotate_left(8),
            "a sum of rows" | "the gradient's norm" => bytes[2] ^= 1,
            "the rounding of rows" => bytes[9..11].iter_mut().for_each(|byte| *byte ^= 1),
            _ => bytes[..8].rotate_left(4),
        }
    }
};

#[tokio::test]
async fn a_host_that_is_always_wrong_between_the_units_is_named() {
    let calculations: [(_, &[_]); 6] = [
        ("a correction of the bias", &[]),
        (
            "a choice among groups of experts",
            &["model.experts=8", "model.expert_groups=4", "model.top_groups=2"],
        ),
        ("the rerouting of tokens", &[REROUTE, "balance.capacity_factor=1"]),
        ("a sum of rows", &[]),
        ("the rounding of rows", &[]),
        // It is repeated with the update.
        ("the gradient's norm", &["checks.one_in=1"]),
    ];
    for (name, keys) in calculations {
        for checks in ["checks.one_in=1", "checks.one_in=64"] {
            let fixture = Fixture::new(&[&["steps=1", checks], keys].concat());
            SPOILED_CALCULATION.set(name);
            let clean = fixture.digests(1).await;
            assert_eq!(fixture.start(3, 0, None).await.finish().await, clean, "{name}");
            let mut cluster = fixture.start(3, 0, None).await;
            cluster.check(None, Some((0, SPOILS_A_CALCULATION)));
            let error = cluster.step().await.err();
            assert!(
                matches!(error, Some(TrainError::WrongResult { culprit: 0, .. })),
                "{name}, {checks}: {error:?}"
            );
        }
    }
}

/// The faulty host decays its weights too much, and is right in all else.
#[tokio::test]
async fn checking_every_unit_finds_an_update_that_is_always_wrong() {
    let fixture = Fixture::new(&["steps=1"]);
    let mut cluster = fixture.start(3, 0, None).await;
    cluster.check(Some(1), None);
    let faulty = Fixture::new(&["steps=1", "optimizer.weight_decay=0.5"]);
    cluster.trainers[1].context.engine = Arc::new(NativeEngine::new(faulty.job.native()));
    if let Ok(saved) = cluster.step().await {
        assert_eq!(saved.digest(), fixture.digests(1).await[0], "a wrong step has passed");
    }
}

#[tokio::test]
async fn only_a_host_that_never_waits_for_others_checks_their_samples_before_its_own_dense_work() {
    for (hosts, group, checks_first) in [(4, 1, true), (4, 2, false), (1, 1, false)] {
        let size = format!("parallelism.expert_parallel_size={group}");
        let cluster = Fixture::new(&[PARTITIONS[0], PARTITIONS[1], &size]).start(hosts, 0, None).await;
        let priority = crate::cross_check::review_priority(&cluster.trainers[0].context);
        assert_eq!(priority <= exec::Priority::Dense(0), checks_first, "groups of {group} among {hosts}");
    }
}
