//! A source whose held-out sample has no target has no held-out loss.

use super::*;

/// The record of a step that evaluates. `chat` has its only target at its start, far from the held-out end.
async fn record_with(other_source: Option<&str>) -> StepRecord {
    let folder = TempDir::new().unwrap();
    let mut writer = DatasetWriter::create(folder.path(), 300, b"{}").unwrap();
    let tokens = || (0..200_000).map(|index| index * 7 % 300);
    let masked = tokens().enumerate().map(|(index, token)| (token, index == 1));
    writer.add_conversations("chat", [Ok(masked.collect())]).unwrap();
    other_source.into_iter().for_each(|name| writer.add_source(name, [Ok(tokens().collect())]).unwrap());
    let data = Arc::new(writer.finish().unwrap());
    let job =
        Job::bind(JobSpec::parse(JOB, &["eval.every=1".into(), WRAPPED.into()]).unwrap(), &data).unwrap();
    let job = Arc::new(job);
    let fixture = Fixture { planned: job.clone(), job, data, _folder: folder };
    fixture.start(2, 0, None).await.step().await.unwrap().record
}

#[tokio::test]
async fn a_fully_masked_source_is_left_out_of_the_mean() {
    let record = record_with(Some("prose")).await;
    assert!(record.heldout_by_source.keys().eq(["prose"]), "{:?}", record.heldout_by_source);
    assert!((record.heldout_loss.unwrap() - record.heldout_by_source["prose"]).abs() < 1e-12);

    let record = record_with(None).await;
    assert_eq!((record.heldout_loss, record.heldout_by_source.len()), (None, 0));
}
