//! Where a group is cut into pipeline stages changes no bit, and hosts with only some layers are still checked.

use std::time::Duration;

use tokio::sync::watch;
use trimtab_job::placement::Pipeline;
use trimtab_numerics::Random;

use super::cross_check::ALWAYS_WRONG;
use super::*;

const DEEP: [&str; 3] = ["model.layers=6", PARTITIONS[0], PARTITIONS[1]];

fn in_pipelines(overrides: &[&str], size: usize, stages: usize) -> Fixture {
    let keys =
        [format!("parallelism.expert_parallel_size={size}"), format!("parallelism.pipeline_stages={stages}")];
    Fixture::new(&[overrides, &[&keys[0], &keys[1]]].concat())
}

#[tokio::test]
async fn random_jobs_have_one_digest_for_any_stages_groups_and_threads() {
    let choices: [&[&[&str]]; 8] = [
        &[&["model.layers=1"], &["model.layers=3"], &["model.layers=5", "model.dense_layers=1"]],
        &[&[], &["model.tie_embeddings=true"]],
        &[&[], &["model.experts=2", "model.top_k=1"], &["model.experts=24", "model.top_k=6"]],
        &[&[], &PARTITIONS, &["tokens_per_step=120", "parallelism.microbatch_tokens=12"]],
        &[&[], &[REROUTE], &["balance.controller='aux'"], &["balance.capacity_factor=inf"]],
        &[&[], &["parallelism.recompute=true"]],
        &[&[], &[], &["parallelism.microbatches_in_flight=1"]],
        &[&[], &[], &["checks.one_in=1"]],
    ];
    let mut shapes = Vec::new();
    for seed in 0..40 {
        let draw = |index, count: usize| Random::new(seed, "pipelines").bits(index) as usize % count;
        let chosen = (0..).zip(choices).flat_map(|(index, of_key)| of_key[draw(index, of_key.len())]);
        let overrides = Vec::from_iter(chosen.copied().chain(["steps=2"]));
        let (size, stages, threads) = (2 + draw(10, 7), 2 + draw(11, 7), draw(12, 3));
        let hosts = size + draw(13, 2 * size);
        let fixture = in_pipelines(&overrides, size, stages);
        let cluster = fixture.start(hosts, threads, None).await;
        let context = &cluster.trainers[0].context;
        shapes.push((context.holders.spans.len(), context.placement.parallelism.groups.len()));
        assert_eq!(
            cluster.finish().await,
            fixture.digests(1).await,
            "{overrides:?} on {hosts} hosts, in groups of {size} with {stages} stages"
        );
    }
    assert!(shapes.iter().all(|&(spans, _)| spans > 1), "{shapes:?}");
    assert!(shapes.iter().any(|&(spans, groups)| spans > 3 && groups > 1), "{shapes:?}");
}

#[tokio::test]
async fn only_a_pipeline_postpones_gradients_and_a_small_allowance_changes_no_bit() {
    let keys = [&DEEP[..], &["steps=2"]].concat();
    let expected = Fixture::new(&keys).digests(1).await;
    for (stages, divisor) in [(1, 1), (3, 1), (3, 8)] {
        let mut cluster = in_pipelines(&keys, 3, stages).start(3, 2, None).await;
        let shrink = |trainer: &mut Trainer| {
            let bytes = trainer.context.postponable.left_bytes() / divisor;
            trainer.context.postponable = trimtab_model::Allowance::new(bytes);
            (trainer.context.postponable.clone(), bytes)
        };
        let allowances = Vec::from_iter(cluster.trainers.iter_mut().map(shrink));
        assert_eq!(cluster.finish().await, expected);
        for (allowance, bytes) in allowances {
            assert_eq!((allowance.claims() > 0, allowance.left_bytes()), (stages > 1, bytes));
        }
    }
}

