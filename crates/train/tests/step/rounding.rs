//! At the default precision, a step agrees with the same step of a job that rounds nothing, which in turn agrees with
//! PyTorch (`python/tests/test_oracle.py`).

use trimtab_job::placement::Content;

use super::*;

const EXACT: &str = "exchange.precision='f32'";
/// With these, rounding changes no token's experts by much.
const PLAIN: [&str; 2] = ["balance.capacity_factor=inf", "eval.every=100"];

fn keys(more: &[&'static str]) -> Vec<&'static str> {
    [&PARTITIONS, &PLAIN, more].concat()
}

/// The step after `saved`, which is the same on one host and on three.
async fn next_step(fixture: &Fixture, saved: &Saved) -> Saved {
    let step = fixture.start(3, 0, Some(saved)).await.step().await.unwrap();
    assert_eq!(step.digest(), fixture.start(1, 0, Some(saved)).await.step().await.unwrap().digest());
    step
}

fn assert_same_norm(ours: &Saved, exact: &Saved) {
    let [ours, exact] = [ours, exact].map(|step| step.record.gradient_norm);
    assert!((ours / exact - 1.0).abs() < 0.02, "the norm is {ours}, and {exact} without rounding");
}

/// A job, and a state of it whose second moments are those of gradients thirty times as large as its next one.
pub(super) async fn after_the_gradient_has_fallen(more: &[&'static str]) -> (Fixture, Saved) {
    let fixture = Fixture::new(&keys(more));
    let mut saved = fixture.last_step(1).await;
    for (&chunk, bytes) in &mut saved.chunks {
        if matches!(Chunks::of(&fixture.job).get(chunk), Some(Content::Model(_))) {
            let mut values: Vec<f32> = bytemuck::pod_collect_to_vec(bytes);
            let second_moments = values.len() / 3 * 2;
            values[second_moments..].iter_mut().for_each(|moment| *moment *= 900.0);
            *bytes = Bytes::copy_from_slice(bytemuck::cast_slice(&values));
        }
    }
    (fixture, saved)
}

#[tokio::test]
async fn the_norm_is_right_after_the_gradient_has_fallen() {
    let (fixture, saved) = after_the_gradient_has_fallen(&[]).await;
    let exact = Fixture::new(&keys(&[EXACT]));
    assert_same_norm(&next_step(&fixture, &saved).await, &next_step(&exact, &saved).await);
}

#[tokio::test]
async fn the_norm_is_right_at_the_first_attempt_when_few_tokens_have_a_loss() {
    let few = |more| Fixture::masked(700, &[keys(more), vec!["tokens_per_step=14400"]].concat());
    let (fixture, exact) = (few(&["optimizer.lr=1e-4"]), few(&["optimizer.lr=1e-4", EXACT]));
    let saved = fixture.last_step(1).await;
    assert_same_norm(&next_step(&fixture, &saved).await, &next_step(&exact, &saved).await);

    let mut cluster = fixture.start(1, 0, Some(&saved)).await;
    let passes_before = cluster.trainers[0].peers.pass();
    cluster.step().await.unwrap();
    assert_eq!(cluster.trainers[0].peers.pass(), passes_before + 1);
}

#[tokio::test]
async fn a_step_without_targets_has_no_gradient() {
    let record = Fixture::masked(usize::MAX, &keys(&[])).last_step(2).await.record;
    assert_eq!((record.loss, record.gradient_norm), (0.0, 0.0));
}

/// At this weight, the balance term is nearly all of the gradient.
#[tokio::test]
async fn a_loss_mask_does_not_change_the_weight_of_the_auxiliary_loss() {
    let keys = keys(&["steps=1", "balance.controller='aux'", "balance.aux.weight=100"]);
    let (masked, whole) = (Fixture::masked(10, &keys), Fixture::masked(1, &keys));
    assert_same_norm(&masked.last_step(2).await, &whole.last_step(2).await);
}

/// The oracle has the same activations, so that only the gradient's rounding differs.
#[tokio::test]
async fn muons_update_is_not_made_of_rounding() {
    let muon = |more: &[&'static str]| {
        let shape = ["optimizer.kind='muon'", "optimizer.lr=1e-4", "steps=1", "model.hidden=64", EXACT];
        Fixture::new(&keys(&[&shape, more].concat()))
    };
    let (fixture, exact) = (muon(&["numerics.factors='int16'"]), muon(&[]));
    let saved = fixture.last_step(1).await;
    let steps = [next_step(&fixture, &saved).await, next_step(&exact, &saved).await, saved];
    let [ours, exact, before] = steps.map(|step| named_tensors(&fixture.job, &step.chunks).unwrap());
    let distance = |a: &[f32], b: &[f32]| a.iter().zip(b).map(|(a, b)| (a - b) * (a - b)).sum::<f32>().sqrt();
    for ((ours, exact), before) in ours.iter().zip(&exact).zip(&before) {
        if ours.name.contains("self_attn") {
            let error = distance(&ours.values, &exact.values) / distance(&before.values, &exact.values);
            assert!(error < 0.05, "the update of {} is off by {error}", ours.name);
        }
    }
}
