//! An update that overlaps the next forward pass changes no bit, and nor do lanes.

use futures::future::try_join;
use trimtab_job::placement::lane_count;

use super::*;

const MANY_CHUNKS: [&str; 4] = ["model.experts=64", "model.layers=3", "steps=5", "eval.every=3"];

/// Returns each step's output, and whether its update was still to come when the next step could begin.
async fn run_ahead(trainer: &mut Trainer) -> Vec<(StepOutput, bool)> {
    let (mut outputs, mut ending) = (Vec::new(), trainer.step_ahead().await.unwrap());
    while trainer.last_step() < trainer.context.job.spec.steps {
        let (is_pending, output) = (trainer.state.owned.is_empty(), ending);
        let (next, output) = try_join(trainer.step_ahead(), output).await.unwrap();
        outputs.push((output, is_pending));
        ending = next;
    }
    outputs.push((ending.await.unwrap(), trainer.state.owned.is_empty()));
    outputs
}

#[tokio::test]
async fn steps_that_begin_before_the_last_update_has_ended_save_the_same_bits() {
    let fixture = Fixture::new(&MANY_CHUNKS);
    let expected = fixture.digests(1).await;
    for (hosts, threads) in [(1, 2), (3, 0), (4, 2)] {
        let mut cluster = fixture.start(hosts, threads, None).await;
        let by_rank = join_all(cluster.trainers.iter_mut().map(run_ahead)).await;
        // An evaluation and the job's end need the whole update.
        assert_eq!(Vec::from_iter(by_rank[0].iter().map(|it| it.1)), [true, true, false, true, false]);
        let saved =
            |step: usize| cluster.save(by_rank.iter().map(|it| it[step].0.clone()).collect()).unwrap();
        assert_eq!(Vec::from_iter((0..5).map(|step| saved(step).digest())), expected, "{hosts} hosts");
    }
}

#[tokio::test]
async fn damage_that_an_overlapping_update_finds_is_its_own_steps_error() {
    let mut cluster = Fixture::new(&MANY_CHUNKS).start(1, 1, None).await;
    let trainer = &mut cluster.trainers[0];
    Arc::make_mut(&mut trainer.state.owned.get_mut(&5).unwrap().values)[0] += 1.0;
    let ending = trainer.step_ahead().await.unwrap();
    assert!(matches!(ending.await, Err(TrainError::Corrupt { rank: 0, .. })));
}

#[tokio::test]
async fn hosts_on_separate_machines_take_microbatches_in_lanes_with_the_same_bits() {
    for (hosts, in_flight, overflow) in [(5, 2, REROUTE), (7, 3, "balance.overflow='drop'"), (3, 4, REROUTE)]
    {
        let keys = [
            format!("parallelism.expert_parallel_size={hosts}"),
            format!("parallelism.microbatches_in_flight={in_flight}"),
        ];
        let fixture = Fixture::new(&[PARTITIONS[0], PARTITIONS[1], overflow, &keys[0], &keys[1]]);
        let shapes =
            (0..).zip(HostShape::uniform(hosts, 3, 1)).map(|(machine, it)| HostShape { machine, ..it });
        let cluster = fixture.start_on(shapes.collect(), 1, None).await;
        let Trainer { context, layout, .. } = &cluster.trainers[0];
        assert_eq!(lane_count(&context.job, layout, &context.placement, 0, [12, in_flight]), in_flight);
        assert_eq!(cluster.finish().await, fixture.digests(1).await, "{hosts} hosts");
    }
}
