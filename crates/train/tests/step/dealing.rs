//! Which replica of a whole layer takes a microbatch changes no bit, and none takes more than it may.

use parking_lot::Mutex;
use trimtab_job::placement::Bucket;
use trimtab_numerics::Random;

use super::*;
use crate::exec::Address;

const WHOLE: &str = "parallelism.whole_layers=true";
const SMALL_MICROBATCHES: [&str; 2] =
    ["parallelism.partition_tokens=450", "parallelism.microbatch_tokens=24"];

async fn start(fixture: &Fixture, hosts: usize, threads: usize) -> Cluster {
    let cluster = fixture.start(hosts, threads, None).await;
    assert!(cluster.trainers[0].context.has_whole_layers());
    cluster
}

/// `TRIMTAB_JOBS=200` runs more of them.
#[tokio::test]
async fn random_jobs_have_one_digest_on_any_replicas_of_whole_layers() {
    let choices: [&[&[&str]]; 11] = [
        &[&["model.layers=1"], &["model.layers=3"], &["model.layers=5", "model.dense_layers=1"]],
        &[&[], &["model.tie_embeddings=true"]],
        &[&[], &["model.experts=2", "model.top_k=1"], &["model.experts=24", "model.top_k=6"]],
        &[&[], &["model.shared_experts=0"], &["model.shared_experts=2"]],
        &[
            &[],
            &PARTITIONS,
            &SMALL_MICROBATCHES,
            &["tokens_per_step=120", "parallelism.microbatch_tokens=12"],
        ],
        &[&[], &[REROUTE], &[REROUTE, "balance.capacity_factor=1.25"], &["balance.capacity_factor=inf"]],
        &[&[], &[], &["balance.controller='aux'"], &["balance.controller='none'"]],
        // Such weights have the first step redone with other scales.
        &[&[], &[LORA], &["model.init_std=3"]],
        &[&[], &["parallelism.recompute=true"]],
        &[&[], &["parallelism.microbatches_in_flight=1"], &["parallelism.microbatches_in_flight=5"]],
        &[&[], &[], &["checks.one_in=1"]],
    ];
    let (mut redone, mut most_replicas) = (0, 0);
    for seed in 0..std::env::var("TRIMTAB_JOBS").map_or(24, |count| count.parse().unwrap()) {
        let draw = |index, count: usize| Random::new(seed, "whole layers").bits(index) as usize % count;
        let chosen = (0..).zip(choices).flat_map(|(index, of_key)| of_key[draw(index, of_key.len())]);
        let overrides = Vec::from_iter(chosen.copied().chain([WHOLE, "steps=2"]));
        let (fixture, hosts) = (Fixture::new(&overrides), 2 + draw(20, 15));
        let mut cluster = start(&fixture, hosts, draw(21, 3)).await;
        let digests = vec![cluster.step().await.unwrap().digest(), cluster.step().await.unwrap().digest()];
        assert_eq!(digests, fixture.digests(1).await, "{overrides:?} on {hosts} hosts");
        let Trainer { attempts, context, .. } = &cluster.trainers[0];
        redone += usize::from(attempts.keys().any(|&(_, attempt, _)| attempt > 0));
        most_replicas = most_replicas.max(context.replicas(0, 1).len());
    }
    assert!(redone > 0 && most_replicas > 6, "{redone} and {most_replicas}");
}

#[tokio::test]
async fn a_step_that_guesses_that_nothing_is_dropped_has_the_same_digest() {
    let fixture =
        Fixture::new(&[WHOLE, PARTITIONS[0], PARTITIONS[1], "balance.capacity_factor=2", "steps=5"]);
    let (mut cluster, demands) = (start(&fixture, 6, 0).await, Arc::new(Mutex::new(0)));
    for trainer in &mut cluster.trainers {
        let demands = demands.clone();
        let count =
            move |_, address, _: &mut _| *demands.lock() += usize::from(matches!(address, Address::Room(_)));
        trainer.peers.tamper = Some(Arc::new(count));
    }
    let mut digests = Vec::new();
    for is_exact in [true, true, true, false, false] {
        digests.push(cluster.step().await.unwrap().digest());
        assert_eq!(std::mem::take(&mut *demands.lock()) > 0, is_exact);
    }
    assert_eq!(digests, fixture.digests(1).await);
}

/// One host claims to be a thousand times as fast as the others, so it gets all that it may.
/// The clock must stand still, or the links' times would outweigh so small a model's queues.
async fn with_a_greedy_host(keys: &[&str], greedy: usize) -> Cluster {
    let keys =
        [&[WHOLE, "model.layers=3", "model.expert_width=200", "steps=6"][..], &SMALL_MICROBATCHES, keys];
    let cluster = start(&Fixture::new(&keys.concat()), 10, 0).await;
    let mut standing = cluster.trainers[greedy].standing.lock();
    (standing.pace.seconds, standing.pace.macs) = (1e-14, 1.0);
    drop(standing);
    cluster
}

