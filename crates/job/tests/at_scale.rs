//! Placement at sizes that are too large to train in a test.

use trimtab_job::placement::*;
use trimtab_job::{Job, JobSpec};

const TIDE: &str =
    "model = { hidden = 64, heads = 2, seq_len = 128, experts = 512, top_k = 2, expert_width = 256 }";
const REEF: &str = "model = { layers = 8, hidden = 512, heads = 8, seq_len = 1024, experts = 64, top_k = 8, expert_width = 128 }";
const OCEAN: &str = "model = { layers = 8, hidden = 1024, heads = 16, seq_len = 1024, experts = 512, top_k = 2, expert_width = 256 }";
const LONG: &str = "model = { layers = 6, hidden = 768, heads = 12, seq_len = 4096, experts = 384, top_k = 8, expert_width = 384 }";

fn job(model: &str, tokens: usize) -> Job {
    let spec =
        JobSpec::parse(&format!("steps = 1\ndata.path = 'data'\ntokens_per_step = {tokens}\n{model}"), &[]);
    Job {
        spec: spec.unwrap(),
        vocab: if [REEF, OCEAN, LONG].contains(&model) { 32_768 } else { 1024 },
        data_digest: blake3::hash(b""),
        upload: None,
    }
}

#[test]
fn tokens_stay_on_their_machine_where_weights_are_cheaper_to_move() {
    // Ranks are scattered over the machines, as they are when hosts are named at random.
    let scattered = |count: usize| {
        let host = |rank| HostShape { machine: rank as u32 % 16, ..HostShape::uniform(1, 1, 1)[0] };
        Vec::from_iter((0..count).map(host))
    };
    for hosts in [scattered(128), scattered(127)] {
        let groups = Parallelism::choose(&job(TIDE, 128 << 15), &hosts).groups;
        let is_one_machine = |ranks: &Vec<u32>| ranks.iter().all(|rank| rank % 16 == ranks[0] % 16);
        assert!(groups.len() == 16 && groups.iter().all(is_one_machine), "{groups:?}");
    }
    for hosts in [16, 15] {
        assert_eq!(
            Parallelism::choose(&job(REEF, 16 << 15), &HostShape::uniform(hosts, 1, 8)).groups.len(),
            hosts
        );
    }
}

#[test]
fn an_unsteered_job_has_memory_for_the_records_of_collapsed_routers() {
    let bytes = |capacity: f64| {
        let mut job = job(&format!("balance.controller = 'none'\n{TIDE}"), 1 << 24);
        job.spec.balance.capacity_factor = capacity;
        footprint(&job, 1).memory.bytes(1) as f64 / job.spec.assignments_per_host(1) as f64
    };
    let for_records = bytes(1.25) - bytes(f64::INFINITY);
    // Of eight bytes for each assignment, every job is given a tenth.
    assert!(for_records > 7.0, "{for_records}");
}

#[test]
fn experts_are_spread_wider_when_their_replicas_do_not_fit() {
    let (job, mut hosts) = (job(REEF, 16 << 15), HostShape::uniform(16, 1, 1));
    hosts
        .iter_mut()
        .for_each(|host| host.memory_bytes = footprint(&job, 16).memory.bytes(1) * 5 / 4 + (200 << 20));
    let parallelism = Parallelism::choose(&job, &hosts);
    assert!(
        parallelism.groups.len() < 16 && parallelism.memory_bytes <= hosts[0].memory_bytes,
        "{parallelism:?}"
    );
}

#[test]
fn a_host_with_much_state_has_more_token_chunks_in_flight_than_threads() {
    let job = job(REEF, 1 << 15);
    let plan = Parallelism::choose(&job, &HostShape::uniform(1, 1, 8)).memory;
    assert!(plan.microbatches_in_flight * job.batch_layout().chunks_in(0) > 8, "{plan:?}");
}

#[test]
fn memory_does_not_grow_with_the_batch() {
    let memory = |tokens| Parallelism::choose(&job(REEF, tokens), &HostShape::uniform(4, 4, 4)).memory_bytes;
    // Only the drop records do.
    assert!(memory(1 << 22) < memory(1 << 17) * 102 / 100);
}

#[test]
fn after_a_loss_nearly_every_surviving_expert_keeps_its_owner() {
    let job = job(TIDE, 128 << 15);
    let before = Placement::fresh(&job, HostShape::uniform(128, 8, 1));
    let last_owner = |chunk: u32| Some(before.owners[chunk as usize]).filter(|&owner| owner != 127);
    let hint = |chunk| OwnerHint { last_owner: last_owner(chunk), on_disk: Vec::new() };
    let after = Placement::new(&job, HostShape::uniform(127, 8, 1), hint);
    assert!(
        (0..).zip(&after.owners).all(|(chunk, &owner)| last_owner(chunk).is_none_or(|last| last == owner))
    );
}