#[tokio::test]
async fn a_host_computes_and_holds_only_its_own_layers() {
    let mut cluster = in_pipelines(&DEEP, 6, 2).start(6, 0, None).await;
    let layers = cluster.step().await.unwrap().record.layers;
    let has_load = |layer: usize| Vec::from_iter(layers[layer].host_load.values().map(|&load| load > 0));
    assert_eq!(has_load(0), [true, true, true, false, false, false]);
    assert_eq!(has_load(5), [false, false, false, true, true, true]);
    let holders = &cluster.trainers[0].context.holders;
    assert_eq!([holders.of_stage(0), holders.of_stage(6)], [[0, 1, 2], [3, 4, 5]]);
}

#[tokio::test]
async fn the_cuts_move_away_from_a_slow_host_between_steps() {
    let fixture = in_pipelines(&[&DEEP[..], &["steps=3"]].concat(), 4, 4);
    let mut cluster = fixture.start(4, 0, None).await;
    let before = cluster.step().await.unwrap();
    for trainer in &mut cluster.trainers {
        (0..20).for_each(|_| trainer.speeds.observe(&[10, 5, 10, 10], 0.5));
    }
    let after = cluster.step().await.unwrap();
    let load = |step: &Saved| step.record.layers.iter().map(|layer| layer.host_load["h1"]).sum::<u64>();
    assert!(4 * load(&after) < 3 * load(&before), "{} and then {}", load(&before), load(&after));
    assert_eq!(
        [vec![before.digest(), after.digest()], cluster.finish().await].concat(),
        fixture.digests(1).await
    );
}

#[tokio::test]
async fn a_host_that_is_always_wrong_is_named_even_if_no_other_has_its_layers() {
    let fixture = in_pipelines(&DEEP, 4, 4);
    for faulty in 0..3 {
        let mut cluster = fixture.start(4, 0, None).await;
        cluster.check(None, Some((faulty, ALWAYS_WRONG)));
        let error = cluster.step().await.err();
        assert!(
            matches!(error, Some(TrainError::WrongResult { culprit, .. }) if culprit == faulty),
            "{error:?}"
        );
    }
}

/// The head costs as much as the layer, so the cut lies between them, and the first host needs nothing from the second.
#[tokio::test(start_paused = true)]
async fn in_an_evaluation_no_stage_runs_far_ahead_of_the_next() {
    let is_cut_at_the_head = |fixture: &Fixture| {
        let pipeline = Pipeline::new(&fixture.job.description(), &[1.0; 2], 2);
        [0, 1].map(|layer| pipeline.positions(layer)) == [0..1, 1..2]
    };
    let of_width = |width| {
        let keys =
            ["model.layers=1", "parallelism.microbatch_tokens=12", "parallelism.microbatches_in_flight=2"];
        in_pipelines(&[&keys[..], &[&format!("model.expert_width={width}")]].concat(), 2, 2)
    };
    let mut cluster = (10..40).map(of_width).find(is_cut_at_the_head).unwrap().start(2, 0, None).await;
    let sequences_read = &[0, 1].map(|_| watch::Sender::new(0));
    let evaluate = async |trainer: &mut Trainer| {
        let (peers, rank) = (trainer.peers.next_pass(), trainer.context.rank);
        let read = |_| {
            sequences_read[rank].send_modify(|count| *count += 1);
            trainer.batches.read(1, 0)
        };
        let mut of_the_head = sequences_read[1].subscribe();
        tokio::select! {
            _ = trainer.pass(peers, trainer.layout.for_evaluation(500), &read, pass::Purpose::default()) => {}
            _ = of_the_head.wait_for(|&count| count >= 10), if rank == 1 => {}
            () = tokio::time::sleep(Duration::from_secs(60)) => {}
        }
    };
    join_all(cluster.trainers.iter_mut().map(evaluate)).await;
    let [first, last] = sequences_read.each_ref().map(|count| *count.borrow());
    assert!((10..100).contains(&last) && first <= last + 2, "{first} and {last}");
}
