//! The result depends on the job and its data alone.

use std::process::Command;

use trimtab_numerics::Path;

use super::*;

/// A process chooses its path once, so each gets a process of its own.
#[test]
fn on_every_vector_path_of_this_processor() {
    for path in Path::available() {
        let mut test = Command::new(std::env::current_exe().unwrap());
        let output = test.arg("golden::digests").env("TRIMTAB_SIMD", path.to_string()).output().unwrap();
        let report = String::from_utf8_lossy(&output.stdout);
        assert!(output.status.success() && report.contains(" 1 passed"), "on {path}: {report}");
    }
}

#[tokio::test]
async fn on_any_number_of_hosts() {
    let jobs: [&[&str]; 6] = [
        &[],
        &["parallelism.microbatch_tokens=1800", "numerics.factors='bf16'"],
        &["parallelism.microbatch_tokens=450", "balance.slices=7", "exchange.precision='bf16'"],
        &["exchange.precision='f32'", "model.top_k=1", "balance.capacity_factor=inf"],
        &["model.experts=37", "model.top_k=8", "model.shared_experts=0", "steps=2"],
        // Fewer token chunks than hosts.
        &["tokens_per_step=60"],
    ];
    for overrides in jobs {
        let fixture = Fixture::new(overrides);
        let oracle = fixture.digests(1).await;
        for hosts in [3, 8, 13] {
            assert_eq!(fixture.digests(hosts).await, oracle, "{overrides:?} on {hosts} hosts");
        }
    }
}

#[tokio::test]
async fn with_every_controller_and_lag_across_restarts_on_other_hosts() {
    let steer: [&[&str]; 3] = [
        &["balance.count_lag=2", "balance.group_tokens=400"],
        &["balance.count_lag=1", "balance.group_tokens=100"],
        &["balance.group_tokens=900", "balance.slices=3"],
    ];
    let baselines =
        ["pid", "sign", "quantile", "aux", "none"].map(|name| format!("balance.controller='{name}'"));
    let baselines =
        baselines.iter().map(|controller| vec![controller.as_str(), "balance.count_lag=[2, 0, 1]"]);
    let mut last_digests = Vec::new();
    for overrides in steer.map(<[_]>::to_vec).into_iter().chain(baselines) {
        let fixture = Fixture::new(&overrides);
        let oracle = fixture.digests(1).await;
        let mut saved = None;
        for (hosts, expected) in [4, 13, 1, 5].into_iter().zip(&oracle) {
            let step = fixture.start(hosts, 0, saved.as_ref()).await.step().await.unwrap();
            assert_eq!(&step.digest(), expected, "{overrides:?} on {hosts} hosts");
            saved = Some(step);
        }
        last_digests.push(saved.unwrap().state_digest());
    }
    last_digests.sort();
    assert!(last_digests.windows(2).all(|pair| pair[0] != pair[1]), "two controllers did the same");
}

#[tokio::test]
async fn in_any_groups_across_restarts_on_other_hosts() {
    let jobs: [&[&str]; 5] = [
        &["balance.capacity_factor=1.25"],
        &[],
        &["model.experts=37", "balance.count_lag=1", "balance.group_tokens=100"],
        &["balance.controller='none'", "balance.capacity_factor=0.6"],
        &[
            "parallelism.partition_tokens=1800",
            "parallelism.microbatch_tokens=75",
            "model.experts=3",
            "eval.every=1",
        ],
    ];
    let choices: [&[&str]; 3] = [
        &[],
        &["parallelism.expert_parallel_size=2", "parallelism.microbatches_in_flight=1"],
        &["parallelism.expert_parallel_size=6", "parallelism.recompute=true"],
    ];
    for overrides in jobs.map(|overrides| [&PARTITIONS, overrides].concat()) {
        let oracle = Fixture::new(&overrides).digests(1).await;
        for (choice, is_planned_for_drops) in choices.into_iter().flat_map(|it| [(it, false), (it, true)]) {
            let (mut fixture, mut saved) = (Fixture::new(&[&overrides, choice].concat()), None);
            if is_planned_for_drops {
                fixture = fixture.planned_for_drops();
            }
            for (hosts, expected) in [8, 25, 13, 24].into_iter().zip(&oracle) {
                let step = fixture.start(hosts, 0, saved.as_ref()).await.step().await.unwrap();
                assert_eq!(&step.digest(), expected, "{overrides:?}, {choice:?}, on {hosts} hosts");
                let busiest = step.record.busiest_host_in_a_layer();
                assert!(
                    busiest <= 1.25 || !is_planned_for_drops,
                    "{busiest}: {overrides:?}, {choice:?}, {hosts} hosts"
                );
                // In any groups, no host is far above the mean before drops.
                for LayerRecord { host_load, .. } in &step.record.layers {
                    let busiest = *host_load.values().max().unwrap() as usize;
                    assert!(busiest * hosts <= 3600 * 5 / 4, "{host_load:?} with {overrides:?}");
                }
                saved = Some(step);
            }
        }
    }
}

