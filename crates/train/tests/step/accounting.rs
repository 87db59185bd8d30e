//! Each assignment is processed exactly once or logged as dropped, or else the step is refused.

use super::*;
use crate::exec::{Address, Place};

/// A row of [`JOB`] on the wire: a byte of its token's index, a scale, and 20 values of 8 bits.
const ROW_BYTES: usize = 23;

#[tokio::test]
async fn a_row_lost_or_repeated_in_any_exchange_gets_the_step_refused() {
    let damages: [fn(&mut Vec<u8>, usize); 3] = [
        |rows, row_bytes| drop(rows.drain(..row_bytes)),
        |rows, row_bytes| *rows = [&rows[..row_bytes], rows].concat(),
        |rows, row_bytes| rows.copy_within(..row_bytes, row_bytes),
    ];
    // Each message, with its part that holds rows and their size.
    let messages = [
        (Address::Dispatch as fn(Place) -> Address, 3, ROW_BYTES),
        (Address::Combine, 0, ROW_BYTES),
        (Address::OutputGradients, 0, ROW_BYTES),
        (Address::InputGradients, 0, ROW_BYTES + 4),
    ];
    let fixture = Fixture::new(&["parallelism.expert_parallel_size=3"]);
    for ((kind, part, row_bytes), place) in messages.into_iter().flat_map(|it| {
        [(0, 0), (0, 1), (1, 0), (1, 1)].map(|(microbatch, layer)| (it, Place { microbatch, layer }))
    }) {
        for (number, damage) in damages.into_iter().enumerate() {
            let mut cluster = fixture.start(3, 0, None).await;
            cluster.trainers[1].peers.tamper = Some(Arc::new(move |to, sent, parts| {
                if (to, sent) == (0, kind(place)) {
                    let mut rows = parts[part].to_vec();
                    damage(&mut rows, row_bytes);
                    parts[part] = rows.into();
                }
            }));
            let error = cluster.step().await.err();
            assert!(
                matches!(error, Some(TrainError::Refused(_))),
                "damage {number} in {:?} gave {error:?}",
                kind(place)
            );
        }
    }
}

#[tokio::test]
async fn drops_equal_an_independent_recount() {
    for overrides in [&[][..], &PARTITIONS] {
        let fixture =
            Fixture::new(&[overrides, &["eval.every=100", "parallelism.expert_parallel_size=2"]].concat());
        recount_drops(&fixture).await;
    }
}

async fn recount_drops(fixture: &Fixture) {
    let (capacity, order) = ((1800 * 2usize).div_ceil(7), canonical_order(&fixture.job));
    let mut cluster = fixture.start(5, 0, None).await;
    for step in 1..=3 {
        let routes: BTreeMap<_, _> =
            cluster.rehearse(|_, _| ()).await.into_iter().flat_map(|it| it.routes).collect();
        let (saved, mut expected) = (cluster.step().await.unwrap(), Vec::new());
        for layer in 0..2 {
            let choices: Vec<u32> = routes
                .range((layer, 0)..(layer + 1, 0))
                .flat_map(|(_, (experts, _))| experts)
                .copied()
                .collect();
            let mut room = [capacity; 7];
            let (mut demand, before) = ([0; 7], expected.len());
            for (token, &expert) in
                order.iter().flat_map(|&token| choices[2 * token..][..2].iter().map(move |it| (token, it)))
            {
                demand[expert as usize] += 1;
                match &mut room[expert as usize] {
                    0 => expected.push(DropRecord {
                        step,
                        layer: layer as u32,
                        token: token as u64,
                        expert,
                        reason: DropReason::Capacity,
                    }),
                    room => *room -= 1,
                }
            }
            assert_eq!(saved.record.layers[layer].demand, demand);
            assert_eq!(saved.record.layers[layer].dropped as usize, expected.len() - before);
        }
        expected.sort();
        assert!(!expected.is_empty());
        assert_eq!(
            read_drop_log(step, &saved.drop_log).unwrap(),
            Vec::from_iter(expected.into_iter().map(LogRecord::Dropped))
        );
    }
}

#[tokio::test]
async fn over_a_hundred_steps_hosts_are_level_even_if_no_step_can_be() {
    let small = [
        "steps=100",
        "eval.every=100",
        "model.layers=1",
        "model.seq_len=16",
        "model.experts=4",
        "model.top_k=1",
    ];
    let jobs: [(&[&str], usize); 3] = [
        (&["tokens_per_step=80", "parallelism.microbatch_tokens=16"], 4),
        (&["tokens_per_step=32"], 6),
        (&["tokens_per_step=256", "balance.spill=false"], 3),
    ];
    for (keys, hosts) in jobs {
        let fixture = Fixture::new(&[&small, keys].concat());
        let (mut cluster, mut loads) = (fixture.start(hosts, 0, None).await, BTreeMap::<_, u64>::new());
        let mut digests = Vec::new();
        for _ in 0..100 {
            let saved = cluster.step().await.unwrap();
            digests.push(saved.digest());
            for (host, load) in &saved.record.layers[0].host_load {
                *loads.entry(host.clone()).or_default() += load;
            }
        }
        let (busiest, total) = (*loads.values().max().unwrap(), loads.values().sum::<u64>());
        assert!(10 * busiest * hosts as u64 <= 13 * total, "{keys:?}: {loads:?}");
        assert_eq!(digests, fixture.digests(1).await);
    }
}
