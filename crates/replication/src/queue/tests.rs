use std::sync::atomic::Ordering::Relaxed;

use proptest::prelude::*;

use super::*;
use crate::pace::Pace;
use crate::shard;

const SECOND: Duration = Duration::from_secs(1);

/// So many shards of a job, from one host to another.
fn shards(job: &str, steps: std::ops::Range<u64>, route: [&str; 2], urgency: Urgency) -> Vec<Repair<()>> {
    let risk = if urgency == Urgency::WholeForm { Risk::Misplaced } else { Risk::Short };
    let repair = |step| {
        let mut file = shard(step, 16 << 20);
        file.job = job.parse().unwrap();
        Repair {
            source: route[0].parse().ok(),
            targets: vec![route[1].parse().unwrap()],
            ..Repair::new(vec![file], Origin::Pass, Rank::new(risk, urgency, 0), Instant::now(), ())
        }
    };
    steps.map(repair).collect()
}

/// The same, if only the leavers `a` and `b` have them.
fn last_copies(steps: std::ops::Range<u64>, route: [&str; 2], urgency: Urgency) -> Vec<Repair<()>> {
    let (rank, leavers) =
        (Rank::new(Risk::Lost, urgency, 0), || ["a", "b"].map(|id| id.parse().unwrap()).into());
    let of_leavers = |it| Repair { origin: Origin::Notice, rank, leavers: leavers(), is_paced: true, ..it };
    shards("j", steps, route, urgency).into_iter().map(of_leavers).collect()
}

fn begin_all(queue: &mut RepairQueue<()>) -> Vec<Running<()>> {
    queue.begin(Instant::now())
}

#[test]
fn the_limits_are_those_of_each_sender_and_each_receiver() {
    for (targets, at_once) in [(20, 160), (2, 32)] {
        let mut queue = RepairQueue::default();
        for host in 0..20 {
            let route = [&format!("s{host}")[..], &format!("t{}", host % targets)];
            queue.add(shards("j", 100 * host..100 * host + 50, route, Urgency::NewestStep), Instant::now());
        }
        assert_eq!(begin_all(&mut queue).len(), at_once);
    }
}

#[test]
fn nothing_takes_the_link_of_a_leaver_before_its_last_copies_have_gone() {
    let (mut queue, now) = (RepairQueue::default(), Instant::now());
    queue.keep_links_free(["a".parse().unwrap()].into());
    queue.add(shards("from", 0..1, ["a", "c"], Urgency::NewestStep), now);
    queue.add(shards("to", 0..1, ["d", "a"], Urgency::NewestStep), now);
    assert!(begin_all(&mut queue).is_empty());
    queue.add(last_copies(0..1, ["a", "c"], Urgency::NewestStep), now);
    queue.keep_links_free(BTreeSet::new());
    let [last_copy] = &begin_all(&mut queue)[..] else { panic!("only the last copy may begin") };
    queue.end(last_copy, &["c".parse().unwrap()], false, now);
    assert_eq!(begin_all(&mut queue).len(), 2);
}

#[test]
fn a_partner_that_is_listed_late_helps_before_it_sends_anything_less_urgent() {
    let (mut queue, now) = (RepairQueue::default(), Instant::now());
    let mut first = last_copies(0..1, ["a", "c"], Urgency::NewestStep);
    first[0].leavers.truncate(1);
    queue.add(first, now);
    let begun = begin_all(&mut queue);
    queue.add(last_copies(0..1, ["a", "c"], Urgency::NewestStep), now);
    queue.add(last_copies(1..2, ["b", "c"], Urgency::KeptStep), now);
    assert!(begin_all(&mut queue).is_empty());
    let help = queue.begin_help(&"b".parse().unwrap(), Instant::now() + SECOND);
    assert_eq!(help.map(|(file, _)| file).as_ref(), begun[0].repair.files.first());
}

#[test]
fn a_last_copy_that_fails_during_an_inventory_keeps_its_place() {
    let mut queue = RepairQueue::default();
    queue.add(last_copies(0..1, ["a", "c"], Urgency::NewestStep), Instant::now());
    let (failing, mut seen) = (begin_all(&mut queue), last_copies(0..1, ["a", "d"], Urgency::NewestStep));
    seen.extend(last_copies(1..2, ["a", "d"], Urgency::EarlierStep));
    queue.end(&failing[0], &[], true, Instant::now());
    queue.add(seen, Instant::now());
    assert!(begin_all(&mut queue).iter().map(|it| it.repair.files[0].step).eq([0]));
}