/// One host never leaves the capacity out. Here the groups are made to try it in every step.
#[tokio::test]
async fn whether_a_step_without_capacity_is_kept_or_done_again() {
    let mut outcomes = std::collections::BTreeSet::new();
    for factor in ["1.0", "1.02", "1.05", "1.1", "2.0"] {
        let capacity = format!("balance.capacity_factor={factor}");
        let overrides = [PARTITIONS[0], PARTITIONS[1], &capacity, "parallelism.expert_parallel_size=2"];
        let fixture = Fixture::new(&overrides);
        let (oracle, mut cluster) = (fixture.digests(1).await, fixture.start(8, 0, None).await);
        assert_eq!(cluster.step().await.unwrap().digest(), oracle[0]);
        for expected in &oracle[1..] {
            for Trainer { speculation, .. } in &mut cluster.trainers {
                *speculation = Default::default();
                while !speculation.expects_no_drops() {
                    speculation.observe(1, 1.0, 2);
                }
            }
            let passes_before = cluster.trainers[0].peers.pass();
            let step = cluster.step().await.unwrap();
            assert_eq!(&step.digest(), expected, "{capacity}");
            let evaluations = u64::from(step.record.heldout_loss.is_some());
            let passes = cluster.trainers[0].peers.pass() - passes_before - evaluations;
            outcomes.insert((step.record.dropped() > 0, passes > 1));
        }
    }
    assert!(outcomes.contains(&(false, false)) && outcomes.contains(&(true, true)), "{outcomes:?}");
    assert!(!outcomes.contains(&(true, false)), "{outcomes:?}");
}

/// With one partition, the last microbatches are the ones that find the experts full.
#[tokio::test]
async fn groups_take_turns_at_the_microbatches_that_drop_most() {
    let keys = [
        "parallelism.microbatch_tokens=450",
        "parallelism.expert_parallel_size=1",
        "balance.capacity_factor=0.5",
        "steps=21",
    ];
    let (mut cluster, mut loads) = (Fixture::new(&keys).start(4, 0, None).await, [0; 4]);
    for _ in 0..21 {
        let record = cluster.step().await.unwrap().record;
        assert!(record.busiest_host_in_a_layer() > 1.5);
        loads.iter_mut().zip(record.layers[0].host_load.values()).for_each(|(sum, load)| *sum += load);
    }
    assert!(loads.iter().all(|&load| 4 * load * 10 < 11 * loads.iter().sum::<u64>()), "{loads:?}");
}

#[tokio::test]
async fn with_too_little_memory_to_keep_anything() {
    let fixture = Fixture::new(&PARTITIONS);
    let hosts = HostShape::uniform(5, 1, 2).into_iter().map(|host| HostShape { memory_bytes: 0, ..host });
    let cluster = fixture.start_on(hosts.collect(), 2, None).await;
    let plan = cluster.trainers[0].context.placement.parallelism.memory;
    assert_eq!(
        plan,
        MemoryPlan {
            microbatches_in_flight: 1,
            recompute: true,
            keep_experts_loaded: false,
            chunks_at_once: 1
        }
    );
    assert_eq!(cluster.finish().await, fixture.digests(1).await);
}

#[tokio::test]
async fn with_large_experts_whose_chunks_go_together_and_keep_what_spare_memory_holds() {
    let fixture = Fixture::new(&["model.hidden=256", "model.expert_width=180", "steps=2", "checks.one_in=2"]);
    let expected = fixture.digests(1).await;
    for memory_bytes in [0, 1 << 34] {
        let hosts = HostShape::uniform(3, 1, 2).into_iter().map(|host| HostShape { memory_bytes, ..host });
        let cluster = fixture.start_on(hosts.collect(), 2, None).await;
        let spare = cluster.trainers[0].context.spare.clone();
        let at_first = spare.free_bytes();
        assert_eq!(at_first > 0, memory_bytes > 0);
        assert_eq!(cluster.finish().await, expected);
        assert_eq!(spare.free_bytes(), at_first);
    }
}

