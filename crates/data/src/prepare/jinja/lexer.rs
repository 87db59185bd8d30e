//! A template's tokens, by the rules of Jinja's lexer with `trim_blocks` and `lstrip_blocks`.

use super::text::is_space;
use super::{Error, Result};

/// It bounds the depth of an expression's tree.
const TOKENS_IN_A_TAG_MAX: usize = 4096;
/// Each comes before any that it starts with.
const SYMBOLS: [&str; 25] = [
    "//", "**", "==", "!=", ">=", "<=", "+", "-", "/", "*", "%", "~", "[", "]", "(", ")", "{", "}", ">", "<",
    "=", ".", ":", "|", ",",
];

#[derive(Clone, Debug, PartialEq)]
pub(super) enum Token {
    /// Text outside the tags.
    Data(String),
    Name(String),
    Text(String),
    Integer(i128),
    Float(f64),
    /// An operator, or either end of a tag.
    Symbol(&'static str),
    End,
}

/// Each token with its line. The last one is [`Token::End`].
pub(super) fn tokens(source: &str) -> Result<Vec<(Token, usize)>> {
    let source = source.replace("\r\n", "\n").replace('\r', "\n");
    let source = source.strip_suffix('\n').unwrap_or(&source);
    let mut lexer = Lexer { rest: source, line: 1, starts_line: true, tokens: Vec::new() };
    lexer.run().map_err(|error| error.in_line(lexer.line))?;
    lexer.push(Token::End);
    Ok(lexer.tokens)
}

struct Lexer<'a> {
    rest: &'a str,
    line: usize,
    starts_line: bool,
    tokens: Vec<(Token, usize)>,
}

impl<'a> Lexer<'a> {
    fn run(&mut self) -> Result<()> {
        loop {
            let opens_tag = |at: &usize| self.rest[at + 1..].starts_with(['{', '%', '#']);
            let Some(at) = self.rest.match_indices('{').map(|(at, _)| at).find(opens_tag) else {
                self.push(Token::Data(self.rest.into()));
                return Ok(());
            };
            match self.data_and_opening(at) {
                "{#" => self.comment()?,
                "{{" => self.tag("{{", "}}")?,
                _ => match after_word(self.rest, "raw")
                    .filter(|it| it.starts_with("%}") || it.starts_with("-%}"))
                {
                    Some(end) => self.raw(end)?,
                    None => self.tag("{%", "%}")?,
                },
            }
        }
    }

    fn push(&mut self, token: Token) {
        self.tokens.push((token, self.line));
    }

