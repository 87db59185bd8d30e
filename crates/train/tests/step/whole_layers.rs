//! The replicas of whole layers get their weights cheaply, check each other, and follow the hosts' speeds.

use std::future::poll_fn;
use std::task::Poll;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use trimtab_job::placement::WAITING_GRADIENTS;

use super::cross_check::ALWAYS_WRONG;
use super::*;
use crate::exec::Address;

fn fixture(keys: &[&str]) -> Fixture {
    let line =
        ["parallelism.whole_layers=true", "model.expert_width=200", "parallelism.microbatch_tokens=24"];
    Fixture::new(&[&line[..], keys].concat())
}

/// From now on, adds up by sender what `measure` makes of each message to another host.
fn count(cluster: &mut Cluster, measure: fn(Address, &[Bytes]) -> usize) -> impl Fn() -> Vec<usize> + use<> {
    let hosts = cluster.trainers.len();
    let sums = Arc::new(Mutex::new(vec![0; hosts]));
    for (from, trainer) in cluster.trainers.iter_mut().enumerate() {
        let sums = sums.clone();
        trainer.peers.tamper = Some(Arc::new(move |to, address, parts| {
            sums.lock()[from] += usize::from(to != from) * measure(address, parts);
        }));
    }
    move || std::mem::replace(&mut sums.lock(), vec![0; hosts])
}

fn weight_bytes(address: Address, parts: &[Bytes]) -> usize {
    if matches!(address, Address::Weights(_)) { parts.iter().map(Bytes::len).sum() } else { 0 }
}

#[tokio::test]
async fn moved_cuts_change_no_bit_and_send_whole_weights_only_of_the_layers_that_have_a_new_host() {
    // Frozen weights that a replica has already cost next to nothing.
    for keys in [&[][..], &[LORA]] {
        let fixture = fixture(
            &[&["model.layers=6", "steps=3", "tokens_per_step=48", "eval.every=0", "eval.tokens=24"], keys]
                .concat(),
        );
        let mut cluster = fixture.start(4, 0, None).await;
        let sent = count(&mut cluster, weight_bytes);
        let hosts = |cluster: &Cluster| {
            Vec::from_iter((0..7).map(|layer| cluster.trainers[0].context.hosts_of(layer).to_vec()))
        };
        let (first, before) = (cluster.step().await.unwrap().digest(), hosts(&cluster));
        let whole: usize = sent().iter().sum();
        for trainer in &mut cluster.trainers {
            (0..20).for_each(|_| trainer.speeds.observe(&[10, 10, 10, 3], 0.5));
        }
        let second = cluster.step().await.unwrap().digest();
        assert_ne!(hosts(&cluster), before);
        assert!(keys.is_empty() || sent().iter().sum::<usize>() < whole * 4 / 5);
        assert_eq!([vec![first, second], cluster.finish().await].concat(), fixture.digests(1).await);
    }
}

#[tokio::test]
async fn a_host_that_is_always_wrong_is_named_however_few_replicas_its_layer_has() {
    let fixture = fixture(&["model.layers=3"]);
    for (hosts, faulty) in [(4, 0), (4, 2), (7, 3), (12, 1)] {
        let mut cluster = fixture.start(hosts, 0, None).await;
        cluster.check(None, Some((faulty, ALWAYS_WRONG)));
        let error = cluster.step().await.err();
        assert!(
            matches!(error, Some(TrainError::WrongResult { culprit, .. }) if culprit == faulty),
            "{error:?}"
        );
    }
}

#[tokio::test]
async fn enough_replicas_check_each_other_without_sending_experts() {
    // A sample is a header and an input, and then the weights of its expert.
    let with_weights =
        |address, parts: &[Bytes]| usize::from(matches!(address, Address::Sample(_)) && parts.len() > 2);
    for (hosts, sends_experts) in [(3, true), (12, false)] {
        let mut cluster = fixture(&["model.layers=3", "checks.one_in=4"]).start(hosts, 0, None).await;
        let sent = count(&mut cluster, with_weights);
        cluster.step().await.unwrap();
        assert_eq!(sent().iter().any(|&samples| samples > 0), sends_experts, "{hosts} hosts");
    }
}