#[tokio::test]
async fn tokens_stay_in_their_group() {
    for (size, hosts_reached) in [(1, 1), (2, 2), (4, 4)] {
        let size = format!("parallelism.expert_parallel_size={size}");
        let mut cluster = Fixture::new(&[PARTITIONS[0], PARTITIONS[1], &size]).start(4, 0, None).await;
        let reached = Arc::new(parking_lot::Mutex::new(std::collections::BTreeSet::new()));
        let noted = reached.clone();
        cluster.trainers[1].peers.tamper = Some(Arc::new(move |to, address, _| {
            noted.lock().extend(matches!(address, exec::Address::Dispatch(_)).then_some(to));
        }));
        cluster.step().await.unwrap();
        assert_eq!(reached.lock().len(), hosts_reached);
    }
}

#[tokio::test]
async fn without_spill_and_with_threads() {
    let (spilling, staying) = (Fixture::new(&[]), Fixture::new(&["balance.spill=false"]));
    // Five hosts cannot hold seven experts evenly, so they spill all the same.
    for (fixture, hosts, spills) in
        [(&spilling, 5, true), (&spilling, 4, true), (&staying, 4, false), (&staying, 5, true)]
    {
        let record = fixture.start(hosts, 0, None).await.step().await.unwrap().record;
        assert_eq!(record.layers[0].spilled > 0, spills);
    }
    let oracle = spilling.digests(1).await;
    assert_eq!(staying.digests(4).await, oracle);
    assert_eq!(staying.digests(5).await, oracle);
    for (hosts, threads) in [(1, 4), (3, 2)] {
        assert_eq!(spilling.start(hosts, threads, None).await.finish().await, oracle);
    }
}

#[tokio::test]
async fn when_a_slow_host_is_given_less() {
    let fixture = Fixture::new(&["balance.count_lag=1", "balance.group_tokens=400"]);
    let oracle = fixture.digests(1).await;
    let mut cluster = fixture.start(8, 0, None).await;
    for trainer in &mut cluster.trainers {
        (0..20).for_each(|_| trainer.speeds.observe(&[10, 10, 3, 10, 10, 10, 10, 10], 0.5));
    }
    let chunks: Vec<usize> = cluster.rehearse(|_, _| ()).await.iter().map(|it| it.routes.len()).collect();
    let first = cluster.step().await.unwrap();
    assert!(3 * chunks[2] < 2 * chunks[0], "{chunks:?}");
    let loads = &first.record.layers[0].host_load;
    assert!(3 * loads["h2"] < 2 * loads["h0"] && first.record.busiest_host_in_a_layer() <= 1.25, "{loads:?}");
    assert_eq!([vec![first.digest()], cluster.finish().await].concat(), oracle);
}

#[tokio::test]
async fn when_a_host_at_half_speed_sheds_tokens() {
    let fixture = Fixture::new(&["balance.count_lag=1", "balance.group_tokens=400"]);
    let mut cluster = fixture.start(8, 0, None).await;
    for trainer in &mut cluster.trainers {
        (0..20).for_each(|_| trainer.speeds.observe(&[10, 10, 5, 10, 10, 10, 10, 10], 0.5));
    }
    let chunks: Vec<usize> = cluster.rehearse(|_, _| ()).await.iter().map(|it| it.routes.len()).collect();
    assert!(3 * chunks[2] < 2 * chunks[0], "{chunks:?}");
    let first = cluster.step().await.unwrap();
    assert!(first.record.busiest_host_in_a_layer() <= 1.25, "{:?}", first.record.layers[0].host_load);
    assert_eq!([vec![first.digest()], cluster.finish().await].concat(), fixture.digests(1).await);
}

#[tokio::test]
async fn whether_or_not_it_evaluates() {
    let mut states = Vec::new();
    // The second sample is larger than a batch.
    for eval in [["eval.every=100", "eval.tokens=600"], ["eval.every=1", "eval.tokens=100000"]] {
        let fixture = Fixture::new(&eval);
        let mut cluster = fixture.start(2, 0, None).await;
        cluster.step().await.unwrap();
        states.push(cluster.step().await.unwrap().state_digest());
    }
    assert_eq!(states[0], states[1]);
}
