//! How long a host is left out.

use super::*;

#[test]
fn one_crash_is_free_and_flapping_is_not() {
    let (mut backoff, now) = (Backoff::default(), Instant::now());
    let wait_after_a_crash = |backoff: &mut Backoff, now| {
        backoff.lost();
        backoff.arrived(now);
        backoff.active(now).map_or(0, |(until, _)| (until - now).as_secs())
    };
    let waits: Vec<u64> = (0..4).map(|_| wait_after_a_crash(&mut backoff, now)).collect();
    assert_eq!(waits, [0, 2, 4, 8]);

    backoff.served(now + Duration::from_secs(10));
    assert_eq!(wait_after_a_crash(&mut backoff, now), 16);
    let later = now + Duration::from_secs(60);
    backoff.served(later);
    assert_eq!(wait_after_a_crash(&mut backoff, later), 0);
}
