//! What overflows goes to an expert with room, in canonical order, on any hosts.

use super::*;

const JOBS: [&[&str]; 6] = [
    &[],
    &["balance.slices=8"],
    &["model.experts=37", "model.top_k=8", "balance.capacity_factor=0.9"],
    &["model.top_k=1", "balance.controller='none'", "balance.capacity_factor=1.1"],
    &["balance.count_lag=1", "balance.group_tokens=100"],
    &[PARTITIONS[0], PARTITIONS[1], "parallelism.expert_parallel_size=2"],
];

#[tokio::test]
async fn it_is_the_same_on_any_number_of_hosts() {
    for overrides in JOBS {
        let fixture = Fixture::new(&[overrides, &[REROUTE, "steps=3"]].concat());
        let (oracle, mut saved) = (fixture.digests(1).await, None);
        for ((hosts, threads), expected) in [(13, 0), (3, 2), (8, 0)].into_iter().zip(&oracle) {
            let step = fixture.start(hosts, threads, saved.as_ref()).await.step().await.unwrap();
            assert!(step.record.rerouted_share() > 0.0, "{overrides:?}");
            assert_eq!(&step.digest(), expected, "{overrides:?} on {hosts} hosts");
            saved = Some(step);
        }
    }
}

/// The first layer's choices before rerouting are those of the same job if it drops.
#[tokio::test]
async fn the_log_equals_an_independent_recount() {
    for overrides in &JOBS {
        let mut choices = Vec::new();
        let fixtures = [&[][..], &[REROUTE]].map(|more| Fixture::new(&[*overrides, more].concat()));
        for fixture in &fixtures {
            let accounts = fixture.start(5, 0, None).await.rehearse(|_, _| ()).await;
            let routes: BTreeMap<_, _> = accounts.into_iter().flat_map(|it| it.routes).collect();
            choices
                .push(Vec::from_iter(routes.range(..(1, 0)).flat_map(|(_, (experts, _))| experts).copied()));
        }
        let mut cluster = fixtures[1].start(5, 0, None).await;
        let (job, saved) = (&fixtures[1].job, cluster.step().await.unwrap());
        let (top_k, mut expected) = (job.spec.model.top_k, Vec::new());
        let mut room = vec![cluster.trainers[0].expert_capacity(); job.spec.model.experts];
        for token in canonical_order(job) {
            let (before, after) =
                (&choices[0][token * top_k..][..top_k], &choices[1][token * top_k..][..top_k]);
            let (step, layer, token) = (1, 0, token as u64);
            for (&expert, &to) in before.iter().zip(after) {
                if room[to as usize] == 0 {
                    let has_room = |it: &u32| room[*it as usize] > 0;
                    assert!(
                        expert == to && (0..room.len() as u32).filter(has_room).all(|it| after.contains(&it))
                    );
                    expected.push(LogRecord::Dropped(DropRecord {
                        step,
                        layer,
                        token,
                        expert,
                        reason: DropReason::Capacity,
                    }));
                    continue;
                }
                if expert != to {
                    assert!(room[expert as usize] == 0 && after.iter().filter(|&&it| it == to).count() == 1);
                    expected.push(LogRecord::Rerouted(RerouteRecord { step, layer, token, expert, to }));
                }
                room[to as usize] -= 1;
            }
        }
        expected.sort();
        let mut logged = read_drop_log(1, &saved.drop_log).unwrap();
        logged.retain(|record| record.assignment().0 == 0);
        assert_eq!(logged, expected, "{overrides:?}");
        let LayerRecord { demand, dropped, rerouted, .. } = &saved.record.layers[0];
        assert_eq!(dropped + rerouted, expected.len() as u64);
        assert!(
            (0..)
                .zip(demand)
                .all(|(expert, &it)| choices[0].iter().filter(|&&e| e == expert).count() as u64 == it)
        );
    }
}

#[tokio::test]
async fn a_step_that_fills_no_expert_is_the_same_as_if_it_could_drop() {
    let [dropping, rerouting] =
        [&[][..], &[REROUTE]].map(|more| Fixture::new(&[&["balance.capacity_factor=2.0"], more].concat()));
    let mut cluster = rerouting.start(3, 0, None).await;
    for trainer in &mut cluster.trainers {
        trainer.peers.tamper =
            Some(Arc::new(|_, address, _| assert!(!matches!(address, exec::Address::Rerouted { .. }))));
    }
    assert_eq!(cluster.finish().await, dropping.digests(3).await);
}

#[tokio::test]
async fn a_lazy_bias_on_the_logits_is_the_same_on_any_hosts_and_passes_every_check() {
    for overrides in [&[][..], &PARTITIONS, &["balance.group_tokens=400"]] {
        let fixture = Fixture::new(&[&LAZY, overrides].concat());
        let (oracle, mut saved, mut rerouted) = (fixture.digests(1).await, None, 0.0);
        for (hosts, expected) in [8, 3, 1, 5].into_iter().zip(&oracle) {
            let mut cluster = fixture.start(hosts, 0, saved.as_ref()).await;
            cluster.check(Some(2), None);
            let step = cluster.step().await.unwrap();
            rerouted += step.record.rerouted_share();
            assert_eq!(&step.digest(), expected, "{overrides:?} on {hosts} hosts");
            saved = Some(step);
        }
        assert!(rerouted > 0.0, "{overrides:?}");
    }
}
