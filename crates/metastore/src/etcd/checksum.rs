//! A checksum on the JSON values in etcd, which has none of its own once a value has left its log.
//!
//! Invariants:
//! - The checksum is written as white space after the value, so `etcdctl` and earlier versions still read JSON.
//! - A job file is checked by the hash in its key. Any other value without a checksum is taken as it is.
//! - One damaged byte cannot make a value look as if it had none.

const MARK: &[u8; 8] = b"\r\t\r\r\t\t\r\t";
const DIGITS: &[u8; 4] = b" \t\n\r";
/// Each has two bits.
const SUM_DIGITS: usize = 32;
/// Put before a value that fails its checksum, so that nobody can decode it.
const DAMAGED: &[u8] = b"\0damaged\0";

/// Each of these keys ends in the hash of its value, which earlier versions take over all of its bytes.
const JOB_FILES: &str = "job-files/";

/// What etcd stores for `value`.
pub(super) fn stored(key: &str, value: &[u8]) -> Vec<u8> {
    match value.first() {
        Some(b'{' | b'[') if !key.starts_with(JOB_FILES) => [value, &trailer(key, value)].concat(),
        _ => value.to_vec(),
    }
}

/// The value that was written, or `None` if `stored` is damaged.
pub(super) fn checked<'a>(key: &str, stored: &'a [u8]) -> Option<&'a [u8]> {
    if key.starts_with(JOB_FILES) {
        return key.ends_with(blake3::hash(stored).to_hex().as_str()).then_some(stored);
    }
    let (value, end) = stored.split_at(stored.len().saturating_sub(MARK.len() + SUM_DIGITS));
    let has_checksum = MARK.iter().zip(end).filter(|(mark, byte)| mark == byte).count() + 1 >= MARK.len();
    if has_checksum { (end == trailer(key, value)).then_some(value) } else { Some(stored) }
}

/// What a caller is given for `stored`.
pub(super) fn shown(key: &str, stored: &[u8]) -> Vec<u8> {
    checked(key, stored).map_or_else(|| [DAMAGED, stored].concat(), <[u8]>::to_vec)
}

fn trailer(key: &str, value: &[u8]) -> Vec<u8> {
    let hash = blake3::keyed_hash(blake3::hash(key.as_bytes()).as_bytes(), value);
    let digits = hash.as_bytes()[..SUM_DIGITS].iter().map(|byte| DIGITS[usize::from(byte & 3)]);
    MARK.iter().copied().chain(digits).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_flipped_bit_is_caught_and_the_value_stays_json() {
        let (value, sound) = (br#"{"lr":0.003}"#, stored("key", br#"{"lr":0.003}"#));
        assert_eq!([checked("key", &sound), checked("key", value)], [Some(&value[..]); 2]);
        assert!(serde_json::from_slice::<serde_json::Value>(&sound).is_ok());
        assert_eq!(checked("kez", &sound), None);
        let file = &format!("job-files/job/1.1.0/{}", blake3::hash(value));
        assert_eq!(stored(file, value), value);
        assert_eq!([checked(file, value), checked(file, br#"{"lr":0.007}"#)], [Some(&value[..]), None]);
        for bit in 0..8 * sound.len() {
            let mut damaged = sound.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(checked("key", &damaged), None);
        }
    }
}