#[test]
fn a_new_loss_waits_for_nothing_less_urgent() {
    let (mut queue, now, route) = (RepairQueue::default(), Instant::now(), ["a", "b"]);
    queue.add(shards("paused", 0..20, route, Urgency::WholeForm), now);
    assert_eq!(begin_all(&mut queue).len(), 4);
    queue.add(shards("j", 0..20, route, Urgency::EarlierStep), now);
    queue.add(shards("j", 20..23, route, Urgency::NewestStep), now);
    let begun = begin_all(&mut queue);
    assert!(begun.iter().map(|it| it.repair.files[0].step).eq([20, 21, 22]));
    begun[..3].iter().for_each(|running| queue.end(running, &[], false, now));
    assert_eq!(queue.most_pressing(&"j".parse().unwrap()), Some(Urgency::EarlierStep));
    assert_eq!(begin_all(&mut queue).len(), 4);
}

#[tokio::test(start_paused = true)]
async fn an_old_inventory_neither_repeats_a_copy_nor_cancels_one() {
    let (mut queue, then) = (RepairQueue::default(), Instant::now());
    let old = || shards("j", 0..2, ["a", "b"], Urgency::NewestStep);
    let late = old();
    queue.add(shards("j", 0..1, ["a", "b"], Urgency::NewestStep), then);
    let first = begin_all(&mut queue).remove(0);
    queue.add(old(), then);
    tokio::time::advance(SECOND).await;
    queue.end(&first, &[], false, Instant::now());
    queue.add(shards("j", 7..8, ["c", "b"], Urgency::EarlierStep), Instant::now());
    queue.replace(Origin::Pass, late, then, Instant::now());
    assert!(begin_all(&mut queue).iter().map(|it| it.repair.files[0].step).eq([1, 7]));
}

#[tokio::test(start_paused = true)]
async fn only_what_has_failed_waits_for_its_jobs_backoff() {
    let (mut queue, mut tried_at) = (RepairQueue::default(), Vec::new());
    for second in 1..=30 {
        let lacking = [0..1, second..second + 1].map(|it| shards("j", it, ["a", "b"], Urgency::NewestStep));
        queue.replace(Origin::Pass, lacking.into_iter().flatten().collect(), Instant::now(), Instant::now());
        assert!(queue.has_pressing_work(), "the file that has not failed is held back too");
        while let Some(begun) = Some(begin_all(&mut queue)).filter(|it| !it.is_empty()) {
            for running in begun {
                let fails = running.repair.files[0].step == 0;
                tried_at.extend(fails.then_some(second));
                queue.end(&running, &[], fails, Instant::now());
            }
        }
        if second == 28 {
            queue.end_backoffs();
        }
        tokio::time::advance(SECOND).await;
    }
    assert_eq!(tried_at, [1, 2, 3, 5, 9, 17, 25, 29, 30]);
}

#[test]
fn neither_partner_begins_anything_less_urgent_beside_a_last_copy() {
    let (mut queue, now) = (RepairQueue::default(), Instant::now());
    queue.add(last_copies(9..10, ["a", "c"], Urgency::NewestStep), now);
    queue.add(last_copies(1..2, ["b", "c"], Urgency::KeptStep), now);
    queue.add(shards("other", 20..21, ["b", "c"], Urgency::NewestStep), now);
    for step in [9, 1, 20] {
        let [running] = &begin_all(&mut queue)[..] else { panic!("step {step} does not go alone") };
        assert_eq!(running.repair.files[0].step, step);
        queue.end(running, &running.repair.targets, false, now);
    }
    assert_eq!(queue.rescues().sent_bytes(&"a".parse().unwrap(), false), 32 << 20);
}