#[tokio::test(start_paused = true)]
async fn a_fast_replica_takes_more_but_stops_at_the_load_limit() {
    for keys in ["balance.capacity_factor=inf", "balance.controller='none'"] {
        let (mut cluster, mut rows) =
            (with_a_greedy_host(&[keys, "parallelism.microbatches_in_flight=4"], 4).await, [0; 10]);
        for _ in 0..6 {
            for LayerRecord { host_load, .. } in cluster.step().await.unwrap().record.layers {
                rows.iter_mut().zip(host_load.values()).for_each(|(sum, rows)| *sum += rows);
            }
        }
        let loads = rows.map(|it| it as f64 * 10.0 / rows.iter().sum::<u64>() as f64);
        assert!(loads[4] > 1.2 && loads.iter().all(|&load| load < 1.3), "{loads:?} with {keys:?}");
    }
}

/// Hosts on probation have little room, so they are full while the rest of the window could circulate through the others.
#[tokio::test(start_paused = true)]
async fn the_fellows_of_a_full_replica_stop_at_the_load_limit_too() {
    let keys = [WHOLE, "model.layers=2", "model.expert_width=200", "steps=6", "tokens_per_step=1536"];
    let keys =
        [&keys[..], &["parallelism = { partition_tokens = 24, microbatch_tokens = 24 }", WHOLE]].concat();
    let fixture = Fixture::new(&[&keys[..], &["parallelism.microbatches_in_flight=8"]].concat());
    let (mut cluster, mut rows) = (start(&fixture, 6, 0).await, [0; 6]);
    cluster.trainers.iter_mut().for_each(|it| it.context.checks.ranks_on_probation = vec![1, 2]);
    // The head's host works only now and then, so that every visit waits for it.
    let step = async |trainer: &mut Trainer| {
        let (has_the_head, mut step) = (trainer.context.rank == 5, Box::pin(trainer.step()));
        if !has_the_head {
            return step.await;
        }
        loop {
            if let Some(output) = futures::FutureExt::now_or_never(&mut step) {
                return output;
            }
            tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        }
    };
    for _ in 0..6 {
        let outputs = try_join_all(cluster.trainers.iter_mut().map(step)).await.unwrap();
        for LayerRecord { host_load, .. } in cluster.save(outputs).unwrap().record.layers {
            rows.iter_mut().zip(host_load.values()).for_each(|(sum, rows)| *sum += rows);
        }
    }
    let loads = rows.map(|it| it as f64 * 6.0 / rows.iter().sum::<u64>() as f64);
    assert!(loads.iter().all(|&load| load < 1.3), "{loads:?}");
}

#[tokio::test(start_paused = true)]
async fn a_replica_never_holds_more_than_it_has_room_for_and_no_rows_travel() {
    let mut cluster = with_a_greedy_host(&["parallelism.microbatches_in_flight=12"], 4).await;
    let context = &cluster.trainers[0].context;
    let rooms = (1..4)
        .flat_map(|layer| context.replicas(layer, 1).into_iter().map(move |it| ((it.rank, layer), it.room)));
    let rooms = BTreeMap::from_iter(rooms);
    // By rank and layer: what it holds, and the most that it has held.
    let held = Arc::new(Mutex::new(BTreeMap::<_, [usize; 2]>::new()));
    for (from, trainer) in cluster.trainers.iter_mut().enumerate() {
        let held = held.clone();
        trainer.peers.tamper = Some(Arc::new(move |to, address, _| match address {
            Address::Hidden(at) => {
                let mut held = held.lock();
                let [now, most] = held.entry((to, at.layer)).or_default();
                (*now, *most) = (*now + 1, (*most).max(*now + 1));
            }
            Address::HiddenGradients(at) => held.lock().get_mut(&(from, at.layer)).unwrap()[0] -= 1,
            Address::Dispatch(_) | Address::ShadowWeights { .. } => assert_eq!(to, from),
            _ => {}
        }));
    }
    cluster.step().await.unwrap();
    let held = held.lock();
    assert!(held.iter().all(|(at, [_, most])| *most <= rooms[at]), "{held:?} {rooms:?}");
    assert!(held.iter().any(|(at, [_, most])| *most == rooms[at]), "{held:?} {rooms:?}");
}

#[tokio::test]
async fn a_microbatch_that_is_in_two_sums_or_in_none_gets_the_step_refused() {
    let fixture = Fixture::new(&[WHOLE, PARTITIONS[0], PARTITIONS[1], "model.tie_embeddings=true"]);
    let mut cluster = start(&fixture, 6, 0).await;
    let outputs = try_join_all(cluster.trainers.iter_mut().map(Trainer::step)).await.unwrap();
    let mistakes: [fn(&mut Vec<u32>); 4] =
        [|it| _ = it.pop(), |it| it.push(it[0]), |it| it[0] ^= 1, |it| it.push(12)];
    for list in [(Bucket::Stage(0), 0), (Bucket::Stage(0), 2), (Bucket::Experts(1), 1), (Bucket::Stage(2), 2)]
    {
        for mistake in mistakes {
            let mut outputs = outputs.clone();
            mistake(
                outputs
                    .iter_mut()
                    .find_map(|it| it.report.units.0.get_mut(&(list.0.index(), list.1)))
                    .unwrap(),
            );
            let error = cluster.save(outputs).err();
            assert!(matches!(&error, Some(TrainError::Refused(why)) if why.contains("sums")), "{error:?}");
        }
    }
    cluster.save(outputs).unwrap();
}
