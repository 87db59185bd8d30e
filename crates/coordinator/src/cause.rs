//! Keeps the words of a cause short. It may quote whatever a user has put in a file or a model, or name every host.

/// For a cause that is shown, or stored once. It has room for a model's traceback.
pub(crate) const BYTES_MAX: usize = 8 << 10;
/// For a cause in a record that is written again and again.
pub(crate) const BRIEF_BYTES_MAX: usize = 400;
const GAP: &str = " ... ";

/// Keeps the beginning and the end of `cause`.
pub(crate) fn shorten(cause: &mut String, bytes_max: usize) {
    if fitting_bytes(cause.chars(), bytes_max) < cause.len() {
        let half = (bytes_max - GAP.len()) / 2;
        let (head, tail) = (fitting_bytes(cause.chars(), half), fitting_bytes(cause.chars().rev(), half));
        *cause = [&cause[..head], GAP, &cause[cause.len() - tail..]].concat();
    }
}

/// The length of as many of `chars` as take at most `room_bytes` in JSON.
fn fitting_bytes(chars: impl Iterator<Item = char>, room_bytes: usize) -> usize {
    let escaped_bytes = |it: char| match it {
        '"' | '\\' | '\n' => 2,
        ..' ' => 6,
        _ => it.len_utf8(),
    };
    let take = |room: &mut usize, it: char| {
        *room = room.checked_sub(escaped_bytes(it))?;
        Some(it.len_utf8())
    };
    chars.scan(room_bytes, take).sum()
}

pub(crate) const NAMED_HOSTS_MAX: usize = 8;

/// The first `count_max` of `names`, and how many more there are.
pub(crate) fn name_some(names: impl ExactSizeIterator<Item = String>, count_max: usize) -> String {
    let (more, named) =
        (names.len().saturating_sub(count_max), Vec::from_iter(names.take(count_max)).join(", "));
    if more == 0 { named } else { format!("{named} and {more} more") }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cause_keeps_its_ends_and_fits_however_it_is_escaped() {
        for filler in ["a", "\u{1}", "\"", "é", "🙂"] {
            let mut cause = format!("first{}last", filler.repeat(1000));
            shorten(&mut cause, 100);
            assert!(cause.starts_with("first") && cause.ends_with("last"), "{cause}");
            assert!(serde_json::to_vec(&cause).unwrap().len() <= 102, "{cause}");
            let once = cause.clone();
            shorten(&mut cause, 100);
            assert_eq!(cause, once);
        }
    }
}