#[tokio::test]
async fn all_hosts_send_about_equal_parts_of_the_weights() {
    let fixture = fixture(&["model.layers=3", "model.experts=48"]);
    let mut cluster = fixture.start_on(HostShape::uniform(12, 1, 1), 0, None).await;
    let sent = count(&mut cluster, weight_bytes);
    cluster.step().await.unwrap();
    let sent = sent();
    assert!(sent.iter().all(|&bytes| 12 * bytes < sent.iter().sum::<usize>() * 5 / 4), "{sent:?}");
}

/// The head's host stands still until the first host holds the whole window, and then that one does. Each microbatch is a partition,
/// so that no routing waits for either.
#[tokio::test(start_paused = true)]
async fn a_host_that_stands_still_gets_only_a_few_of_its_gradients() {
    let keys = [
        "model.layers=3",
        "steps=1",
        "parallelism.microbatches_in_flight=30",
        "parallelism.partition_tokens=24",
    ];
    let fixture =
        fixture(&[&keys[..], &["balance.controller='none'", "balance.capacity_factor=inf"]].concat());
    // All wait for the steward, so it is the host in the middle.
    let mut placement = Placement::clone(&fixture.start(3, 0, None).await.trainers[0].context.placement);
    placement.parallelism.groups[0].swap(0, 1);
    let mut cluster = fixture.start_with(placement, 0, None).await;
    let (sent, began) = (Arc::new(Mutex::new([0; 2])), Instant::now());
    for trainer in &mut cluster.trainers {
        let (sent, from) = (sent.clone(), trainer.context.rank);
        trainer.peers.tamper = Some(Arc::new(move |to, address, _| match address {
            Address::Hidden(_) if [from, to] == [1, 0] => sent.lock()[0] += 1,
            Address::HiddenGradients(_) if [from, to] == [0, 1] => sent.lock()[1] += 1,
            _ => {}
        }));
    }
    let seconds = |count| tokio::time::sleep_until(began + Duration::from_secs(count));
    let step = async |trainer: &mut Trainer| {
        let (rank, mut step) = (trainer.context.rank, Box::pin(trainer.step()));
        let stands_still = || rank == 2 && sent.lock()[0] > 0;
        tokio::select! {
            biased;
            () = seconds(1), if rank == 1 => {}
            () = poll_fn(|_| if stands_still() { Poll::Ready(()) } else { Poll::Pending }) => {}
            output = &mut step => return (output.unwrap(), [0; 2]),
        }
        seconds(if rank == 1 { 3 } else { 2 }).await;
        let meanwhile = *sent.lock();
        (step.await.unwrap(), meanwhile)
    };
    let (outputs, seen): (Vec<_>, Vec<_>) =
        join_all(cluster.trainers.iter_mut().map(step)).await.into_iter().unzip();
    let [held, gradients] = seen[1];
    assert!(held > 2 * WAITING_GRADIENTS && (1..=WAITING_GRADIENTS).contains(&gradients), "{seen:?}");
    assert_eq!([cluster.save(outputs).unwrap().digest()], fixture.digests(1).await[..]);
}

#[tokio::test]
async fn a_ramp_whose_smaller_size_has_larger_microbatches_holds_fewer_of_them() {
    let ramp = "tokens_per_step=[{ from_step = 1, tokens = 156 }, { from_step = 2, tokens = 192 }]";
    let keys = [ramp, "steps=2", "parallelism.microbatch_tokens=12", "parallelism.partition_tokens=48"];
    let fixture = fixture(&keys);
    assert_eq!([1, 2].map(|step| fixture.job.spec.batch_layout_at(step).sequences_in(0)), [2, 1]);
    let cluster = fixture.start(3, 0, None).await;
    let [early, late] = [1, 2].map(|step| cluster.trainers[0].context.replicas(0, step)[0].room);
    assert!(early == late / 2 && early > 1, "{early} and {late}");
    assert_eq!(cluster.finish().await, fixture.digests(1).await);
}
