//! The load promise, by the rows that hosts have processed in real steps.

use trimtab_numerics::Random;

use super::*;

const SMALL: &str = "eval.every=0 eval.tokens=48 tokens_per_step=384 model.shared_experts=0 model.experts=8";

/// Trains in one group of hosts with these `rates`. Neither a host's rows in all, nor those in a layer of which it is due a good
/// part, may pass its share by more than is promised. The result must be that of one host.
async fn assert_level(keys: &str, rates: &[i64]) {
    let hosts = rates.len();
    let keys = format!("{SMALL} parallelism.expert_parallel_size={hosts} {keys}");
    let fixture = Fixture::new(&Vec::from_iter(keys.split_whitespace()));
    let placement = Placement::fresh(&fixture.job, HostShape::uniform(hosts, 3, 1));
    let mut cluster = fixture.start_with(placement, 0, None).await;
    let (mut digests, mut totals, mut in_layers) =
        (Vec::new(), vec![0; hosts], BTreeMap::<_, (f64, f64)>::new());
    for _ in 0..fixture.job.spec.steps {
        cluster.trainers.iter_mut().for_each(|it| (0..20).for_each(|_| it.speeds.observe(rates, 0.9)));
        let saved = cluster.step().await.unwrap();
        digests.push(saved.digest());
        let holders = &cluster.trainers[0].context.holders;
        for (layer, LayerRecord { host_load, .. }) in saved.record.layers.iter().enumerate() {
            let shares = holders.even_shares(0, layer);
            let unit = host_load.values().sum::<u64>() as f64 / f64::from(shares.iter().sum::<u32>());
            for (&rank, share) in holders.hosts_of(0, layer).iter().zip(shares) {
                let (load, (rows, due)) =
                    (host_load[&format!("h{rank}")], in_layers.entry((layer, rank)).or_default());
                totals[rank as usize] += load;
                (*rows, *due) = (*rows + load as f64, *due + unit * f64::from(share));
            }
        }
    }
    let mean = totals.iter().sum::<u64>() as f64 / hosts as f64;
    assert!(totals.iter().all(|&rows| rows as f64 <= 1.3 * mean), "{totals:?} with {keys} at {rates:?}");
    let is_level = |&(rows, due): &(f64, f64)| rows <= 1.3 * due.max(mean / 5.0);
    assert!(in_layers.values().all(is_level), "{in_layers:?} with {keys} at {rates:?}");
    assert_eq!(digests, fixture.digests(1).await, "{keys}");
}

#[tokio::test]
async fn a_fast_host_takes_only_so_much_from_a_slow_one_of_its_stage() {
    let keys = "steps=10 model.expert_width=400 parallelism.pipeline_stages=2 balance.capacity_factor=inf";
    assert_level(keys, &[8, 1, 8, 1]).await;
}

#[tokio::test]
async fn the_cuts_follow_layers_that_drop_unequal_shares() {
    let keys = "steps=100 model.layers=4 model.expert_width=200 model.experts=32 parallelism.pipeline_stages=4 \
                balance.controller=none model.gate=sigmoid model.router_projection=false";
    assert_level(keys, &[1; 4]).await;
}

#[tokio::test]
async fn so_they_do_if_every_step_has_a_generation_of_its_own() {
    let keys = format!(
        "{SMALL} steps=100 model.layers=4 model.expert_width=200 model.experts=32 parallelism.pipeline_stages=4 \
         parallelism.expert_parallel_size=4 balance.controller=none model.gate=sigmoid model.router_projection=false"
    );
    let fixture = Fixture::new(&Vec::from_iter(keys.split_whitespace()));
    let placement = Placement::fresh(&fixture.job, HostShape::uniform(4, 3, 1));
    let (lots, mut saved, mut totals) = ([(); 4].map(|()| Lots::default()), None, [0; 4]);
    for generation in 0..100 {
        let mut cluster = fixture.start_with(placement.clone(), 0, saved.as_ref()).await;
        let hosts = cluster.trainers.iter_mut().zip(&lots);
        try_join_all(hosts.map(|(it, lots)| it.keep_lots(lots.clone(), OpenLot::default(), generation)))
            .await
            .unwrap();
        for LayerRecord { host_load, .. } in &saved.insert(cluster.step().await.unwrap()).record.layers {
            totals.iter_mut().zip(host_load.values()).for_each(|(total, rows)| *total += rows);
        }
    }
    let mean = totals.iter().sum::<u64>() as f64 / 4.0;
    assert!(totals.iter().all(|&rows| rows as f64 <= 1.3 * mean), "{totals:?}");
    assert_eq!(saved.unwrap().digest(), fixture.last_step(1).await.digest());
}

#[tokio::test]
async fn the_hosts_of_a_wide_stage_take_turns_at_a_popular_expert() {
    // A host's share is just over two expert chunks, so spill alone may leave it three.
    let keys = "steps=10 seed=5 tokens_per_step=396 model.seq_len=11 model.hidden=8 model.expert_width=1500 \
                parallelism.pipeline_stages=2 parallelism.microbatch_tokens=33 \
                balance.controller=none balance.capacity_factor=inf optimizer.lr=2e-5";
    assert_level(keys, &[1; 16]).await;
}

#[tokio::test]
async fn without_spill_a_host_still_lends_what_steering_leaves_above_its_ceiling() {
    let keys = "steps=30 model.experts=10 model.top_k=1 balance.spill=false balance.capacity_factor=inf \
                model.seq_len=8 tokens_per_step=160 optimizer.lr=0.3";
    assert_level(keys, &[1; 12]).await;
}

#[tokio::test]
async fn hosts_are_level_for_random_speeds_stages_and_controllers() {
    for seed in 0..std::env::var("TRIMTAB_JOBS").map_or(8, |count| count.parse().unwrap()) {
        let draw = |index: u64, choices: u64| Random::new(seed, "level").bits(index) % choices;
        let pick = |index, choices: &[&'static str]| choices[draw(index, choices.len() as u64) as usize];
        let keys = format!(
            "steps=100 model.expert_width=96 model.layers={} model.experts={} model.top_k={} parallelism.pipeline_stages={} \
             parallelism.microbatch_tokens={} balance.controller={} balance.capacity_factor={} balance.spill={}",
            2 + draw(0, 3),
            pick(1, &["4", "8", "10", "32"]),
            1 + draw(2, 2),
            1 + draw(3, 4),
            pick(4, &["96", "384"]),
            pick(5, &["steer", "none", "none", "pid"]),
            pick(6, &["1.0", "1.25", "inf"]),
            pick(7, &["true", "true", "false"]),
        );
        let rate = |rank| 1 + draw(10 + rank, 1 + 7 * draw(9, 2)) as i64;
        assert_level(&keys, &Vec::from_iter((0..2 + draw(8, 7)).map(rate))).await;
    }
}
