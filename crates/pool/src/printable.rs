//! Makes text safe to print. A job's reason can quote whatever a user has put in a path, a file or an exception.
//!
//! Invariant: the result has no character that a terminal obeys, other than a line feed or a tab.

use std::borrow::Cow;

/// `text` with every control character written as in JSON, such as `\u001b`. JSON therefore keeps its meaning.
pub fn printable(text: &str) -> Cow<'_, str> {
    if !text.contains(is_obeyed) {
        return text.into();
    }
    let escape = |c: char| if is_obeyed(c) { format!("\\u{:04x}", u32::from(c)) } else { c.to_string() };
    text.chars().map(escape).collect::<String>().into()
}

fn is_obeyed(c: char) -> bool {
    let changes_direction = matches!(c, '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
    c.is_control() && !matches!(c, '\n' | '\t') || changes_direction
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn codes_are_shown_and_json_keeps_its_meaning() {
        let text = "caf\u{e9}\n\u{1b}[2J\r\u{9b}1m\u{202e}";
        assert_eq!(printable(text), "caf\u{e9}\n\\u001b[2J\\u000d\\u009b1m\\u202e");
        let json = serde_json::to_string(text).unwrap();
        assert_eq!(serde_json::from_str::<String>(&printable(&json)).unwrap(), text);
    }
}
