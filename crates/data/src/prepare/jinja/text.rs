//! Python's rules for white space, case and the printing of texts and floats.
//!
//! Each version of Python has its own of Unicode, so what depends on a character that Python 3.11 lacks is refused.

use std::cell::RefCell;
use std::rc::{Rc, Weak};

use std::sync::LazyLock;

use regex::Regex;

use super::{Error, Result};

/// The characters that came after Unicode 14.
static NEWER: LazyLock<Regex> = LazyLock::new(|| Regex::new(r"\P{Age=14.0}").expect("it is valid"));
/// The older ones that have since become cased or ceased to be, or changed whether case ignores them.
const RECLASSIFIED: [char; 7] =
    ['\u{295}', '\u{10fc}', '\u{a7f2}', '\u{a7f3}', '\u{a7f4}', '\u{ab69}', '\u{1171e}'];

fn is_settled(text: &str) -> bool {
    text.is_ascii() || !(NEWER.is_match(text) || text.contains(RECLASSIFIED))
}

fn check_settled(text: &str) -> Result<()> {
    match (!is_settled(text)).then(|| characters(text).find(|it| !is_settled(it))).flatten() {
        Some(it) => {
            Err(Error::new(format!("versions of Python differ in how they treat {}", it.escape_unicode())))
        }
        None => Ok(()),
    }
}

pub(super) fn characters(text: &str) -> impl Iterator<Item = &str> {
    text.split_inclusive(|_| true)
}

/// Where each character starts, and where the text ends. A loop over a long text's indices finds them only once.
pub(super) fn boundaries(text: &Rc<str>) -> Rc<[usize]> {
    const LONG_BYTES: usize = 256;
    const RECENT_MAX: usize = 8;
    type Indexed = (Weak<str>, Rc<[usize]>);
    thread_local! {
        /// The latest is last. A weak reference keeps another text from getting the same address.
        static RECENT: RefCell<Vec<Indexed>> = const { RefCell::new(Vec::new()) };
    }
    let find = || text.char_indices().map(|(at, _)| at).chain([text.len()]).collect::<Rc<[_]>>();
    if text.len() < LONG_BYTES {
        return find();
    }
    RECENT.with_borrow_mut(|recent| {
        let text = Rc::downgrade(text);
        let known = recent.iter().position(|(it, _)| it.ptr_eq(&text));
        let found = known.map_or_else(find, |at| recent.remove(at).1);
        recent.retain(|(it, _)| it.strong_count() > 0);
        recent.push((text, found.clone()));
        recent.drain(..recent.len().saturating_sub(RECENT_MAX));
        found
    })
}

pub(super) fn is_space(character: char) -> bool {
    character.is_whitespace() || ('\x1c'..='\x1f').contains(&character)
}

pub(super) fn words(mut text: &str, splits_max: usize) -> Vec<&str> {
    let mut words = Vec::new();
    loop {
        text = text.trim_start_matches(is_space);
        let Some((word, rest)) = text.split_once(is_space).filter(|_| words.len() < splits_max) else {
            words.extend((!text.is_empty()).then_some(text));
            return words;
        };
        words.push(word);
        text = rest;
    }
}

pub(super) fn lines(mut text: &str, keeps_ends: bool) -> Vec<&str> {
    let is_end = |it| matches!(it, '\n'..='\r' | '\x1c'..='\x1e' | '\u{85}' | '\u{2028}' | '\u{2029}');
    let mut lines = Vec::new();
    while let Some((at, end)) = text.match_indices(is_end).next() {
        let next = at + if text[at..].starts_with("\r\n") { 2 } else { end.len() };
        lines.push(&text[..if keeps_ends { next } else { at }]);
        text = &text[next..];
    }
    lines.extend((!text.is_empty()).then_some(text));
    lines
}

pub(super) fn upper(text: &str) -> Result<String> {
    with_case(text, str::to_uppercase)
}

