//! Which layout a record has, in whatever format it is stored.
//!
//! - Values decide, and keys alone do not: a table gives each row every column, and fills the unused ones with nulls.
//! - A record that fits two layouts is refused, unless `--field` chooses.

pub(super) const TEXT_FIELD: &str = "text";
pub(super) const MESSAGES_FIELD: &str = "messages";
pub(super) const TOKENS_FIELD: &str = "input_ids";
/// The last two are ShareGPT's.
const CONVERSATION_FIELDS: [&str; 3] = [MESSAGES_FIELD, "conversations", "conversation"];
/// The keys of a question and its answer: those of TRL and OpenAI, of Alpaca, and of ms-swift.
pub(super) const PAIRS: [(&str, &str); 3] =
    [("prompt", "completion"), ("instruction", "output"), ("query", "response")];
pub(super) const FITS_SEVERAL: &str = "fits more than one layout";

/// What `--field` names.
#[derive(Clone, Copy)]
pub(super) struct Named<'a> {
    pub name: &'a str,
    /// Without a chat template, an answer can only be meant as a document.
    pub may_be_an_answer: bool,
}

/// As much of a value as decides a layout.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Kind {
    /// Also an empty list, and the NaN that pandas has for a missing text.
    Null,
    EmptyText,
    Text,
    /// A text that spells a list of objects or of numbers.
    ListAsText,
    Objects,
    Numbers,
    OtherList,
    Other,
}

impl Kind {
    pub fn of_text(text: &[u8]) -> Self {
        match text.strip_prefix(b"[").and_then(|it| it.trim_ascii_start().first()) {
            Some(b'{' | b'0'..=b'9') => Self::ListAsText,
            _ if text.is_empty() => Self::EmptyText,
            _ => Self::Text,
        }
    }

    pub fn of_json(json: &str) -> Self {
        match json.as_bytes() {
            b"null" => Self::Null,
            _ if json == super::records::NOT_FINITE => Self::Null,
            [b'"', text @ .., b'"'] => Self::of_text(text),
            [b'[', items @ ..] => match items.trim_ascii_start().first() {
                Some(b']') => Self::Null,
                Some(b'{') => Self::Objects,
                Some(b'0'..=b'9' | b'-' | b'[') => Self::Numbers,
                _ => Self::OtherList,
            },
            _ => Self::Other,
        }
    }

    pub fn is_empty(self) -> bool {
        matches!(self, Self::Null | Self::EmptyText)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Layout {
    Document,
    Conversation,
    Tokens,
    /// Its field is there, and has nothing.
    Empty,
}

/// Those of a record's keys that could decide its layout, each with that of its question if it is an answer.
pub(super) fn candidates<'a>(
    keys: &[&str],
    named: Option<Named<'a>>,
) -> impl Iterator<Item = (&'a str, Option<&'a str>)> {
    let pairs = PAIRS.into_iter().filter(|it| keys.contains(&it.0)).map(|(key, answer)| (answer, Some(key)));
    let fields = match named {
        Some(Named { name, may_be_an_answer }) => {
            vec![pairs.into_iter().find(|it| it.0 == name && may_be_an_answer).unwrap_or((name, None))]
        }
        None => {
            let alone = [TEXT_FIELD].into_iter().chain(CONVERSATION_FIELDS).map(|it| (it, None));
            alone.chain(pairs).chain([(TOKENS_FIELD, None)]).collect()
        }
    };
    fields.into_iter().filter(|it| keys.contains(&it.0))
}

/// The layout of a record with these values, and its field. An error completes a sentence that starts with its place.
pub(super) fn choose<'a>(
    values: &[(&str, Kind)],
    named: Option<Named<'a>>,
) -> Result<(Layout, &'a str), String> {
    let keys = Vec::from_iter(values.iter().map(|it| it.0));
    let kind = |key: &str| values.iter().find(|it| it.0 == key).map_or(Kind::Null, |it| it.1);
    let candidates = Vec::from_iter(candidates(&keys, named));
    // A plain corpus may have other things by the name of `messages`.
    let fits = |(field, question): &&(&str, Option<&str>)| match (question, kind(field)) {
        (Some(question), answer) => !answer.is_empty() && !kind(question).is_empty(),
        (None, Kind::Text) => *field == TEXT_FIELD,
        (None, kind) => {
            matches!(kind, Kind::ListAsText | Kind::Objects)
                || kind == Kind::Numbers && !CONVERSATION_FIELDS.contains(field)
        }
    };
    let has_a_part = |(field, question): &&(&str, Option<&str>)| {
        let may_be_metadata = candidates.len() > 1 && CONVERSATION_FIELDS.contains(field);
        !may_be_metadata && !kind(field).is_empty() || question.is_some_and(|it| !kind(it).is_empty())
    };
    let (field, question) = match Vec::from_iter(candidates.iter().filter(fits))[..] {
        [only] => *only,
        [] => match (candidates.iter().find(has_a_part), candidates.first()) {
            (Some(part), _) => *part,
            (None, Some((field, _))) => return Ok((Layout::Empty, field)),
            (None, None) => return Err(no_text(named.map_or(TEXT_FIELD, |it| it.name), &keys)),
        },
        ref several => {
            let flags = Vec::from_iter(several.iter().map(|(field, _)| format!("--field {field}")));
            return Err(format!("{FITS_SEVERAL}; choose one with {}", flags.join(" or ")));
        }
    };
    let layout = match kind(field) {
        Kind::Null if question.is_some() => {
            return Err(format!("has no answer under {field:?}; give it one, or remove the record"));
        }
        _ if question.is_some() => Layout::Conversation,
        Kind::Text | Kind::ListAsText => Layout::Document,
        Kind::Objects | Kind::OtherList if field != TOKENS_FIELD => Layout::Conversation,
        Kind::Numbers | Kind::Objects | Kind::OtherList => Layout::Tokens,
        _ => return Err(no_text(field, &keys)),
    };
    Ok((layout, field))
}

pub(super) fn no_text(field: &str, keys: &[&str]) -> String {
    let keys = Vec::from_iter(keys.iter().take(20).map(|name| format!("{name:.80}")));
    format!("has no text or messages under {field:?}; use --field to choose among {keys:?}")
}