    fn take(&mut self, bytes: usize) -> &'a str {
        let (taken, rest) = self.rest.split_at(bytes);
        (self.rest, self.starts_line) = (rest, taken.ends_with('\n'));
        self.line += taken.matches('\n').count();
        taken
    }

    fn skip_to(&mut self, rest: &str) {
        self.take(self.rest.len() - rest.len());
    }

    /// Reads the text before the tag that opens `at`, and then the opening with its sign.
    fn data_and_opening(&mut self, at: usize) -> &'a str {
        let (starts_line, mut data, opening) = (self.starts_line, self.take(at), self.take(2));
        let sign = self.take(self.rest.starts_with(['-', '+']).into());
        let line_start = data.rfind('\n').map_or(0, |at| at + 1);
        let is_indentation = (line_start > 0 || starts_line) && data[line_start..].chars().all(is_space);
        if sign == "-" {
            data = data.trim_end_matches(is_space);
        } else if sign.is_empty() && opening != "{{" && is_indentation {
            data = &data[..line_start];
        }
        self.push(Token::Data(data.into()));
        opening
    }

    fn comment(&mut self) -> Result<()> {
        let at = self.rest.find("#}").ok_or_else(|| Error::new("a comment has no end"))?;
        let signed = &self.rest[at - usize::from(self.rest[..at].ends_with(['-', '+']))..];
        self.skip_to(after_end(signed, "#}").unwrap_or_default());
        Ok(())
    }

    /// `end` is the text from the end of the opening tag on.
    fn raw(&mut self, end: &'a str) -> Result<()> {
        self.skip_to(end.strip_prefix("%}").or_else(|| after_end(end, "%}")).unwrap_or_default());
        let closes = |(at, _): (usize, &str)| {
            let inside = &self.rest[at + 2..];
            let inside = inside.strip_prefix(['-', '+']).unwrap_or(inside);
            Some((at, after_end(after_word(inside, "endraw")?, "%}")?))
        };
        let found = self.rest.match_indices("{%").find_map(closes);
        let (at, rest) = found.ok_or_else(|| Error::new("`raw` has no end"))?;
        self.data_and_opening(at);
        self.skip_to(rest);
        Ok(())
    }

    fn tag(&mut self, opening: &'static str, end: &'static str) -> Result<()> {
        self.push(Token::Symbol(opening));
        let mut open_brackets = 0;
        for _ in 0..TOKENS_IN_A_TAG_MAX {
            self.skip_to(self.rest.trim_start_matches(is_space));
            if let Some(rest) = after_end(self.rest, end).filter(|_| open_brackets == 0) {
                self.push(Token::Symbol(end));
                self.skip_to(rest);
                return Ok(());
            }
            let token = self.token()?;
            match token {
                Token::Symbol("(" | "[" | "{") => open_brackets += 1,
                Token::Symbol(")" | "]" | "}") => open_brackets -= 1,
                _ => {}
            }
            self.push(token);
        }
        Err(Error::unsupported("so long a tag"))
    }

    fn token(&mut self) -> Result<Token> {
        match self.rest.chars().next() {
            Some('0'..='9') => self.number(),
            Some('a'..='z' | 'A'..='Z' | '_') => Ok(Token::Name(self.take(word_bytes(self.rest)).into())),
            Some(quote @ ('\'' | '"')) => self.text(quote),
            Some(other) => {
                let symbol = SYMBOLS.into_iter().find(|symbol| self.rest.starts_with(symbol));
                let symbol = symbol.ok_or_else(|| Error::unsupported(format!("{other:?} in a tag")))?;
                self.take(symbol.len());
                Ok(Token::Symbol(symbol))
            }
            None => Err(Error::new("a tag has no end")),
        }
    }

    fn number(&mut self) -> Result<Token> {
        // In `pairs.0.1`, both are indices.
        let is_index = matches!(self.tokens.last(), Some((Token::Symbol("."), _)));
        let goes_on = |at: usize, signs: &[char]| {
            self.rest[at..]
                .strip_prefix(signs)
                .is_some_and(|it| it.starts_with(|it: char| it.is_ascii_digit()))
        };
        let mut end = word_bytes(self.rest);
        if !is_index && goes_on(end, &['.']) {
            end += 1 + word_bytes(&self.rest[end + 1..]);
        }
        if self.rest[..end].ends_with(['e', 'E']) && goes_on(end, &['+', '-']) {
            end += 1 + word_bytes(&self.rest[end + 1..]);
        }
        let word = self.take(end);
        let token = match word.contains(['.', 'e', 'E']) {
            true => word.parse().ok().filter(|it: &f64| it.is_finite() && !is_index).map(Token::Float),
            false => word.parse().ok().filter(|it| *it == 0 || !word.starts_with('0')).map(Token::Integer),
        };
        token.ok_or_else(|| Error::unsupported(format!("the number {word}")))
    }

    fn text(&mut self, quote: char) -> Result<Token> {
        let (mut text, mut characters) = (String::new(), self.rest[1..].chars());
        loop {
            match characters.next().ok_or_else(|| Error::new("a text has no end"))? {
                '\\' => text.extend(escaped(&mut characters)?),
                character if character == quote => break,
                character => text.push(character),
            }
        }
        self.skip_to(characters.as_str());
        Ok(Token::Text(text))
    }
}

/// Reads what follows a backslash. Python keeps the backslash before a character that has no meaning there.
fn escaped(characters: &mut std::str::Chars) -> Result<Option<char>> {
    let rest = characters.as_str();
    let (skipped, digits, radix) = match rest.chars().next().unwrap_or_default() {
        'x' => (1, 2, 16),
        'u' => (1, 4, 16),
        'U' => (1, 8, 16),
        '0'..='7' => (0, rest.bytes().take(3).take_while(|it| matches!(it, b'0'..=b'7')).count(), 8),
        other if other == 'N' || !other.is_ascii() => return Err(Error::unsupported(format!("`\\{other}`"))),
        other => {
            let Some(at) = "\\'\"abfnrtv\n".find(other) else { return Ok(Some('\\')) };
            characters.next();
            return Ok("\\'\"\x07\x08\x0c\n\r\t\x0b".chars().nth(at));
        }
    };
    let code = rest.get(skipped..skipped + digits).filter(|it| !it.starts_with('+'));
    let character = code.and_then(|it| char::from_u32(u32::from_str_radix(it, radix).ok()?));
    characters.nth(skipped + digits - 1);
    character.map(Some).ok_or_else(|| Error::new("an escape in a text stands for no character"))
}

fn word_bytes(text: &str) -> usize {
    text.bytes().take_while(|it| it.is_ascii_alphanumeric() || *it == b'_').count()
}

fn after_word<'a>(text: &'a str, word: &str) -> Option<&'a str> {
    Some(text.trim_start_matches(is_space).strip_prefix(word)?.trim_start_matches(is_space))
}

/// If `text` starts with the `end` of a tag, what follows that and the white space which it removes.
fn after_end<'a>(text: &'a str, end: &str) -> Option<&'a str> {
    let (sign, unsigned) = text.split_at(text.starts_with(['-', '+']).into());
    let rest = unsigned.strip_prefix(end)?;
    match (sign, end) {
        ("-", _) => Some(rest.trim_start_matches(is_space)),
        ("+", "}}") => None,
        ("+", _) | (_, "}}") => Some(rest),
        _ => Some(rest.strip_prefix('\n').unwrap_or(rest)),
    }
}