pub(super) fn lower(text: &str) -> Result<String> {
    // Its small form depends on its neighbours.
    if text.contains('Σ') {
        check_settled(text)?;
    }
    with_case(text, str::to_lowercase)
}

fn with_case(text: &str, change: fn(&str) -> String) -> Result<String> {
    for old in characters(text).filter(|it| !it.is_ascii()) {
        if let Some(new) = Some(change(old)).filter(|new| new != old) {
            check_settled(&(new + old))?;
        }
    }
    Ok(change(text))
}

pub(super) fn capitalized(text: &str) -> Result<String> {
    with_initials(text, |before| before.is_none())
}

pub(super) fn title(text: &str) -> Result<String> {
    let is_cased = |it: char| it.is_lowercase() || it.is_uppercase() || !it.to_lowercase().eq([it]);
    check_settled(text)?;
    with_initials(text, |before| !before.is_some_and(is_cased))
}

/// `text` in lower case, but for each character whose predecessor makes it an initial.
fn with_initials(text: &str, is_initial: impl Fn(Option<char>) -> bool) -> Result<String> {
    let (lowered, mut result, mut before) = (lower(text)?, String::new(), None);
    let mut lowered = lowered.chars();
    for character in text.chars() {
        let small = String::from_iter(lowered.by_ref().take(character.to_lowercase().len()));
        result += &if is_initial(before.replace(character)) { title_case(character)? } else { small };
    }
    Ok(result)
}

fn title_case(character: char) -> Result<String> {
    Ok(match character {
        'Ǆ'..='ǆ' => "ǅ".into(),
        'Ǉ'..='ǉ' => "ǈ".into(),
        'Ǌ'..='ǌ' => "ǋ".into(),
        'Ǳ'..='ǳ' => "ǲ".into(),
        // Georgian has capitals, and starts no word with one.
        '\u{10d0}'..='\u{10ff}' => character.into(),
        _ if character.to_uppercase().len() == 1 => upper(&character.to_string())?,
        _ => return Err(Error::unsupported(format!("the title case of {character:?}"))),
    })
}

pub(super) fn repr(text: &str) -> Result<String> {
    check_settled(text)?;
    let quote = if text.contains('\'') && !text.contains('"') { '"' } else { '\'' };
    // Rust has Python's rule for what is printable, but also escapes an accent that opens a text.
    let is_printable = |it: char| String::from_iter(['a', it]).escape_debug().count() == 2;
    let mut repr = String::from(quote);
    for character in text.chars() {
        match (character, u32::from(character)) {
            ('\\' | '\n' | '\r' | '\t', _) => repr.extend(character.escape_default()),
            _ if character == quote => repr.extend(['\\', quote]),
            _ if matches!(character, ' '..='~') || is_printable(character) => repr.push(character),
            (_, code @ ..=0xff) => repr += &format!("\\x{code:02x}"),
            (_, code @ ..=0xffff) => repr += &format!("\\u{code:04x}"),
            (_, code) => repr += &format!("\\U{code:08x}"),
        }
    }
    repr.push(quote);
    Ok(repr)
}

/// Rust's `Debug` takes as many digits and an exponent in the same cases, but spells that shorter, and rounds a tie up.
pub(super) fn float_repr(float: f64) -> String {
    let shortest = format!("{float:?}");
    let (digits, exponent) =
        shortest.split_once('e').map_or((&*shortest, None), |(it, after)| (it, Some(after)));
    let decimals = digits.split_once('.').map_or(0, |(_, decimals)| decimals.len());
    let nearest =
        if exponent.is_some() { format!("{float:.decimals$e}") } else { format!("{float:.decimals$}") };
    let text = if nearest.parse() == Ok(float) { nearest } else { shortest };
    match text.split_once('e').and_then(|(digits, exponent)| Some((digits, exponent.parse::<i32>().ok()?))) {
        Some((digits, exponent)) => format!("{digits}e{exponent:+03}"),
        None => text,
    }
}