#[test]
fn the_silence_of_an_earlier_release_puts_a_host_behind_only_after_a_while() {
    for lacks_reports in [false, true] {
        let (mut queue, began_at) = (RepairQueue::default(), Instant::now());
        let copies = last_copies(1..2, ["a", "c"], Urgency::NewestStep);
        queue.add(copies.into_iter().map(|it| Repair { lacks_reports, ..it }).collect(), began_at);
        queue.begin(began_at);
        let pace = Pace { began_at, due_at: began_at + 20 * SECOND };
        let is_behind = |seconds: u32| {
            let now = began_at + seconds * SECOND;
            let sent_bytes = queue.rescues().sent_bytes(&"a".parse().unwrap(), pace.trusts_silence(now));
            pace.reach_bytes(sent_bytes, now) < 16 << 20
        };
        assert_eq!([3, 4].map(is_behind), [!lacks_reports, true]);
    }
}

/// How many of a sender's eight copies are given up, if together they need so many seconds of its 25, and its partner has eight too.
/// A small copy has had the link alone before them.
fn lags_on_a_full_link(seconds: u32, targets: usize) -> usize {
    let (mut queue, began_at) = (RepairQueue::default(), Instant::now());
    let mut small = last_copies(0..1, ["a", "c"], Urgency::NewestStep);
    small[0].files[0].bytes = 100 << 10;
    queue.add(small, began_at);
    let small = queue.begin(began_at).remove(0);
    queue.end(&small, &small.repair.targets, false, began_at + SECOND * seconds / 1280);
    queue.add(last_copies(1..9, ["a", ["c", "d"][targets - 1]], Urgency::NewestStep), began_at);
    queue.add(last_copies(9..17, ["b", "c"], Urgency::NewestStep), began_at);
    let running = queue.begin(began_at);
    for tenths in 1..10 * seconds.min(25) {
        let arrived_bytes = (16 << 20) * u64::from(tenths) / u64::from(10 * seconds);
        running.iter().for_each(|it| it.repair.arrived_bytes.store(arrived_bytes, Relaxed));
        for sender in ["a", "b"].map(|id| id.parse().unwrap()) {
            queue.give_up_lagging(&sender, began_at + 25 * SECOND, targets, began_at + tenths * SECOND / 10);
        }
    }
    8 - queue.rescues().loads().filter(|(sender, ..)| sender.as_str() == "a").count()
}

#[test]
fn no_copy_is_sent_twice_while_its_sender_is_on_time_or_no_link_has_room() {
    assert_eq!([(18, 2), (22, 1), (24, 2), (40, 1)].map(|it| lags_on_a_full_link(it.0, it.1)), [0; 4]);
}

#[test]
fn a_host_that_is_getting_a_last_copy_takes_other_copies_one_at_a_time() {
    let (mut queue, now) = (RepairQueue::default(), Instant::now());
    queue.add(last_copies(1..2, ["a", "c"], Urgency::NewestStep), now);
    queue.add(shards("other", 0..8, ["d", "c"], Urgency::NewestStep), now);
    let begun = begin_all(&mut queue);
    assert_eq!(begun.len(), 2);
    queue.end(&begun[0], &begun[0].repair.targets, false, now);
    assert_eq!(begin_all(&mut queue).len(), 7);
}

#[test]
fn a_copy_that_is_about_to_arrive_is_sent_again_only_once_it_stands_still() {
    let (mut queue, sender, began_at) = (RepairQueue::default(), "a".parse().unwrap(), Instant::now());
    let (ends_at, late) = (began_at + 25 * SECOND, began_at + 15 * SECOND);
    queue.add(last_copies(1..2, ["a", "c"], Urgency::NewestStep), began_at);
    let first = queue.begin(began_at).remove(0);
    first.repair.arrived_bytes.store(15 << 20, Relaxed);
    for (now, lags) in [(late, false), (late + SECOND, true)] {
        assert_eq!(queue.give_up_lagging(&sender, ends_at, 2, now), lags);
        queue.add(last_copies(1..2, ["b", "d"], Urgency::NewestStep), now);
        assert_eq!(queue.begin(now).len(), usize::from(lags));
    }
}

