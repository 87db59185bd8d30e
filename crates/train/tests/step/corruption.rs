//! State that changes in memory never reaches a saved step.

use super::*;

#[tokio::test]
async fn a_flip_in_any_owned_chunk_is_caught_by_its_owner() {
    let fixture = Fixture::new(&[]);
    let saved = fixture.start(3, 0, None).await.step().await.unwrap();
    for chunk in 0..Chunks::of(&fixture.job).controllers().start {
        let mut cluster = fixture.start(3, 0, Some(&saved)).await;
        let owner = cluster.trainers[0].context.placement.owners[chunk as usize] as usize;
        let values = Arc::make_mut(&mut cluster.trainers[owner].state.owned.get_mut(&chunk).unwrap().values);
        let at = chunk as usize * 7919 % values.len();
        values[at] = f32::from_bits(values[at].to_bits() ^ 1 << (chunk * 5 % 32));
        let error = cluster.step().await.err();
        assert!(
            matches!(error, Some(TrainError::Corrupt { rank, .. }) if rank == owner),
            "chunk {chunk}: {error:?}"
        );
    }
}

#[tokio::test]
async fn a_controller_that_has_drifted_gets_the_step_refused() {
    let mut cluster = Fixture::new(&["balance.controller='sign'"]).start(3, 0, None).await;
    cluster.trainers[0].state.controllers[1].set_bias(&[0.0, 0.0, 1e-6, 0.0, 0.0, 0.0, 0.0]);
    let error = cluster.step().await.err().unwrap();
    assert!(matches!(&error, TrainError::Corrupt { rank: 0, what } if what.contains("replica")), "{error}");
}

#[tokio::test]
async fn a_flip_between_reading_a_chunk_and_restoring_it_is_caught() {
    let fixture = Fixture::new(&[]);
    let saved = fixture.start(1, 0, None).await.step().await.unwrap();
    for (&chunk, bytes) in &saved.chunks {
        let (mut checkpoint, mut bytes) = (Checkpoint::unguarded(1, saved.chunks.clone()), bytes.to_vec());
        *bytes.last_mut().unwrap() ^= 1;
        checkpoint.chunks.insert(chunk, bytes.into());
        let started = Trainer::alone(
            Arc::new(NativeEngine::new(fixture.job.native())),
            fixture.job.clone(),
            fixture.data.clone(),
            Compute::default(),
            Some(checkpoint),
        );
        assert!(matches!(started.await.err(), Some(TrainError::Corrupt { rank: 0, .. })), "chunk {chunk}");
    }
}

#[tokio::test]
async fn a_flip_in_a_waiting_row_or_sum_gets_the_step_refused_and_no_host_blamed() {
    use crate::exec::Address;
    let kinds: [fn(&Address) -> bool; 5] = [
        |it| matches!(it, Address::Dispatch(_)),
        |it| matches!(it, Address::Combine(_)),
        |it| matches!(it, Address::OutputGradients(_)),
        |it| matches!(it, Address::InputGradients(_)),
        |it| matches!(it, Address::Gradients(_)),
    ];
    let fixture = Fixture::new(&["steps=1"]);
    for (kind, is_of_kind) in kinds.into_iter().enumerate() {
        let mut cluster = fixture.start(2, 0, None).await;
        cluster.trainers[1].peers.tamper = Some(Arc::new(move |_, address, parts| {
            if let Some(part) = parts.last_mut().filter(|part| is_of_kind(&address) && part.len() > 18) {
                let mut bytes = part.to_vec();
                bytes[18] ^= 1;
                *part = bytes.into();
            }
        }));
        let error = cluster.step().await.err();
        assert!(matches!(error, Some(TrainError::Refused(_))), "{kind}: {error:?}");
    }
}
