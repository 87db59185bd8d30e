//! Lines of whole layers, on random hosts with random speeds.

use proptest::prelude::*;
use trimtab_job::placement::*;
use trimtab_job::{Job, JobSpec};

fn job(keys: &str) -> Job {
    let file = "steps = 9\ndata.path = 'data'\nparallelism.whole_layers = true\nmodel.seq_len = 256";
    let spec = JobSpec::parse(file, &Vec::from_iter(keys.split_whitespace().map(str::to_owned))).unwrap();
    Job { spec, vocab: 2000, data_digest: blake3::hash(b""), upload: None }
}

fn holders_at(placement: &Placement, chunks: &Chunks, speeds: &[f64]) -> Holders {
    let measured = Vec::from_iter(speeds.iter().copied().map(Some));
    Holders::new(placement, chunks, &Speeds::of_placement(placement).with_measured(&measured, 0.5))
}

/// Each host's multiply-adds for one token.
fn work(holders: &Holders, chunks: &Chunks) -> Vec<f64> {
    let (model, mut work) = (chunks.description(), vec![0.0; holders.coordinates.len()]);
    for (layer, stage) in model.stages.iter().enumerate() {
        let rows = if layer < model.moe_layers() { model.top_k as u64 } else { 0 };
        for Replica { rank, share, .. } in holders.replicas(layer, |_| false) {
            work[rank] += share * (stage.macs_per_token + rows * model.expert_macs_per_row) as f64;
        }
    }
    work
}

proptest! {
    #[test]
    fn every_layer_has_room_for_the_window_and_three_hosts_to_check_it_and_no_host_is_overloaded(
        layers in 1..12usize,
        width in prop::sample::select(vec![16, 256, 2048]),
        speeds in prop::collection::vec(0.2..3.0f64, 2..40),
        memory_share in 0.4..1.2f64,
    ) {
        let job = job(&format!("model.layers={layers} model.expert_width={width} tokens_per_step=262144"));
        let ample = HostShape::uniform(speeds.len(), 1, 2);
        let (unlimited, visits) = (Parallelism::choose(&job, &ample), layers * job.batch_layout().microbatches);
        // With fewer, one more microbatch may put a host above the load promise.
        prop_assert!(unlimited.has_whole_layers() || visits < 50 * speeds.len());
        let memory_bytes = (unlimited.memory_bytes as f64 * memory_share) as u64;
        let hosts = Vec::from_iter(ample.into_iter().map(|host| HostShape { memory_bytes, ..host }));
        let (placement, chunks) = (Placement::fresh(&job, hosts), Chunks::of(&job));
        let plan = &placement.parallelism;
        prop_assert!(plan.has_whole_layers() || memory_share < 1.1 || !unlimited.has_whole_layers());
        if plan.has_whole_layers() {
            let holders = holders_at(&placement, &chunks, &speeds);
            prop_assert!(plan.memory_bytes <= memory_bytes && holders.busiest_load(0) < 1.2801);
            prop_assert!(work(&holders, &chunks).iter().all(|&macs| macs > 0.0));
            for layer in 0..=layers {
                let replicas = holders.replicas(layer, |_| false);
                prop_assert!((replicas.iter().map(|it| it.share).sum::<f64>() - 1.0).abs() < 1e-9);
                prop_assert!(replicas.iter().map(|it| it.room).sum::<usize>() >= plan.memory.microbatches_in_flight);
                let ring = &holders.spans[holders.span_of(layer)].ranks;
                prop_assert!(ring.len() >= speeds.len().min(3));
                prop_assert!(replicas.iter().all(|it| ring.contains(&(it.rank as u32))));
            }
        }
    }
}

#[test]
fn hosts_of_unequal_speeds_end_together_and_have_at_most_two_layers() {
    let job = job("model.layers=20 model.expert_width=2048 tokens_per_step=4194304");
    let (placement, chunks) = (Placement::fresh(&job, HostShape::uniform(90, 1, 8)), Chunks::of(&job));
    let speeds = Vec::from_iter((0..90).map(|host| [0.5, 1.0, 1.1, 0.9, 1.0][host * host % 7 % 5]));
    let holders = holders_at(&placement, &chunks, &speeds);
    let work = work(&holders, &chunks);
    let perfect = work.iter().sum::<f64>() / speeds.iter().sum::<f64>();
    assert!(work.iter().zip(&speeds).all(|(work, speed)| work / speed < 1.04 * perfect), "{work:?}");
    assert!((0..90).all(|rank| (0..=20).filter_map(|layer| holders.ep_rank(rank, layer)).count() <= 2));
}

#[test]
fn the_cuts_follow_layers_that_drop_unequal_shares() {
    let job = job("model.layers=4 model.expert_width=2048 tokens_per_step=262144");
    let (placement, chunks) = (Placement::fresh(&job, HostShape::uniform(7, 1, 8)), Chunks::of(&job));
    let speeds = Speeds::of_placement(&placement);
    let mut holders = Holders::new(&placement, &chunks, &speeds);
    assert!(!holders.is_outdated(&placement, &chunks, &speeds));
    holders.note_kept(vec![0.9, 0.4, 0.3, 0.2]);
    assert!(holders.busiest_load(0) > 1.9 && holders.is_outdated(&placement, &chunks, &speeds));
    let holders = holders.recut(&placement, &chunks, &speeds);
    assert!(holders.busiest_load(0) < 1.21 && !holders.is_outdated(&placement, &chunks, &speeds));
}

#[test]
fn a_host_whose_every_unit_is_checked_holds_fewer_microbatches() {
    let job = job("model.layers=2 tokens_per_step=1048576");
    let placement = Placement::fresh(&job, HostShape::uniform(12, 1, 8));
    let holders = holders_at(&placement, &Chunks::of(&job), &[1.0; 12]);
    let [usual, doubted] = [usize::MAX, 0].map(|doubted| holders.replicas(0, |rank| rank == doubted));
    assert!((1..usual[0].room / 2).contains(&doubted[0].room) && usual[1..] == doubted[1..], "{doubted:?}");
}

#[test]
fn hosts_of_an_earlier_protocol_get_none() {
    let (job, hosts) = (job("tokens_per_step=1048576"), HostShape::uniform(3, 1, 1));
    let has_them =
        |protocol| Parallelism::choose(&job.clone().for_hosts_of(protocol), &hosts).has_whole_layers();
    assert_eq!([15, 16].map(has_them), [false, true]);
}

#[test]
fn no_tenth_of_the_machines_that_are_neighbours_has_all_replicas_of_a_layer() {
    let job = job("model.layers=28 tokens_per_step=1048576");
    let on_its_own = |(rank, host): (u32, HostShape)| HostShape { rack: rank / 12, machine: rank, ..host };
    let hosts = (0..).zip(HostShape::uniform(128, 1, 1)).map(on_its_own).collect();
    let (placement, chunks) = (Placement::fresh(&job, hosts), Chunks::of(&job));
    assert!(placement.parallelism.has_whole_layers());
    let holders = holders_at(&placement, &chunks, &[1.0; 128]);
    for layer in 0..28 {
        let ranks = Vec::from_iter(holders.replicas(layer, |_| false).iter().map(|it| it.rank));
        assert!(
            ranks.iter().max().unwrap() - ranks.iter().min().unwrap() > 13,
            "layer {layer} has {ranks:?}"
        );
    }
}