#[test]
fn on_any_number_of_hosts_no_group_is_overloaded_and_each_holds_every_expert_evenly() {
    let job = job(TIDE, 128 << 15);
    let (layout, chunks) = (job.batch_layout(), Chunks::of(&job));
    for hosts in (1..140).step_by(3).chain([257, 1000]) {
        let placement = Placement::fresh(&job, HostShape::uniform(hosts, 8, 1));
        let mut speeds = Speeds::new(&vec![1; hosts]);
        let (groups, holders) = (&placement.parallelism.groups, Holders::new(&placement, &chunks, &speeds));
        (0..9).for_each(|_| {
            speeds.observe(&Vec::from_iter((0..hosts).map(|rank| 50 + rank as i64 / 8 % 5 * 25)), 0.5)
        });
        let schedule = Schedule::new(&layout, |_| LoadModel::of(&job.spec), groups, &speeds, 1);
        for (group, ranks) in groups.iter().enumerate() {
            let load = (schedule.microbatches_of[group].len() * hosts) as f64
                / (ranks.len() * layout.microbatches) as f64;
            assert!(load <= 1.25, "{load} on {hosts} hosts");
            let mut held = vec![0; ranks.len()];
            holders.of_layer(group, 1).iter().for_each(|&ep_rank| held[ep_rank as usize] += 1);
            assert!(held.iter().all(|&count| count <= 512usize.div_ceil(ranks.len())));
        }
    }
}

/// Capacity is spent in order, so a group that always had the first microbatches would keep the most.
#[test]
fn over_a_hundred_steps_no_group_gets_earlier_microbatches_than_the_rest() {
    let spec = job(REEF, 3 << 15).spec;
    let layout = spec.batch_layout();
    for groups in [vec![vec![0], vec![1, 2]], vec![vec![0], vec![1], vec![2, 3]]] {
        let (hosts, mut kept) = (groups.concat().len(), vec![0.0; groups.len()]);
        for step in 1..=100 {
            let schedule = Schedule::new(
                &layout,
                |_| LoadModel::of(&spec),
                &groups,
                &Speeds::new(&vec![1; hosts]),
                step,
            );
            schedule.group_of[..layout.microbatches / 2].iter().for_each(|&group| kept[group] += 1.0);
        }
        let mean = kept.iter().sum::<f64>() / hosts as f64;
        assert!(
            kept.iter().zip(&groups).all(|(kept, ranks)| kept / ranks.len() as f64 <= 1.05 * mean),
            "{kept:?}"
        );
    }
}

/// Whichever microbatch finds the experts full, and in every step, since a host may take part in only one.
#[test]
fn a_job_without_steering_is_level_in_each_step_that_keeps_half() {
    let small = "model = { seq_len = 40, experts = 19, top_k = 3 }\nparallelism.microbatch_tokens = 3333";
    for (model, tokens, sizes) in [(small, 10_000, 2..9), (TIDE, 8 << 15, 5..10), (TIDE, 128 << 15, 120..129)]
    {
        let job = job(&format!("balance.controller = 'sign'\n{model}"), tokens);
        let layout = job.batch_layout();
        for (hosts, step) in sizes.flat_map(|hosts| (1..20).map(move |step| (hosts, step))) {
            let groups = Parallelism::choose(&job, &HostShape::uniform(hosts, 1, 1)).groups;
            let speeds = Speeds::new(&vec![1; hosts]);
            let schedule = Schedule::new(&layout, |_| LoadModel::of(&job.spec), &groups, &speeds, step);
            for kept in layout.microbatches.div_ceil(2)..=layout.microbatches {
                for (ranks, microbatches) in groups.iter().zip(&schedule.microbatches_of) {
                    let mine = microbatches.iter().filter(|&&microbatch| microbatch < kept).count();
                    assert!(mine * hosts * 4 <= kept * ranks.len() * 5, "{kept} kept in {groups:?}");
                }
            }
        }
    }
}

fn machines(count: usize, threads: u32, memory_bytes: u64) -> Vec<HostShape> {
    let host = |host: HostShape| HostShape { rack: host.machine, memory_bytes, ..host };
    HostShape::uniform(count, 1, threads).into_iter().map(host).collect()
}

#[test]
fn tokens_that_must_travel_go_to_many_peers_with_many_microbatches_in_flight() {
    for model in [OCEAN, LONG] {
        let job = job(model, 16 << 15);
        let plan = Parallelism::choose(&job, &machines(16, 8, 25 << 30));
        assert!(plan.groups.len() <= 2 && plan.memory.microbatches_in_flight >= 4, "{plan:?}");
    }
}

#[test]
fn ocean_fits_128_small_machines_and_the_127_that_a_loss_leaves() {
    for hosts in [128, 127] {
        let plan = Parallelism::choose(&job(OCEAN, 128 << 15), &machines(hosts, 1, 3180 << 20));
        assert!(plan.memory_bytes < 3180 << 20, "{plan:?}");
        // Two microbatches in a third of the hosts give each as much work as three in half of them.
        let in_flight = plan.memory.microbatches_in_flight;
        assert!(in_flight >= if plan.groups.len() < 3 { 3 } else { 2 } && !plan.memory.recompute, "{plan:?}");
        let roomy = Parallelism::choose(&job(OCEAN, 128 << 15), &machines(hosts, 1, u64::MAX));
        let [seconds, least] = [&plan, &roomy].map(|it| it.work.seconds(MachineSpeeds::ORDINARY));
        assert!(seconds <= 1.2 * least, "{seconds} s, and {least} s with any memory");
        let leanest = Parallelism::choose(&job(OCEAN, 128 << 15), &machines(hosts, 1, 0));
        assert!(leanest.memory.recompute && leanest.memory_bytes < plan.memory_bytes, "{leanest:?}");
    }
}