#[test]
fn a_repetition_that_advances_is_not_repeated_beside_the_first_attempt() {
    let (mut queue, began_at) = (RepairQueue::default(), Instant::now());
    let [a, b] = ["a", "b"].map(|id| id.parse().unwrap());
    let at = |seconds: u32| began_at + seconds * SECOND;
    queue.add(last_copies(1..2, ["a", "c"], Urgency::NewestStep), began_at);
    queue.begin(began_at);
    assert!(queue.give_up_lagging(&a, at(25), 2, at(20)));
    queue.add(last_copies(1..2, ["b", "d"], Urgency::NewestStep), at(20));
    queue.begin(at(20))[0].repair.arrived_bytes.store(1 << 20, Relaxed);
    assert_eq!([23, 24].map(|seconds| queue.give_up_lagging(&b, at(25), 2, at(seconds))), [false, true]);
}

#[derive(Clone, Debug)]
enum Act {
    /// The origin, and each file's step, route and urgency.
    Ask(Origin, Vec<(u64, [usize; 2], Urgency)>),
    End(prop::sample::Index, bool),
    Wait(u32),
}

fn acts() -> impl Strategy<Value = Vec<Act>> {
    let origin = prop::sample::select(&[Origin::Pass, Origin::Notice, Origin::Request][..]);
    let urgency = prop::sample::select(&[Urgency::NewestStep, Urgency::EarlierStep, Urgency::WholeForm][..]);
    let files = prop::collection::vec((0..60_u64, [0..4_usize, 0..2], urgency), 0..60);
    let act = prop_oneof![
        1 => (origin, files).prop_map(|(origin, files)| Act::Ask(origin, files)),
        6 => any::<(prop::sample::Index, bool)>().prop_map(|(which, fails)| Act::End(which, fails)),
        1 => (0..9_u32).prop_map(Act::Wait),
    ];
    prop::collection::vec(act, 0..80)
}

proptest! {
    #[test]
    fn whatever_is_asked_the_limits_hold_and_the_queue_runs_empty(acts in acts()) {
        let (mut queue, mut running) = (RepairQueue::default(), Vec::<Running<()>>::new());
        let (mut now, ends_at) = (Instant::now(), Instant::now() + 20 * SECOND);
        for act in acts {
            now += SECOND / 10;
            match act {
                Act::Ask(origin, files) => {
                    let repairs = files.into_iter().flat_map(|(step, [from, to], urgency)| match origin {
                        Origin::Notice => last_copies(step..step + 1, [["a", "b"][from % 2], ["x", "y"][to]], urgency),
                        _ => shards("j", step..step + 1, [["a", "b", "c", "d"][from], ["x", "y"][to]], urgency),
                    });
                    let repairs = repairs.map(|it| Repair { origin, seen_at: now, ..it }).collect();
                    if origin == Origin::Request { queue.add(repairs, now) } else { queue.replace(origin, repairs, now, now) }
                }
                Act::End(which, fails) if !running.is_empty() => {
                    let ended = running.swap_remove(which.index(running.len()));
                    queue.end(&ended, if fails { &[] } else { &ended.repair.targets }, fails, now);
                }
                Act::End(..) => {}
                Act::Wait(seconds) => {
                    now += seconds * SECOND;
                    queue.give_up_lagging(&"a".parse().unwrap(), ends_at, 2, now);
                }
            }
            running.extend(queue.begin(now));
            prop_assert!(queue.begin(now).is_empty());
            let is_counted = |it: &&Running<()>| queue.sends.get(&it.repair.source).is_some_and(|sends| sends.contains(&it.turn));
            let counted = Vec::from_iter(running.iter().filter(is_counted).map(|it| &it.repair));
            for repair in &counted {
                let count = |is_like: &dyn Fn(&Repair<()>) -> bool| counted.iter().filter(|it| is_like(it)).count();
                prop_assert!(count(&|it| it.source == repair.source) <= SENDS_PER_HOST);
                prop_assert!(count(&|it| it.targets == repair.targets) <= 32);
                prop_assert!(count(&|it| it.targets == repair.targets && it.origin != Origin::Notice) <= 16);
                let twins = count(&|it| it.files == repair.files && it.origin == repair.origin);
                prop_assert!(twins == 1 || repair.origin == Origin::Request);
            }
        }
        while let Some(ended) = running.pop() {
            queue.end(&ended, &ended.repair.targets, false, now);
            running.extend(queue.begin(now));
        }
        prop_assert!(!queue.has_work_for(&"j".parse().unwrap()) && queue.rescues().loads().next().is_none());
        prop_assert!(queue.incoming_bytes.values().all(|bytes| *bytes == 0));
    }
}
