//! How long a running job will take until its last step is saved. No I/O.

use tokio::time::Instant;

use crate::state::JobEntry;

/// The first step's own progress says too little before this share of it is done.
const FIRST_SHARE_MIN: f64 = 0.05;

impl JobEntry {
    /// At the usual pace of its present hosts. Until one of its steps has been timed, it is at the pace of the one under way.
    pub fn seconds_left(&self, now: Instant) -> Option<f64> {
        let (spec, saved_step) = (&self.record.submission.job.spec, self.record.saved_step());
        let computing = self.live.health.computing().filter(|it| it.step > saved_step);
        let (step, share_done) =
            computing.map_or((saved_step + 1, 0.0), |it| (it.step, it.share_done.min(1.0)));
        let so_far = || {
            let steps_done =
                Some((step - saved_step - 1) as f64 + share_done).filter(|&it| it >= FIRST_SHARE_MIN);
            Some((now - self.live.wind_down.began_at?).as_secs_f64() / steps_done?)
        };
        let step_seconds = self.step_time().map(|time| time.as_secs_f64()).or_else(so_far)?;
        Some(step_seconds * (1.0 - share_done + spec.tokens_after(step) / spec.tokens_at(step) as f64))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use trimtab_job::StepProgress;
    use trimtab_protocol::vitals::Vitals;

    use super::*;
    use crate::record::tests::record_at;

    #[test]
    fn a_long_first_step_gives_the_time_left_until_steps_have_been_timed() {
        let (began, mut entry, host) = (Instant::now(), JobEntry::new(record_at(7)), "h".parse().unwrap());
        let now = began + Duration::from_secs(100);
        entry.live.wind_down.began_at = Some(began);
        entry.live.health.begin_generation([(Clone::clone(&host), 0)].into(), false);
        assert_eq!(entry.seconds_left(now), None);
        let progress = StepProgress { step: 8, parts: 8, parts_done: 2, is_pipelined: false };
        entry.live.health.note_vitals(began, &host, Vitals { progress, ..Vitals::default() });
        assert_eq!(entry.seconds_left(now), Some(400.0 * 91.75));
        entry.live.health.inherit_usual_step((10.0, 1));
        assert_eq!(entry.seconds_left(now), Some(10.0 * 91.75));
    }
}
