//! Protocol versions, which let a pool be upgraded one process at a time. See journal/decisions/upgrades/rolling-upgrades.md.
//!
//! Invariants:
//! - A connection uses the newest protocol that both ends speak, so only the later release ever converts.
//! - The ends of a mesh have the same newest protocol. The messages of a step are never converted, and nor is any payload.

use std::cell::Cell;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::ConnectionError;

/// Raised whenever two releases could misread each other's messages.
pub const PROTOCOL_VERSION: u32 = 18;
/// Never later than the last release's. The protocols before 14 cannot be negotiated.
const OLDEST_PROTOCOL: u32 = 14;

/// A test turns a copy of the program into one of the next release, by changing this 0 to 1. That copy speaks one more
/// protocol, in which every message has another field.
static REHEARSAL: [u8; 30] = *b"protocols ahead of release: 0\n";
const REHEARSED_PROTOCOL: u32 = PROTOCOL_VERSION + 1;

thread_local! {
    /// That of the message which is being encoded or decoded.
    static IN_USE: Cell<u32> = const { Cell::new(u32::MAX) };
}

/// The protocols that one program speaks.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Protocols {
    oldest: u32,
    pub newest: u32,
}

impl Protocols {
    pub fn ours() -> Self {
        let [.., ahead, _] = *std::hint::black_box(&REHEARSAL);
        Self { oldest: OLDEST_PROTOCOL, newest: PROTOCOL_VERSION + u32::from(ahead - b'0') }
    }

    /// The second half counts the earlier protocols, so a program that has only one can still name the newest.
    pub fn to_bytes(self) -> [u8; 4] {
        (self.newest | (self.newest - self.oldest) << 16).to_le_bytes()
    }

    pub fn from_bytes(bytes: [u8; 4]) -> Self {
        let (newest, earlier) = (u32::from_le_bytes(bytes) & 0xffff, u32::from_le_bytes(bytes) >> 16);
        Self { oldest: newest.saturating_sub(earlier), newest }
    }

    pub fn newest_alone(self) -> Self {
        Self { oldest: self.newest, ..self }
    }

    /// Fails unless the two have a protocol in common.
    pub fn check_against(self, theirs: Self) -> Result<(), ConnectionError> {
        if self.oldest.max(theirs.oldest) <= self.newest.min(theirs.newest) {
            return Ok(());
        }
        Err(ConnectionError::Version { ours: self.newest, theirs: theirs.newest })
    }
}

/// Marks a field that a protocol has added, as in `#[serde(with = "Since::<15>")]`. An earlier peer is not sent the field, and
/// in its messages the field has its default.
pub struct Since<const PROTOCOL: u32>;

impl<const PROTOCOL: u32> Since<PROTOCOL> {
    /// For serde.
    pub fn serialize<S: Serializer>(field: &impl Serialize, serializer: S) -> Result<S::Ok, S::Error> {
        if IN_USE.get() >= PROTOCOL { field.serialize(serializer) } else { serializer.serialize_unit() }
    }

    /// For serde.
    pub fn deserialize<'de, T: Deserialize<'de> + Default, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<T, D::Error> {
        if IN_USE.get() >= PROTOCOL { T::deserialize(deserializer) } else { Ok(T::default()) }
    }
}

#[derive(Serialize, Deserialize)]
struct Head<T> {
    #[serde(with = "Since::<REHEARSED_PROTOCOL>")]
    rehearsed: u64,
    message: T,
}

pub(crate) fn encode(protocol: u32, message: &impl Serialize) -> postcard::Result<Vec<u8>> {
    using(protocol, || postcard::to_stdvec(&Head { rehearsed: u64::MAX, message }))
}

pub(crate) fn decode<T: DeserializeOwned>(protocol: u32, head: &[u8]) -> postcard::Result<T> {
    using(protocol, || postcard::from_bytes(head)).map(|Head { message, .. }| message)
}

fn using<T>(protocol: u32, work: impl FnOnce() -> T) -> T {
    let outer = IN_USE.replace(protocol);
    let result = work();
    IN_USE.set(outer);
    result
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn releases_meet_exactly_if_their_ranges_overlap() {
        let sent = |(oldest, newest)| Protocols::from_bytes(Protocols { oldest, newest }.to_bytes());
        let meets = |theirs| sent((14, 15)).check_against(sent(theirs)).is_ok();
        assert_eq!([(13, 13), (14, 14), (15, 16), (16, 17)].map(meets), [false, true, true, false]);
    }

    #[test]
    fn an_added_field_is_left_out_for_an_earlier_peer_however_deep_it_lies() {
        #[derive(Debug, PartialEq, Serialize, Deserialize)]
        struct Later(u8, #[serde(with = "Since::<7>")] String, u8);

        let message = |text: &str| vec![Later(1, text.into(), 2)];
        let earlier = postcard::to_stdvec(&vec![(1_u8, 2_u8)]).unwrap();
        assert_eq!(encode(6, &message("new")).unwrap(), earlier);
        assert_eq!(decode::<Vec<Later>>(6, &earlier).unwrap(), message(""));
        assert_eq!(decode::<Vec<Later>>(7, &encode(7, &message("new")).unwrap()).unwrap(), message("new"));
    }
}