#[test]
fn a_fast_host_takes_many_more_tokens_only_where_its_link_has_room() {
    let share_of_the_fastest = |model, hosts| {
        let placement = Placement::fresh(&job(model, 16 << 15), hosts);
        let mut speeds = Speeds::of_placement(&placement);
        (0..20).for_each(|_| {
            speeds.observe(&Vec::from_iter((0..16).map(|rank| if rank == 0 { 160 } else { 100 })), 0.2)
        });
        speeds.token_shares(&Vec::from_iter(0..16))[0]
    };
    assert!(share_of_the_fastest(OCEAN, machines(16, 8, 25 << 30)) < 1.2);
    assert!(share_of_the_fastest(OCEAN, HostShape::uniform(16, 16, 8)) > 1.5);
}

/// The embedding is one chunk, and much larger than an even share of the dense weights.
#[test]
fn the_disk_estimate_covers_a_copyset_that_owns_the_largest_chunks() {
    let job = job(
        "model = { layers = 1, hidden = 16, heads = 1, seq_len = 8, experts = 60, top_k = 2, expert_width = 8 }",
        512,
    );
    let chunks = Chunks::of(&job);
    let largest_shares_bytes = |hosts: usize, count: usize| {
        let shape = HostShape { rack: 0, machine: 0, threads: 1, memory_bytes: 1 << 40, is_spot: false };
        let placement = Placement::new(&job, vec![shape; hosts], |_| OwnerHint::default());
        let bytes = |chunk| match chunks.get(chunk) {
            Some(Content::Model(id)) => 4 * chunks.description().size_of(id).state_values as u64,
            _ => 0,
        };
        let mut shares =
            Vec::from_iter((0..hosts).map(|rank| placement.owned_by(rank).map(bytes).sum::<u64>()));
        shares.sort_unstable();
        shares.iter().rev().take(count).sum::<u64>()
    };
    // Two old steps of its own copyset and the lost host's, and three new ones of a copyset of three.
    let peak_bytes = 2 * largest_shares_bytes(6, 4) + 3 * largest_shares_bytes(5, 3);
    assert!(peak_bytes <= footprint(&job, 6).disk_after_loss_bytes - job.spec.history_disk_bytes(6));
}

/// The shape of ERNIE-4.5-21B-A3B.
#[test]
fn the_hosts_of_a_pipeline_have_even_work_and_level_loads() {
    let shape = "layers = 28, dense_layers = 1, dense_width = 12288, hidden = 2560, heads = 20, kv_heads = 4, seq_len = 4096, \
                 experts = 64, shared_experts = 2, top_k = 6, expert_width = 1536, vocab = 103424, tie_embeddings = true";
    let model = job(&format!("model = {{ {shape} }}"), 1 << 22).description();
    for (hosts, stages) in [(16, 16), (32, 32), (64, 64), (33, 5), (64, 8)] {
        let pipeline = Pipeline::new(&model, &vec![1.0; hosts], stages);
        let work = pipeline.work(&model);
        assert!(work.iter().all(|it| it * hosts as f64 <= 1.06 * work.iter().sum::<f64>()), "{work:?}");
        let uneven = Vec::from_iter((0..hosts).map(|host| [1.0, 3.0, 0.5][host % 3]));
        for load in [pipeline.busiest_load(), Pipeline::new(&model, &uneven, stages).busiest_load()] {
            assert!(load <= 1.3, "{load} on {hosts} hosts in {stages} stages");
        }
    }
}

#[test]
fn a_lost_groups_microbatches_go_to_all_groups_that_the_load_promise_allows() {
    let file =
        "steps = 9\ndata.path = 'data'\ntokens_per_step = 786432\nparallelism.microbatch_tokens = 16384";
    let spec = JobSpec::parse(file, &[]).unwrap();
    let groups =
        Vec::from_iter([0, 2, 4, 6, 8, 10, 12, 15].windows(2).map(|it| Vec::from_iter(it[0]..it[1])));
    // Six microbatches in a group of two, which spill has not levelled exactly.
    let rows = (3 * 16384 * spec.model.top_k + 500) as u64;
    let of_rank = |rank| vec![if rank == 14 { 0 } else { rows }];
    let done = Done { microbatches: (0..42).collect(), rows: (0..15).map(of_rank).collect() };
    let rest = Schedule::of_rest(
        &spec.batch_layout(),
        |_| LoadModel::of(&spec),
        &groups,
        &Speeds::new(&[1; 15]),
        &done,
    );
    assert!(rest.overloaded.is_none() && rest.microbatches_of.iter().all(|it| it.len() <= 1));
}
